#include "storage/ledger/spool_change_log.h"

#include <utility>

namespace moeserve {

void SpoolChangeLog::RecordWrite(uint32_t slot_index,
                                 const EncodedSpoolRecord& record) {
  if (slot_index >= slots_.size()) slots_.resize(slot_index + 1);
  slots_[slot_index].record = record;
  slots_[slot_index].is_pending = true;
}

void SpoolChangeLog::RecordErasure(uint32_t slot_index) {
  if (slot_index >= slots_.size()) return;
  slots_[slot_index].is_pending = false;
  if (std::exchange(slots_[slot_index].is_replicated, false))
    erasures_.push_back({.slot_index = slot_index});
}

std::vector<SpoolChange> SpoolChangeLog::TakeChanges(
    bool should_include_writes) {
  std::vector<SpoolChange> changes = std::exchange(erasures_, {});
  replicated_slot_count_ -= changes.size();
  if (!should_include_writes) return changes;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    SlotState& slot = slots_[index];
    if (!std::exchange(slot.is_pending, false)) continue;
    if (!std::exchange(slot.is_replicated, true)) ++replicated_slot_count_;
    changes.push_back({index, slot.record});
  }
  return changes;
}

void SpoolChangeLog::ResetReplica() {
  if (std::exchange(replicated_slot_count_, 0) == 0) return;
  erasures_.clear();
  for (SlotState& slot : slots_)
    slot.is_pending |= std::exchange(slot.is_replicated, false);
}

}  // namespace moeserve
