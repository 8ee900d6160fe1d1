#ifndef MOESERVE_BASE_TASK_POOL_H_
#define MOESERVE_BASE_TASK_POOL_H_

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/event_loop_standby.h"
#include "base/executor.h"
#include "base/thread_options.h"

namespace moeserve {

class CoreArbiter;

// Runs jobs on a fixed set of threads. The
// tasks of a job start in index order. There is no barrier: a thread that finds
// no unclaimed task in one job continues with the next. While the threads
// cannot be created, a job runs on the thread that submits it. Thread-safe.
class TaskPool final : public Executor {
 public:
  // There can be at most CPU_SETSIZE threads.
  TaskPool(const ThreadOptions& options, std::string thread_name);
  TaskPool(int thread_count, const std::string& thread_name)
      : TaskPool(ThreadOptions{.count = thread_count}, thread_name) {}
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;
  // Finishes all submitted jobs.
  ~TaskPool() override;

  void Submit(Job job) override;
  void SubmitFirst(Job job) override;
  void RunInline(Job job) override;
  void Drain() override;
  int worker_count() const override { return worker_count_; }
  Duration GetBusyTime() const override { return Duration(busy_ticks_.load()); }

  // Runs the tasks and waits for them. Must not be called from a task.
  void RunAndWait(int task_count, std::function<void(int)> run_task);

  // Runs one queued task of at least `lowest_priority` on the calling thread.
  // Returns false if there is none, or if it may block and `may_block` is
  // false.
  bool TryRunTask(Priority lowest_priority, bool may_block);

  // Waits in a task for an earlier task of its job. That one has started, so
  // the wait is short unless its thread is preempted. Meanwhile the caller
  // repeats overdue tasks of the job, and a background task runs urgent tasks.
  // Must precede the task's RunRepeatable().
  static void WaitUntil(absl::FunctionRef<bool()> is_finished);

  // A preemption point, for a long task to call every 10 to 20 us. In a
  // worker's background task, it runs this pool's urgent tasks on the calling
  // thread, and lends the core to those of other pools. So the thread_local
  // state that the caller is using must not be that of an urgent task. It costs
  // a few loads otherwise, and does nothing in a pool that polls. See
  // journal/design/preemption.md.
  static void YieldToUrgentTasks();

  // Returns whether the calling thread is in a background task, and not in an
  // urgent task that has preempted it.
  static bool IsInBackgroundTask();

  // Runs `compute`, which must read only immutable data and write only memory
  // of this run. If its thread is descheduled, another runs the task again.
  // Returns true in exactly one of the runs, and the other must then access no
  // shared data. The rest of a task never runs concurrently with another run's
  // rest. Call it at most once in a task. See
  // journal/design/straggler-tasks.md.
  static bool RunRepeatable(absl::FunctionRef<void()> compute);

  // Returns whether an earlier run of the current task has reached
  // RunRepeatable(), in which case this run must call it too.
  static bool IsRepeatedRun();

  // Calls `action` on an event loop's thread, outside its handlers. If that
  // takes longer than a task should, workers call `poll` between their tasks,
  // which must run the ready handlers. A Drain() in those takes effect when
  // `action` ends. See journal/design/straggler-tasks.md.
  void RunWithStandby(absl::FunctionRef<void()> action,
                      absl::FunctionRef<void()> poll);

  bool HasUrgentJob() const { return unfinished_urgent_job_count_ > 0; }
  // When a job was last submitted or finished.
  TimePoint last_job_time() const { return last_job_time_; }
  CoreArbiter& arbiter() { return *arbiter_; }

 private:
  struct QueuedJob;

  void Enqueue(Job job, bool is_first);
  // Returns false if a thread cannot be created. Call Drain() then.
  bool StartThreads();
  void RunWorker(int worker_index);
  void PollOverdueEventLoop();
  void SetStandbyTime(TimePoint time);
  // Returns the first job of at least `lowest_priority` with a task to start.
  std::shared_ptr<QueuedJob> FindJob(Priority lowest_priority);
  // Removes exhausted jobs and tells the arbiter. Requires the lock.
  void UpdateQueues();
  // Returns false if `job` has no task to start.
  bool RunNextTask(QueuedJob& job);
  bool RepeatOverdueTask(QueuedJob& job);
  void RunTask(QueuedJob& job, int task_index, bool is_repeated);
  void CompleteJob(QueuedJob& job);
  std::unique_lock<std::mutex> LockQueue();

  const int worker_count_;
  const std::string thread_name_;
  const std::unique_ptr<CoreArbiter> arbiter_;
  std::vector<std::thread> threads_;
  std::atomic<bool> is_started_ = false;
  bool has_start_failed_ = false;
  alignas(64) std::mutex mutex_;
  ByPriority<std::deque<std::shared_ptr<QueuedJob>>> jobs_;
  // Repeatable jobs whose tasks have all started.
  ByPriority<std::vector<std::shared_ptr<QueuedJob>>> running_jobs_;
  // The tasks of `jobs_`, claimed or not.
  std::atomic<int> queued_task_count_ = 0;
  alignas(64) std::atomic<TimePoint> last_job_time_{};
  std::atomic<Duration::rep> busy_ticks_ = 0;
  std::atomic<int> unfinished_urgent_job_count_ = 0;
  // When a worker should next poll the event loop.
  alignas(64) std::atomic<TimePoint> standby_time_ = TimePoint::max();
  bool is_drain_deferred_ = false;  // Only the event loop uses it.
  EventLoopStandby standby_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_TASK_POOL_H_
