#include "base/core_arbiter.h"

#include <linux/futex.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <thread>
#include <utility>

namespace moeserve {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Pools with tasks of equal priority alternate on a core at this interval.
constexpr Duration kCoreQuantum = 1ms;
// A worker with a task takes its core after this time, because the owner may be
// stopped or dead. Above a kernel tick, so the timer needs no reprogramming.
constexpr Duration kOwnerTimeout = 10ms;
// After this time without a submission, workers sleep without that timeout.
// Half of it exceeds the time between two passes.
constexpr Duration kPoolIdleTimeout = 250ms;

// A core polls for at most this fraction of its task time. With the cost of
// wake-ups, CPU time then stays under twice the task time.
constexpr double kPollFraction = 0.75;
// About the longest time between two steps of a pass.
constexpr Duration kMaxPollBudget = 5ms;
// Each wake-up costs the waker up to 10 us, so wake-ups form a tree.
constexpr int kWakeFanOut = 2;
// Without polling, each level of that tree waits for halted cores.
constexpr int kNonPollingWakeFanOut = 8;

// Above the kernel's default of at most 3 ms, so that any other thread, such as
// an event loop, preempts a worker when it wakes.
constexpr Duration kWorkerTimeSlice = 4ms;
// Threads that do not preempt get the core at most this often.
constexpr Duration kMinYieldInterval = 50us;
// A yield this long went to a thread that does not yield in turn.
constexpr Duration kMinContendedYieldTime = 2ms;

// An event loop's core serves only its own pool, so it idles at times.
constexpr int kMinCoresPerReservedCore = 4;

std::unique_ptr<CoreTable> OpenCoreTable(const ThreadOptions& options) {
  if (options.is_pinned) {
    auto table = CoreTable::Join(options.core_table_path.empty()
                                     ? CoreTable::GetDefaultPath()
                                     : options.core_table_path,
                                 options.cores);
    if (table.ok()) return *std::move(table);
    spdlog::warn("cannot coordinate cores with other nodes: {}",
                 std::string(table.status().message()));
  }
  return std::make_unique<CoreTable>();
}

std::atomic<uint32_t>& GetFutex(CoreTable::Core& core, int member_index) {
  return core.wake_counts[member_index / CoreTable::kMembersPerFutex];
}

uint32_t GetFutexBit(int member_index) {
  return 1U << member_index % CoreTable::kMembersPerFutex;
}

void WakeWorker(CoreTable::Core& core, int member_index) {
  std::atomic<uint32_t>& futex = GetFutex(core, member_index);
  ++futex;
  syscall(SYS_futex, &futex, FUTEX_WAKE_BITSET, 1, nullptr, nullptr,
          GetFutexBit(member_index));
}

CoreTable::MemberMask GetMemberBit(int member_index) {
  return CoreTable::MemberMask{1} << member_index;
}

// Returns false if the owner of `core` is no longer `owner`.
bool TransferCore(CoreTable::Core& core, CoreTable::Owner owner,
                  uint8_t member_index) {
  if (!core.owner.compare_exchange_strong(
          owner, {CoreTable::CoreState::kPolling, member_index}))
    return false;
  // Cleared here, so that a stopped member gets the core only once.
  if (core.preempted_members != 0)
    core.preempted_members &= ~GetMemberBit(member_index);
  WakeWorker(core, member_index);
  return true;
}

}  // namespace

CoreArbiter::CoreArbiter(const ThreadOptions& options)
    : is_pinned_(options.is_pinned),
      should_poll_(is_pinned_ && options.should_poll),
      cores_(options.cores.empty() ? GetAffinity(0) : options.cores),
      table_(OpenCoreTable(options)) {
  auto core = cores_.rbegin();
  for (int index = 0; index < options.GetWorkerCount(); ++index) {
    // An unpinned worker has an entry of the private table to itself.
    const int core_index = is_pinned_ ? *core++ : index;
    workers_.emplace_back(core_index, table_->GetCore(core_index));
  }
}

void CoreArbiter::ConfigureThread(int worker_index) const {
  // The cores have been checked against the affinity mask.
  SetAffinity(is_pinned_ ? CoreSet{workers_[worker_index].core_index} : cores_)
      .IgnoreError();
  if (is_pinned_) SetTimeSlice(kWorkerTimeSlice);
}

void CoreArbiter::SetReadyTime(Priority priority, TimePoint time) {
  if (ready_times_[priority].load() != time) ready_times_[priority] = time;
  PublishReadyTimes();
}

