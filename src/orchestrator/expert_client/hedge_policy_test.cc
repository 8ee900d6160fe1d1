#include "orchestrator/expert_client/hedge_policy.h"

#include <cmath>
#include <random>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

// Calls of 1 to 2,000 rows that take 0.3 ms plus 2 us per row, with queueing.
class CallSimulation {
 public:
  // Returns the fraction of late calls among those that did not stall.
  double RunCalls(double mean_queue_seconds, double stall_fraction) {
    constexpr int kCallCount = 50000;
    int late_count = 0;
    for (int index = 0; index < kCallCount; ++index) {
      const int row_count =
          std::pow(2000, std::uniform_real_distribution()(random_));
      const bool stalls = std::bernoulli_distribution(stall_fraction)(random_);
      const Duration latency = FromSeconds(
          3e-4 + 2e-6 * row_count + (stalls ? 0.1 : 0) +
          std::exponential_distribution(1 / mean_queue_seconds)(random_));
      late_count += !stalls && latency > policy_.GetHedgeDelay(row_count);
      policy_.RecordLatency(row_count, latency);
    }
    return static_cast<double>(late_count) / kCallCount;
  }

  const HedgePolicy& policy() const { return policy_; }

 private:
  HedgePolicy policy_{0.04};
  std::mt19937_64 random_{1};
};

TEST(HedgePolicyTest, DelayFollowsCallSizeAndIgnoresStalls) {
  CallSimulation simulation;

  EXPECT_LT(simulation.RunCalls(1e-4, /*stall_fraction=*/0.01), 0.001);
  EXPECT_LT(simulation.policy().GetHedgeDelay(1), 3ms);
  EXPECT_GT(simulation.policy().GetHedgeDelay(2000), 6ms);
  EXPECT_LT(simulation.policy().GetHedgeDelay(2000), 10ms);
}

TEST(HedgePolicyTest, MarginFollowsQueueingUpAndDown) {
  CallSimulation simulation;

  EXPECT_LT(simulation.RunCalls(4e-3, 0), 0.006);
  EXPECT_GT(simulation.policy().GetHedgeDelay(1), 12ms);
  simulation.RunCalls(1e-4, 0);
  EXPECT_LT(simulation.policy().GetHedgeDelay(1), 3ms);
}

TEST(HedgePolicyTest, OverestimatesUnmeasuredSizes) {
  HedgePolicy policy(0.04);
  EXPECT_EQ(policy.GetExpectedLatency(16), std::nullopt);
  policy.RecordLatency(16, 1ms);

  EXPECT_NEAR(ToMilliseconds(*policy.GetExpectedLatency(1)), 1, 0.01);
  EXPECT_NEAR(ToMilliseconds(*policy.GetExpectedLatency(256)), 16, 0.01);
}

TEST(HedgePolicyTest, BudgetLimitsMessagesAndRows) {
  for (const auto& [call_rows, hedge_rows] :
       {std::pair(100, 1), std::pair(10, 100)}) {
    HedgePolicy policy(0.04);
    constexpr int kCallCount = 100000;
    int hedge_count = 0;
    for (int index = 0; index < kCallCount; ++index) {
      policy.RecordCall(call_rows);
      hedge_count += policy.AcquireHedge(hedge_rows);
    }
    const double fraction =
        std::max(1.0, 1.0 * hedge_rows / call_rows) * hedge_count / kCallCount;
    EXPECT_NEAR(fraction, 0.045, 0.005);
  }
}

TEST(HedgePolicyTest, ZeroBudgetAllowsNoHedge) {
  EXPECT_FALSE(HedgePolicy(0).AcquireHedge(1));
}

}  // namespace
}  // namespace moeserve
