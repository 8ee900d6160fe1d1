#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_EXECUTOR_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_EXECUTOR_H_

#include <deque>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "base/executor.h"

namespace moeserve::simulation {

class Process;

// The cores of a process's threads.
struct ThreadPlacement {
  std::vector<int> compute_cores;
  // If set, the event loop runs tasks there while it has no ready handler.
  std::optional<int> event_loop_core;
};

// The job queues of one process, from which its Machine takes tasks. A task
// runs when it starts, and finishes after the CPU time that it was charged.
class SimulatedExecutor final : public Executor {
 public:
  struct ActiveJob {
    Job job;
    int started_task_count = 0;
    int finished_task_count = 0;
    Duration task_time{};
  };
  using JobIterator = std::list<ActiveJob>::iterator;

  struct RunningTask {
    explicit operator bool() const { return executor != nullptr; }

    SimulatedExecutor* executor = nullptr;
    JobIterator job;
    TimePoint start_time;
  };

  SimulatedExecutor(Process& process, const ThreadPlacement& threads);

  void Submit(Job job) override { Enqueue(std::move(job), /*is_first=*/false); }
  void SubmitFirst(Job job) override {
    Enqueue(std::move(job), /*is_first=*/true);
  }
  void RunInline(Job job) override;
  // Owners drain only when they are idle, or after simulated time has ended.
  void Drain() override {}
  int worker_count() const override { return static_cast<int>(cores_.size()); }
  Duration GetBusyTime() const override { return busy_time_; }

  // Returns an empty task if none of at least `lowest_priority` is queued.
  RunningTask StartTask(Priority lowest_priority);
  void FinishTask(const RunningTask& task);

  bool HasUrgentJob() const { return urgent_job_count_ > 0; }
  size_t GetJobCount() const { return jobs_.size(); }

 private:
  void Enqueue(Job job, bool is_first);

  Process& process_;
  std::vector<int> cores_;
  std::list<ActiveJob> jobs_;
  ByPriority<std::deque<JobIterator>> queues_;  // Jobs with unstarted tasks.
  int urgent_job_count_ = 0;
  Duration busy_time_{};
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_EXECUTOR_H_
