#include "base/task_pool.h"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <utility>

namespace moeserve {
namespace {

void CallFutex(std::atomic<uint32_t>& word, int operation, uint32_t value) {
  syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

}  // namespace

struct TaskPool::QueuedJob {
  explicit QueuedJob(Job submitted_job) : job(std::move(submitted_job)) {}

  Job job;
  alignas(64) std::atomic<int> next_task_index = 0;
  alignas(64) std::atomic<int> finished_task_count = 0;
};

TaskPool::TaskPool(int thread_count, const std::string& thread_name) {
  threads_.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { RunWorker(); });
    pthread_setname_np(threads_.back().native_handle(), thread_name.c_str());
  }
}

TaskPool::~TaskPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    ++submission_count_;
  }
  CallFutex(submission_count_, FUTEX_WAKE_PRIVATE, thread_count());
  for (std::thread& thread : threads_) thread.join();
}

void TaskPool::Submit(Job job) { Enqueue(std::move(job), false); }

void TaskPool::SubmitFirst(Job job) { Enqueue(std::move(job), true); }

void TaskPool::RunAndWait(int task_count, std::function<void(int)> run_task) {
  if (task_count == 0) return;
  auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  Submit({task_count, std::move(run_task),
          [completion] { completion->set_value(); }});
  future.wait();
}

void TaskPool::RunInline(const Job& job) {
  for (int index = 0; index < job.task_count; ++index) job.run_task(index);
  if (job.on_complete) job.on_complete();
}

void TaskPool::Enqueue(Job job, bool is_first) {
  int wake_count = job.task_count;
  auto queued_job = std::make_shared<QueuedJob>(std::move(job));
  {
    const std::lock_guard lock(mutex_);
    jobs_.insert(is_first ? jobs_.begin() : jobs_.end(), std::move(queued_job));
    ++submission_count_;
    wake_count = std::min(wake_count, sleeping_thread_count_);
  }
  if (wake_count > 0) {
    CallFutex(submission_count_, FUTEX_WAKE_PRIVATE, wake_count);
  }
}

void TaskPool::RunWorker() {
  while (const std::shared_ptr<QueuedJob> job = WaitForJob()) RunTasks(*job);
}

std::shared_ptr<TaskPool::QueuedJob> TaskPool::WaitForJob() {
  std::unique_lock lock(mutex_);
  while (true) {
    while (!jobs_.empty()) {
      const std::shared_ptr<QueuedJob>& job = jobs_.front();
      if (job->next_task_index.load() < job->job.task_count) return job;
      jobs_.pop_front();
    }
    if (is_stopping_) return nullptr;
    const uint32_t observed_count = submission_count_.load();
    ++sleeping_thread_count_;
    lock.unlock();
    CallFutex(submission_count_, FUTEX_WAIT_PRIVATE, observed_count);
    lock.lock();
    --sleeping_thread_count_;
  }
}

void TaskPool::RunTasks(QueuedJob& job) {
  const TimePoint start_time = Clock::now();
  const int task_count = job.job.task_count;
  int run_count = 0;
  for (int index = job.next_task_index++; index < task_count;
       index = job.next_task_index++) {
    job.job.run_task(index);
    ++run_count;
  }
  if (run_count == 0) return;
  busy_ticks_ += (Clock::now() - start_time).count();
  if ((job.finished_task_count += run_count) < task_count) return;
  // Moved out so that its captures are destroyed now, not with the queue entry.
  const std::function<void()> on_complete = std::move(job.job.on_complete);
  job.job.run_task = nullptr;
  if (on_complete) on_complete();
}

}  // namespace moeserve
