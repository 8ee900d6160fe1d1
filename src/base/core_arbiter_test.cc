#include "base/core_arbiter.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <ctime>
#include <deque>
#include <future>
#include <thread>
#include <vector>

#include "base/task_pool.h"
#include "base/temporary_directory_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

class CoreArbiterTest : public ::testing::Test {
 protected:
  // An arbiter without threads does not need these cores to exist.
  ThreadOptions MakeOptions(const std::string& core_list) const {
    return {.cores = *ParseCoreList(core_list),
            .is_pinned = true,
            .core_table_path = directory_.path() / "cores"};
  }

  const TemporaryDirectory directory_;
  const ThreadOptions one_core_ = MakeOptions(std::to_string(sched_getcpu()));
};

TEST_F(CoreArbiterTest, UrgentTaskPrecedesBackgroundTasksOfOtherPool) {
  std::atomic<int> background_count = 0;
  int count_at_urgent_task = 0;
  {
    TaskPool urgent_pool(one_core_, "test");
    TaskPool background_pool(one_core_, "test");
    const auto run_background_task = [&](int /*task_index*/) {
      if (++background_count != 3) return;
      urgent_pool.Submit(
          {1, [&](int) { count_at_urgent_task = background_count; }});
    };
    background_pool.Submit(
        {1000, run_background_task, {}, Priority::kBackground});
    while (background_count < 1000) std::this_thread::yield();
  }

  // On an overloaded machine, each owner timeout allows one more.
  EXPECT_LT(count_at_urgent_task, 50);
}

// Compares CPU times, which other load on the core reduces alike.
TEST_F(CoreArbiterTest, BackgroundJobPrecedesThreadOfLowestPriority) {
  const auto get_cpu_seconds = [](clockid_t clock) {
    timespec time{};
    EXPECT_EQ(clock_gettime(clock, &time), 0);
    return time.tv_sec + time.tv_nsec * 1e-9;
  };
  std::jthread busy_thread([this](const std::stop_token& token) {
    EXPECT_TRUE(SetAffinity(one_core_.cores).ok());
    while (!token.stop_requested()) {
    }
  });
  const sched_param parameters{};
  ASSERT_EQ(pthread_setschedparam(busy_thread.native_handle(), SCHED_IDLE,
                                  &parameters),
            0);
  clockid_t busy_clock = 0;
  ASSERT_EQ(pthread_getcpuclockid(busy_thread.native_handle(), &busy_clock), 0);
  constexpr int kTaskCount = 1000;
  constexpr double kTaskSeconds = 100e-6;
  std::vector<double> busy_seconds;
  std::promise<void> finished;
  ThreadOptions options = one_core_;
  options.should_poll = false;
  TaskPool pool(options, "test");
  const auto run_task = [&](int /*task_index*/) {
    busy_seconds.push_back(get_cpu_seconds(busy_clock));
    const double end_seconds =
        get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) + kTaskSeconds;
    while (get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) < end_seconds) {
    }
  };

  pool.Submit({kTaskCount, run_task, [&](Duration) { finished.set_value(); },
               Priority::kBackground});
  finished.get_future().wait();

  EXPECT_LT(busy_seconds.back() - busy_seconds.front(),
            kTaskCount * kTaskSeconds / 4);
}

// The other member never returns the core, so the task ends after the timeout.
TEST_F(CoreArbiterTest, BackgroundTaskPassesCoreToUrgentTaskOfOtherPool) {
  const auto other =
      *CoreTable::Join(one_core_.core_table_path, one_core_.cores);
  const CoreTable::Core& core = other->GetCore(*one_core_.cores.begin());
  auto& ready_times = other->GetMember(other->member_index()).ready_times;
  std::vector<bool> is_passed;
  std::promise<void> finished;
  ThreadOptions options = one_core_;
  options.should_poll = false;
  TaskPool pool(options, "test");
  const auto run_task = [&](int /*task_index*/) {
    for (const Priority priority : {Priority::kBackground, Priority::kUrgent}) {
      ready_times[priority] = TimePoint::min();
      TaskPool::YieldToUrgentTasks();
      is_passed.push_back(core.owner.load().member_index ==
                          other->member_index());
    }
    finished.set_value();
  };

  pool.Submit({1, run_task, {}, Priority::kBackground});
  finished.get_future().wait();

  EXPECT_THAT(is_passed, ::testing::ElementsAre(false, true));
}

TEST_F(CoreArbiterTest, PollingPoolPreemptsNoTask) {
  for (const bool should_poll : {false, true}) {
    ThreadOptions options = one_core_;
    options.should_poll = should_poll;
    CoreArbiter arbiter(options);

    arbiter.SetReadyTime(Priority::kUrgent, TimePoint::min());

    EXPECT_NE(arbiter.ShouldPreemptTask(0), should_poll);
  }
}

