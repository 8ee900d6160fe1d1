#include "orchestrator/scheduling/cost_window.h"

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kTarget = 40ms;

// Fills the window on a system whose passes take 10 ms plus cost / `rate`.
void RunSaturatedPasses(CostWindow& window, double rate, int pass_count) {
  for (int pass = 0; pass < pass_count; ++pass) {
    window.RecordPass(window.size(), window.size(),
                      10ms + FromSeconds(window.size() / rate), kTarget);
  }
}

TEST(CostWindowTest, FollowsCapacity) {
  CostWindow window(/*initial_size=*/1, /*min_size=*/0.1);

  RunSaturatedPasses(window, 1000, 40);
  EXPECT_NEAR(window.size(), 30, 0.3);

  RunSaturatedPasses(window, 500, 40);
  EXPECT_NEAR(window.size(), 15, 0.15);
}

TEST(CostWindowTest, IgnoresSlowPassAtLowLoad) {
  CostWindow window(30, 0.1);

  window.RecordPass(1, 1, 2000ms, kTarget);

  EXPECT_EQ(window.size(), 30);
}

TEST(CostWindowTest, SurvivesOneStall) {
  CostWindow window(30, 0.1);

  window.RecordPass(30, 30, 2000ms, kTarget);

  EXPECT_LT(window.size(), 30);
  EXPECT_GT(window.size(), 25);
}

TEST(CostWindowTest, KeepsMinimumSizeWhenTargetIsUnreachable) {
  CostWindow window(30, 2);

  RunSaturatedPasses(window, 1, 200);

  EXPECT_EQ(window.size(), 2);
}

}  // namespace
}  // namespace moeserve
