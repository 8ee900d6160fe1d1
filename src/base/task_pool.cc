#include "base/task_pool.h"

#include <immintrin.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <utility>

#include "base/contention_monitor.h"

namespace moeserve {
namespace {

constexpr int kLockSpinCount = 200;

// An event loop in a background task delays the next urgent job for all
// threads, so the margin that it keeps free grows with their number.
constexpr Duration kUrgentMarginPerThread = std::chrono::microseconds(10);

// A yield costs two context switches if another thread polls on the same core.
constexpr auto kMinYieldInterval = std::chrono::microseconds(50);

// A thread that does not yield in turn, such as a compiler's, keeps the core
// for a whole time slice. Yielding to it after every task would leave this
// thread 3% of the core, and a polling thread would react a slice late.
constexpr auto kMinTimeSlice = std::chrono::milliseconds(2);
// Shorter than kMinTimeSlice, so that two pools do not keep each other in this
// state.
constexpr auto kContendedYieldInterval = std::chrono::microseconds(1500);

// A page fault or a gateway takes a time slice too, but only now and then. A
// thread that slept after each of those would preempt the other pool's tasks
// when it wakes.
constexpr double kMaxContendedFraction = 0.7;

// When this thread last regained its core after such a time slice.
thread_local TimePoint contention_time;
thread_local Duration total_contended_time;
thread_local ContentionMonitor contention_monitor(kMaxContendedFraction, [] {
  return total_contended_time;
});

// Returns the time at which the thread has its core again.
TimePoint YieldCore() {
  const TimePoint start_time = Clock::now();
  std::this_thread::yield();
  const TimePoint now = Clock::now();
  if (now - start_time >= kMinTimeSlice) {
    contention_time = now;
    total_contended_time += now - start_time;
  }
  return now;
}

// The state of a pool thread while it runs a background job.
struct BackgroundState {
  TaskPool* pool = nullptr;
  uint32_t observed_submission_count = 0;
  TimePoint last_yield_time;
  Duration yielded_time{};
};
thread_local BackgroundState background_state;

void CallFutex(std::atomic<uint32_t>& word, int operation, uint32_t value) {
  syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

}  // namespace

struct TaskPool::QueuedJob {
  explicit QueuedJob(Job submitted_job) : job(std::move(submitted_job)) {}

