#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/ledger/spool_record.h"

namespace moeserve {

struct SpoolChange {
  uint32_t slot_index = 0;
  std::optional<EncodedSpoolRecord> record;  // Absent for an erasure.
};

// Tracks the difference between a spool and one replica of it. It has the last
// record of each slot in memory, so it works on a failed disk too. Performs no
// I/O. Not thread-safe.
class SpoolChangeLog {
 public:
  void RecordWrite(uint32_t slot_index, const EncodedSpoolRecord& record);
  void RecordErasure(uint32_t slot_index);

  // Returns the changes to apply to the replica, in order: the erasures of
  // slots that it has and, if `should_include_writes`, the records that it
  // lacks. Otherwise those stay pending.
  std::vector<SpoolChange> TakeChanges(bool should_include_writes);

  bool IsReplicaEmpty() const { return replicated_slot_count_ == 0; }
  // Starts a new, empty replica.
  void ResetReplica();

 private:
  struct SlotState {
    EncodedSpoolRecord record{};
    bool is_pending = false;     // The replica lacks `record`.
    bool is_replicated = false;  // It has `record` or one that this replaced.
  };

  std::vector<SlotState> slots_;  // Up to the highest index that was written.
  std::vector<SpoolChange> erasures_;
  size_t replicated_slot_count_ = 0;  // With `erasures_`.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_