void CoreArbiter::PublishReadyTimes() {
  auto& published_times = table_->GetMember(table_->member_index()).ready_times;
  for (const Priority priority : kPriorities) {
    while (published_times[priority].load() != ready_times_[priority].load())
      published_times[priority] = ready_times_[priority].load();
  }
}

std::optional<Priority> CoreArbiter::GetReadyPriority(TimePoint now) const {
  for (const Priority priority : kPriorities) {
    if (ready_times_[priority].load() <= now) return priority;
  }
  return std::nullopt;
}

void CoreArbiter::WakeWorkers(int task_count) {
  for (const Worker& worker : workers_) {
    if (task_count <= 0) return;
    task_count -= worker.core.owner.load().state == CoreState::kPolling;
  }
  int wake_count =
      std::min(task_count, should_poll_ ? kWakeFanOut : kNonPollingWakeFanOut);
  for (const Worker& worker : workers_) {
    if (wake_count <= 0) return;
    if (worker.core.owner.load() == Owner{})
      wake_count -= TransferCore(worker.core, {}, table_->member_index());
  }
}

void CoreArbiter::RecordSubmission(TimePoint now) {
  // Makes the workers of an idle pool sleep with a timeout again.
  if (is_pinned_ && now - submission_time_.exchange(now) > kPoolIdleTimeout / 2)
    WakeAllWorkers();
}

void CoreArbiter::BeginStop() {
  is_stopping_ = true;
  WakeAllWorkers();
}

void CoreArbiter::EndStop() {
  is_stopping_ = false;
  for (const Worker& worker : workers_) {
    for (const CoreState state : {CoreState::kPolling, CoreState::kComputing}) {
      Owner owner = MakeOwner(state);
      worker.core.owner.compare_exchange_strong(owner, {});
    }
  }
}

void CoreArbiter::WakeAllWorkers() {
  for (const Worker& worker : workers_)
    WakeWorker(worker.core, table_->member_index());
}

bool CoreArbiter::WaitForCore(int worker_index) {
  Worker& worker = workers_[worker_index];
  CoreTable::Core& core = worker.core;
  const Owner computing = MakeOwner(CoreState::kComputing);
  const Owner polling = MakeOwner(CoreState::kPolling);
  FinishTask(worker, Clock::now());
  bool has_waited = false;
  for (;; has_waited = true) {
    const uint32_t wake_count = GetFutex(core, table_->member_index());
    if (is_stopping_) return has_waited;
    PublishReadyTimes();
    const TimePoint now = Clock::now();
    Owner owner = core.owner;
    const std::optional<uint8_t> member_index = ChooseMember(worker, now);
    // A task can arrive just before the core becomes free, and wake nobody.
    const bool may_assign_core = owner == computing || owner == polling ||
                                 (owner == Owner{} && member_index);
    if (!may_assign_core) {
      if (SleepOrTakeCore(worker, wake_count, now)) break;
    } else if (!member_index) {
      PollOrReleaseCore(worker, owner, now);
    } else if (member_index != table_->member_index()) {
      TransferCore(core, owner, *member_index);
    } else if (owner == computing ||
               core.owner.compare_exchange_strong(owner, computing)) {
      break;
    }
  }
  worker.task_start_time = Clock::now();
  return has_waited;
}

bool CoreArbiter::ShouldPreemptTask(int worker_index) const {
  if (should_poll_) return false;
  const Worker& worker = workers_[worker_index];
  return ready_times_.urgent.load() == TimePoint::min() ||
         FindOtherUrgentMember(worker);
}

void CoreArbiter::PassCoreToUrgentTask(int worker_index) {
  Worker& worker = workers_[worker_index];
  CoreTable::Core& core = worker.core;
  const Owner computing = MakeOwner(CoreState::kComputing);
  const auto try_acquire_core = [&] {
    Owner owner = core.owner;
    return owner == computing ||
           ((owner == MakeOwner(CoreState::kPolling) || owner == Owner{}) &&
            core.owner.compare_exchange_strong(owner, computing));
  };
  const CoreTable::MemberMask own_bit = GetMemberBit(table_->member_index());
  const std::optional<uint8_t> member_index = FindOtherUrgentMember(worker);
  if (!member_index || !try_acquire_core()) return;
  core.preempted_members |= own_bit;
  TransferCore(core, computing, *member_index);
  const TimePoint deadline = Clock::now() + kOwnerTimeout;
  while (true) {
    const uint32_t wake_count = GetFutex(core, table_->member_index());
    // After the timeout, the task ends without the core.
    if (is_stopping_ || try_acquire_core() ||
        !Sleep(worker, wake_count, deadline)) {
      break;
    }
  }
  core.preempted_members &= ~own_bit;
}