TEST_F(CoreArbiterTest, OffersCoreToPreemptedTaskBeforeOwnBackgroundTask) {
  const auto other =
      *CoreTable::Join(one_core_.core_table_path, one_core_.cores);
  CoreTable::Core& core = other->GetCore(*one_core_.cores.begin());
  std::promise<uint64_t> preempted_members;
  TaskPool pool(one_core_, "test");
  core.preempted_members = 1 << other->member_index();

  pool.Submit(
      {1,
       [&](int) { preempted_members.set_value(core.preempted_members); },
       {},
       Priority::kBackground});

  // Only a transfer to the member clears its bit.
  EXPECT_EQ(preempted_members.get_future().get(), 0);
}

// A futex bitset has 32 bits, so it cannot distinguish members 0 and 32.
TEST_F(CoreArbiterTest, JobsOfOtherPoolsDoNotWakeIdleWorker) {
  constexpr int kJobCount = 20;
  CoreArbiter idle_arbiter(one_core_);
  int64_t sleep_count = 0;
  std::thread idle_thread([&] {
    idle_arbiter.WaitForCore(0);
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    sleep_count = usage.ru_nvcsw;
  });
  ThreadOptions options = one_core_;
  options.should_poll = false;
  std::deque<TaskPool> pools;
  for (int index = 1; index < CoreTable::kMaxMemberCount; ++index) {
    TaskPool& pool = pools.emplace_back(options, "test");
    for (int job = 0; job < kJobCount; ++job) {
      pool.RunAndWait(1, [](int /*task_index*/) {});
      pool.Drain();  // Wakes the pool's worker, if the job did not.
    }
  }
  idle_arbiter.BeginStop();
  idle_thread.join();

  // One sleep on the futex; page faults can add a few.
  EXPECT_LT(sleep_count, kJobCount / 2);
}

TEST_F(CoreArbiterTest, TakesCoreFromStoppedPool) {
  CoreArbiter stopped(one_core_);
  stopped.SetReadyTime(Priority::kUrgent, TimePoint::min());
  stopped.WaitForCore(0);
  std::promise<void> finished;
  TaskPool pool(one_core_, "test");

  pool.Submit({100000, [](int) {}, [&](Duration) { finished.set_value(); },
               Priority::kBackground});

  EXPECT_EQ(finished.get_future().wait_for(std::chrono::seconds(60)),
            std::future_status::ready);
}

TEST_F(CoreArbiterTest, TakesOnlyCoreFromEventLoopOfOtherPool) {
  CoreArbiter stopped(one_core_);
  ASSERT_TRUE(stopped.ReserveEventLoopCore());
  std::promise<void> finished;
  TaskPool pool(one_core_, "test");

  pool.Submit({1, [&](int) { finished.set_value(); }});

  EXPECT_EQ(finished.get_future().wait_for(std::chrono::seconds(60)),
            std::future_status::ready);
}

TEST_F(CoreArbiterTest, ReservesCoreThatNoOtherPoolUses) {
  CoreArbiter first(MakeOptions("0-1,3"));
  CoreArbiter second(MakeOptions("0,2-3"));

  EXPECT_EQ(first.ReserveEventLoopCore(), 1);
  EXPECT_EQ(second.ReserveEventLoopCore(), 2);
}

TEST_F(CoreArbiterTest, ReservesOneInFourSharedCores) {
  CoreArbiter first(MakeOptions("0-7"));
  CoreArbiter second(MakeOptions("0-7"));
  CoreArbiter third(MakeOptions("0-7"));

  EXPECT_EQ(first.ReserveEventLoopCore(), 7);
  EXPECT_EQ(second.ReserveEventLoopCore(), 6);
  EXPECT_EQ(third.ReserveEventLoopCore(), std::nullopt);
  EXPECT_EQ(first.ReserveEventLoopCore(), 7);
  first.ReleaseEventLoopCore();
  EXPECT_EQ(third.ReserveEventLoopCore(), 7);
}

TEST_F(CoreArbiterTest, ReservesCoreOfSmallMachineOnlyWhileAlone) {
  CoreArbiter first(MakeOptions("0-3"));
  EXPECT_EQ(first.ReserveEventLoopCore(), 3);
  {
    CoreArbiter second(MakeOptions("0-3"));
    EXPECT_EQ(first.ReserveEventLoopCore(), std::nullopt);
    EXPECT_EQ(second.ReserveEventLoopCore(), std::nullopt);
  }
  EXPECT_EQ(first.ReserveEventLoopCore(), 3);
}

TEST_F(CoreArbiterTest, IgnoresPoolOfDeadProcess) {
  CoreArbiter survivor(MakeOptions("0-3"));
  const pid_t pid = fork();
  if (pid == 0) {
    CoreArbiter crashed(MakeOptions("0-3"));
    _exit(0);
  }
  ASSERT_EQ(waitpid(pid, nullptr, 0), pid);

  EXPECT_EQ(survivor.ReserveEventLoopCore(), 3);
}

}  // namespace
}  // namespace moeserve
