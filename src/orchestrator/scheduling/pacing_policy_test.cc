#include "orchestrator/scheduling/pacing_policy.h"

#include "gmock/gmock.h"
#include "model/generator/presets.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;

class PacingPolicyTest : public testing::Test {
 protected:
  void RunFor(Duration duration, Duration round_trip_time,
              double prefill_cost) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += 10ms) {
      policy_.Update(round_trip_time, prefill_cost, now_);
    }
  }

  // Returns the cohort count of the next pass.
  int RunDecodePasses(int pass_count, double cost, Duration pass_time) {
    constexpr int kRowCount = 500;
    for (int pass = 0; pass < pass_count; ++pass) {
      const int count = policy_.ChooseDecodeCohortCount(cost, kRowCount);
      RunFor(pass_time, 100us, 0);
      for (int cohort = 0; cohort < count; ++cohort)
        policy_.RecordPass(Priority::kUrgent, cost / count, cost, pass_time,
                           now_);
    }
    return policy_.ChooseDecodeCohortCount(cost, kRowCount);
  }

  TimePoint now_ = TimePoint(100s);
  PacingPolicy policy_{{.layer_count = 24,
                        .expert_count = 64,
                        .hidden_size = 256,
                        .intermediate_size = 512,
                        .head_count = 4,
                        .kv_head_count = 1,
                        .head_size = 64,
                        .context_length = 4096},
                       {.threads = {8}, .gap_limit = 120ms}};
};

TEST_F(PacingPolicyTest, PacesDecodingOnlyWhilePrefillWaits) {
  RunFor(5s, 100us, 0);
  EXPECT_EQ(policy_.GetDecodePeriod(), 0ms);

  policy_.Update(100us, policy_.GetPrefillRate(), now_);
  EXPECT_GT(policy_.GetDecodePeriod(), 100ms);
  EXPECT_LT(policy_.GetDecodePeriod(), 120ms);

  policy_.Update(100us, 0, now_);
  EXPECT_EQ(policy_.GetDecodePeriod(), 0ms);
}

TEST_F(PacingPolicyTest, ShortensDecodePeriodUnderOverload) {
  policy_.Update(100us, policy_.GetPrefillRate(), now_);
  const Duration period = policy_.GetDecodePeriod();

  policy_.SetOverloadSeverity(1);

  EXPECT_LT(policy_.GetDecodePeriod(), period - 10ms);
}

TEST_F(PacingPolicyTest, SustainableDecodeCostIgnoresBriefSpeedup) {
  const double cost = policy_.GetWindow(Priority::kUrgent) / 2;
  RunDecodePasses(200, cost, 105ms);
  EXPECT_GT(policy_.GetWindow(Priority::kUrgent), cost);

  RunDecodePasses(10, cost, 50ms);
  EXPECT_LT(policy_.GetSustainableDecodeCost(), cost);

  RunDecodePasses(100, cost, 50ms);
  EXPECT_GT(policy_.GetSustainableDecodeCost(), cost);
}

TEST_F(PacingPolicyTest, OnlyLastingLatenessLimitsSmallDecodeCost) {
  const double cost = policy_.GetWindow(Priority::kUrgent) / 10;
  RunDecodePasses(10, cost, 130ms);
  EXPECT_GT(policy_.GetSustainableDecodeCost(), cost);

  RunDecodePasses(100, cost, 130ms);

  EXPECT_LT(policy_.GetSustainableDecodeCost(), cost);
}

TEST_F(PacingPolicyTest, OneLoadedPrefillPassRevealsSlowdown) {
  const double window = policy_.GetWindow(Priority::kBackground);
  const Duration pass_time =
      2 * policy_.GetTargetPassTime(Priority::kBackground);
  policy_.RecordPass(Priority::kBackground, window / 10, window / 10, pass_time,
                     now_);
  EXPECT_EQ(policy_.GetPrefillSlowdown(), 1);

  policy_.RecordPass(Priority::kBackground, window, window, pass_time, now_);

  EXPECT_GT(policy_.GetPrefillSlowdown(), 1.5);
}

TEST_F(PacingPolicyTest, RelaxesTargetForSlowNetworkButNotForCongestion) {
  RunFor(1s, 2ms, 0);
  RunFor(5s, 6ms, 0);
  EXPECT_LT(policy_.GetTargetPassTime(Priority::kUrgent), 120ms);

  RunFor(300s, 6ms, 0);
  EXPECT_GT(policy_.GetTargetPassTime(Priority::kUrgent), 24 * 6ms);
}

TEST_F(PacingPolicyTest, LateDecodePassThrottlesPrefillOnlyOverNetwork) {
  const double window = policy_.GetWindow(Priority::kBackground);
  RunFor(1s, 2ms, window);
  policy_.RecordPass(Priority::kUrgent, 1, 1, 150ms, now_);
  const double throttled_window = policy_.GetWindow(Priority::kBackground);
  EXPECT_LT(throttled_window, window);

  RunFor(1s, 100us, window);
  policy_.RecordPass(Priority::kUrgent, 1, 1, 150ms, now_);
  EXPECT_EQ(policy_.GetWindow(Priority::kBackground), throttled_window);
}

