#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_RESERVATIONS_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_RESERVATIONS_H_

#include <functional>
#include <memory>
#include <vector>

#include "orchestrator/execution/sequence.h"

namespace moeserve {

// Reserves KV memory a little ahead of each sequence, because a request need
// not run to its max_tokens. When the memory runs out, it preempts stopped
// sequences first, and then the newest of the tenant that holds most for its
// weight.
class Reservations {
 public:
  // `preempt` must stop the sequence and make its owner release it.
  Reservations(const KvCache& kv_cache, std::function<void(Sequence&)> preempt);

  // kPending means that the memory is that of preempted sequences, which is
  // free once no cohort holds them.
  enum class Result { kReserved, kPending, kFull };

  // Reserves memory for a waiting sequence. Preempts others only if that frees
  // all that it needs.
  Result TryAdmit(const std::shared_ptr<Sequence>& sequence);

  // Call it after each token. Returns whether the present tokens of `sequence`
  // have memory.
  bool TryExtend(Sequence& sequence);

  // Call it when `sequence` stops. It keeps its reservation.
  void RemoveLoad(Sequence& sequence) { SetLoad(sequence, {}); }

  // Makes the pages of the sequences that had finished by `time` evictable.
  void ReleaseFinishedSequences(TimePoint time);

  void RemoveDestroyedSequences();

  // Returns whether the running sequences with `is_backfill` hold over
  // kMinShareFraction of the memory.
  bool HasExcessBackfill() const;

  // The sum of TenantAccount::reserved_load.
  RowLoad load() const { return load_; }

 private:
  void SetLoad(Sequence& sequence, RowLoad load);
  void UpdateLoad(Sequence& sequence);
  void ExtendStreams();
  // Returns whether `position_count` positions are free or about to be.
  bool ReclaimPositions(const Sequence& requester, int position_count);

  const double position_capacity_;
  const std::function<void(Sequence&)> preempt_;
  // Those with memory that were not preempted, in the order of admission.
  std::vector<std::weak_ptr<Sequence>> sequences_;
  RowLoad load_;
  bool has_short_stream_ = false;  // An extension has failed.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_RESERVATIONS_H_
