#include "base/idle_policy.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/catch_exceptions.h"

namespace moeserve {
namespace {

// A starved worker waits for between this time and twice this time.
constexpr Duration kWatchdogInterval = std::chrono::milliseconds(5);
// The watchdog sleeps without a timeout after this time without an Enter().
constexpr Duration kWatchdogIdleTimeout = std::chrono::milliseconds(50);

// A `thread_id` of 0 is the calling thread.
bool SetPolicy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

}  // namespace

std::unique_ptr<IdlePolicy> IdlePolicy::Create(int worker_count) {
  if (sched_getscheduler(0) != SCHED_OTHER) return nullptr;
  std::unique_ptr<IdlePolicy> policy(new IdlePolicy(worker_count));
  const absl::Status status = CatchExceptions([&] {
    policy->watchdog_ = std::thread(&IdlePolicy::RunWatchdog, policy.get());
  });
  if (!status.ok()) return nullptr;
  const pthread_t thread = policy->watchdog_.native_handle();
  pthread_setname_np(thread, "watchdog");
  const sched_param parameters{};
  if (pthread_setschedparam(thread, SCHED_IDLE, &parameters) != 0 ||
      pthread_setschedparam(thread, SCHED_OTHER, &parameters) != 0) {
    return nullptr;
  }
  return policy;
}

IdlePolicy::~IdlePolicy() {
  is_stopping_ = true;
  WakeWatchdog();
  if (watchdog_.joinable()) watchdog_.join();
}

void IdlePolicy::Enter(int worker_index, TimePoint now) {
  Worker& worker = workers_[worker_index];
  worker.progress_time.store(now, std::memory_order_relaxed);
  if (!worker.monitor.ShouldPoll(now)) return Leave(worker_index);
  if (worker.thread_id != 0 && !worker.is_restored) return;
  thread_local const pid_t thread_id = gettid();
  worker.is_restored = false;
  worker.thread_id = thread_id;
  if (!is_watchdog_awake_) WakeWatchdog();
  SetPolicy(0, SCHED_IDLE);
}

void IdlePolicy::Leave(int worker_index) {
  Worker& worker = workers_[worker_index];
  if (worker.thread_id == 0) return;
  SetPolicy(0, SCHED_OTHER);
  worker.thread_id = 0;
}

void IdlePolicy::WakeWatchdog() {
  is_watchdog_awake_ = true;
  is_watchdog_awake_.notify_one();
}

void IdlePolicy::RunWatchdog() {
  while (!is_stopping_) {
    const TimePoint now = Clock::now();
    // Cleared first, so that a concurrent Enter() sets it or is seen below.
    if (std::ranges::all_of(workers_, [&](const Worker& worker) {
          return now - worker.progress_time.load() > kWatchdogIdleTimeout;
        })) {
      is_watchdog_awake_ = false;
    }
    bool has_idle_worker = false;
    for (Worker& worker : workers_) {
      const pid_t thread_id = worker.thread_id;
      if (thread_id == 0) continue;
      has_idle_worker = true;
      if (now - worker.progress_time.load() < kWatchdogInterval) continue;
      SetPolicy(thread_id, SCHED_OTHER);
      worker.is_restored = true;
    }
    if (!has_idle_worker && !is_stopping_) is_watchdog_awake_.wait(false);
    std::this_thread::sleep_for(kWatchdogInterval);
  }
}

}  // namespace moeserve
