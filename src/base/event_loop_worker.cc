#include "base/event_loop_worker.h"

#include <thread>
#include <utility>

#include "base/core_arbiter.h"

namespace moeserve {
namespace {

// Longer than the time between two steps of a pass, over any usual network.
constexpr Duration kEventLoopPollTime = std::chrono::milliseconds(20);
// How soon the reservation follows nodes that start or end, and an idle pool.
constexpr Duration kReservationInterval = std::chrono::milliseconds(250);
// An event loop in a background task delays the next urgent job for all other
// workers, so the margin that it keeps free grows with their number.
constexpr Duration kUrgentMarginPerWorker = std::chrono::microseconds(10);

}  // namespace

EventLoopWorker::EventLoopWorker(TaskPool& pool)
    : pool_(pool),
      predictor_((pool.worker_count() - 1) * kUrgentMarginPerWorker) {}

bool EventLoopWorker::RunIdleTask() {
  const TimePoint now = Clock::now();
  const Duration idle_time = now - pool_.last_job_time();
  if (idle_time > kReservationInterval || !monitor_.ShouldPoll(now)) {
    ReleaseCore();
  } else if (now >= next_reservation_time_) {
    next_reservation_time_ = now + kReservationInterval;
    SetCore(pool_.arbiter().ReserveEventLoopCore());
  }
  if (!core_) return false;
  const bool is_only_worker = pool_.worker_count() == 1;
  const bool is_urgent_only =
      !is_only_worker && predictor_.IsRunningOrDue(pool_.HasUrgentJob(), now);
  if (pool_.TryRunTask(
          is_urgent_only ? Priority::kUrgent : Priority::kBackground,
          /*may_block=*/is_only_worker)) {
    return true;
  }
  std::this_thread::yield();
  return idle_time < kEventLoopPollTime;
}

void EventLoopWorker::SetCore(std::optional<int> core) {
  if (std::exchange(core_, core) != core)
    SetAffinity(core ? CoreSet{*core} : initial_cores_).IgnoreError();
}

void EventLoopWorker::ReleaseCore() {
  if (!core_) return;
  pool_.arbiter().ReleaseEventLoopCore();
  SetCore(std::nullopt);
  next_reservation_time_ = {};
}

}  // namespace moeserve
