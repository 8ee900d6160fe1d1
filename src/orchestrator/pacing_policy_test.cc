#include "orchestrator/pacing_policy.h"

#include "gmock/gmock.h"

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

  RunFor(5s, 100us, policy_.GetPrefillRate());
  EXPECT_GT(policy_.GetDecodePeriod(), 100ms);
  EXPECT_LT(policy_.GetDecodePeriod(), 120ms);

  RunFor(10s, 100us, 0);
  EXPECT_LT(policy_.GetDecodePeriod(), 1ms);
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
  policy_.RecordPass(Priority::kUrgent, 1, 1, 150ms);
  const double throttled_window = policy_.GetWindow(Priority::kBackground);
  EXPECT_LT(throttled_window, window);

  RunFor(1s, 100us, window);
  policy_.RecordPass(Priority::kUrgent, 1, 1, 150ms);
  EXPECT_EQ(policy_.GetWindow(Priority::kBackground), throttled_window);
}

TEST_F(PacingPolicyTest, OccasionalLatePassThrottlesNothing) {
  const double window = policy_.GetWindow(Priority::kBackground);
  RunFor(1s, 2ms, window);

  for (int pass = 1; pass <= 50; ++pass) {
    policy_.RecordPass(Priority::kUrgent, 1, 1, pass % 5 == 0 ? 150ms : 85ms);
  }

  EXPECT_EQ(policy_.GetWindow(Priority::kBackground), window);
}

TEST_F(PacingPolicyTest, SplitsDecodingAsLoadAndRoundTripGrow) {
  constexpr double kDecodeCost = 0.01;  // About 500 streams.
  RunFor(1s, 100us, 0);
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost / 2, 250), 1);
  EXPECT_EQ(policy_.GetDecodeCohortCount(2 * kDecodeCost, 1000), 2);
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost / 10, 3000), 2);
  EXPECT_EQ(policy_.GetDecodeCohortCount(4 * kDecodeCost, 2000), 3);

  RunFor(300s, 2500us, 0);
  EXPECT_GT(policy_.GetDecodeCohortCount(kDecodeCost, 500), 2);
}

TEST_F(PacingPolicyTest, AddsCohortWhileSlowDecodingLeavesCoresIdle) {
  constexpr double kDecodeCost = 0.005;
  const auto record_passes = [&](Duration pass_time) {
    for (int pass = 0; pass < 50; ++pass)
      policy_.RecordPass(Priority::kUrgent, kDecodeCost, kDecodeCost,
                         pass_time);
  };
  RunFor(10s, 100us, 100 * policy_.GetWindow(Priority::kBackground));
  record_passes(120ms * 9 / 10);
  RunFor(1s, 100us, 100 * policy_.GetWindow(Priority::kBackground));
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost, 300), 1);

  RunFor(10s, 100us, 0);
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost, 300), 2);
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost, 200), 1);

  record_passes(120ms / 2);
  RunFor(10s, 100us, 0);
  EXPECT_EQ(policy_.GetDecodeCohortCount(kDecodeCost, 300), 1);
}

TEST_F(PacingPolicyTest, AdvancesOnlyStreamsThatNeedItToMeetTheirMeanGap) {
  RunFor(10s, 100us, 100 * policy_.GetWindow(Priority::kBackground));
  policy_.RecordPass(Priority::kUrgent, 1, 1, 80ms);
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
