#include "expert_host/task_affinity.h"

#include <thread>
#include <vector>

#include "gmock/gmock.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(TaskAffinityTest, ClaimsPreferredTasksAndThenTheFirstOthers) {
  TaskAffinity affinity(std::vector{0, 1, 2, 1, 0});

  EXPECT_EQ(affinity.ClaimTask(1), 1);
  EXPECT_EQ(affinity.ClaimTask(1), 3);
  EXPECT_EQ(affinity.ClaimTask(1), 0);
  EXPECT_EQ(affinity.ClaimTask(0), 4);
  EXPECT_EQ(affinity.ClaimTask(-1), 2);
}

TEST(TaskAffinityTest, ConcurrentThreadsClaimEachTaskOnce) {
  constexpr int kThreadCount = 4;
  constexpr int kTaskCount = 1000;
  std::vector<int> thread_indices(kTaskCount);
  for (int task = 0; task < kTaskCount; ++task) thread_indices[task] = task % 3;
  TaskAffinity affinity(thread_indices);
  std::vector<int> claim_counts(kTaskCount);

  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread] {
      for (int claim = 0; claim < kTaskCount / kThreadCount; ++claim)
        ++claim_counts.at(affinity.ClaimTask(thread));
    });
  }
  threads.clear();

  EXPECT_THAT(claim_counts, testing::Each(1));
}

}  // namespace
}  // namespace moeserve
