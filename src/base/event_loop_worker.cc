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
// Bounds the wait for a job's last tasks. It suffices to repeat an overdue one.
constexpr Duration kBorrowedCorePollTime = std::chrono::milliseconds(2);

}  // namespace

EventLoopWorker::EventLoopWorker(TaskPool& pool, std::function<void()> poll)
    : pool_(pool),
      poll_(std::move(poll)),
      predictor_((pool.worker_count() - 1) * kUrgentMarginPerWorker) {
  pool_.arbiter().SetEventLoopThread(std::this_thread::get_id());
}

EventLoopWorker::~EventLoopWorker() {
  ReleaseCore();
  pool_.arbiter().ReturnBorrowedCore();
  pool_.arbiter().SetEventLoopThread({});
}

bool EventLoopWorker::RunIdleTask() {
  const TimePoint now = Clock::now();
  const Duration idle_time = now - pool_.last_job_time();
  if (idle_time > kReservationInterval || !monitor_.ShouldPoll(now)) {
    ReleaseCore();
  } else if (now >= next_reservation_time_) {
    next_reservation_time_ = now + kReservationInterval;
    SetCore(pool_.arbiter().ReserveEventLoopCore());
  }
  if (!core_) return RunTaskOnBorrowedCore(idle_time);
  const bool is_only_worker = pool_.worker_count() == 1;
  const bool is_urgent_only =
      !is_only_worker && predictor_.IsRunningOrDue(pool_.HasUrgentJob(), now);
  bool has_run_task = false;
  const auto run_task = [&] {
    has_run_task = pool_.TryRunTask(
        is_urgent_only ? Priority::kUrgent : Priority::kBackground,
        /*may_block=*/is_only_worker);
    if (!has_run_task) std::this_thread::yield();
  };
  pool_.RunWithStandby(run_task, poll_);
  return has_run_task || idle_time < kEventLoopPollTime;
}

// Saves the wake-ups of the first worker and of this thread. See
// journal/design/wake-ups.md.
bool EventLoopWorker::RunTaskOnBorrowedCore(Duration idle_time) {
  if (pool_.arbiter().IsOnBorrowedCore() && pool_.HasUrgentJob()) {
    if (pool_.TryRunTask(Priority::kUrgent, /*may_block=*/false)) return true;
    if (idle_time < kBorrowedCorePollTime) {
      std::this_thread::yield();
      return true;
    }
  }
  pool_.arbiter().ReturnBorrowedCore();
  return false;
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
