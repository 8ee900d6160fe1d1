#include "base/event_loop_worker.h"

#include <sched.h>

#include <future>
#include <thread>
#include <vector>

#include "base/core_arbiter.h"
#include "base/temporary_directory_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

TEST(EventLoopWorkerTest, PinsAndPollsOnlyOncePoolHasJob) {
  const TemporaryDirectory directory;
  const CoreSet cores = GetAffinity(0);
  TaskPool pool({.cores = cores,
                 .is_pinned = true,
                 .core_table_path = directory.path() / "cores"},
                "test");
  {
    EventLoopWorker worker(pool, [] {});
    EXPECT_FALSE(worker.RunIdleTask());
    EXPECT_EQ(GetAffinity(0), cores);

    do {
      pool.RunInline({1, [](int) {}});
    } while (!worker.RunIdleTask());

    EXPECT_EQ(GetAffinity(0), CoreSet{*cores.rbegin()});
  }
  EXPECT_EQ(GetAffinity(0), cores);
}

TEST(EventLoopWorkerTest, ReservesNoCoreWithoutPolling) {
  const TemporaryDirectory directory;
  const CoreSet cores = GetAffinity(0);
  TaskPool pool({.cores = cores,
                 .is_pinned = true,
                 .should_poll = false,
                 .core_table_path = directory.path() / "cores"},
                "test");
  pool.RunAndWait(1, [](int) {});
  EventLoopWorker worker(pool, [] {});

  EXPECT_FALSE(worker.RunIdleTask());
  EXPECT_EQ(GetAffinity(0), cores);
}

TEST(EventLoopWorkerTest, NeverPollsForUnpinnedPool) {
  TaskPool pool(1, "test");
  pool.RunInline({1, [](int) {}});

  EXPECT_FALSE(EventLoopWorker(pool, [] {}).RunIdleTask());
}

// The test's thread is the event loop of a pool with one core, and runs on it.
class BorrowedCoreTest : public ::testing::Test {
 protected:
  BorrowedCoreTest() { EXPECT_TRUE(SetAffinity(options_.cores).ok()); }

  const AffinityGuard affinity_guard_;
  const TemporaryDirectory directory_;
  const ThreadOptions options_{.cores = {sched_getcpu()},
                               .is_pinned = true,
                               .should_poll = false,
                               .core_table_path = directory_.path() / "cores"};
  std::promise<void> finished_;
  TaskPool pool_{options_, "test"};
  EventLoopWorker worker_{pool_, [] {}};
};

TEST_F(BorrowedCoreTest, EventLoopRunsUrgentJobAndThenReturnsCore) {
  std::vector<std::thread::id> thread_ids(3);
  pool_.Submit(
      {3, [&](int index) { thread_ids[index] = std::this_thread::get_id(); }});
  pool_.Submit(
      {1, [&](int) { finished_.set_value(); }, {}, Priority::kBackground});

  while (worker_.RunIdleTask()) {
  }
  finished_.get_future().wait();

  EXPECT_THAT(thread_ids, ::testing::Each(std::this_thread::get_id()));
  EXPECT_FALSE(pool_.arbiter().IsOnBorrowedCore());
}

TEST_F(BorrowedCoreTest, EventLoopBorrowsNoCoreFromATask) {
  for (const Priority priority : kPriorities) {
    std::promise<void> started;
    std::promise<void> released;
    TaskPool other_pool(options_, "test");
    const auto run_task = [&](int /*task_index*/) {
      started.set_value();
      released.get_future().wait();
      TaskPool::YieldToUrgentTasks();
    };
    other_pool.Submit({1, run_task, {}, priority});
    started.get_future().wait();

    pool_.arbiter().BorrowCurrentCore();

    EXPECT_FALSE(pool_.arbiter().IsOnBorrowedCore());
    released.set_value();
    pool_.arbiter().ReturnBorrowedCore();
  }
}

TEST_F(BorrowedCoreTest, OtherPoolTakesCoreFromStoppedEventLoop) {
  pool_.Submit({1, [](int) {}});
  ASSERT_TRUE(pool_.arbiter().IsOnBorrowedCore());

  TaskPool(options_, "test").RunAndWait(1, [](int) {});

  EXPECT_FALSE(pool_.arbiter().IsOnBorrowedCore());
}

TEST_F(BorrowedCoreTest, EventLoopReturnsCoreBeforeItBlocks) {
  std::thread::id thread_id;

  pool_.RunAndWait(1, [&](int) { thread_id = std::this_thread::get_id(); });

  EXPECT_NE(thread_id, std::this_thread::get_id());
}

}  // namespace
}  // namespace moeserve
