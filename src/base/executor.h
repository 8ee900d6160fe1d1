#ifndef MOESERVE_BASE_EXECUTOR_H_
#define MOESERVE_BASE_EXECUTOR_H_

#include <functional>

#include "base/clock.h"
#include "base/priority.h"

namespace moeserve {

// Runs data-parallel jobs. Urgent jobs preempt background jobs, and jobs of one
// priority start in submission order.
class Executor {
 public:
  struct Job {
    int task_count = 0;  // At least 1.
    std::function<void(int task_index)> run_task;
    // Runs on the thread that finishes the last task. `task_time` is the sum
    // over the tasks, without the time that they yielded. May be empty.
    std::function<void(Duration task_time)> on_complete;
    Priority priority = Priority::kUrgent;
    // A task can take milliseconds, so an event loop leaves it to other
    // threads, if there are any.
    bool may_block = false;
    // The submitter's estimate of `task_time`, or 0.
    double estimated_seconds = 0;
    // If set, a task that is overdue in TaskPool::RunRepeatable() can run a
    // second time. Gets +1 when such a run starts, and -1 when the slower of
    // the two runs has ended, which can be after `on_complete`.
    std::function<void(int change)> on_straggler_count_change;
  };

  virtual ~Executor() = default;

  virtual void Submit(Job job) = 0;

  // Like Submit(), but ahead of the queued jobs of its priority. For the later
  // stage of a job.
  virtual void SubmitFirst(Job job) = 0;

  // Runs `job` on the calling thread, which is cheaper than waking a thread if
  // the job is short. `on_complete` can run before or after this returns.
  virtual void RunInline(Job job) = 0;

  // Finishes all jobs, and frees the threads' stacks and scratch memory until
  // the next submission. Only tasks may submit jobs during the call.
  virtual void Drain() = 0;

  // The number of tasks that can run at the same time.
  virtual int worker_count() const = 0;

  // Returns the total time of all submitted tasks so far.
  virtual Duration GetBusyTime() const = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_EXECUTOR_H_
