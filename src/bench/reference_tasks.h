#ifndef MOESERVE_BENCH_REFERENCE_TASKS_H_
#define MOESERVE_BENCH_REFERENCE_TASKS_H_

#include <functional>
#include <mutex>

#include "base/machine.h"
#include "base/parallel_tasks.h"
#include "bench/progress.h"

namespace moeserve::bench {

// Calls `run_task` for each index below `request_count`, on all cores of the
// calling thread, and prints the progress as "<verb> N of M requests".
inline absl::Status RunReferenceTasks(
    const char* verb, size_t request_count,
    const std::function<absl::Status(int)>& run_task) {
  if (request_count == 0) return absl::OkStatus();
  std::mutex mutex;
  size_t finished_count = 0;
  ProgressTimer timer;
  TaskPool pool(GetCoreCount(), "reference");
  return RunTasks(pool, static_cast<int>(request_count), [&](int index) {
    absl::Status status = run_task(index);
    const std::lock_guard lock(mutex);
    if (++finished_count == request_count || timer.IsDue(Clock::now())) {
      PrintProgress("{} {} of {} requests", verb, finished_count,
                    request_count);
    }
    return status;
  });
}

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REFERENCE_TASKS_H_
