#include "controller/placement/rollout.h"

#include "gtest/gtest.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

constexpr BlockLayout kRolloutLayout{
    .layer_count = 1, .expert_count = 8, .block_size = 4, .expert_bytes = 1};
constexpr ExpertMask kFirstBlock = 0x0f;
const Placement kOnOldHost = {{{"old", 0xff, 1}}};
const Placement kOnNewHost = {{{"new", 0xff, 1}}};

// The old host serves the layer, and has just executed a call of expert 0.
class RolloutTest : public testing::Test {
 protected:
  RolloutTest() {
    Report("new", 0);
    Report("old", 0xff, /*call_count=*/0);
    Report("old", 0xff, /*call_count=*/1);
    rollout_.Adopt(kOnOldHost, now_);
  }

  void Report(const std::string& host, ExpertMask resident,
              uint64_t call_count = 0) {
    wire::ExpertHostReport report;
    report.set_idle_timeout_seconds(60);
    wire::LayerReport& layer = *report.add_layers();
    SetResidentExperts(resident, layer);
    layer.add_expert_call_counts(call_count);
    tracker_.RecordReport(host, report, now_);
  }

  Rollout::Directives Advance(Duration delay) {
    now_ += delay;
    return rollout_.Advance(live_hosts_, now_);
  }

  TimePoint now_ = TimePoint(3600s);
  absl::flat_hash_set<std::string> live_hosts_ = {"old", "new"};
  ExpertTracker tracker_{kRolloutLayout};
  Rollout rollout_{kRolloutLayout, tracker_};
};

TEST_F(RolloutTest, PrewarmsCalledBlocksWithTheirIdleTimeBeforeSwitching) {
  rollout_.SetTarget(kOnNewHost, now_, /*is_urgent=*/true);

  const wire::HostDirective directive = Advance(10s).at("new");

  ASSERT_EQ(directive.prewarm_size(), 1);
  EXPECT_EQ(GetExperts(directive.prewarm(0)), kFirstBlock);
  EXPECT_EQ(directive.prewarm(0).idle_seconds(), 10.5);
  EXPECT_EQ(rollout_.published(), kOnOldHost);

  Report("new", kFirstBlock);
  EXPECT_TRUE(Advance(1s).empty());
  EXPECT_EQ(rollout_.published(), kOnNewHost);
}

TEST_F(RolloutTest, OptionalMovePrewarmsOnlyAfterACallAndWithoutIdleTime) {
  rollout_.SetTarget(kOnNewHost, now_);
  EXPECT_TRUE(Advance(3s).empty());
  EXPECT_EQ(rollout_.published(), kOnOldHost);
  Report("old", 0xff, /*call_count=*/2);

  const wire::HostDirective directive = Advance(0s).at("new");

  ASSERT_EQ(directive.prewarm_size(), 1);
  EXPECT_EQ(GetExperts(directive.prewarm(0)), kFirstBlock);
  EXPECT_EQ(directive.prewarm(0).idle_seconds(), 0);
}

TEST_F(RolloutTest, OptionalMoveWaitsForABlockThatIsStillLoading) {
  rollout_.SetTarget(kOnNewHost, now_);
  wire::ExpertHostReport report;
  report.set_idle_timeout_seconds(60);
  SetLoadingExperts(kFirstBlock, *report.add_layers());
  tracker_.RecordReport("new", report, now_);

  Advance(10s);

  EXPECT_EQ(rollout_.published(), kOnOldHost);
}

TEST_F(RolloutTest, SwitchesWhenAPrewarmTimesOut) {
  rollout_.SetTarget(kOnNewHost, now_, /*is_urgent=*/true);
  Advance(29s);
  Report("old", 0xff, /*call_count=*/2);
  EXPECT_TRUE(rollout_.is_in_progress());

  Advance(1s);

  EXPECT_EQ(rollout_.published(), kOnNewHost);
}

TEST_F(RolloutTest, SwitchesToAColdHostWhenTheOnlyCopyIsLost) {
  live_hosts_.erase("old");
  rollout_.SetTarget(kOnNewHost, now_);

  Advance(1s);

  EXPECT_EQ(rollout_.published(), kOnNewHost);
}

TEST_F(RolloutTest, PromotesTheSpareWhileAReplacementLoads) {
  rollout_.Adopt({{{"lost", 0xff, 1}, {"old", 0xff, 0}}}, now_);
  rollout_.SetTarget(kOnNewHost, now_);

  Advance(1s);

  EXPECT_EQ(rollout_.published(), kOnOldHost);
}

TEST_F(RolloutTest, ListsASpareOnlyOnceItIsWarm) {
  const Placement with_spare = {{{"old", 0xff, 1}, {"new", 0xff, 0}}};
  rollout_.SetTarget(with_spare, now_);
  Advance(1s);
  EXPECT_EQ(rollout_.published(), kOnOldHost);

  Report("new", kFirstBlock);
  Advance(1s);

  EXPECT_EQ(rollout_.published(), with_spare);
}

TEST_F(RolloutTest, ListsASpareWithoutWaitingForTheNextCallOfARareBlock) {
  const Placement with_spare = {{{"old", 0xff, 1}, {"new", 0xff, 0}}};
  Advance(1s);
  rollout_.SetTarget(with_spare, now_);
  Report("new", 0xff & ~kFirstBlock);

  Advance(1s);

  EXPECT_EQ(rollout_.published(), with_spare);
}

TEST_F(RolloutTest, RetainsBlocksOfASpareOnlyWhileAnotherReplicaHasCalls) {
  rollout_.Adopt({{{"old", 0xff, 1}, {"new", 0xff, 0}}}, now_);
  Report("new", 0xff);

  const Rollout::Directives directives = Advance(0s);

  ASSERT_EQ(directives.size(), 1);
  EXPECT_EQ(GetExperts(directives.at("new").retain(0)), kFirstBlock);
  EXPECT_TRUE(Advance(1s).empty());
}

TEST_F(RolloutTest, ReleasesUnlistedBlocksUnlessRecentlyLoadedOrCalled) {
  rollout_.Adopt(kOnNewHost, now_);
  EXPECT_TRUE(Advance(59s).empty());
  Report("old", 0xff, /*call_count=*/2);

  const wire::HostDirective directive = Advance(1s).at("old");

  ASSERT_EQ(directive.release_size(), 1);
  EXPECT_EQ(GetExperts(directive.release(0)), 0xff & ~kFirstBlock);
}

TEST_F(RolloutTest, ReleasesListedBlocksEarlyOnlyAnIdleTimeoutAfterTheirLoad) {
  rollout_.set_releases_early(true);
  EXPECT_TRUE(Advance(59s).empty());
  Report("old", 0xff, /*call_count=*/2);

  EXPECT_EQ(GetExperts(Advance(1s).at("old").release(0)), 0xff & ~kFirstBlock);
  EXPECT_EQ(GetExperts(Advance(1s).at("old").release(0)), 0xff);
  rollout_.set_releases_early(false);
  EXPECT_TRUE(Advance(1s).empty());
}

}  // namespace
}  // namespace moeserve
