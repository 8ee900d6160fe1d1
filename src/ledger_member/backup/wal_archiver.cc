#include "ledger_member/backup/wal_archiver.h"

#include <spdlog/spdlog.h>

#include <iostream>

#include "base/catch_exceptions.h"
#include "base/file.h"
#include "ledger_member/backup/wal_push.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

// The primary receives each segment at the same time.
constexpr std::chrono::seconds kStandbyDelay(1);
constexpr size_t kWalChunkBytes = 1 << 20;
// Of a statement and its retries.
constexpr std::chrono::seconds kWalCopyTimeout(15);
constexpr std::chrono::milliseconds kWalCopyRetryDelay(500);

constexpr const char* kUnarchivedNamesQuery = R"(
SELECT name FROM pg_ls_dir('pg_wal') AS name
WHERE name ~ '^[0-9A-F]+([.]history)?$'
EXCEPT SELECT replace(name, '.done', '')
FROM pg_ls_dir('pg_wal/archive_status') AS name
ORDER BY name)";

std::optional<std::string> QueryOtherPrimary(const MemberConfig& config) {
  for (const Member& member : config.ListPeers()) {
    SqlSession session(config, member);
    if (auto name = FetchFirstUnarchivedName(session); name.ok()) return *name;
  }
  return std::nullopt;
}

// Members hold different versions of the segment in which a timeline ends, and
// of the history files of abandoned timelines. An empty one is a placeholder;
// see timeline_files.h.
bool BelongsInArchive(const fs::path& path, const History& history) {
  const std::string name = path.filename();
  if (path.extension() == ".history") {
    return history.ContainsPosition(GetTimeline(name), 0) &&
           fs::file_size(path) > 0;
  }
  return path.extension() == ".backup" || history.ContainsSegment(name);
}

