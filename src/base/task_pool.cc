#include "base/task_pool.h"

#include <immintrin.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <utility>

#include "base/catch_exceptions.h"
#include "base/core_arbiter.h"

namespace moeserve {

// A task is kClaimed while its job's owner is told of the second run.
enum class TaskState : uint8_t {
  kExclusive,
  kRepeatable,
  kClaimed,
  kCommitted
};

struct TaskProgress {
  std::atomic<TaskState> state;
  // When the first run became repeatable; max() once there is a second.
  std::atomic<TimePoint> start_time;
  // When the first run last continued after a preemption; max() during one.
  std::atomic<TimePoint> resume_time;
};

namespace {

constexpr int kLockSpinCount = 200;

// A task is overdue after this multiple of its job's longest finished task.
constexpr int kOverdueTaskTimeFactor = 2;
// Added for interrupts and cache misses, which dominate short tasks.
constexpr Duration kMinOverdueTime = std::chrono::microseconds(100);

// Workers poll an event loop whose thread has been away for between this time
// and twice this time, and then at the interval.
constexpr Duration kStandbyDelay = std::chrono::microseconds(300);
constexpr Duration kStandbyInterval = std::chrono::microseconds(100);

bool ChangeState(std::atomic<TaskState>& state, TaskState from, TaskState to) {
  return state.load() == from && state.compare_exchange_strong(from, to);
}

struct RunningTask {
  TaskPool& pool;
  Priority priority;
  TaskProgress* progress;  // Null unless the job is repeatable.
  bool is_repeated;
  absl::FunctionRef<bool()> repeat_overdue_task;  // Of the same job.
  bool is_discarded = false;
  Duration wait_time{};
};
thread_local RunningTask* running_task = nullptr;
// Of a worker's thread, which can also run the tasks of a pool without threads.
thread_local const TaskPool* worker_pool = nullptr;
thread_local int current_worker_index = 0;
// The pool whose event loop this worker is polling.
thread_local const TaskPool* standby_pool = nullptr;

}  // namespace

struct TaskPool::QueuedJob {
  explicit QueuedJob(Job submitted_job)
      : job(std::move(submitted_job)),
        task_progress(job.on_straggler_count_change ? job.task_count : 0) {}

  int GetClaimedTaskCount() const {
    return std::min(next_task_index.load(), job.task_count);
  }
  bool HasUnclaimedTask() const { return next_task_index < job.task_count; }
  bool MayHaveStraggler() const {
    return !task_progress.empty() && finished_task_count < job.task_count;
  }

  // Returns when a task can next be overdue, and its index if it is known.
  std::pair<TimePoint, std::optional<int>> FindNextOverdueTask() const {
    std::pair<TimePoint, std::optional<int>> next{Clock::now(), std::nullopt};
    // If most tasks are slow, the cause is not one core.
    const bool is_half_finished = finished_task_count >= job.task_count / 2;
    for (int index = 0; is_half_finished && index < job.task_count; ++index) {
      const auto& [state, start_time, resume_time] = task_progress[index];
      if (state != TaskState::kRepeatable) continue;
      next = std::min(next,
                      {std::max(start_time.load(), resume_time.load()), index});
    }
    next.first +=
        kMinOverdueTime +
        kOverdueTaskTimeFactor *
            std::max(max_task_time.load(),
                     FromSeconds(job.estimated_seconds / job.task_count));
    return next;
  }

