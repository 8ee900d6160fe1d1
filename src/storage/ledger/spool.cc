#include "storage/ledger/spool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <numeric>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/clock.h"
#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kRecordsPerSlot = 2;
constexpr Duration kSpoolSyncInterval = std::chrono::milliseconds(250);

absl::Status SyncDirectory(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File directory, File::Open(path, O_RDONLY));
  return directory.Sync();
}

// Durably creates the absolute `path` and its parents, with mode 0700.
absl::Status CreatePrivateDirectories(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) == 0) return absl::OkStatus();
  RETURN_IF_ERROR(CreatePrivateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return absl::ErrnoToStatus(errno, "cannot create " + path.string());
  }
  return SyncDirectory(path.parent_path());
}

// Locks the file while it is still empty, which SpoolReplayer skips.
absl::Status AllocateRecords(const File& file, size_t record_count) {
  const size_t byte_count = record_count * kSpoolRecordSize;
  if (TEMP_FAILURE_RETRY(flock(file.descriptor(), LOCK_EX)) != 0) {
    return absl::ErrnoToStatus(errno, "cannot lock " + file.path().string());
  }
  if (const int error_number =
          posix_fallocate(file.descriptor(), 0, byte_count)) {
    return absl::ErrnoToStatus(
        error_number, fmt::format("cannot allocate {} bytes for {}", byte_count,
                                  file.path().string()));
  }
  return SyncDirectory(file.path().parent_path());
}

}  // namespace

absl::StatusOr<std::filesystem::path> GetDefaultSpoolDirectory() {
  const char* home_directory = secure_getenv("HOME");
  if (home_directory == nullptr || *home_directory == '\0') {
    return absl::FailedPreconditionError("HOME is not set");
  }
  return std::filesystem::path(home_directory) / ".local/state/moeserve/spool";
}

std::filesystem::path GenerateSpoolPath(
    const std::filesystem::path& directory,
    std::optional<int64_t> writer_lease_id) {
  std::string name = GenerateRandomHex(8);
  if (writer_lease_id) name += fmt::format("_{}", *writer_lease_id);
  return directory / (name + kSpoolExtension);
}

std::optional<int64_t> ParseWriterLeaseId(const std::filesystem::path& path) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(path.stem().string(), '_');
  int64_t lease_id = 0;
  if (!absl::SimpleAtoi(parts.second, &lease_id)) return std::nullopt;
  return lease_id;
}

absl::StatusOr<std::unique_ptr<Spool>> Spool::Create(
    const std::filesystem::path& directory, size_t slot_count,
    std::optional<int64_t> writer_lease_id) {
  const std::filesystem::path path =
      GenerateSpoolPath(std::filesystem::absolute(directory), writer_lease_id);
  RETURN_IF_ERROR(CreatePrivateDirectories(path.parent_path()));
  ASSIGN_OR_RETURN(File file,
                   File::Open(path, O_RDWR | O_CREAT | O_EXCL, 0600));
  const absl::Status status =
      AllocateRecords(file, slot_count * kRecordsPerSlot);
  if (!status.ok()) {
    unlink(path.c_str());
    return status;
  }
  return std::unique_ptr<Spool>(new Spool(std::move(file), slot_count));
}

Spool::Spool(File file, size_t slot_count)
    : file_(std::move(file)),
      slot_count_(slot_count),
      free_slot_indices_(slot_count),
      sync_thread_(
          [this](const std::stop_token& token) { SyncPeriodically(token); }) {
  std::iota(free_slot_indices_.rbegin(), free_slot_indices_.rend(), 0);
}

Spool::~Spool() {
  if (GetFreeSlotCount() == slot_count_) unlink(file_.path().c_str());
}

std::optional<Spool::Slot> Spool::AllocateSlot() {
  if (free_slot_indices_.empty()) return std::nullopt;
  const Slot slot{free_slot_indices_.back() * kRecordsPerSlot};
  free_slot_indices_.pop_back();
  return slot;
}

void Spool::WriteRecord(Slot& slot, const SpoolRecord& record) {
  const EncodedSpoolRecord encoded = EncodeSpoolRecord(record);
  WriteEncodedRecords(slot.next_record_index, {&encoded, 1});
  change_log_.RecordWrite(slot.next_record_index / kRecordsPerSlot, encoded);
  slot.next_record_index ^= 1;
  is_dirty_.store(true, std::memory_order_release);
}

void Spool::FreeSlot(Slot slot) {
  const size_t slot_index = slot.next_record_index / kRecordsPerSlot;
  WriteEncodedRecords(slot_index * kRecordsPerSlot,
                      std::array<EncodedSpoolRecord, kRecordsPerSlot>{});
  change_log_.RecordErasure(slot_index);
  free_slot_indices_.push_back(slot_index);
}

void Spool::WriteEncodedRecords(size_t record_index,
                                std::span<const EncodedSpoolRecord> records) {
  const absl::Status status =
      file_.WriteAt(record_index * kSpoolRecordSize, std::as_bytes(records));
  if (!std::exchange(has_write_failed_, !status.ok()) && !status.ok()) {
    spdlog::error("{}; deliveries are recorded only in the ledger",
                  status.ToString());
  }
}

void Spool::SyncPeriodically(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  for (bool is_last_sync = false; !is_last_sync;) {
    is_last_sync =
        stop_condition.wait_for(lock, stop_token, kSpoolSyncInterval,
                                [&] { return stop_token.stop_requested(); });
    if (is_dirty_.exchange(false) && fdatasync(file_.descriptor()) != 0) {
      spdlog::error("{}", absl::ErrnoToStatus(
                              errno, "cannot sync " + file_.path().string())
                              .ToString());
    }
  }
}

}  // namespace moeserve
