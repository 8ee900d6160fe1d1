#include "storage/ledger/spool_adopter.h"

#include <utility>
#include <vector>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// Bounds the time for which a replay delays the worker's other jobs.
constexpr size_t kMaxAdoptedReplaySize = 512;

}  // namespace

bool SpoolAdopter::AdoptRecords(std::string_view bytes) {
  std::vector<SpoolRecord> records = ParseSpool(bytes).records;
  // This gateway's own records are committed, or still in its spool.
  std::erase_if(records, [this](const SpoolRecord& record) {
    return record.lease_id == lease_id_;
  });
  if (spool_.GetFreeSlotCount() < spool_.slot_count() / 2 + records.size())
    return false;
  for (SpoolRecord& record : records) {
    const auto [entry, is_new] = records_.try_emplace(record.GetKey());
    AdoptedRecord& adopted = entry->second;
    if (is_new) {
      adopted.slot = *spool_.AllocateSlot();
    } else if (!record.IsNewerThan(adopted.record)) {
      continue;
    }
    adopted.record = std::move(record);
    spool_.WriteRecord(adopted.slot, adopted.record);
  }
  return true;
}

void SpoolAdopter::ReplayRecords() {
  if (records_.empty() || std::exchange(is_replaying_, true)) return;
  std::vector<SpoolRecord> batch;
  for (const auto& [key, adopted] : records_) {
    if (batch.size() == kMaxAdoptedReplaySize) break;
    batch.push_back(adopted.record);
  }
  worker_.Submit<bool>(
      [batch, timeout = statement_timeout_,
       &replayer = replayer_](auto& connection) -> absl::StatusOr<bool> {
        ASSIGN_OR_RETURN(const std::vector<SpoolRecord> unknown_records,
                         CommitSpoolRecords(connection, batch, timeout));
        if (!unknown_records.empty())
          RETURN_IF_ERROR(replayer.AddFile(unknown_records));
        return true;
      },
      [this, batch](const absl::StatusOr<bool>& result) {
        is_replaying_ = false;
        if (!result.ok()) return;
        ReleaseRecords(batch);
        ReplayRecords();
      });
}

void SpoolAdopter::ReleaseRecords(
    std::span<const SpoolRecord> replayed_records) {
  for (const SpoolRecord& record : replayed_records) {
    const auto entry = records_.find(record.GetKey());
    if (entry->second.record.IsNewerThan(record)) continue;
    spool_.FreeSlot(entry->second.slot);
    records_.erase(entry);
  }
}

}  // namespace moeserve
