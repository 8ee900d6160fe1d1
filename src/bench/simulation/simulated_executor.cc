#include "bench/simulation/simulated_executor.h"

#include "bench/simulation/cpu_time.h"
#include "bench/simulation/process.h"

namespace moeserve::simulation {
namespace {

// To claim a task, and to fetch its inputs from other cores' caches.
constexpr double kTaskOverheadSeconds = 2e-6;
// To plan a job, and to handle its completion.
constexpr double kSubmitSeconds = 4e-6;
// The page faults of a huge page.
constexpr double kBlockingTaskSeconds = 200e-6;

}  // namespace

SimulatedExecutor::SimulatedExecutor(Process& process,
                                     const ThreadPlacement& threads)
    : process_(process), cores_(threads.compute_cores) {
  if (threads.event_loop_core) cores_.push_back(*threads.event_loop_core);
}

void SimulatedExecutor::Enqueue(Job job, bool is_first) {
  ChargeCpuSeconds(kSubmitSeconds);
  urgent_job_count_ += job.priority == Priority::kUrgent;
  int unassigned_count = job.task_count;
  std::deque<JobIterator>& queue = queues_[job.priority];
  queue.insert(is_first ? queue.begin() : queue.end(),
               jobs_.insert(jobs_.end(), {std::move(job)}));
  for (const int core_index : cores_) {
    if (process_.machine().WakeCore(core_index) && --unassigned_count == 0)
      break;
  }
}

void SimulatedExecutor::RunInline(Job job) {
  const double earlier_seconds = TakeChargedCpuSeconds();
  for (int index = 0; index < job.task_count; ++index) job.run_task(index);
  const Duration task_time = process_.machine().GetChargedTime();
  ChargeCpuSeconds(earlier_seconds);
  if (!job.on_complete) return;
  process_.PostAt(Clock::now() + task_time,
                  [on_complete = std::move(job.on_complete), task_time] {
                    on_complete(task_time);
                  });
}

SimulatedExecutor::RunningTask SimulatedExecutor::StartTask(
    Priority lowest_priority) {
  std::deque<JobIterator>& queue =
      queues_.urgent.empty() ? queues_[lowest_priority] : queues_.urgent;
  if (queue.empty()) return {};
  const JobIterator active = queue.front();
  const int task_index = active->started_task_count++;
  if (active->started_task_count == active->job.task_count) queue.pop_front();
  ChargeCpuSeconds(kTaskOverheadSeconds);
  // Blocking tasks make KV pages resident, which the simulation never writes.
  if (active->job.may_block) {
    ChargeCpuSeconds(kBlockingTaskSeconds);
  } else {
    active->job.run_task(task_index);
  }
  return {this, active, Clock::now()};
}

void SimulatedExecutor::FinishTask(const RunningTask& task) {
  ActiveJob& active = *task.job;
  const Duration elapsed_time = Clock::now() - task.start_time;
  busy_time_ += elapsed_time;
  active.task_time += elapsed_time;
  if (++active.finished_task_count < active.job.task_count) return;
  if (active.job.on_complete) active.job.on_complete(active.task_time);
  urgent_job_count_ -= active.job.priority == Priority::kUrgent;
  jobs_.erase(task.job);
  process_.Post([] {});  // Runs whatever `on_complete` has posted.
}

}  // namespace moeserve::simulation
