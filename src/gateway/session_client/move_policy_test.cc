#include "gateway/session_client/move_policy.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr Duration kPaceInterval = std::chrono::milliseconds(100);

// An orchestrator in a cluster whose median pass takes 0.8 of the gap limit.
struct PacedOrchestrator {
  PacedOrchestrator(float min_gap_fraction, float gap_fraction) {
    load.set_session_count(100);
    load.set_gap_limit_seconds(0.12F);
    load.set_prefill_seconds_per_token(2e-4F);
    load.set_min_gap_fraction(min_gap_fraction);
    ReportPasses(gap_fraction, std::chrono::seconds(3));
  }

  void ReportPasses(float gap_fraction, Duration duration,
                    double median_gap_fraction = 0.8) {
    load.set_gap_fraction(gap_fraction);
    for (; duration > Duration::zero(); duration -= kPaceInterval)
      pace.RecordLoad(load, median_gap_fraction, kPaceInterval);
  }

  wire::OrchestratorLoad load;
  OrchestratorPace pace;
};

bool ShouldMove(const PacedOrchestrator& source,
                const PacedOrchestrator& target,
                int remaining_token_count = 100,
                int replay_token_count = 1000) {
  return IsMoveWorthwhile({remaining_token_count, replay_token_count},
                          {source.load, source.pace},
                          {target.load, target.pace});
}

TEST(MovePolicyTest, StreamLeavesSlowOrStarvedOrchestrator) {
  EXPECT_TRUE(ShouldMove({1.1F, 1.2F}, {0.6F, 0.8F}));
  EXPECT_TRUE(ShouldMove({0.6F, 3}, {0.6F, 0.8F}));
}

TEST(MovePolicyTest, StreamStaysIfTheTargetIsLateWithItsOwnStreams) {
  EXPECT_FALSE(ShouldMove({1.1F, 1.2F}, {0.6F, 1.2F}));
  EXPECT_FALSE(ShouldMove({1.1F, 1.24F}, {0.6F, 1.05F}));
  EXPECT_FALSE(ShouldMove({0.95F, 1.05F}, {0.6F, 0.95F}));
}

TEST(MovePolicyTest, StreamLeavesStarvedOrchestratorForOneThatIsSlightlyLate) {
  EXPECT_TRUE(ShouldMove({1.1F, 3}, {0.6F, 1.05F}));
}

TEST(MovePolicyTest, RemainingTokensMustGainMoreTimeThanTheMoveTakes) {
  const PacedOrchestrator source(1.1F, 1.3F);
  const PacedOrchestrator target(0.6F, 0.8F);

  EXPECT_TRUE(ShouldMove(source, target, 6, /*replay_token_count=*/1000));
  EXPECT_FALSE(ShouldMove(source, target, 6, /*replay_token_count=*/4000));
  EXPECT_FALSE(ShouldMove(source, target, 1, /*replay_token_count=*/0));
}

TEST(OrchestratorPaceTest, NeitherOneStallNorALateClusterIsStarvation) {
  PacedOrchestrator orchestrator(0.6F, 0.8F);

  orchestrator.ReportPasses(1.6F, kPaceInterval);
  orchestrator.ReportPasses(0.8F, std::chrono::seconds(1));
  orchestrator.ReportPasses(3, std::chrono::seconds(5),
                            /*median_gap_fraction=*/2.5);

  EXPECT_EQ(orchestrator.pace.GetStarvationPenalty(), 0);
}

TEST(OrchestratorPaceTest, OldPassKeepsStarvationButStartsNone) {
  PacedOrchestrator orchestrator(0.6F, 3);
  orchestrator.load.set_session_count(0);

  orchestrator.ReportPasses(3, std::chrono::seconds(5));
  EXPECT_TRUE(orchestrator.pace.is_starved());

  orchestrator.ReportPasses(0.8F, std::chrono::seconds(1));
  orchestrator.ReportPasses(3, std::chrono::seconds(5));
  EXPECT_FALSE(orchestrator.pace.is_starved());
}

TEST(OrchestratorPaceTest, PenaltyOutlastsStarvationByMinutes) {
  PacedOrchestrator orchestrator(0.6F, 3);
  EXPECT_TRUE(orchestrator.pace.is_starved());

  orchestrator.ReportPasses(0.8F, std::chrono::seconds(60));
  EXPECT_FALSE(orchestrator.pace.is_starved());
  EXPECT_GT(orchestrator.pace.GetStarvationPenalty(), 0.6);

  orchestrator.ReportPasses(0.8F, std::chrono::minutes(5));
  EXPECT_LT(orchestrator.pace.GetStarvationPenalty(), 0.02);
}

TEST(FailoverLimitTest, CountsOnlyWhatARequestCanCauseAtOnePosition) {
  FailoverLimit limit;
  for (int index = 0; index < 5; ++index)
    limit.RecordFailover(SessionMoveCause::kPreemption, 4);
  limit.RecordFailover(SessionMoveCause::kSilence, 4);
  EXPECT_TRUE(limit.Allows(SessionMoveCause::kDisconnect, 4));

  limit.RecordFailover(SessionMoveCause::kDisconnect, 4);

  EXPECT_FALSE(limit.Allows(SessionMoveCause::kDisconnect, 4));
  EXPECT_TRUE(limit.Allows(SessionMoveCause::kDrain, 4));
  limit.RecordFailover(SessionMoveCause::kDisconnect, 5);
  EXPECT_TRUE(limit.Allows(SessionMoveCause::kDisconnect, 5));
}

}  // namespace
}  // namespace moeserve
