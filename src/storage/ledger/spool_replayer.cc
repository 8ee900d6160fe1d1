#include "storage/ledger/spool_replayer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>
#include <map>

#include "base/status_macros.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/row_lock_filter.h"
#include "storage/ledger/spool.h"

namespace moeserve {
namespace {

constexpr size_t kReplayBatchSize = 512;
constexpr int64_t kUnknownRecordRetentionSeconds = int64_t{30} * 86400;

// Commits `batch`, and appends the records that the ledger does not recognize
// to `unknown_records`.
absl::Status CommitBatch(postgres::Connection& connection,
                         std::span<const SpoolRecord> batch,
                         std::vector<SpoolRecord>& unknown_records) {
  std::vector<SpoolRecord> deliveries;
  std::map<LeaseId, std::vector<RequestReference>> failed_claims;
  for (const SpoolRecord& record : batch) {
    if (record.failed_claim_id == 0) {
      deliveries.push_back(record);
    } else {
      failed_claims[record.lease_id].push_back(
          {.id = record.request_id, .claim_id = record.failed_claim_id});
    }
  }
  for (const auto& [lease_id, claims] : failed_claims) {
    ASSIGN_OR_RETURN(const bool is_lease_known,
                     ReleaseOrphanedClaims(lease_id, connection, claims));
    if (is_lease_known) continue;
    for (const RequestReference& claim : claims) {
      unknown_records.push_back({.request_id = claim.id,
                                 .lease_id = lease_id,
                                 .failed_claim_id = claim.claim_id});
    }
  }
  if (deliveries.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto requests,
                   ReplayDeliveries(connection, deliveries));
  for (size_t index = 0; index < deliveries.size(); ++index) {
    if (!requests[index]) unknown_records.push_back(deliveries[index]);
  }
  return absl::OkStatus();
}

// See is_usage_final().
absl::Status RecordReplayedLease(postgres::Connection& connection,
                                 LeaseId lease_id,
                                 std::span<const SpoolRecord> kept_records,
                                 Duration statement_timeout) {
  const bool has_unknown_deliveries =
      std::ranges::any_of(kept_records, [&](const SpoolRecord& record) {
        return record.lease_id == lease_id && record.failed_claim_id == 0;
      });
  connection.set_deadline(Clock::now() + statement_timeout);
  return connection
      .Execute("SELECT record_replayed_lease($1, $2)",
               postgres::Parameters().Add(lease_id).Add(has_unknown_deliveries))
      .status();
}

absl::Status WriteCompactedFile(const std::filesystem::path& path,
                                std::span<const SpoolRecord> records) {
  std::string bytes;
  for (const SpoolRecord& record : records) {
    bytes.append(EncodeSpoolRecord(record).data(), kSpoolRecordSize);
  }
  // A file of size 0 would be skipped as that of a starting writer.
  if (bytes.empty()) bytes.assign(kSpoolRecordSize, '\0');
  absl::Status status = WriteFileAtomically(path, bytes, 0600);
  // On a full disk, each retry would leave another temporary file.
  if (!status.ok()) unlink((path.string() + ".tmp").c_str());
  return status;
}

}  // namespace

absl::StatusOr<std::vector<SpoolRecord>> CommitSpoolRecords(
    postgres::Connection& connection, std::span<const SpoolRecord> records,
    Duration statement_timeout) {
  std::vector<SpoolRecord> unknown_records;
  RowLockFilter lock_filter;
  bool has_locked_request = false;
  while (!records.empty()) {
    const auto batch =
        records.first(std::min(records.size(), kReplayBatchSize));
    records = records.subspan(batch.size());
    connection.set_deadline(Clock::now() + statement_timeout);
    std::vector<absl::string_view> ids;
    for (const SpoolRecord& record : batch) ids.push_back(record.request_id);
    const auto commit_records = [&, unknown_count = unknown_records.size()](
                                    std::span<const int> indices) {
      unknown_records.resize(unknown_count);
      std::vector<SpoolRecord> unlocked_records;
      for (const int index : indices) unlocked_records.push_back(batch[index]);
      return CommitBatch(connection, unlocked_records, unknown_records);
    };
    ASSIGN_OR_RETURN(
        const std::vector<int> locked_indices,
        lock_filter.RunUnlockedItems(connection, ids, commit_records));
    has_locked_request |= !locked_indices.empty();
  }
  if (has_locked_request) return postgres::MakeLockTimeoutError();
  return unknown_records;
}

absl::Status SpoolReplayer::AddFile(
    std::span<const SpoolRecord> records) const {
  return WriteCompactedFile(GenerateSpoolPath(directory_), records);
}

absl::Status SpoolReplayer::ReplayFiles(postgres::Connection* connection) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().extension() == kSpoolExtension &&
        !replayed_paths_.contains(entry->path())) {
      paths.push_back(entry->path());
    }
  }
  // The first replay precedes Spool::Create(), which creates the directory.
  if (error && error != std::errc::no_such_file_or_directory &&
      failed_paths_.insert(directory_).second) {
    spdlog::error("cannot list {}: {}", directory_.string(), error.message());
  }
  for (const std::filesystem::path& path : paths) {
    absl::Status status = ReplayFile(path, connection);
    if (postgres::IsLockTimeout(status)) continue;  // The file stays.
    if (absl::IsUnavailable(status)) return status;
    // NotFound means that another process has replayed the file.
    if (!status.ok() && !absl::IsNotFound(status) &&
        failed_paths_.insert(path).second) {
      spdlog::error("cannot replay {}: {}", path.string(),
                    std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

absl::Status SpoolReplayer::ReplayFile(const std::filesystem::path& path,
                                       postgres::Connection* connection) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  struct stat attributes = {};
  if (fstat(file.descriptor(), &attributes) != 0) {
    return absl::ErrnoToStatus(errno, "fstat");
  }
  if (attributes.st_size == 0 ||
      flock(file.descriptor(), LOCK_SH | LOCK_NB) != 0) {
    return absl::OkStatus();  // Its writer is starting or running.
  }
  std::string bytes(attributes.st_size, '\0');
  RETURN_IF_ERROR(file.ReadAt(0, std::as_writable_bytes(std::span(bytes))));
  const SpoolContents contents = ParseSpool(bytes);
  if (contents.corrupt_record_count > 0) {
    spdlog::warn("skipping {} torn or corrupt records of {}",
                 contents.corrupt_record_count, path.string());
  }

  const std::optional<LeaseId> writer_lease_id = ParseWriterLeaseId(path);
  std::vector<SpoolRecord> remaining = contents.records;
  if (connection != nullptr) {
    ASSIGN_OR_RETURN(
        remaining,
        CommitSpoolRecords(*connection, contents.records, statement_timeout_));
    spdlog::log(
        remaining.empty() ? spdlog::level::info : spdlog::level::warn,
        "replayed {} records of {}; {} name a request that this ledger lacks",
        contents.records.size(), path.string(), remaining.size());
    if (std::time(nullptr) - attributes.st_mtime >
        kUnknownRecordRetentionSeconds) {
      remaining.clear();
    }
    if (writer_lease_id)
      RETURN_IF_ERROR(RecordReplayedLease(*connection, *writer_lease_id,
                                          remaining, statement_timeout_));
    replayed_paths_.insert(path);
  }

  if (remaining.size() * kSpoolRecordSize == bytes.size())
    return absl::OkStatus();
  // Even without records, the name keeps a lease for RecordReplayedLease().
  if (!remaining.empty() || (connection == nullptr && writer_lease_id)) {
    // With a new name, concurrent replayers at worst duplicate the records.
    const std::filesystem::path compacted_path =
        GenerateSpoolPath(directory_, writer_lease_id);
    RETURN_IF_ERROR(WriteCompactedFile(compacted_path, remaining));
    if (connection != nullptr) replayed_paths_.insert(compacted_path);
  }
  if (unlink(path.c_str()) != 0) return absl::ErrnoToStatus(errno, "unlink");
  replayed_paths_.erase(path);
  return absl::OkStatus();
}

}  // namespace moeserve
