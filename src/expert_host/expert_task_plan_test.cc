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
        PlanExpertTasks(call_counts, kStandardExpertCost, 1 + trial % 32,
                        kPriorities[trial / 32 % 2]);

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

  const ExpertTaskPlan plan = PlanExpertTasks(call_counts, kStandardExpertCost,
                                              25, Priority::kBackground);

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

TEST(ExpertTaskPlanTest, FinishesUrgentBatchEarlyIfThreadsJoinLate) {
  std::vector<int> call_counts(24, 4);
  std::fill_n(call_counts.begin(), 5, 24);
  constexpr ExpertCost kCost = kStandardExpertCost;
  std::vector<double> end_times = {0, 0, 0, 0, 50e-6, 50e-6, 100e-6, 100e-6};
  const double work_seconds =
      5 * 24 * kCost.row_seconds + 19 * kCost.weights_seconds;
  const double min_seconds = (300e-6 + work_seconds) / end_times.size();

  const ExpertTaskPlan plan =
      PlanExpertTasks(call_counts, kCost, end_times.size(), Priority::kUrgent);

  for (size_t task = 0; task + 1 < plan.task_begins.size(); ++task) {
    double& end_time = *std::ranges::min_element(end_times);
    for (int i = plan.task_begins[task]; i < plan.task_begins[task + 1]; ++i) {
      end_time += std::max(kCost.weights_seconds,
                           plan.invocations[i].row_count * kCost.row_seconds);
    }
  }
  EXPECT_LT(std::ranges::max(end_times), min_seconds + kCost.weights_seconds);
}

TEST(ExpertTaskPlanTest, GroupsSmallExpertsOfUrgentBatch) {
  constexpr ExpertCost kCost = {.row_seconds = 0.1e-6, .weights_seconds = 2e-6};

  const ExpertTaskPlan plan =
      PlanExpertTasks(std::vector(64, 2), kCost, 8, Priority::kUrgent);

  EXPECT_THAT(plan.task_begins, testing::SizeIs(9));
}

TEST(ExpertTaskPlanTest, PrefersSameThreadForSmallExpertInEveryBatch) {
  constexpr int kThreadCount = 8;
  std::mt19937 generator(1);
  for (const Priority priority : kPriorities) {
    std::vector<int> call_counts(64);
    for (int& count : call_counts) count = 1 + generator() % 8;
    std::fill_n(call_counts.begin(), 5,
                priority == Priority::kUrgent ? 24 : 400);

    const ExpertTaskPlan plan = PlanExpertTasks(
        call_counts, kStandardExpertCost, kThreadCount, priority);

    int preferred_count = 0;
    for (size_t task = 0; task < plan.thread_indices.size(); ++task) {
      for (int i = plan.task_begins[task]; i < plan.task_begins[task + 1];
           ++i) {
        const int expert = plan.invocations[i].expert;
        preferred_count +=
            expert >= 5 && expert % kThreadCount == plan.thread_indices[task];
      }
    }
    // At most one task for each thread also has another thread's experts.
    EXPECT_GE(preferred_count, 59 - 2 * kThreadCount);
  }
}

TEST(ExpertTaskPlanTest, RunsLargeExpertsAsPartsUnlessThereAreManyCalls) {
  constexpr ExpertCost kCost = {.row_seconds = 19e-6,
                                .weights_seconds = 430e-6};

  EXPECT_FALSE(PlanExpertTasks(std::vector{1, 300}, kCost, 8, Priority::kUrgent)
                   .part_tasks.empty());
  EXPECT_TRUE(PlanExpertTasks(std::vector{1, 8000}, kCost, 8, Priority::kUrgent)
                  .part_tasks.empty());
}

TEST(ExpertTaskPlanTest, SpreadsOneRowOverThreads) {
  const std::vector<int> call_counts = {1, 0, 1, 1, 0, 1};

  EXPECT_THAT(
      PlanExpertTasks(call_counts, kStandardExpertCost, 8, Priority::kUrgent)
          .task_begins,
      testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(ExpertTaskPlanTest, KeepsPartsOfLargeBatchesShort) {
  constexpr ExpertCost kCost = {.row_seconds = 19e-6,
                                .weights_seconds = 410e-6};

  const ExpertTaskPlan plan =
      PlanExpertTasks(std::vector{1, 35, 300}, kCost, 8, Priority::kUrgent);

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
