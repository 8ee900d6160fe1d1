#ifndef MOESERVE_BASE_TASK_POOL_H_
#define MOESERVE_BASE_TASK_POOL_H_

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/executor.h"
#include "base/machine.h"
#include "base/priority.h"
#include "base/urgent_job_predictor.h"

namespace moeserve {

struct ThreadOptions {
  // Returns the number of threads that run tasks, the event loop included.
  int GetWorkerCount() const { return count + event_loop_core.has_value(); }

  int count = 1;
  // If not empty, each thread is pinned to one of these cores, in turn.
  CoreSet cores;
  // How long a thread without a task polls before it sleeps. Waking a thread
  // in a virtual machine costs the waker 10 us and takes 30 us or more. A
  // polling thread yields to any other thread that is runnable on its core.
  Duration poll_time{};
  // If set, the event loop is pinned to this core, where it polls and runs
  // tasks while it has no ready handler.
  std::optional<int> event_loop_core;
};

// Runs data-parallel jobs on a fixed set of threads. Jobs of one priority start
// in submission order, and the tasks of a job start in index order. There is no
// barrier: a thread that finds no unclaimed task in one job continues with the
// next. Thread-safe.
class TaskPool final : public Executor {
 public:
  TaskPool(const ThreadOptions& options, const std::string& thread_name);
  TaskPool(int thread_count, const std::string& thread_name)
      : TaskPool(ThreadOptions{.count = thread_count}, thread_name) {}
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;
  // Finishes all submitted jobs.
  ~TaskPool() override { Drain(); }

  void Submit(Job job) override;
  void SubmitFirst(Job job) override;
  void RunInline(Job job) override;
  void Drain() override;

  // Runs the tasks and waits for them. Must not be called from a task.
  void RunAndWait(int task_count, std::function<void(int)> run_task);

  // Runs one queued task, if any. Returns whether the event loop should keep
  // polling, which it should for the poll time after a job.
  bool RunIdleTask();

  // Runs one queued task on the calling thread, which must always be the same
  // one. Returns false if there is none. So that the caller stays responsive,
  // it starts no background task while an urgent job is unfinished or due.
  bool TryRunTask();

  // In a background task, runs this pool's urgent jobs and offers the core to
  // other processes; elsewhere it does nothing. It is called between tasks, and
  // a long task should call it about every 100 us.
  static void YieldToUrgentJobs();

  // Waits in a task for an earlier task of its job. That one has started, so
  // the wait is short unless its thread is preempted.
  template <typename Predicate>
  static void WaitUntil(const Predicate& is_finished) {
    while (!is_finished()) {
      YieldToUrgentJobs();
      std::this_thread::yield();
    }
  }

  const ThreadOptions& options() const { return options_; }
  int thread_count() const { return options_.count; }
  int worker_count() const override { return options_.GetWorkerCount(); }
  Duration GetBusyTime() const override { return Duration(busy_ticks_.load()); }

 private:
  struct QueuedJob;

  void Enqueue(Job job, bool is_first);
  void StartThreads();
  void RunWorker();
  void RunUrgentJobs(uint32_t& observed_count);
  std::shared_ptr<QueuedJob> FindJob(Priority lowest_priority);
  void WaitForSubmission(uint32_t observed_count);
  void RunTasks(QueuedJob& job);
  // Returns false if `job` has no unclaimed task.
  bool RunNextTask(QueuedJob& job);
  std::unique_lock<std::mutex> LockQueue();

  const ThreadOptions options_;
  const std::string thread_name_;
  std::mutex mutex_;
  ByPriority<std::deque<std::shared_ptr<QueuedJob>>> jobs_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_started_ = false;
  std::atomic<TimePoint> last_job_time_{};
  // Incremented by every submission. Idle threads sleep on it as a futex.
  alignas(64) std::atomic<uint32_t> submission_count_ = 0;
  alignas(64) std::atomic<int> sleeping_thread_count_ = 0;
  alignas(64) std::atomic<Duration::rep> busy_ticks_ = 0;
  alignas(64) std::atomic<int> unfinished_urgent_job_count_ = 0;
  // The submission count at which TryRunTask() last found no task of at least
  // that priority.
  alignas(64) ByPriority<uint32_t> exhausted_submission_counts_{};
  UrgentJobPredictor predictor_;  // For TryRunTask().
  std::vector<std::thread> threads_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_TASK_POOL_H_
