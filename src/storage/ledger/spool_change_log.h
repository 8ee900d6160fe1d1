#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "storage/ledger/spool_record.h"

namespace moeserve {

inline constexpr size_t kSpoolReplicaCount = 2;

struct SpoolChange {
  uint32_t slot_index = 0;
  std::optional<EncodedSpoolRecord> record;  // Absent for an erasure.
};

// Tracks the difference between a spool and each replica of it. It has the last
// record of each slot in memory, so it works on a failed disk too. Performs no
// I/O. Not thread-safe. A `replica_index` must be below kSpoolReplicaCount.
class SpoolChangeLog {
 public:
  void RecordWrite(uint32_t slot_index, const EncodedSpoolRecord& record);
  void RecordErasure(uint32_t slot_index);

  // Returns the changes to apply to the replica, in order: the erasures of
  // slots that it has and, if `should_include_writes`, the records that it
  // lacks. Otherwise those stay pending.
  std::vector<SpoolChange> TakeChanges(size_t replica_index,
                                       bool should_include_writes);

  bool IsReplicaEmpty(size_t replica_index) const {
    return replicas_[replica_index].slot_count == 0;
  }
  // Starts a new, empty replica.
  void ResetReplica(size_t replica_index);

 private:
  struct SlotState {
    bool is_pending = false;     // The replica lacks the slot's record.
    bool is_replicated = false;  // It has that one, or one that it replaced.
  };

  struct ReplicaState {
    std::vector<SlotState> slots;  // As many as `records_`.
    std::vector<SpoolChange> erasures;
    size_t slot_count = 0;  // Those that are replicated, with `erasures`.
  };

  // Up to the highest index that was written.
  std::vector<EncodedSpoolRecord> records_;
  std::array<ReplicaState, kSpoolReplicaCount> replicas_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_CHANGE_LOG_H_
