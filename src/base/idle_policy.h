#ifndef MOESERVE_BASE_IDLE_POLICY_H_
#define MOESERVE_BASE_IDLE_POLICY_H_

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "base/contention_monitor.h"
#include "base/machine.h"

namespace moeserve {

// Gives workers the policy SCHED_IDLE during background work. The kernel then
// prefers their cores for an event loop or a network thread that wakes, and
// preempts them at once. A busy thread would starve such a worker for seconds,
// so a watchdog thread restores SCHED_OTHER to one that makes no progress. See
// journal/design/preemption.md. Thread-safe, with one thread per
// `worker_index`.
class IdlePolicy {
 public:
  // Returns null unless the calling thread has SCHED_OTHER and may return to
  // it, which takes CAP_SYS_NICE or an RLIMIT_NICE of 20.
  static std::unique_ptr<IdlePolicy> Create(int worker_count);

  IdlePolicy(const IdlePolicy&) = delete;
  IdlePolicy& operator=(const IdlePolicy&) = delete;
  ~IdlePolicy();

  // Gives the calling thread SCHED_IDLE, unless its core is contended. Call it
  // again at least every few milliseconds, until Leave().
  void Enter(int worker_index, TimePoint now);
  void Leave(int worker_index);

 private:
  struct alignas(64) Worker {
    // Not zero from before the thread takes SCHED_IDLE until it has left it.
    std::atomic<pid_t> thread_id = 0;
    std::atomic<TimePoint> progress_time{};
    std::atomic<bool> is_restored = false;  // By the watchdog.
    // A thread with SCHED_OTHER gets half of a contended core.
    ContentionMonitor monitor{/*max_wait_fraction=*/0.7, ReadRunQueueTime};
  };

  explicit IdlePolicy(int worker_count) : workers_(worker_count) {}

  void RunWatchdog();
  void WakeWatchdog();

  std::vector<Worker> workers_;
  std::atomic<bool> is_watchdog_awake_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::thread watchdog_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_IDLE_POLICY_H_
