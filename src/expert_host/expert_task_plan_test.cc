#include "expert_host/expert_task_plan.h"

#include <algorithm>
#include <random>
#include <vector>

#include "gmock/gmock.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr ExpertCost kStandardExpertCost = {.row_seconds = 1.5e-6,
                                            .weights_seconds = 35e-6};

TEST(ExpertTaskPlanTest, CoversEachCallOnceWithoutEmptyTasks) {
  std::mt19937 generator(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<int> call_counts(64);
    std::vector<int> expected_experts;
    for (int expert = 0; expert < call_counts.size(); ++expert) {
      call_counts[expert] =
          (generator() % 1024 >> generator() % 16) * trial / 99;
      expected_experts.insert(expected_experts.end(), call_counts[expert],
                              expert);
    }

    const ExpertTaskPlan plan =
        PlanExpertTasks(call_counts, kStandardExpertCost, 1 + trial % 32);

    std::vector<int> experts(expected_experts.size(), -1);
    for (const auto& [expert, begin, row_count] : plan.invocations) {
      for (int call = begin; call < begin + row_count; ++call)
        ASSERT_EQ(std::exchange(experts.at(call), expert), -1);
    }
    EXPECT_EQ(experts, expected_experts);
    EXPECT_EQ(plan.task_begins.front(), 0);
    EXPECT_EQ(plan.task_begins.back(), plan.invocations.size());
    EXPECT_EQ(std::ranges::adjacent_find(plan.task_begins,
                                         std::ranges::greater_equal()),
              plan.task_begins.end());
  }
}

TEST(ExpertTaskPlanTest, PutsLargeAndSmallInvocationsInEachTask) {
  std::vector<int> call_counts(64, 6);
  std::fill_n(call_counts.begin(), 5, 400);

  const ExpertTaskPlan plan =
      PlanExpertTasks(call_counts, kStandardExpertCost, 25);

  ASSERT_THAT(plan.task_begins, testing::SizeIs(26));
  for (int task = 0; task < 25; ++task) {
    const auto begin = plan.invocations.begin() + plan.task_begins[task];
    const auto end = plan.invocations.begin() + plan.task_begins[task + 1];
    int row_count = 0;
    for (auto it = begin; it != end; ++it) row_count += it->row_count;
    EXPECT_LT(row_count, 1.25 * (5 * 400 + 59 * 6) / 25) << "task " << task;
    EXPECT_LT(begin->expert, 5) << "task " << task;
    EXPECT_GE((end - 1)->expert, 5) << "task " << task;
  }
}

TEST(ExpertTaskPlanTest, RunsLargeExpertsAsPartsUnlessThereAreManyCalls) {
  constexpr ExpertCost kCost = {.row_seconds = 19e-6,
                                .weights_seconds = 430e-6};

  EXPECT_FALSE(
      PlanExpertTasks(std::vector{1, 300}, kCost, 8).part_tasks.empty());
  EXPECT_TRUE(
      PlanExpertTasks(std::vector{1, 8000}, kCost, 8).part_tasks.empty());
}

TEST(ExpertTaskPlanTest, SpreadsOneRowOverThreads) {
  const std::vector<int> call_counts = {1, 0, 1, 1, 0, 1};

  EXPECT_THAT(PlanExpertTasks(call_counts, kStandardExpertCost, 8).task_begins,
              testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(ExpertTaskPlanTest, KeepsPartsOfLargeBatchesShort) {
  constexpr ExpertCost kCost = {.row_seconds = 19e-6,
                                .weights_seconds = 410e-6};

  const ExpertTaskPlan plan =
      PlanExpertTasks(std::vector{1, 35, 300}, kCost, 8);

  double total_seconds = 0;
  for (const auto& task : plan.part_tasks) {
    const double seconds = task.row_count * kCost.row_seconds / 3 *
                           (task.part.is_down ? 1 : 2.0 / task.part.count);
    EXPECT_LT(seconds, 240e-6);
    total_seconds += seconds;
  }
  EXPECT_NEAR(total_seconds, 336 * kCost.row_seconds, 1e-9);
}

}  // namespace
}  // namespace moeserve
