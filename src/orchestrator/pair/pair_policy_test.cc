#include "orchestrator/pair/pair_policy.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class PairPolicyTest : public testing::Test {
 protected:
  // Runs layers for `seconds`, and returns the fraction that was offloaded.
  double RunLayers(double seconds, int row_count, double network_seconds,
                   double offloaded_seconds) {
    const int layer_count = seconds * 500;
    int offloaded_count = 0;
    for (int index = 0; index < layer_count; ++index) {
      now_ += std::chrono::milliseconds(2);
      const bool is_offloaded =
          policy_.IsEnabled(now_) && !policy_.ShouldSampleOrdinaryPath();
      offloaded_count += is_offloaded;
      policy_.RecordLayer(
          {.load = RowLoad::FromRange(0, row_count),
           .latency = FromSeconds(is_offloaded ? offloaded_seconds
                                               : network_seconds + 1e-3),
           .call = {.network_time = FromSeconds(network_seconds)}},
          is_offloaded, now_);
    }
    return 1.0 * offloaded_count / layer_count;
  }

  PairPolicy policy_{PairMode::kAuto, std::chrono::milliseconds(4)};
  TimePoint now_ = Clock::now();
};

TEST_F(PairPolicyTest, PairsOnlyUnderLoadOnASlowNetwork) {
  EXPECT_EQ(RunLayers(10, /*row_count=*/3, 3e-3, 2.5e-3), 0);
  EXPECT_TRUE(policy_.AcceptsMirrors());
  EXPECT_GT(RunLayers(20, /*row_count=*/40, 3e-3, 2.5e-3), 0.9);
  RunLayers(60, /*row_count=*/40, 2e-3, 1e-3);
  EXPECT_EQ(RunLayers(10, /*row_count=*/40, 2e-3, 1e-3), 0);
  EXPECT_FALSE(policy_.AcceptsMirrors());
}

TEST_F(PairPolicyTest, LeavesASlowPartnerUntilItRecovers) {
  EXPECT_LT(RunLayers(300, /*row_count=*/40, 3e-3, 6e-3), 0.1);
  RunLayers(65, /*row_count=*/40, 3e-3, 2.5e-3);
  EXPECT_GT(RunLayers(10, /*row_count=*/40, 3e-3, 2.5e-3), 0.9);
}

TEST_F(PairPolicyTest, EndsWithoutLayers) {
  RunLayers(10, /*row_count=*/40, 3e-3, 2.5e-3);
  EXPECT_TRUE(policy_.IsEnabled(now_));
  EXPECT_FALSE(policy_.IsEnabled(now_ + std::chrono::seconds(3)));
}

}  // namespace
}  // namespace moeserve
