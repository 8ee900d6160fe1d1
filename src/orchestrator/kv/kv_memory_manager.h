#ifndef MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_

#include <functional>
#include <memory>
#include <vector>

#include "orchestrator/admission/reservations.h"

namespace moeserve {

// The error of a sequence that is refused or preempted for lack of KV memory.
absl::Status MakeKvMemoryFullError();

// Decides which sequences have KV memory. Use it only on the event loop.
class KvMemoryManager {
 public:
  // `preempt` must stop the sequence and make its owner release it. New
  // requests leave the fraction `headroom` of the memory unused.
  KvMemoryManager(KvCache& kv_cache, const FairQueue& fair_queue,
                  double headroom, std::function<void(Sequence&)> preempt);

  // Returns whether an earlier waiter keeps `sequence` from being admitted.
  bool IsBlocked(const Sequence& sequence) const;
  bool TryAdmit(const std::shared_ptr<Sequence>& sequence, TimePoint now);
  void RecordFailedAdmission(const Sequence& sequence);
  void MarkWaiting(const std::shared_ptr<TenantAccount>& account);
  void ClearWaits();
  // Returns the waiting sequence for which others were preempted, or null.
  std::shared_ptr<Sequence> GetPreemptor() const;

  // Call it after each token. Preempts `sequence`, and returns false, if its
  // present tokens get no memory.
  bool ExtendOrPreempt(Sequence& sequence);

  // Call it when `sequence` stops. It keeps its reservation.
  void RemoveLoad(Sequence& sequence) { reservations_.RemoveLoad(sequence); }

  // Frees what has not been used recently. With `is_idle`, that is the whole
  // prefix cache.
  void ReleaseUnusedMemory(TimePoint now, bool is_idle);

  // The positions that new requests may reserve in all.
  double GetMaxPositionCount() const {
    return (1 - headroom_) * kv_cache_.GetPositionCapacity();
  }
  // As in wire::OrchestratorLoad, if `queued_position_count` are spoken for.
  int64_t CountFreePositions(int64_t queued_position_count) const;

  // The sum of TenantAccount::reserved_load.
  RowLoad load() const { return reservations_.load(); }
  KvCache& kv_cache() { return kv_cache_; }

 private:
  bool ShouldAwaitHeadroom(const Sequence& sequence, TimePoint now) const;
  bool IsAboveMinShare(const TenantAccount& account) const;
  void Preempt(Sequence& sequence);

  KvCache& kv_cache_;
  const FairQueue& fair_queue_;
  const double headroom_;
  const std::function<void(Sequence&)> preempt_;
  Reservations reservations_;
  // Those with `is_waiting_for_memory`, as of the last prefill cohort.
  std::vector<std::shared_ptr<TenantAccount>> waiting_accounts_;
  bool is_backfill_blocked_ = false;  // No request may pass those tenants'.
  std::weak_ptr<Sequence> preemptor_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_MEMORY_MANAGER_H_
