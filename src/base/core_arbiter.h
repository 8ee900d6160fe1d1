#ifndef MOESERVE_BASE_CORE_ARBITER_H_
#define MOESERVE_BASE_CORE_ARBITER_H_

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <thread>

#include "base/contention_monitor.h"
#include "base/core_table.h"
#include "base/thread_options.h"

namespace moeserve {

// Decides when each worker of a pool computes, polls and sleeps. Of the workers
// that the pools of a machine have on one core, only the core's owner is awake.
// Between tasks, and when a background task is preempted, it passes the core to
// the pool with the most urgent task. See journal/design/core-arbitration.md.
// Thread-safe, with one thread per `worker_index`.
class CoreArbiter {
 public:
  explicit CoreArbiter(const ThreadOptions& options);

  // Sets the affinity and the time slice of the calling thread.
  void ConfigureThread(int worker_index) const;

  // Declares from when the pool has a task of `priority` to start;
  // TimePoint::max() for never. Calls must not be concurrent.
  void SetReadyTime(Priority priority, TimePoint time);

  // Returns the highest priority at which the pool has a task to start.
  std::optional<Priority> GetReadyPriority(TimePoint now) const;

  // Wakes workers on free cores, if the polling ones are too few for
  // `task_count` tasks. It wakes only some, and each must call it in turn.
  void WakeWorkers(int task_count);

  // Call it before each submission.
  void RecordSubmission(TimePoint now);

  // Blocks until the worker owns its core and should start a task, or until the
  // pool is stopping. Returns whether it had to wait.
  bool WaitForCore(int worker_index);

  // Returns whether a pool on the worker's core has an urgent task that no
  // thread has claimed.
  // Always false in a pool that polls: on one machine, preemption costs 3 to 6%
  // of the throughput. See journal/design/preemption.md.
  bool ShouldPreemptTask(int worker_index) const;

  // Call it in a background task. If another pool has an unclaimed urgent task,
  // passes the worker's core to that pool. Then blocks while the worker is
  // preempted, for at most the owner timeout.
  void PassCoreToUrgentTask(int worker_index);

  // From BeginStop(), WaitForCore() does not block. Call EndStop() when the
  // workers' threads have ended.
  void BeginStop();
  void EndStop();
  bool is_stopping() const { return is_stopping_; }

  // Takes a core from the workers of all pools, or confirms the one that it has
  // taken. Returns nothing if they cannot spare one.
  std::optional<int> ReserveEventLoopCore();
  void ReleaseEventLoopCore();

  // In a pinned pool that does not poll, an event loop that submits an urgent
  // job on a free core borrows that core, and runs tasks in place of its
  // worker. The other three methods do nothing except on the thread `id`.
  void SetEventLoopThread(std::thread::id id) { event_loop_thread_ = id; }
  void BorrowCurrentCore();
  void ReturnBorrowedCore();
  // Also false if the thread has migrated, or another pool has taken the core.
  bool IsOnBorrowedCore() const;

 private:
  using Owner = CoreTable::Owner;
  using CoreState = CoreTable::CoreState;

  struct Worker {
    Worker(int index, CoreTable::Core& entry)
        : core_index(index), core(entry) {}

    const int core_index;
    CoreTable::Core& core;
    alignas(64) std::atomic<TimePoint> acquisition_time{};
    // Only the worker's thread uses the remaining fields.
    std::optional<TimePoint> task_start_time;
    TimePoint yield_time;
    Duration contended_time{};
    // A page fault or a gateway takes a time slice too, but only now and then.
    ContentionMonitor monitor{/*max_wait_fraction=*/0.7,
                              [this] { return contended_time; }};
  };

  Owner MakeOwner(CoreState state) const {
    return {state, table_->member_index()};
  }
  bool IsEventLoopThread() const {
    return std::this_thread::get_id() == event_loop_thread_;
  }
  CoreTable::MemberMask GetOtherMembers(const Worker& worker) const;
  void PublishReadyTimes();
  // Returns the member that should run a task on the worker's core, if any.
  std::optional<uint8_t> ChooseMember(const Worker& worker,
                                      TimePoint now) const;
  // Returns the first of `members` after this one for which `predicate` holds.
  template <typename Predicate>
  std::optional<uint8_t> FindMember(CoreTable::MemberMask members,
                                    Predicate predicate) const;
  std::optional<uint8_t> FindOtherUrgentMember(const Worker& worker) const;
  void FinishTask(Worker& worker, TimePoint now);
  void PollOrReleaseCore(Worker& worker, Owner owner, TimePoint now);
  // Sleeps unless the worker's futex differs from `wake_count`. Returns true if
  // it has taken the core after a timeout.
  bool SleepOrTakeCore(Worker& worker, uint32_t wake_count, TimePoint now);
  // Returns false at `deadline`, which can be TimePoint::max().
  bool Sleep(Worker& worker, uint32_t wake_count, TimePoint deadline) const;
  void WakeAllWorkers();
  static void YieldCore(Worker& worker, TimePoint now);

  const bool is_pinned_;
  const bool should_poll_;
  const CoreSet cores_;
  const std::unique_ptr<CoreTable> table_;
  // By descending core, because the first cores take most interrupts.
  std::deque<Worker> workers_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::thread::id> event_loop_thread_;
  const Worker* borrowed_worker_ = nullptr;  // Only the event loop uses it.
  // Other members can clear the table's copy of these.
  alignas(64) ByPriority<std::atomic<TimePoint>> ready_times_{TimePoint::max(),
                                                              TimePoint::max()};
  std::atomic<TimePoint> submission_time_{};
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_CORE_ARBITER_H_
