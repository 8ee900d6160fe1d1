#include "storage/ledger/spool_change_log.h"

#include <utility>

namespace moeserve {

void SpoolChangeLog::RecordWrite(uint32_t slot_index,
                                 const EncodedSpoolRecord& record) {
  if (slot_index >= records_.size()) records_.resize(slot_index + 1);
  records_[slot_index] = record;
  for (ReplicaState& replica : replicas_) {
    replica.slots.resize(records_.size());
    replica.slots[slot_index].is_pending = true;
  }
}

void SpoolChangeLog::RecordErasure(uint32_t slot_index) {
  if (slot_index >= records_.size()) return;
  for (ReplicaState& replica : replicas_) {
    if (std::exchange(replica.slots[slot_index], {}).is_replicated)
      replica.erasures.push_back({.slot_index = slot_index});
  }
}

std::vector<SpoolChange> SpoolChangeLog::TakeChanges(
    size_t replica_index, bool should_include_writes) {
  ReplicaState& replica = replicas_[replica_index];
  std::vector<SpoolChange> changes = std::exchange(replica.erasures, {});
  replica.slot_count -= changes.size();
  if (!should_include_writes) return changes;
  for (uint32_t index = 0; index < replica.slots.size(); ++index) {
    SlotState& slot = replica.slots[index];
    if (!std::exchange(slot.is_pending, false)) continue;
    if (!std::exchange(slot.is_replicated, true)) ++replica.slot_count;
    changes.push_back({index, records_[index]});
  }
  return changes;
}

void SpoolChangeLog::ResetReplica(size_t replica_index) {
  ReplicaState& replica = replicas_[replica_index];
  if (std::exchange(replica.slot_count, 0) == 0) return;
  replica.erasures.clear();
  for (SlotState& slot : replica.slots)
    slot.is_pending |= std::exchange(slot.is_replicated, false);
}

}  // namespace moeserve
