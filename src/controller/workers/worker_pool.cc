#include "controller/workers/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

namespace moeserve {
namespace {

// A worker that disconnects is not replaced before its processes could restart.
constexpr Duration kProcessRestartTime = std::chrono::seconds(10);
// A worker without work is drained once all nodes have had time to learn that.
constexpr Duration kDrainQuietTime = std::chrono::seconds(2);
constexpr Duration kMinBackoff = std::chrono::seconds(2);
constexpr Duration kMaxBackoff = std::chrono::seconds(60);
// At most one in this many workers drains at a time.
constexpr int kWorkersPerDrain = 3;
// No machine of unknown state is stopped while this many stops are in progress.
constexpr size_t kMaxConcurrentStopCount = 8;

}  // namespace

WorkerPool::WorkerPool(const WorkerOptions& options) : options_(options) {
  for (const std::string& machine : options.machines) {
    workers_[machine].machine = machine;
  }
}

const char* WorkerPool::GetStateName(State state) {
  constexpr std::array kNames = {"unknown", "stopped",  "starting",
                                 "serving", "draining", "stopping"};
  return kNames[static_cast<int>(state)];
}

void WorkerPool::SetState(Worker& worker, State state, TimePoint now) const {
  spdlog::info("worker {} is {}", worker.machine, GetStateName(state));
  worker.state = state;
  worker.state_time = now;
  worker.was_started = false;
  worker.deadline =
      now + (state == State::kDraining ? options_.drain_timeout
                                       : options_.operation_timeout);
  if (state != State::kServing && state != State::kStopped) return;
  worker.was_lost = false;
  worker.backoff = {};
  worker.retry_time = {};
  worker.error.clear();
}

void WorkerPool::AwaitReconnection(Worker& worker, TimePoint now) const {
  SetState(worker, State::kStarting, now);
  worker.deadline = std::min(worker.deadline, now + kProcessRestartTime);
  worker.reconnect_deadline = worker.deadline;
}

void WorkerPool::Observe(const WorkerObservations& observations, bool is_leader,
                         TimePoint now) {
  const bool is_first_call = !std::exchange(has_observed_, true);
  for (auto& [machine, worker] : workers_) {
    const auto entry = observations.find(machine);
    worker.observation =
        entry == observations.end() ? WorkerObservation() : entry->second;
    if (worker.observation.is_in_use) worker.use_time = now;
    if (worker.observation.has_orchestrator) worker.orchestrator_time = now;
    if (!is_leader) {
      worker.operation = nullptr;
      if (worker.state == State::kServing && !worker.observation.is_complete())
        AwaitReconnection(worker, now);
      const State absent_state =
          worker.state == State::kStarting && now < worker.reconnect_deadline
              ? State::kStarting
              : State::kUnknown;
      const State state = !worker.observation.is_complete() ? absent_state
                          : worker.observation.is_cordoned  ? State::kDraining
                                                            : State::kServing;
      if (state != worker.state) SetState(worker, state, now);
    }
    // Another leader may just have started it.
    if ((is_first_call || !is_leader) && worker.state == State::kUnknown) {
      worker.deadline = now + options_.operation_timeout;
    }
    if (is_leader) AdvanceWorker(worker, now);
  }
}

void WorkerPool::AdvanceWorker(Worker& worker, TimePoint now) {
  const WorkerObservation& observation = worker.observation;
  const bool is_past_deadline = now >= worker.deadline;
  absl::Status result;
  if (worker.operation) {
    const std::optional<absl::Status> polled = worker.operation();
    if (polled || is_past_deadline) {
      worker.operation = nullptr;
      result = polled.value_or(
          absl::DeadlineExceededError("the command exceeded its timeout"));
    }
  }
  switch (worker.state) {
    case State::kUnknown:
    case State::kStopped:
    case State::kStarting:
      if (observation.is_complete()) {
        // The nodes of a machine that was only suspended are still cordoned.
        SetState(worker,
                 observation.is_cordoned && !worker.was_started
                     ? State::kDraining
                     : State::kServing,
                 now);
      } else if (!result.ok()) {
        RecordFailure(worker, std::string(result.message()), now);
      } else if (worker.state == State::kStarting && is_past_deadline) {
        RecordFailure(worker, "its nodes did not connect in time", now);
      }
      break;
    case State::kServing:
      if (observation.is_complete()) break;
      AwaitReconnection(worker, now);
      worker.was_lost = true;
      break;
    case State::kDraining:
      // Its streams may continue without a connection to the controller.
      if (!observation.is_connected) SetState(worker, State::kUnknown, now);
      break;
    case State::kStopping:
      if (!result.ok()) {
        RecordFailure(worker, std::string(result.message()), now);
      } else if (!worker.operation && !observation.is_connected) {
        SetState(worker, State::kStopped, now);
      } else if (is_past_deadline) {
        RecordFailure(worker, "its nodes did not exit in time", now);
      }
      break;
  }
}

void WorkerPool::StartOperation(Worker& worker, WorkerAction action,
                                TimePoint now) {
  const bool is_start = action == WorkerAction::kStart;
  ++(is_start ? start_count_ : stop_count_);
  SetState(worker, is_start ? State::kStarting : State::kStopping, now);
  worker.was_started = is_start;
  worker.operation = nullptr;
  worker.operation = options_.provider(action, worker.machine);
}

void WorkerPool::RecordFailure(Worker& worker, std::string_view reason,
                               TimePoint now) {
  ++failure_count_;
  worker.error =
      fmt::format("{} failed: {}", GetStateName(worker.state), reason);
  spdlog::warn("worker {}: {}", worker.machine, worker.error);
  worker.backoff = std::clamp(2 * worker.backoff, kMinBackoff, kMaxBackoff);
  worker.retry_time = now + worker.backoff;
  SetState(
      worker,
      worker.observation.is_complete() ? State::kDraining : State::kUnknown,
      now);
}

bool WorkerPool::IsDrained(const Worker& worker, TimePoint now) const {
  // The streams of an orchestrator may continue without its heartbeats.
  const bool may_have_streams =
      !worker.observation.has_orchestrator && worker.orchestrator_time &&
      now < *worker.orchestrator_time + options_.operation_timeout;
  return now >= worker.deadline ||
         (!may_have_streams && now >= worker.use_time + kDrainQuietTime);
}

std::vector<WorkerPool::Worker*> WorkerPool::ListWorkers(
    std::initializer_list<State> states) {
  std::vector<Worker*> workers;
  for (auto& [machine, worker] : workers_) {
    if (std::ranges::count(states, worker.state)) workers.push_back(&worker);
  }
  return workers;
}

void WorkerPool::Resize(int target_count, bool may_shrink, TimePoint now) {
  int usable_count = std::ranges::count_if(
      ListWorkers({State::kServing}),
      [](const Worker* worker) { return worker->observation.is_usable(); });
  for (Worker* worker : ListWorkers({State::kDraining})) {
    // A former leader may have begun to stop a drained worker, so one returns
    // to service only after a failed stop.
    if (IsDrained(*worker, now) && now >= worker->retry_time &&
        (!worker->observation.is_admitting || now >= worker->deadline)) {
      StartOperation(*worker, WorkerAction::kStop, now);
    } else if (usable_count < target_count && worker->observation.is_usable()) {
      SetState(*worker, State::kServing, now);
      ++usable_count;
    }
  }
  if (usable_count < target_count) {
    const int starting_count = ListWorkers({State::kStarting}).size();
    AddWorkers(target_count - usable_count - starting_count, now);
  } else if (may_shrink) {
    const int serving_count = ListWorkers({State::kServing}).size();
    DrainWorkers(serving_count - target_count, now);
    StopUnknownWorkers(now);
  }
}

// The machine that has been out of service longest comes first, so a slow one
// that was stopped comes last, and a new leader repeats its predecessor's
// choices.
void WorkerPool::AddWorkers(int count, TimePoint now) {
  std::vector<Worker*> workers =
      ListWorkers({State::kStopped, State::kUnknown});
  std::ranges::stable_sort(workers, {}, [](const Worker* worker) {
    return std::tuple(!worker->error.empty(), worker->state_time);
  });
  for (Worker* worker : workers) {
    if (now < worker->retry_time) continue;
    if (count-- <= 0) return;
    StartOperation(*worker, WorkerAction::kStart, now);
  }
}

void WorkerPool::DrainWorkers(int count, TimePoint now) {
  std::vector<Worker*> workers = ListWorkers({State::kServing});
  const int draining_count = ListWorkers({State::kDraining}).size();
  const int max_count =
      (workers.size() + draining_count + kWorkersPerDrain - 1) /
      kWorkersPerDrain;
  std::ranges::stable_sort(workers, {}, [](const Worker* worker) {
    return std::pair(!worker->observation.is_avoided,
                     worker->observation.capacity);
  });
  for (int index = 0; index < std::min(count, max_count - draining_count);
       ++index) {
    SetState(*workers[index], State::kDraining, now);
  }
}

// If most workers have disconnected, this controller is more likely partitioned
// from machines that still serve.
void WorkerPool::StopUnknownWorkers(TimePoint now) {
  const std::vector<Worker*> workers = ListWorkers({State::kUnknown});
  if (std::ranges::count(workers, true, &Worker::was_lost) >
      std::ssize(ListWorkers({State::kServing}))) {
    return;
  }
  size_t stopping_count = ListWorkers({State::kStopping}).size();
  for (Worker* worker : workers) {
    if (now < worker->deadline || now < worker->retry_time) continue;
    if (stopping_count++ >= kMaxConcurrentStopCount) return;
    if (worker->observation.is_connected) {
      SetState(*worker, State::kDraining, now);
    } else {
      StartOperation(*worker, WorkerAction::kStop, now);
    }
  }
}

bool WorkerPool::ShouldCordon(const std::string& machine) const {
  const auto entry = workers_.find(machine);
  if (entry == workers_.end()) return false;
  const Worker& worker = entry->second;
  // A former leader may be stopping a worker of unknown state.
  return worker.state == State::kDraining || worker.state == State::kStopping ||
         (worker.state == State::kUnknown && worker.observation.is_cordoned);
}

std::optional<wire::StopAdmission> WorkerPool::GetStopAdmission(
    const std::string& machine, TimePoint now) const {
  const auto entry = workers_.find(machine);
  if (entry == workers_.end()) return std::nullopt;
  const Worker& worker = entry->second;
  wire::StopAdmission message;
  message.set_is_forced(worker.state == State::kStopping);
  if (message.is_forced() ||
      (worker.state == State::kDraining && IsDrained(worker, now))) {
    return message;
  }
  return std::nullopt;
}

void WorkerPool::FillStatus(wire::CapacityStatus& status) const {
  status.set_worker_starts_total(start_count_);
  status.set_worker_stops_total(stop_count_);
  status.set_worker_failures_total(failure_count_);
  for (const auto& [machine, worker] : workers_) {
    wire::WorkerStatus& entry = *status.add_workers();
    entry.set_machine(machine);
    entry.set_state(GetStateName(worker.state));
    entry.set_error(worker.error);
  }
}

}  // namespace moeserve
