#include "storage/ledger/spool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <numeric>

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
absl::StatusOr<std::span<EncodedSpoolRecord>> MapRecords(const File& file,
                                                         size_t record_count) {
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
  RETURN_IF_ERROR(SyncDirectory(file.path().parent_path()));
  void* data = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED,
                    file.descriptor(), 0);
  if (data == MAP_FAILED) {
    return absl::ErrnoToStatus(errno, "cannot map " + file.path().string());
  }
  madvise(data, byte_count, MADV_RANDOM);  // No readahead in a page fault.
  return std::span(static_cast<EncodedSpoolRecord*>(data), record_count);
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
    const std::filesystem::path& directory) {
  return directory / (GenerateRandomHex(8) + kSpoolExtension);
}

absl::StatusOr<std::unique_ptr<Spool>> Spool::Create(
    const std::filesystem::path& directory, size_t slot_count) {
  const std::filesystem::path path =
      GenerateSpoolPath(std::filesystem::absolute(directory));
  RETURN_IF_ERROR(CreatePrivateDirectories(path.parent_path()));
  ASSIGN_OR_RETURN(File file,
                   File::Open(path, O_RDWR | O_CREAT | O_EXCL, 0600));
  const auto records = MapRecords(file, slot_count * kRecordsPerSlot);
  if (!records.ok()) {
    unlink(path.c_str());
    return records.status();
  }
  return std::unique_ptr<Spool>(new Spool(std::move(file), *records));
}

Spool::Spool(File file, std::span<EncodedSpoolRecord> records)
    : file_(std::move(file)),
      records_(records),
      free_slot_indices_(records.size() / kRecordsPerSlot),
      sync_thread_(
          [this](const std::stop_token& token) { SyncPeriodically(token); }) {
  std::iota(free_slot_indices_.rbegin(), free_slot_indices_.rend(), 0);
}

Spool::~Spool() {
  if (GetFreeSlotCount() * kRecordsPerSlot == records_.size()) {
    unlink(file_.path().c_str());
  }
  munmap(records_.data(), records_.size_bytes());
}

std::optional<Spool::Slot> Spool::AllocateSlot() {
  if (free_slot_indices_.empty()) return std::nullopt;
  const Slot slot{free_slot_indices_.back() * kRecordsPerSlot};
  free_slot_indices_.pop_back();
  return slot;
}

void Spool::WriteRecord(Slot& slot, const SpoolRecord& record) {
  records_[slot.next_record_index] = EncodeSpoolRecord(record);
  slot.next_record_index ^= 1;
  is_dirty_.store(true, std::memory_order_release);
}

void Spool::FreeSlot(Slot slot) {
  records_[slot.next_record_index] = {};
  records_[slot.next_record_index ^ 1] = {};
  free_slot_indices_.push_back(slot.next_record_index / kRecordsPerSlot);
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
