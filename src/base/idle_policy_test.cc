#include "base/idle_policy.h"

#include <sched.h>

#include <future>
#include <thread>

#include "base/task_pool.h"
#include "base/temporary_directory_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

class IdlePolicyTest : public ::testing::Test {
 protected:
  void SetUp() override {
    if (policy_ == nullptr) GTEST_SKIP() << "needs CAP_SYS_NICE";
  }

  static int GetTaskPolicy(TaskPool& pool, Priority priority) {
    std::promise<int> policy;
    pool.Submit({1,
                 [&](int) { policy.set_value(sched_getscheduler(0)); },
                 {},
                 priority});
    return policy.get_future().get();
  }

  const std::unique_ptr<IdlePolicy> policy_ = IdlePolicy::Create(1);
  const TimePoint deadline_ = Clock::now() + std::chrono::seconds(30);
  const TemporaryDirectory directory_;
  ThreadOptions options_{.cores = {sched_getcpu()},
                         .is_pinned = true,
                         .should_poll = false,
                         .core_table_path = directory_.path() / "cores"};
};

// On a busy machine, the watchdog can restore a task's policy before it starts.
TEST_F(IdlePolicyTest, AppliesOnlyToBackgroundTasks) {
  TaskPool pool(options_, "test");

  while (GetTaskPolicy(pool, Priority::kBackground) != SCHED_IDLE)
    ASSERT_LT(Clock::now(), deadline_);

  EXPECT_EQ(GetTaskPolicy(pool, Priority::kUrgent), SCHED_OTHER);
}

TEST_F(IdlePolicyTest, DoesNotApplyToPollingPool) {
  options_.should_poll = true;
  TaskPool pool(options_, "test");

  EXPECT_EQ(GetTaskPolicy(pool, Priority::kBackground), SCHED_OTHER);
}

TEST_F(IdlePolicyTest, WatchdogRestoresWorkerWithoutProgress) {
  for (int round = 0; round < 2; ++round) {
    do {
      policy_->Enter(0, Clock::now());
    } while (sched_getscheduler(0) != SCHED_IDLE && Clock::now() < deadline_);
    while (sched_getscheduler(0) == SCHED_IDLE && Clock::now() < deadline_)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    policy_->Leave(0);

    EXPECT_LT(Clock::now(), deadline_);
    // Lets the watchdog sleep without a timeout.
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

// SCHED_IDLE would get 0.3% of the core, and so need over a minute.
TEST_F(IdlePolicyTest, BusyThreadDoesNotStarveBackgroundJob) {
  const std::jthread busy_thread([this](const std::stop_token& token) {
    EXPECT_TRUE(SetAffinity(options_.cores).ok());
    while (!token.stop_requested()) {
    }
  });
  std::promise<void> finished;
  TaskPool pool(options_, "test");
  const auto run_task = [](int /*task_index*/) {
    const TimePoint end_time = Clock::now() + std::chrono::microseconds(100);
    while (Clock::now() < end_time) {
    }
  };

  pool.Submit({2000, run_task, [&](Duration) { finished.set_value(); },
               Priority::kBackground});

  EXPECT_EQ(finished.get_future().wait_for(deadline_ - Clock::now()),
            std::future_status::ready);
}

}  // namespace
}  // namespace moeserve