  Job job;
  alignas(64) std::atomic<int> next_task_index = 0;
  alignas(64) std::atomic<int> finished_task_count = 0;
  std::atomic<Duration::rep> task_ticks = 0;
};

TaskPool::TaskPool(const ThreadOptions& options, const std::string& thread_name)
    : options_(options),
      thread_name_(thread_name),
      predictor_(options.count * kUrgentMarginPerThread) {}

void TaskPool::StartThreads() {
  const std::vector<int> cores(options_.cores.begin(), options_.cores.end());
  threads_.reserve(options_.count);
  for (int index = 0; index < options_.count; ++index) {
    threads_.emplace_back([this, cores, index] {
      pthread_setname_np(pthread_self(), thread_name_.c_str());
      // The --cores flag has been checked against the affinity mask.
      if (!cores.empty())
        SetAffinity({cores[index % cores.size()]}).IgnoreError();
      RunWorker();
    });
  }
}

void TaskPool::Drain() {
  is_stopping_ = true;
  ++submission_count_;
  CallFutex(submission_count_, FUTEX_WAKE_PRIVATE, thread_count());
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  // Those of a pool without threads.
  while (const auto job = FindJob(Priority::kBackground)) RunTasks(*job);
  is_stopping_ = is_started_ = false;
}

bool TaskPool::RunIdleTask() {
  return TryRunTask() ||
         Clock::now() - last_job_time_.load() < options_.poll_time;
}

void TaskPool::Submit(Job job) { Enqueue(std::move(job), false); }

void TaskPool::SubmitFirst(Job job) { Enqueue(std::move(job), true); }

void TaskPool::RunAndWait(int task_count, std::function<void(int)> run_task) {
  if (task_count == 0) return;
  auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  Submit({task_count, std::move(run_task),
          [completion](Duration) { completion->set_value(); }});
  future.wait();
}

void TaskPool::RunInline(Job job) {
  const TimePoint start_time = Clock::now() - background_state.yielded_time;
  for (int index = 0; index < job.task_count; ++index) job.run_task(index);
  const TimePoint now = last_job_time_ = Clock::now();
  if (job.on_complete) {
    job.on_complete(now - background_state.yielded_time - start_time);
  }
}

void TaskPool::Enqueue(Job job, bool is_first) {
  if (!is_started_.exchange(true)) StartThreads();
  last_job_time_ = Clock::now();
  const int task_count = job.task_count;
  if (job.priority == Priority::kUrgent) ++unfinished_urgent_job_count_;
  auto queued_job = std::make_shared<QueuedJob>(std::move(job));
  {
    const auto lock = LockQueue();
    auto& jobs = jobs_[queued_job->job.priority];
    jobs.insert(is_first ? jobs.begin() : jobs.end(), std::move(queued_job));
  }
  ++submission_count_;
  const int wake_count = std::min(task_count, sleeping_thread_count_.load());
  if (wake_count > 0) {
    CallFutex(submission_count_, FUTEX_WAKE_PRIVATE, wake_count);
  }
}

bool TaskPool::TryRunTask() {
  const bool is_urgent_only =
      predictor_.IsRunningOrDue(unfinished_urgent_job_count_ > 0, Clock::now());
  const Priority lowest_priority =
      is_urgent_only ? Priority::kUrgent : Priority::kBackground;
  const uint32_t count = submission_count_.load();
  if (count == exhausted_submission_counts_[lowest_priority]) return false;
  const auto job = FindJob(lowest_priority);
  if (job == nullptr) exhausted_submission_counts_[lowest_priority] = count;
  return job != nullptr && (!job->job.may_block || options_.count == 0) &&
         RunNextTask(*job);
}

void TaskPool::YieldToUrgentJobs() {
  BackgroundState& state = background_state;
  if (state.pool == nullptr) return;
  TaskPool& pool = *std::exchange(state.pool, nullptr);
  const TimePoint start_time = Clock::now();
  if (start_time - state.last_yield_time >= kMinYieldInterval) {
    // Urgent jobs of this pool go first, and again after the core returns.
    pool.RunUrgentJobs(state.observed_submission_count);
    if (contention_monitor.ShouldPoll(start_time) ||
        start_time - contention_time >= kContendedYieldInterval) {
      YieldCore();
    }
    pool.RunUrgentJobs(state.observed_submission_count);
    state.last_yield_time = Clock::now();
    state.yielded_time += state.last_yield_time - start_time;
  }
  state.pool = &pool;
}

void TaskPool::RunUrgentJobs(uint32_t& observed_count) {
  const uint32_t count = submission_count_.load();
  if (std::exchange(observed_count, count) == count) return;
  while (const auto job = FindJob(Priority::kUrgent)) RunTasks(*job);
}

void TaskPool::RunWorker() {
  while (true) {
    const uint32_t observed_count = submission_count_.load();
    const bool is_stopping = is_stopping_;
    if (const auto job = FindJob(Priority::kBackground)) {
      if (job->job.priority == Priority::kBackground) {
        background_state = {this, observed_count,
                            background_state.last_yield_time};
      }
      RunTasks(*job);
      background_state.pool = nullptr;
    } else if (is_stopping) {
      return;
    } else {
      WaitForSubmission(observed_count);
    }
  }
}

std::shared_ptr<TaskPool::QueuedJob> TaskPool::FindJob(
    Priority lowest_priority) {
  const auto lock = LockQueue();
  for (const Priority priority : kPriorities) {
    for (auto& jobs = jobs_[priority]; !jobs.empty(); jobs.pop_front()) {
      const std::shared_ptr<QueuedJob>& job = jobs.front();
      if (job->next_task_index.load() < job->job.task_count) return job;
    }
    if (priority == lowest_priority) break;
  }
  return nullptr;
}

void TaskPool::WaitForSubmission(uint32_t observed_count) {
  const TimePoint start_time = Clock::now();
  for (TimePoint now = start_time; now - start_time < options_.poll_time &&
                                   contention_monitor.ShouldPoll(now);
       now = YieldCore()) {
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
  do {
    YieldToUrgentJobs();
  } while (RunNextTask(job));
}

bool TaskPool::RunNextTask(QueuedJob& job) {
  const int task_count = job.job.task_count;
  const int index = job.next_task_index++;
  if (index >= task_count) return false;
  const TimePoint start_time = Clock::now() - background_state.yielded_time;
  job.job.run_task(index);
  job.task_ticks +=
      (Clock::now() - background_state.yielded_time - start_time).count();
  if (++job.finished_task_count < task_count) return true;
  // Moved out so that its captures are destroyed now, not with the queue entry.
  const auto on_complete = std::move(job.job.on_complete);
  job.job.run_task = nullptr;
  busy_ticks_ += job.task_ticks;
  last_job_time_ = Clock::now();
  if (on_complete) on_complete(Duration(job.task_ticks));
  if (job.job.priority == Priority::kUrgent) --unfinished_urgent_job_count_;
  return true;
}

}  // namespace moeserve
