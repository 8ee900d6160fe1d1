#ifndef MOESERVE_BASE_PARALLEL_TASKS_H_
#define MOESERVE_BASE_PARALLEL_TASKS_H_

#include <mutex>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/task_pool.h"

namespace moeserve {

// Returns the first error. Tasks that have not started by then are skipped.
inline absl::Status RunTasks(TaskPool& pool, int task_count,
                             absl::FunctionRef<absl::Status(int)> run_task) {
  std::mutex mutex;
  absl::Status first_error;
  pool.RunAndWait(task_count, [&](int index) {
    std::unique_lock lock(mutex);
    if (!first_error.ok()) return;
    lock.unlock();
    const absl::Status status = run_task(index);
    lock.lock();
    first_error.Update(status);
  });
  return first_error;
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_PARALLEL_TASKS_H_
