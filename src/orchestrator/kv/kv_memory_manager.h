#ifndef MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_

#include <functional>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "orchestrator/kv/computed_prefixes.h"
#include "orchestrator/kv/kv_assignment.h"

namespace moeserve {

// The error of a sequence that is refused or preempted for lack of KV memory.
absl::Status MakeKvMemoryFullError();

// Reserves KV memory a little ahead of each sequence, because a request need
// not run to its max_tokens. Those that lack memory wait in one queue, ordered
// by what their tenants hold per unit of weight. Free pages go to its head, so
// a later waiter gets memory only by a preemption. See
// journal/design/kv-wait-queue.md. Use it only on the event loop.
class KvMemoryManager {
 public:
  static constexpr Duration kTimeSlice = KvAssignment::kTimeSlice;
  // A finished sequence that is still unbilled after this long loses its pages.
  static constexpr Duration kUnbilledPageLifetime = std::chrono::seconds(5);

  // `preempt` must release the sequence. New requests leave the fraction
  // `headroom` of the memory unused.
  KvMemoryManager(KvCache& kv_cache, double headroom,
                  std::function<void(Sequence&)> preempt);

  // Returns whether `sequence`, which is in State::kQueued, has memory and now
  // counts in load(). Otherwise it is in State::kAwaitingMemory until it has.
  bool TryAdmit(const std::shared_ptr<Sequence>& sequence, TimePoint now);

  // Reserves memory for the KV pages that `sequence` is to receive, unless that
  // would pass a waiter or use the headroom. A waiter may take it back.
  bool TryReserveForTransfer(const std::shared_ptr<Sequence>& sequence,
                             TimePoint now);

  // Call it at each token of `sequence`, before the token's handler.
  void RecordToken(const std::shared_ptr<Sequence>& sequence);

  // As ComputedPrefixes::Find().
  PrefixCache::Match FindComputedPrefix(TenantId tenant,
                                        std::span<const TokenId> tokens) const {
    return computed_prefixes_.Find(tenant, tokens);
  }

  // Call it after each token. Preempts `sequence`, and returns false, if its
  // present tokens get no memory.
  bool ExtendOrPreempt(const std::shared_ptr<Sequence>& sequence,
                       TimePoint now);

  // Gives memory to the waiters that can have it. A pass reads every holder and
  // waiter, so with hundreds of them it runs only after a proportional number
  // of calls and tokens, or after ReleaseUnusedMemory().
  void ServeWaiters(TimePoint now);
  bool has_waiters() const { return !waiters_.empty(); }

  // Call it when `sequence` stops. It keeps its pages unless it is released.
  void RecordStop(Sequence& sequence);

  // Frees what has not been used recently. With `is_idle`, that is the whole
  // prefix cache.
  void ReleaseUnusedMemory(TimePoint now, bool is_idle);

  // The positions that new requests may reserve in all.
  double GetMaxPositionCount() const {
    return (1 - headroom_) * kv_cache_.GetPositionCapacity();
  }
  // As in wire::OrchestratorLoad, less `queued_position_count`.
  int64_t CountFreePositions(int64_t queued_position_count) const;

  // The sum of TenantAccount::reserved_load.
  RowLoad load() const { return load_; }
  // The holders and waiters that all passes have read.
  int64_t visit_count() const { return visit_count_; }
  KvCache& kv_cache() { return kv_cache_; }

 private:
  struct Waiter {
    std::shared_ptr<Sequence> sequence;
    // Its memory is free once no cohort pins the pages of released sequences.
    bool has_claim = false;
    double start_tag = 0;
  };

  bool TryReserve(const std::shared_ptr<Sequence>& sequence, TimePoint now);
  void RemoveFormerHolders();
  void AddWaiter(const std::shared_ptr<Sequence>& sequence);
  void RemoveServedWaiters();
  void SortWaiters(const KvAssignment& assignment);
  void Reclaim(const std::shared_ptr<Sequence>& victim);
  void SetLoad(Sequence& sequence, RowLoad load);

  KvCache& kv_cache_;
  const double headroom_;
  const std::function<void(Sequence&)> preempt_;
  // The sequences with a reservation, oldest first, and former ones.
  std::vector<std::weak_ptr<Sequence>> holders_;
  // Those in State::kAwaitingMemory, and streams that could not grow.
  std::vector<Waiter> waiters_;
  absl::flat_hash_set<const Sequence*> waiting_sequences_;  // Of `waiters_`.
  // Those of them that are accepted, and in State::kAwaitingMemory.
  absl::flat_hash_set<const Sequence*> waiting_replays_;
  ComputedPrefixes computed_prefixes_;
  size_t visit_credit_ = 0;  // Since the last pass.
  int64_t visit_count_ = 0;
  RowLoad load_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_