TEST_F(PacingPolicyTest, LateLocalDecodePassPausesOnlyExistingPrefill) {
  RunDecodePasses(1, 0.01, 150ms);
  EXPECT_LE(policy_.GetPrefillResumeTime(), now_);

  RunFor(150ms, 100us, 1);
  policy_.RecordPass(Priority::kUrgent, 0.01, 0.01, 150ms, now_);
  EXPECT_GT(policy_.GetPrefillResumeTime(), now_);
}

TEST_F(PacingPolicyTest, OccasionalLatePassThrottlesNothing) {
  const double window = policy_.GetWindow(Priority::kBackground);
  RunFor(1s, 2ms, window);

  for (int pass = 1; pass <= 50; ++pass) {
    policy_.RecordPass(Priority::kUrgent, 1, 1, pass % 5 == 0 ? 150ms : 85ms,
                       now_);
  }

  EXPECT_EQ(policy_.GetWindow(Priority::kBackground), window);
}

TEST_F(PacingPolicyTest, SplitsDecodingAsLoadAndRoundTripGrow) {
  constexpr double kDecodeCost = 0.01;  // About 500 streams.
  RunDecodePasses(2, kDecodeCost / 10, 130ms);
  EXPECT_EQ(policy_.ChooseDecodeCohortCount(kDecodeCost / 20, 25), 1);
  EXPECT_EQ(policy_.ChooseDecodeCohortCount(2 * kDecodeCost, 1000), 2);
  EXPECT_EQ(policy_.ChooseDecodeCohortCount(kDecodeCost / 10, 3000), 2);
  EXPECT_EQ(policy_.ChooseDecodeCohortCount(4 * kDecodeCost, 2000), 3);

  RunFor(300s, 2500us, 0);
  EXPECT_GT(policy_.ChooseDecodeCohortCount(kDecodeCost, 500), 2);
}

TEST_F(PacingPolicyTest, SplitsDecodingOnlyWhileOneCohortIsLate) {
  constexpr double kDecodeCost = 0.01;
  EXPECT_EQ(RunDecodePasses(50, kDecodeCost, 110ms), 1);
  EXPECT_FALSE(policy_.IsNearGapLimit());
  EXPECT_EQ(RunDecodePasses(1, kDecodeCost, 500ms), 1);
  EXPECT_EQ(RunDecodePasses(1, kDecodeCost, 110ms), 1);

  EXPECT_EQ(RunDecodePasses(2, kDecodeCost, 130ms), 2);
  EXPECT_EQ(RunDecodePasses(200, kDecodeCost, 100ms), 2);

  EXPECT_EQ(RunDecodePasses(10, kDecodeCost, 70ms), 2);
  EXPECT_EQ(RunDecodePasses(50, kDecodeCost, 70ms), 1);

  EXPECT_EQ(RunDecodePasses(2, kDecodeCost / 10, 130ms), 2);
  EXPECT_EQ(RunDecodePasses(1, kDecodeCost, 50ms), 1);
}

TEST_F(PacingPolicyTest, ExpectsNoSpeedupFromSplitIfCoresAreBusy) {
  constexpr double kDecodeCost = 0.03;
  EXPECT_EQ(RunDecodePasses(1, kDecodeCost, 105ms), 1);
  EXPECT_TRUE(policy_.IsNearGapLimit());
  EXPECT_EQ(RunDecodePasses(1, kDecodeCost, 105ms), 2);
}

TEST_F(PacingPolicyTest, LimitsStreamsThatAreLateFromReadingLargeExperts) {
  constexpr double kDecodeCost = 0.006;  // About 45 streams.
  PacingPolicy policy(*GetPresetConfig("large"),
                      {.threads = {27}, .has_local_experts = true});
  EXPECT_GT(policy.GetWindow(Priority::kUrgent), kDecodeCost);

  for (int pass = 0; pass < 40; ++pass)
    policy.RecordPass(Priority::kUrgent, kDecodeCost, kDecodeCost, 60ms, now_);

  EXPECT_LT(policy.GetWindow(Priority::kUrgent), kDecodeCost);
}

TEST_F(PacingPolicyTest, AdvancesOnlyStreamsThatNeedItToMeetTheirMeanGap) {
  RunFor(10s, 100us, 100 * policy_.GetWindow(Priority::kBackground));
  policy_.RecordPass(Priority::kUrgent, 1, 1, 80ms, now_);
  const auto get_pacing_time = [&](int token_count, Duration lateness) {
    return policy_.GetLatestPacingTime(
        token_count, now_ + token_count * 120ms - lateness, now_);
  };

  EXPECT_GT(get_pacing_time(200, 100ms), now_);
  EXPECT_LT(get_pacing_time(10, 0ms), now_ - 50ms);
  EXPECT_EQ(get_pacing_time(10, 300ms), now_ - policy_.GetDecodePeriod());
  EXPECT_EQ(get_pacing_time(10, 500ms), TimePoint::max());
}

}  // namespace
}  // namespace moeserve
