#include "base/event_loop_worker.h"

#include "base/temporary_directory_testing.h"
#include "gtest/gtest.h"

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
    EventLoopWorker worker(pool);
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
  EventLoopWorker worker(pool);

  EXPECT_FALSE(worker.RunIdleTask());
  EXPECT_EQ(GetAffinity(0), cores);
}

TEST(EventLoopWorkerTest, NeverPollsForUnpinnedPool) {
  TaskPool pool(1, "test");
  pool.RunInline({1, [](int) {}});

  EXPECT_FALSE(EventLoopWorker(pool).RunIdleTask());
}

}  // namespace
}  // namespace moeserve