  Job job;
  std::vector<TaskProgress> task_progress;
  alignas(64) std::atomic<int> next_task_index = 0;
  std::atomic<int> finished_task_count = 0;
  std::atomic<Duration::rep> task_ticks = 0;
  std::atomic<TimePoint> overdue_time = TimePoint::max();
  std::atomic<Duration> max_task_time{};  // Approximate.
};

TaskPool::TaskPool(const ThreadOptions& options, std::string thread_name)
    : worker_count_(options.GetWorkerCount()),
      thread_name_(std::move(thread_name)),
      arbiter_(std::make_unique<CoreArbiter>(options)) {
  if (!StartThreads()) Drain();
}

TaskPool::~TaskPool() { Drain(); }

bool TaskPool::StartThreads() {
  if (is_started_.exchange(true)) return true;
  const absl::Status status = CatchExceptions([this] {
    threads_.reserve(worker_count_);
    for (int index = 0; index < worker_count_; ++index) {
      threads_.emplace_back([this, index] { RunWorker(index); });
      pthread_setname_np(threads_.back().native_handle(), thread_name_.c_str());
    }
  });
  if (!std::exchange(has_start_failed_, !status.ok()) && !status.ok()) {
    spdlog::error("cannot create {} {} threads; running their jobs inline: {}",
                  worker_count_, thread_name_, std::string(status.message()));
  }
  return status.ok();
}

void TaskPool::Drain() {
  if (standby_pool == this) {  // A worker cannot join itself.
    is_drain_deferred_ = true;
    return;
  }
  if (!is_started_) return;
  arbiter_->BeginStop();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  SetStandbyTime(TimePoint::max());
  while (TryRunTask(Priority::kBackground, /*may_block=*/true)) {
  }  // Those of a pool without threads.
  arbiter_->EndStop();
  is_started_ = false;
}

void TaskPool::Submit(Job job) { Enqueue(std::move(job), false); }

void TaskPool::SubmitFirst(Job job) { Enqueue(std::move(job), true); }

void TaskPool::RunAndWait(int task_count, std::function<void(int)> run_task) {
  if (task_count == 0) return;
  auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  Submit({task_count, std::move(run_task),
          [completion](Duration) { completion->set_value(); }});
  arbiter_->ReturnBorrowedCore();
  future.wait();
}

void TaskPool::RunInline(Job job) {
  const TimePoint start_time = Clock::now();
  for (int index = 0; index < job.task_count; ++index) job.run_task(index);
  const TimePoint now = last_job_time_ = Clock::now();
  if (job.on_complete) job.on_complete(now - start_time);
}

void TaskPool::Enqueue(Job job, bool is_first) {
  const bool has_threads = is_started_ || StartThreads();
  arbiter_->RecordSubmission(last_job_time_ = Clock::now());
  if (job.priority == Priority::kUrgent) {
    ++unfinished_urgent_job_count_;
    arbiter_->BorrowCurrentCore();
  }
  auto queued_job = std::make_shared<QueuedJob>(std::move(job));
  {
    const auto lock = LockQueue();
    queued_task_count_ += queued_job->job.task_count;
    auto& jobs = jobs_[queued_job->job.priority];
    jobs.insert(is_first ? jobs.begin() : jobs.end(), std::move(queued_job));
    UpdateQueues();
  }
  // The arbiter assigns cores to all workers, so a part of them cannot serve.
  if (!has_threads) return Drain();
  arbiter_->WakeWorkers(queued_task_count_);
}

bool TaskPool::TryRunTask(Priority lowest_priority, bool may_block) {
  const auto priority = arbiter_->GetReadyPriority(Clock::now());
  if (!priority || priority > lowest_priority) return false;
  const auto job = FindJob(lowest_priority);
  return job != nullptr && (may_block || !job->job.may_block) &&
         RunNextTask(*job);
}

void TaskPool::RunWithStandby(absl::FunctionRef<void()> action,
                              absl::FunctionRef<void()> poll) {
  // A worker that finds the loop in use clears the time, so it is set later.
  const auto set_time_and_run = [&] {
    const TimePoint min_time = Clock::now() + kStandbyDelay;
    // Each change costs every worker a cache miss.
    if (const TimePoint time = standby_time_;
        is_started_ && (time < min_time || time == TimePoint::max())) {
      SetStandbyTime(min_time + kStandbyDelay);
    }
    action();
  };
  standby_.RunWithStandby(set_time_and_run, poll);
  if (std::exchange(is_drain_deferred_, false)) Drain();
}

void TaskPool::PollOverdueEventLoop() {
  if (Clock::now() < standby_time_.load()) return;
  SetStandbyTime(TimePoint::max());
  standby_pool = this;
  if (standby_.TryPoll()) SetStandbyTime(Clock::now() + kStandbyInterval);
  standby_pool = nullptr;
}

void TaskPool::SetStandbyTime(TimePoint time) {
  const auto lock = LockQueue();
  standby_time_ = time;
  UpdateQueues();
}

void TaskPool::WaitUntil(absl::FunctionRef<bool()> is_finished) {
  RunningTask* task = running_task;
  while (!is_finished()) {
    YieldToUrgentTasks();
    const TimePoint start_time = Clock::now();
    const bool has_run_task =
        task != nullptr &&
        ((task->priority != Priority::kUrgent &&
          task->pool.TryRunTask(Priority::kUrgent, /*may_block=*/true)) ||
         task->repeat_overdue_task());
    if (!has_run_task) std::this_thread::yield();
    if (task != nullptr) task->wait_time += Clock::now() - start_time;
  }
}

void TaskPool::YieldToUrgentTasks() {
  if (!IsInBackgroundTask() || &running_task->pool != worker_pool) return;
  RunningTask& task = *running_task;
  CoreArbiter& arbiter = task.pool.arbiter();
  if (!arbiter.ShouldPreemptTask(current_worker_index)) return;
  const TimePoint start_time = Clock::now();
  TaskProgress* const progress = task.is_repeated ? nullptr : task.progress;
  if (progress != nullptr) progress->resume_time = TimePoint::max();
  arbiter.PassCoreToUrgentTask(current_worker_index);
  while (task.pool.TryRunTask(Priority::kUrgent, /*may_block=*/true)) {
  }
  const TimePoint now = Clock::now();
  if (progress != nullptr) progress->resume_time = now;
  task.wait_time += now - start_time;
}

bool TaskPool::IsInBackgroundTask() {
  return running_task != nullptr &&
         running_task->priority == Priority::kBackground;
}

bool TaskPool::RunRepeatable(absl::FunctionRef<void()> compute) {
  RunningTask* const task = running_task;
  if (task == nullptr || task->progress == nullptr) {
    compute();
    return true;
  }
  auto& [state, start_time, resume_time] = *task->progress;
  if (!task->is_repeated)
    start_time.store(Clock::now(), std::memory_order_relaxed);
  state.store(TaskState::kRepeatable, std::memory_order_release);
  compute();
  task->is_discarded =
      !ChangeState(state, TaskState::kRepeatable, TaskState::kCommitted);
  return !task->is_discarded;
}

bool TaskPool::IsRepeatedRun() {
  return running_task != nullptr && running_task->is_repeated;
}

void TaskPool::RunWorker(int worker_index) {
  arbiter_->ConfigureThread(worker_index);
  worker_pool = this;
  current_worker_index = worker_index;
  std::shared_ptr<QueuedJob> job;  // Kept, so that most tasks need no lock.
  while (true) {
    const bool has_waited = arbiter_->WaitForCore(worker_index);
    const bool is_stopping = arbiter_->is_stopping();
    PollOverdueEventLoop();
    if (job && !has_waited &&
        job->job.priority == arbiter_->GetReadyPriority(Clock::now()) &&
        RunNextTask(*job)) {
      continue;
    }
    job = FindJob(Priority::kBackground);
    if (job) {
      arbiter_->WakeWorkers(queued_task_count_ - job->GetClaimedTaskCount() -
                            1);
      RunNextTask(*job);
    } else if (is_stopping) {
      return;
    }
  }
}

std::shared_ptr<TaskPool::QueuedJob> TaskPool::FindJob(
    Priority lowest_priority) {
  const TimePoint now = Clock::now();
  const auto lock = LockQueue();
  for (const Priority priority : kPriorities) {
    for (const auto& job : running_jobs_[priority]) {
      if (job->overdue_time.load() <= now && job->MayHaveStraggler())
        return job;
    }
    for (const auto& job : jobs_[priority]) {
      if (job->HasUnclaimedTask()) return job;
    }
    if (priority == lowest_priority) break;
  }
  // The thread that claimed the last task may have been preempted.
  UpdateQueues();
  return nullptr;
}

void TaskPool::UpdateQueues() {
  for (const Priority priority : kPriorities) {
    auto& jobs = jobs_[priority];
    auto& running_jobs = running_jobs_[priority];
    for (; !jobs.empty() && !jobs.front()->HasUnclaimedTask();
         jobs.pop_front()) {
      QueuedJob& job = *running_jobs.emplace_back(std::move(jobs.front()));
      queued_task_count_ -= job.job.task_count;
      if (job.MayHaveStraggler())
        job.overdue_time = job.FindNextOverdueTask().first;
    }
    std::erase_if(running_jobs,
                  [](const auto& job) { return !job->MayHaveStraggler(); });
    TimePoint ready_time = jobs.empty() ? TimePoint::max() : TimePoint::min();
    for (const auto& job : running_jobs)
      ready_time = std::min(ready_time, job->overdue_time.load());
    if (priority == Priority::kUrgent)
      ready_time = std::min(ready_time, standby_time_.load());
    arbiter_->SetReadyTime(priority, ready_time);
  }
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

bool TaskPool::RunNextTask(QueuedJob& job) {
  const int task_count = job.job.task_count;
  const int index = job.next_task_index++;
  if (index >= task_count) return RepeatOverdueTask(job);
  if (index + 1 == task_count) {
    const auto lock = LockQueue();
    UpdateQueues();
  }
  RunTask(job, index, /*is_repeated=*/false);
  return true;
}

bool TaskPool::RepeatOverdueTask(QueuedJob& job) {
  if (!job.MayHaveStraggler() || Clock::now() < job.overdue_time.load())
    return false;
  auto lock = LockQueue();
  const auto [overdue_time, index] = job.FindNextOverdueTask();
  const bool is_claimed =
      index && overdue_time <= Clock::now() &&
      ChangeState(job.task_progress[*index].state, TaskState::kRepeatable,
                  TaskState::kClaimed);
  if (is_claimed) job.task_progress[*index].start_time = TimePoint::max();
  job.overdue_time = job.FindNextOverdueTask().first;
  UpdateQueues();
  lock.unlock();
  if (!is_claimed) return false;
  job.job.on_straggler_count_change(1);
  job.task_progress[*index].state = TaskState::kExclusive;
  RunTask(job, *index, /*is_repeated=*/true);
  return true;
}

void TaskPool::RunTask(QueuedJob& job, int task_index, bool is_repeated) {
  const auto repeat_overdue_task = [&] { return RepeatOverdueTask(job); };
  RunningTask task{
      *this, job.job.priority,
      job.task_progress.empty() ? nullptr : &job.task_progress[task_index],
      is_repeated, repeat_overdue_task};
  RunningTask* const outer_task = std::exchange(running_task, &task);
  const TimePoint start_time = Clock::now();
  job.job.run_task(task_index);
  running_task = outer_task;
  if (task.is_discarded) {
    while (task.progress->state == TaskState::kClaimed)
      std::this_thread::yield();
    return job.job.on_straggler_count_change(-1);
  }
  const Duration task_time = Clock::now() - start_time - task.wait_time;
  job.task_ticks += task_time.count();
  if (task_time > job.max_task_time.load()) job.max_task_time = task_time;
  if (++job.finished_task_count == job.job.task_count) CompleteJob(job);
}

void TaskPool::CompleteJob(QueuedJob& job) {
  // Moved out so that its captures are destroyed now, not with the queue entry.
  const auto on_complete = std::move(job.job.on_complete);
  if (job.task_progress.empty()) job.job.run_task = nullptr;
  busy_ticks_ += job.task_ticks;
  last_job_time_ = Clock::now();
  if (on_complete) on_complete(Duration(job.task_ticks));
  if (job.job.priority == Priority::kUrgent) --unfinished_urgent_job_count_;
  const auto lock = LockQueue();
  UpdateQueues();
}

}  // namespace moeserve
