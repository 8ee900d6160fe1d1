#ifndef MOESERVE_BASE_EVENT_LOOP_WORKER_H_
#define MOESERVE_BASE_EVENT_LOOP_WORKER_H_

#include <functional>
#include <optional>

#include "base/contention_monitor.h"
#include "base/task_pool.h"
#include "base/urgent_job_predictor.h"

namespace moeserve {

// Makes an event loop poll and run tasks on a core of its own, while its pool
// has jobs, can spare the core, and no other program competes for that core.
// If the pool does not poll, that lasts only while the loop's urgent jobs run.
// Use it only on the event loop's thread.
class EventLoopWorker {
 public:
  // `poll` runs the loop's ready handlers; see TaskPool::RunWithStandby().
  EventLoopWorker(TaskPool& pool, std::function<void()> poll);
  EventLoopWorker(const EventLoopWorker&) = delete;
  EventLoopWorker& operator=(const EventLoopWorker&) = delete;
  ~EventLoopWorker();

  // Runs at most one task. Returns false if the event loop should sleep until
  // its next handler.
  bool RunIdleTask();

 private:
  bool RunTaskOnBorrowedCore(Duration idle_time);
  void SetCore(std::optional<int> core);
  void ReleaseCore();

  TaskPool& pool_;
  const std::function<void()> poll_;
  const CoreSet initial_cores_ = GetAffinity(0);
  std::optional<int> core_;
  TimePoint next_reservation_time_;
  // Beside a busy program, a polling thread waits at least half of the time.
  ContentionMonitor monitor_{/*max_wait_fraction=*/0.35, ReadRunQueueTime};
  UrgentJobPredictor predictor_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_EVENT_LOOP_WORKER_H_
