#include "base/task_pool.h"

#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <utility>

namespace moeserve {
namespace {

constexpr int kLockSpinCount = 200;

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

TaskPool::TaskPool(const ThreadOptions& options, const std::string& thread_name)
    : poll_time_(options.poll_time) {
  const std::vector<int> cores(options.cores.begin(), options.cores.end());
  threads_.reserve(options.count);
  for (int index = 0; index < options.count; ++index) {
    threads_.emplace_back([this, cores, index, thread_name] {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      // The --cores flag has been checked against the affinity mask.
      if (!cores.empty())
        SetAffinity({cores[index % cores.size()]}).IgnoreError();
      RunWorker();
    });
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
  const int task_count = job.task_count;
  auto queued_job = std::make_shared<QueuedJob>(std::move(job));
  {
    const auto lock = LockQueue();
    jobs_.insert(is_first ? jobs_.begin() : jobs_.end(), std::move(queued_job));
  }
  ++submission_count_;
  const int wake_count = std::min(task_count, sleeping_thread_count_.load());
  if (wake_count > 0) {
    CallFutex(submission_count_, FUTEX_WAKE_PRIVATE, wake_count);
  }
}

void TaskPool::RunWorker() {
  while (const std::shared_ptr<QueuedJob> job = WaitForJob()) RunTasks(*job);
}

std::shared_ptr<TaskPool::QueuedJob> TaskPool::WaitForJob() {
  while (true) {
    const uint32_t observed_count = submission_count_.load();
    {
      const auto lock = LockQueue();
      while (!jobs_.empty()) {
        const std::shared_ptr<QueuedJob>& job = jobs_.front();
        if (job->next_task_index.load() < job->job.task_count) return job;
        jobs_.pop_front();
      }
      if (is_stopping_) return nullptr;
    }
    WaitForSubmission(observed_count);
  }
}

void TaskPool::WaitForSubmission(uint32_t observed_count) {
  for (const TimePoint deadline = Clock::now() + poll_time_;
       Clock::now() < deadline; std::this_thread::yield()) {
    if (submission_count_.load() != observed_count) return;
  }
  ++sleeping_thread_count_;
  CallFutex(submission_count_, FUTEX_WAIT_PRIVATE, observed_count);
  --sleeping_thread_count_;
}

// All polling threads take the lock at once, each for a few instructions, so
// spinning is far cheaper than sleeping on it.
std::unique_lock<std::mutex> TaskPool::LockQueue() {
  for (int attempt = 0; attempt < kLockSpinCount; ++attempt) {
    if (mutex_.try_lock()) return {mutex_, std::adopt_lock};
    for (int pause = 0; pause < 8; ++pause) _mm_pause();
  }
  return std::unique_lock(mutex_);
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