void CoreArbiter::FinishTask(Worker& worker, TimePoint now) {
  const auto start_time = std::exchange(worker.task_start_time, std::nullopt);
  if (!start_time) return;
  if (should_poll_ && worker.core.poll_budget.load() != kMaxPollBudget) {
    worker.core.poll_budget =
        std::min(kMaxPollBudget,
                 worker.core.poll_budget.load() +
                     FromSeconds(kPollFraction * ToSeconds(now - *start_time)));
  }
  // Another program delays no step if it runs while the worker holds no task.
  if (GetReadyPriority(now) == Priority::kBackground &&
      now - worker.yield_time >= kMinYieldInterval &&
      worker.monitor.ShouldPoll(now)) {
    YieldCore(worker, now);
  }
}

CoreTable::MemberMask CoreArbiter::GetOtherMembers(const Worker& worker) const {
  return worker.core.members & ~GetMemberBit(table_->member_index());
}

template <typename Predicate>
std::optional<uint8_t> CoreArbiter::FindMember(CoreTable::MemberMask members,
                                               Predicate predicate) const {
  const uint8_t own_index = table_->member_index();
  for (members = std::rotr(members, own_index); members != 0;
       members &= members - 1) {
    const int index =
        (own_index + std::countr_zero(members)) % CoreTable::kMaxMemberCount;
    if (predicate(index)) return index;
  }
  return std::nullopt;
}

std::optional<uint8_t> CoreArbiter::FindOtherUrgentMember(
    const Worker& worker) const {
  return FindMember(GetOtherMembers(worker), [this](int index) {
    return table_->GetMember(index).ready_times.urgent.load() ==
           TimePoint::min();
  });
}

std::optional<uint8_t> CoreArbiter::ChooseMember(const Worker& worker,
                                                 TimePoint now) const {
  const uint8_t own_index = table_->member_index();
  const CoreTable::MemberMask other_members = GetOtherMembers(worker);
  for (const Priority priority : kPriorities) {
    // A preempted task continues before another background task starts.
    if (const auto preempted = other_members & worker.core.preempted_members;
        priority == Priority::kBackground && preempted != 0) {
      return std::countr_zero(preempted);
    }
    const bool is_ready = ready_times_[priority].load() <= now;
    if (is_ready && now - worker.acquisition_time.load() < kCoreQuantum)
      return own_index;
    const auto member_index = FindMember(other_members, [&](int index) {
      return table_->GetMember(index).ready_times[priority].load() <= now;
    });
    if (member_index) return member_index;
    if (is_ready) return own_index;
  }
  return std::nullopt;
}

void CoreArbiter::PollOrReleaseCore(Worker& worker, Owner owner,
                                    TimePoint now) {
  CoreTable::Core& core = worker.core;
  const Duration budget = core.poll_budget;
  const bool should_poll =
      budget > Duration{} && worker.monitor.ShouldPoll(now);
  const Owner polling = MakeOwner(CoreState::kPolling);
  core.owner.compare_exchange_strong(owner, should_poll ? polling : Owner{});
  if (!should_poll) return;
  const TimePoint deadline = now + budget;
  while (now < deadline && !ChooseMember(worker, now) && !is_stopping_ &&
         core.owner.load() == polling) {
    YieldCore(worker, now);
    now = worker.yield_time;
  }
  core.poll_budget = std::max(deadline - now, Duration{});
}

bool CoreArbiter::SleepOrTakeCore(Worker& worker, uint32_t wake_count,
                                  TimePoint now) {
  const bool has_timeout =
      is_pinned_ && (GetReadyPriority(now) ||
                     now - submission_time_.load() < kPoolIdleTimeout);
  const bool is_timed_out = !Sleep(
      worker, wake_count, has_timeout ? now + kOwnerTimeout : TimePoint::max());
  const TimePoint wake_time = worker.acquisition_time = Clock::now();
  if (!is_timed_out || !GetReadyPriority(wake_time)) return false;
  Owner owner = worker.core.owner;
  if (owner == Owner{} || owner.member_index == table_->member_index())
    return false;
  // Event loops keep their cores, except that each pool needs one.
  if (owner.state == CoreState::kEventLoop && &worker != &workers_.back())
    return false;
  // A member that is running publishes them again.
  table_->ClearReadyTimes(owner.member_index);
  return worker.core.owner.compare_exchange_strong(
      owner, MakeOwner(CoreState::kComputing));
}