// Restores the status files that Patroni deletes after a primary's crash.
// PostgreSQL would archive their segments only when it is about to remove them.
absl::Status QueueEarlierTimelines(const fs::path& wal_directory) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  for (const std::string& name : ListFileNames(wal_directory)) {
    const fs::path done_file =
        GetArchiveStatusFile(wal_directory, name, "done");
    if (!(IsSegmentName(name) || IsHistoryFileName(name)) ||
        name >= FormatHistoryFileName(history.timeline()) ||
        fs::exists(done_file)) {
      continue;
    }
    const fs::path ready_file =
        GetArchiveStatusFile(wal_directory, name, "ready");
    RETURN_IF_ERROR(CreateEmptyFile(ready_file));
    // archive-async pushes all that is ready.
    if (!BelongsInArchive(wal_directory / name, history)) {
      fs::rename(ready_file, done_file);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<int> RunArchivePush(Invocation invocation) {
  invocation.timeout = kBackupCommandTimeout;
  ASSIGN_OR_RETURN(const ProgramResult result, CaptureProgram(invocation));
  std::cerr << result.output + result.error_output;
  return result.exit_code;
}

absl::StatusOr<std::vector<Row>> FetchRowsWithRetries(
    SqlSession& primary, const std::string& statement) {
  const TimePoint deadline = GetBootTime() + kWalCopyTimeout;
  while (true) {
    auto rows = primary.FetchRows(statement);
    if (rows.ok() || GetBootTime() > deadline) return rows;
    SleepFor(kWalCopyRetryDelay);
  }
}

// Does nothing if the primary has removed the file, which it does only after
// archiving.
absl::Status CopyWalFile(SqlSession& primary, const fs::path& wal_directory,
                         const std::string& name) {
  std::string content;
  for (size_t offset = 0; offset < kWalSegmentBytes; offset += kWalChunkBytes) {
    ASSIGN_OR_RETURN(
        const std::vector<Row> rows,
        FetchRowsWithRetries(
            primary,
            absl::StrCat("SELECT pg_read_binary_file('pg_wal/", name, "', ",
                         offset, ", ", kWalChunkBytes, ", true)")));
    if (rows[0][0].empty()) return absl::OkStatus();
    content += DecodeBytes(rows[0][0]);
  }
  RETURN_IF_ERROR(WriteFileAtomically(wal_directory / name, content, 0600));
  return CreateEmptyFile(GetArchiveStatusFile(wal_directory, name, "ready"));
}

absl::Status CopyWalFiles(SqlSession& primary, const fs::path& wal_directory) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  std::vector<std::string> segments = ListFileNames(wal_directory);
  std::erase_if(segments, std::not_fn(IsSegmentName));
  ASSIGN_OR_RETURN(const std::vector<Row> rows,
                   FetchRowsWithRetries(primary, kUnarchivedNamesQuery));
  for (const Row& row : rows) {
    const std::string& name = row[0];
    const fs::path done_file =
        GetArchiveStatusFile(wal_directory, name, "done");
    if (fs::exists(done_file)) {
      fs::rename(done_file, GetArchiveStatusFile(wal_directory, name, "ready"));
    } else if (name < segments.at(0) &&
               (IsHistoryFileName(name) || history.ContainsSegment(name))) {
      RETURN_IF_ERROR(CopyWalFile(primary, wal_directory, name));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::string> FetchFirstUnarchivedName(SqlSession& primary) {
  ASSIGN_OR_RETURN(
      const Row current,
      primary.FetchRow(
          "SELECT pg_walfile_name(pg_current_wal_flush_lsn() + 1)"));
  ASSIGN_OR_RETURN(
      const std::vector<Row> rows,
      primary.FetchRows("SELECT name FROM pg_ls_dir('pg_wal/archive_status') "
                        "AS name WHERE name ~ '[.]ready$'"));
  std::string first_name = current[0];
  for (const Row& row : rows) {
    // QueueEarlierTimelines() may not have run yet.
    if (row[0].find(".history") != std::string::npos) return "";
    first_name = std::min(first_name, row[0].substr(0, kSegmentNameSize));
  }
  return first_name;
}

absl::StatusOr<bool> PushWalFile(const MemberConfig& config,
                                 const std::string& name,
                                 const ArchiveOperations& operations) {
  const fs::path wal_directory = config.GetWalDirectory();
  // With a history file, this member was promoted.
  if (IsHistoryFileName(name)) {
    RETURN_IF_ERROR(QueueEarlierTimelines(wal_directory));
  }
  ASSIGN_OR_RETURN(const BackupOptions options, ReadBackupOptions(config));
  const std::vector<int> keys = ListRepositoryKeys(options);
  const auto push = [&](int key, const std::string& file) -> absl::Status {
    ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
    if (!BelongsInArchive(wal_directory / file, history)) {
      return absl::OkStatus();
    }
    const CommandLine arguments = {"archive-push", wal_directory / file};
    ASSIGN_OR_RETURN(
        const int exit_code,
        operations.run_push(
            keys.size() == 1
                ? Invocation{BuildBackupCommand(config, arguments)}
                : BuildInvocation(SelectRepositoryOptions(options, key),
                                  arguments)));
    // A retry would only block all later WAL.
    if (exit_code == kConflictExitCode) operations.record_conflict(file);
    if (exit_code == 0 || exit_code == kConflictExitCode)
      return absl::OkStatus();
    return absl::UnavailableError(
        absl::StrCat("pgbackrest exited with status ", exit_code));
  };
  // pgBackRest checks this only when it starts, which a hung asynchronous
  // process prevents.
  ASSIGN_OR_RETURN(const uint64_t max_queue_bytes, GetMaxQueueBytes(options));
  if (kWalSegmentBytes * ListReadyFiles(wal_directory).size() <=
      max_queue_bytes) {
    return PushToRepositories(push, keys, wal_directory, name);
  }
  // PostgreSQL offers a history file first, so no repository has received it
  // ahead.
  if (!IsHistoryFileName(name) ||
      !PushToRepositories(push, keys, wal_directory, name)) {
    spdlog::error("discarded {}, because the queue exceeds {}", name,
                  kQueueOption);
  }
  return true;
}

absl::StatusOr<bool> ArchiveWalFile(const MemberConfig& config,
                                    const std::string& name) {
  const fs::path data_directory = config.GetDataDirectory();
  const bool is_standby = fs::exists(data_directory / "standby.signal");
  ASSIGN_OR_RETURN(const std::string lock_file,
                   ReadFile(data_directory / "postmaster.pid"));
  const bool is_stopping = lock_file.find("\nstopping") != std::string::npos;
  if (is_standby && !is_stopping) SleepFor(kStandbyDelay);
  // The successor of a primary may lead before the archiver has stopped. Both
  // would then write to the same temporary files.
  const std::optional<std::string> first_unarchived_name =
      is_standby || is_stopping ? QueryOtherPrimary(config) : std::nullopt;
  if (!first_unarchived_name) {
    if (is_standby) return false;
    return PushWalFile(config, name,
                       {RunArchivePush, std::bind_front(WriteKey, config,
                                                        kArchiveConflictKey)});
  }
  const fs::path wal_directory = config.GetWalDirectory();
  for (const std::string& ready_name : ListReadyFiles(wal_directory)) {
    // PostgreSQL itself changes the status of `name`.
    if (ready_name < *first_unarchived_name && ready_name != name) {
      fs::rename(GetArchiveStatusFile(wal_directory, ready_name, "ready"),
                 GetArchiveStatusFile(wal_directory, ready_name, "done"));
    }
  }
  return name < *first_unarchived_name;
}

absl::Status CopyUnarchivedWal(SqlSession& primary,
                               const fs::path& wal_directory) {
  const absl::Status status =
      CatchExceptions([&] { return CopyWalFiles(primary, wal_directory); });
  // Commits may wait for the clone. An alert reports a later gap.
  if (!status.ok()) {
    spdlog::error("this clone lacks WAL that the primary has not archived: {}",
                  std::string(status.message()));
  }
  RETURN_IF_ERROR(SyncDirectory(wal_directory));
  return SyncDirectory(wal_directory / "archive_status");
}

}  // namespace moeserve::ledger_member
