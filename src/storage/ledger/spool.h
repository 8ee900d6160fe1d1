#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_H_

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "storage/ledger/spool_change_log.h"
#include "storage/ledger/spool_record.h"

namespace moeserve {

inline constexpr const char* kSpoolExtension = ".spool1";  // Format 1.

// Returns ~/.local/state/moeserve/spool.
absl::StatusOr<std::filesystem::path> GetDefaultSpoolDirectory();

// Returns an unused name for a spool file in `directory`. With
// `writer_lease_id`, the file is the last evidence of that gateway's deliveries
// once it has exited.
std::filesystem::path GenerateSpoolPath(
    const std::filesystem::path& directory,
    std::optional<int64_t> writer_lease_id = {});

// Returns the `writer_lease_id` of a path from GenerateSpoolPath().
std::optional<int64_t> ParseWriterLeaseId(const std::filesystem::path& path);

// One process's deliveries, in a preallocated file with one slot
// per ownership. A write survives the process at once;
// a thread syncs it within about 250 ms. A failed write is only logged, because
// the ledger still gets the checkpoints. The file is locked while this object
// exists, and afterwards belongs to SpoolReplayer. Not thread-safe. See
// journal/design/delivery-spool.md.
class Spool {
 public:
  // Two records that are written alternately, so that a torn write leaves the
  // previous one.
  struct Slot {
    size_t next_record_index = 0;
  };

  // Creates `directory` if it is missing. Fails if the disk has no room.
  static absl::StatusOr<std::unique_ptr<Spool>> Create(
      const std::filesystem::path& directory, size_t slot_count,
      std::optional<int64_t> writer_lease_id = {});

  // Syncs the file, or deletes it if all slots are free.
  ~Spool();

  size_t slot_count() const { return slot_count_; }
  size_t GetFreeSlotCount() const { return free_slot_indices_.size(); }
  std::optional<Slot> AllocateSlot();  // Absent if none is free.
  void WriteRecord(Slot& slot, const SpoolRecord& record);
  void FreeSlot(Slot slot);

  SpoolChangeLog& change_log() { return change_log_; }

 private:
  Spool(File file, size_t slot_count);

  void WriteEncodedRecords(size_t record_index,
                           std::span<const EncodedSpoolRecord> records);
  void SyncPeriodically(const std::stop_token& stop_token);

  const File file_;
  const size_t slot_count_;
  std::vector<uint32_t> free_slot_indices_;
  SpoolChangeLog change_log_;
  bool has_write_failed_ = false;
  std::atomic<bool> is_dirty_ = false;
  std::jthread sync_thread_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_H_