bool CoreArbiter::Sleep(Worker& worker, uint32_t wake_count,
                        TimePoint deadline) const {
  const Duration time = deadline.time_since_epoch();
  const timespec timeout = {time / 1s, (time % 1s).count()};
  return syscall(SYS_futex, &GetFutex(worker.core, table_->member_index()),
                 FUTEX_WAIT_BITSET, wake_count,
                 deadline == TimePoint::max() ? nullptr : &timeout, nullptr,
                 GetFutexBit(table_->member_index())) == 0 ||
         errno != ETIMEDOUT;
}

void CoreArbiter::YieldCore(Worker& worker, TimePoint now) {
  std::this_thread::yield();
  worker.yield_time = Clock::now();
  if (worker.yield_time - now >= kMinContendedYieldTime)
    worker.contended_time += worker.yield_time - now;
}

std::optional<int> CoreArbiter::ReserveEventLoopCore() {
  if (!should_poll_) return std::nullopt;
  table_->RemoveDeadMembers();
  const Owner event_loop = MakeOwner(CoreState::kEventLoop);
  const auto is_reserved_by_other = [&](const Worker& worker) {
    const Owner owner = worker.core.owner;
    return owner.state == CoreState::kEventLoop && owner != event_loop;
  };
  auto worker = std::ranges::find_if(workers_, [&](const Worker& candidate) {
    return GetOtherMembers(candidate) == 0;
  });
  // A pool that shares the cores may not have reserved its own yet.
  const int other_count =
      std::max<int>(1, std::ranges::count_if(workers_, is_reserved_by_other));
  if (worker == workers_.end() &&
      workers_.size() >= kMinCoresPerReservedCore * (other_count + 1)) {
    worker = std::ranges::find_if_not(workers_, is_reserved_by_other);
  }
  if (worker == workers_.end() || worker->core.owner.load() != event_loop)
    ReleaseEventLoopCore();
  if (worker == workers_.end()) return std::nullopt;
  for (Owner owner = worker->core.owner; owner != event_loop;) {
    if (owner.state == CoreState::kEventLoop) return std::nullopt;
    if (worker->core.owner.compare_exchange_strong(owner, event_loop)) break;
  }
  return worker->core_index;
}

void CoreArbiter::ReleaseEventLoopCore() {
  const Owner event_loop = MakeOwner(CoreState::kEventLoop);
  for (const Worker& worker : workers_) {
    if (Owner owner = worker.core.owner;
        owner == event_loop &&
        worker.core.owner.compare_exchange_strong(owner, {})) {
      WakeWorker(worker.core, table_->member_index());
    }
  }
}

void CoreArbiter::BorrowCurrentCore() {
  if (!is_pinned_ || should_poll_ || !IsEventLoopThread() || IsOnBorrowedCore())
    return;
  ReturnBorrowedCore();
  const auto worker =
      std::ranges::find(workers_, sched_getcpu(), &Worker::core_index);
  if (Owner owner;
      worker != workers_.end() && worker->core.owner.compare_exchange_strong(
                                      owner, MakeOwner(CoreState::kBorrowed))) {
    borrowed_worker_ = &*worker;
  }
}

void CoreArbiter::ReturnBorrowedCore() {
  if (!IsEventLoopThread()) return;
  const Worker* worker = std::exchange(borrowed_worker_, nullptr);
  if (Owner owner = MakeOwner(CoreState::kBorrowed);
      worker == nullptr ||
      !worker->core.owner.compare_exchange_strong(owner, {})) {
    return;
  }
  if (const auto member_index = ChooseMember(*worker, Clock::now()))
    TransferCore(worker->core, {}, *member_index);
}

bool CoreArbiter::IsOnBorrowedCore() const {
  return IsEventLoopThread() && borrowed_worker_ != nullptr &&
         borrowed_worker_->core_index == sched_getcpu() &&
         borrowed_worker_->core.owner.load() == MakeOwner(CoreState::kBorrowed);
}

}  // namespace moeserve
