#include "bench/simulation/simulated_machine.h"

#include <algorithm>
#include <utility>

#include "bench/simulation/cpu_time.h"
#include "bench/simulation/process.h"

namespace moeserve::simulation {
namespace {

// To wake a sleeping thread in a virtual machine.
constexpr Duration kWakeUpLatency = std::chrono::microseconds(30);
// The mean further wait of a woken thread for a core that is computing.
constexpr Duration kMeanPreemptionDelay = std::chrono::microseconds(150);
// As in CoreArbiter: processes with tasks of equal priority alternate on a core
// at this interval.
constexpr Duration kCoreQuantum = std::chrono::milliseconds(1);
constexpr double kContextSwitchSeconds = 3e-6;
// As in TaskPool: the part of a repeatable task in which another core can take
// over, and the time until the second run ends.
constexpr double kRepeatableFraction = 0.94;
constexpr Duration kRepeatDelay = std::chrono::microseconds(500);

}  // namespace

Machine::Machine(EventQueue& events, std::string name, int core_count,
                 double speed)
    : events_(events),
      name_(std::move(name)),
      condition_{.speed = speed},
      cores_(core_count) {}

void Machine::AddComputeThread(int core_index, Process& process) {
  cores_[core_index].compute_processes.push_back(&process);
}

void Machine::PinEventLoop(int core_index, Process& process) {
  cores_[core_index].event_loop_process = &process;
}

bool Machine::WakeCore(int core_index) {
  Core& core = cores_[core_index];
  if (core.has_event) return false;
  const TimePoint time = Clock::now() + GetChargedTime();
  ScheduleCore(core, std::max(time, core.busy_until));
  return core.busy_until <= time;
}

int Machine::SelectCore(bool avoids_compute_cores) {
  const auto get_rank = [=, now = Clock::now()](const Core& core) {
    return std::tuple(core.event_loop_process != nullptr,
                      avoids_compute_cores && !core.compute_processes.empty(),
                      core.has_event, std::max(now, core.preempted_until),
                      !core.compute_processes.empty());
  };
  // Starts at a random core, which breaks ties.
  int best_index = events_.random()() % cores_.size();
  for (int index = 0; index < core_count(); ++index) {
    if (get_rank(cores_[index]) < get_rank(cores_[best_index]))
      best_index = index;
  }
  return best_index;
}

TimePoint Machine::DrawStartTime(int core_index) {
  const Core& core = cores_[core_index];
  TimePoint time = Clock::now() + kWakeUpLatency;
  if (core.task) time += events_.DrawExponential(kMeanPreemptionDelay);
  return std::max(time, core.preempted_until);
}

TimePoint Machine::PreemptCore(int core_index, Duration duration) {
  Core& core = cores_[core_index];
  const TimePoint now = Clock::now();
  core.busy_until = std::max(core.busy_until, now) + duration;
  core.preempted_until = std::max(core.preempted_until, now) + duration;
  return core.preempted_until;
}

TimePoint Machine::ProcessPackets(double cpu_seconds, double serial_fraction) {
  const Duration duration = FromSeconds(cpu_seconds / condition_.speed);
  busy_time_ += duration;
  const int core_index = SelectCore(/*avoids_compute_cores=*/false);
  TimePoint start_time = DrawStartTime(core_index);
  PreemptCore(core_index, duration);
  if (serial_fraction > 0) {
    start_time = std::max(start_time, serial_processing_end_time_);
    serial_processing_end_time_ =
        start_time + FromSeconds(serial_fraction * ToSeconds(duration));
  }
  return start_time + duration;
}

void Machine::ScheduleSteals(TimePoint start_time,
                             const StealPattern& pattern) {
  for (int index = 0; index < core_count(); ++index)
    ScheduleSteal(index, start_time + pattern.mean_burst, pattern);
}

void Machine::ScheduleSteal(int core_index, TimePoint min_time,
                            const StealPattern& pattern) {
  const TimePoint time =
      min_time + events_.DrawExponential(
                     FromSeconds(ToSeconds(pattern.mean_burst) *
                                 (1 - pattern.fraction) / pattern.fraction));
  if (time >= pattern.end_time) return;
  events_.Schedule(time, [=, this] {
    const Duration burst = pattern.has_random_bursts
                               ? events_.DrawExponential(pattern.mean_burst)
                               : pattern.mean_burst;
    PreemptCore(core_index, burst);
    RepeatStalledTask(cores_[core_index]);
    ScheduleSteal(core_index, Clock::now() + burst, pattern);
  });
}

// The second run takes no core from other tasks, because it is rare.
void Machine::RepeatStalledTask(Core& core) {
  if (!core.task || !core.task.job->job.on_straggler_count_change ||
      core.task.executor->worker_count() == 1 ||
      !std::bernoulli_distribution(kRepeatableFraction)(events_.random())) {
    return;
  }
  const TimePoint end_time = Clock::now() + kRepeatDelay;
  if (end_time >= core.busy_until) return;
  events_.Schedule(end_time, [this, task = std::exchange(core.task, {})] {
    task.executor->FinishTask(task);
    TakeChargedTime();
  });
}

Duration Machine::GetChargedTime() const {
  return FromSeconds(charged_cpu_seconds / condition_.speed);
}

Duration Machine::TakeChargedTime() {
  const Duration duration =
      FromSeconds(TakeChargedCpuSeconds() / condition_.speed);
  busy_time_ += duration;
  return duration;
}

void Machine::ScheduleCore(Core& core, TimePoint time) {
  core.has_event = true;
  events_.Schedule(time, [this, &core] { RunCore(core); });
}

void Machine::RunCore(Core& core) {
  if (core.busy_until <= Clock::now()) {
    if (const auto task = std::exchange(core.task, {}))
      task.executor->FinishTask(task);
    core.has_event = StartWork(core);
    core.busy_until = Clock::now() + TakeChargedTime();
  }
  if (core.has_event) ScheduleCore(core, core.busy_until);
}

bool Machine::StartWork(Core& core) {
  if (Process* process = core.event_loop_process;
      process != nullptr && process->is_running()) {
    if (process->RunReadyHandlers()) return true;
    SimulatedExecutor& executor = process->executor();
    core.task = executor.StartTask(
        executor.HasUrgentJob() ? Priority::kUrgent : Priority::kBackground);
    if (core.task) return true;
  }
  return StartComputeTask(core, Priority::kUrgent) ||
         StartComputeTask(core, Priority::kBackground);
}

bool Machine::StartComputeTask(Core& core, Priority priority) {
  const size_t process_count = core.compute_processes.size();
  const size_t first_index =
      core.owner_index + (Clock::now() - core.acquisition_time >= kCoreQuantum);
  for (size_t offset = 0; offset < process_count; ++offset) {
    const size_t index = (first_index + offset) % process_count;
    Process& process = *core.compute_processes[index];
    if (process.is_running())
      core.task = process.executor().StartTask(priority);
    if (!core.task) continue;
    if (std::exchange(core.owner_index, index) != index) {
      core.acquisition_time = Clock::now();
      ChargeCpuSeconds(kContextSwitchSeconds);
    }
    return true;
  }
  return false;
}

}  // namespace moeserve::simulation
