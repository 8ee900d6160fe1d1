#include "base/task_pool.h"

#include <atomic>
#include <future>
#include <memory>
#include <thread>
#include <vector>

#include "base/thread_failure_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

// Occupies one thread of `pool` until the returned promise is set or destroyed.
std::promise<void> OccupyThread(TaskPool& pool, Priority priority) {
  const auto started = std::make_shared<std::promise<void>>();
  std::promise<void> released;
  pool.Submit({.task_count = 1,
               .run_task =
                   [started, release = released.get_future().share()](int) {
                     started->set_value();
                     release.wait();
                   },
               .priority = priority});
  started->get_future().wait();
  return released;
}

TEST(TaskPoolTest, RunsEveryTaskOnce) {
  TaskPool pool(4, "test");
  std::vector<int> run_counts(1000);

  for (int round = 0; round < 50; ++round) {
    pool.RunAndWait(1000, [&](int index) { ++run_counts[index]; });
  }

  EXPECT_THAT(run_counts, Each(50));
}

TEST(TaskPoolTest, SubmitFirstOvertakesQueuedJobs) {
  std::vector<int> order;
  {
    TaskPool pool(1, "test");
    const auto released = OccupyThread(pool, Priority::kUrgent);
    pool.Submit({1, [&](int) { order.push_back(2); }});
    pool.SubmitFirst({1, [&](int) { order.push_back(1); }});
  }

  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(TaskPoolTest, UrgentJobInterruptsBackgroundTask) {
  std::atomic<bool> has_urgent_job_run = false;
  std::promise<void> started;
  std::promise<bool> finished;
  TaskPool pool(1, "test");
  pool.Submit({.task_count = 1,
               .run_task =
                   [&](int) {
                     started.set_value();
                     const TimePoint deadline =
                         Clock::now() + std::chrono::seconds(60);
                     TaskPool::WaitUntil([&] {
                       return has_urgent_job_run || Clock::now() > deadline;
                     });
                     finished.set_value(has_urgent_job_run);
                   },
               .priority = Priority::kBackground});
  started.get_future().wait();

  pool.Submit({1, [&](int) { has_urgent_job_run = true; }});

  EXPECT_TRUE(finished.get_future().get());
}

TEST(TaskPoolTest, PreemptsOnlyBackgroundTaskAndExcludesPauseFromItsTime) {
  constexpr Duration kUrgentTime = std::chrono::milliseconds(5);
  for (const Priority priority : kPriorities) {
    std::vector<std::string> events;
    const auto record_event = [&](const std::string& name) {
      events.push_back(name + (TaskPool::IsInBackgroundTask() ? "*" : ""));
    };
    Duration task_time{};
    Duration elapsed_time{};
    TaskPool pool(1, "test");
    const auto run_task = [&](int /*task_index*/) {
      pool.Submit({1, [&](int) {
                     record_event("second");
                     std::this_thread::sleep_for(kUrgentTime);
                   }});
      TaskPool::YieldToUrgentTasks();
      record_event("first");
    };
    const TimePoint start_time = Clock::now();
    const auto on_complete = [&](Duration time) {
      task_time = time;
      elapsed_time = Clock::now() - start_time;
    };

    pool.Submit({1, run_task, on_complete, priority});
    pool.Drain();

    if (priority == Priority::kUrgent) {
      EXPECT_THAT(events, ::testing::ElementsAre("first", "second"));
    } else {
      EXPECT_THAT(events, ::testing::ElementsAre("second", "first*"));
      EXPECT_LE(task_time, elapsed_time - kUrgentTime);
    }
  }
}

TEST(TaskPoolTest, CallerRunsUrgentTasksFirst) {
  std::vector<int> order;
  TaskPool pool(0, "test");
  pool.Submit({1, [&](int) { order.push_back(2); }, {}, Priority::kBackground});
  pool.Submit({2, [&](int index) { order.push_back(index); }});

  while (pool.TryRunTask(Priority::kBackground, /*may_block=*/false)) {
  }

  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

TEST(TaskPoolTest, CallerLeavesBlockingTaskToThreads) {
  TaskPool pool(1, "test");
  const auto released = OccupyThread(pool, Priority::kBackground);
  pool.Submit({.task_count = 1, .run_task = [](int) {}, .may_block = true});

  EXPECT_FALSE(pool.TryRunTask(Priority::kBackground, /*may_block=*/false));
}

TEST(TaskPoolTest, CompletesJobWhileStragglerRuns) {
  std::promise<void> started;
  std::promise<void> released;
  std::atomic<int> straggler_count = 0;
  std::vector<bool> commits;  // Whether each came from a repeated run.
  bool is_complete = false;
  TaskPool pool(1, "test");
  const auto run_task = [&](int /*task_index*/) {
    const bool should_commit = TaskPool::RunRepeatable([&] {
      if (TaskPool::IsRepeatedRun()) return;
      started.set_value();
      released.get_future().wait();
    });
    if (should_commit) commits.push_back(TaskPool::IsRepeatedRun());
  };
  pool.Submit({.task_count = 1,
               .run_task = run_task,
               .on_complete = [&](Duration) { is_complete = true; },
               .on_straggler_count_change =
                   [&](int change) { straggler_count += change; }});
  started.get_future().wait();

  while (!is_complete) pool.TryRunTask(Priority::kUrgent, /*may_block=*/false);

  EXPECT_EQ(straggler_count, 1);
  released.set_value();
  pool.Drain();
  EXPECT_EQ(straggler_count, 0);
  EXPECT_THAT(commits, ElementsAre(true));
}

TEST(TaskPoolTest, WaitingTaskRepeatsTheStragglerThatItDependsOn) {
  std::promise<void> started;
  std::promise<void> released;
  std::atomic<bool> is_committed = false;
  TaskPool pool(1, "test");
  const auto run_task = [&](int task_index) {
    if (task_index == 2) {
      const TimePoint deadline = Clock::now() + std::chrono::seconds(10);
      TaskPool::WaitUntil(
          [&] { return is_committed || Clock::now() > deadline; });
    }
    if (task_index != 0) return;
    const bool should_commit = TaskPool::RunRepeatable([&] {
      if (TaskPool::IsRepeatedRun()) return;
      started.set_value();
      released.get_future().wait();
    });
    if (should_commit) is_committed = true;
  };
  pool.Submit({.task_count = 3,
               .run_task = run_task,
               .on_straggler_count_change = [](int) {}});
  started.get_future().wait();

  EXPECT_TRUE(pool.TryRunTask(Priority::kUrgent, /*may_block=*/false));
  EXPECT_TRUE(pool.TryRunTask(Priority::kUrgent, /*may_block=*/false));

  EXPECT_TRUE(is_committed);
  released.set_value();
  pool.Drain();
}

TEST(TaskPoolTest, CompletesAfterLastTask) {
  std::atomic<int> finished_count = 0;
  int count_at_completion = 0;
  {
    TaskPool pool(3, "test");
    pool.Submit({100, [&](int) { ++finished_count; },
                 [&](Duration) { count_at_completion = finished_count; }});
  }

  EXPECT_EQ(count_at_completion, 100);
}

TEST(TaskPoolTest, RunsJobsInlineWhileThreadsCannotBeCreated) {
  TaskPool pool(2, "test");
  const auto get_task_thread_id = [&] {
    std::thread::id id;
    pool.RunAndWait(1, [&](int) { id = std::this_thread::get_id(); });
    return id;
  };
  pool.Drain();
  {
    const ScopedThreadCreationFailure failure;
    EXPECT_EQ(get_task_thread_id(), std::this_thread::get_id());
    EXPECT_EQ(get_task_thread_id(), std::this_thread::get_id());
  }

  EXPECT_NE(get_task_thread_id(), std::this_thread::get_id());
}

// Submits background jobs, and so keeps a worker awake, until `should_stop`.
void SubmitUntil(TaskPool& pool, const std::atomic<bool>& should_stop) {
  if (should_stop) return;
  pool.Submit({1, [](int) { std::this_thread::yield(); },
               [&](Duration) { SubmitUntil(pool, should_stop); },
               Priority::kBackground});
}

TEST(TaskPoolTest, WorkersPollEventLoopOnlyWhileItsThreadIsAway) {
  std::atomic<bool> should_stop = false;
  std::atomic<int> poll_count = 0;
  std::atomic<bool> is_loop_in_use = true;
  TaskPool pool(3, "test");
  for (int index = 0; index < 3; ++index) SubmitUntil(pool, should_stop);

  for (int round = 0; round < 20; ++round) {
    const int end_count = poll_count + 3;
    is_loop_in_use = false;
    pool.RunWithStandby(
        [&] {
          while (poll_count < end_count) std::this_thread::yield();
        },
        [&] {
          EXPECT_FALSE(is_loop_in_use.exchange(true));
          ++poll_count;
          std::this_thread::yield();
          is_loop_in_use = false;
        });
    EXPECT_FALSE(is_loop_in_use.exchange(true));
  }
  should_stop = true;
}

TEST(TaskPoolTest, DefersDrainFromStandbyToEventLoopThread) {
  std::atomic<bool> is_drain_requested = false;
  std::weak_ptr<int> thread_token;
  TaskPool pool(1, "test");
  SubmitUntil(pool, is_drain_requested);

  pool.RunWithStandby(
      [&] {
        while (!is_drain_requested) std::this_thread::yield();
      },
      [&] {
        thread_local const auto token = std::make_shared<int>();
        thread_token = token;
        pool.Drain();
        is_drain_requested = true;
      });

  EXPECT_TRUE(thread_token.expired());
}

}  // namespace
}  // namespace moeserve
