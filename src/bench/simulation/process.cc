#include "bench/simulation/process.h"

#include <utility>

#include "bench/simulation/cpu_time.h"

namespace moeserve::simulation {
namespace {

// The time of a handler, besides its messages and jobs.
constexpr double kHandlerSeconds = 1.5e-6;

}  // namespace

Process::Process(EventQueue& events, Machine& machine,
                 const ThreadPlacement& threads, NodeOptions options)
    : events_(events),
      machine_(machine),
      event_loop_core_(threads.event_loop_core),
      // Only a metrics endpoint can fail, and there is none.
      runtime_(NodeRuntime::Create(std::move(options), /*model_fingerprint=*/0)
                   .value()),
      executor_(*this, threads) {
  events.AddProcess(runtime_->event_loop(), *this);
  for (const int core_index : threads.compute_cores)
    machine.AddComputeThread(core_index, *this);
  if (event_loop_core_) machine.PinEventLoop(*event_loop_core_, *this);
}

void Process::Post(Action handler) {
  ready_handlers_.push_back(std::move(handler));
  if (is_running()) WakeEventLoop();
}

void Process::PostAt(TimePoint time, Action handler) {
  events_.Schedule(time, [this, handler = std::move(handler)]() mutable {
    Post(std::move(handler));
  });
}

void Process::Resume() {
  --pause_count_;
  for (int index = 0; index < machine_.core_count(); ++index)
    machine_.WakeCore(index);
  WakeEventLoop();
}

bool Process::RunReadyHandlers() {
  if (ready_handlers_.empty()) return false;
  running_handlers_.swap(ready_handlers_);
  for (Action& handler : running_handlers_) {
    ChargeCpuSeconds(kHandlerSeconds);
    handler();
  }
  running_handlers_.clear();
  runtime_->event_loop().restart();
  const size_t posted_count = runtime_->event_loop().poll();
  ChargeCpuSeconds(posted_count * kHandlerSeconds);
  return true;
}

void Process::WakeEventLoop() {
  if (event_loop_core_) {
    machine_.WakeCore(*event_loop_core_);
    return;
  }
  if (std::exchange(is_event_loop_scheduled_, true)) return;
  TimePoint start_time = event_loop_busy_until_;
  if (start_time < Clock::now()) {
    current_core_index_ = machine_.SelectCore(/*avoids_compute_cores=*/true);
    start_time = machine_.DrawStartTime(current_core_index_);
  }
  events_.Schedule(start_time, [this] {
    if (is_running()) RunReadyHandlers();
    event_loop_busy_until_ =
        machine_.PreemptCore(current_core_index_, machine_.TakeChargedTime());
    is_event_loop_scheduled_ = false;
    if (is_running() && !ready_handlers_.empty()) WakeEventLoop();
  });
}

}  // namespace moeserve::simulation
