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

  // Call it for an admission, and after each token. Returns whether the present
  // tokens of `sequence` have memory. That of a preempted sequence is free only
  // once no cohort holds it.
  bool TryReserve(const std::shared_ptr<Sequence>& sequence);

  // Call it when `sequence` stops. It keeps its memory until it is destroyed.
  void RemoveLoad(Sequence& sequence) { SetLoad(sequence, {}); }

  void RemoveDestroyedSequences();

  // The sum of TenantAccount::reserved_load.
  RowLoad load() const { return load_; }

 private:
  void SetLoad(Sequence& sequence, RowLoad load);
  void ReclaimPositions(const Sequence& requester, int position_count);

  const double position_capacity_;
  const std::function<void(Sequence&)> preempt_;
  // Those with memory that were not preempted, in the order of admission.
  std::vector<std::weak_ptr<Sequence>> sequences_;
  RowLoad load_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_RESERVATIONS_H_
