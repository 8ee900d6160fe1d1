#include "ledger_member/backup/base_backup.h"

#include <spdlog/spdlog.h>

#include <limits>

#include "absl/strings/numbers.h"
#include "base/catch_exceptions.h"
#include "base/supervisor/child_process.h"
#include "ledger_member/backup/backup_status.h"
#include "ledger_member/backup/incomplete_stanza.h"
#include "ledger_member/backup/repository.h"
#include "ledger_member/backup/wal_archiver.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::seconds kBackupPollInterval(2);
constexpr std::chrono::seconds kBackupCheckInterval(30);

struct DueBackup {
  Repository repository;
  std::string type;
};

absl::StatusOr<History> FetchCurrentHistory(SqlSession& primary) {
  ASSIGN_OR_RETURN(
      const Row segment,
      primary.FetchRow("SELECT pg_walfile_name(pg_current_wal_lsn())"));
  const uint32_t timeline = GetTimeline(segment[0]);
  ASSIGN_OR_RETURN(const Row content,
                   primary.FetchRow("SELECT pg_read_file('pg_wal/" +
                                    FormatHistoryFileName(timeline) +
                                    "', 0, 1 << 24, true)"));
  return History(timeline, content[0]);
}

absl::StatusOr<uint64_t> FetchSystemId(SqlSession& primary) {
  ASSIGN_OR_RETURN(
      const Row row,
      primary.FetchRow("SELECT system_identifier FROM pg_control_system()"));
  return static_cast<uint64_t>(std::stoll(row[0]));
}

// Records the status for alerts.
absl::StatusOr<std::vector<DueBackup>> CheckRepositories(
    const MemberConfig& config, const Member& primary_member,
    GapFinder& gap_finder) {
  SqlSession primary(config, primary_member, {{"dbname", "moeserve"}});
  ASSIGN_OR_RETURN(const History history, FetchCurrentHistory(primary));
  ASSIGN_OR_RETURN(const std::string end_segment,
                   FetchFirstUnarchivedName(primary));
  const std::string conflicting_segment = ReadKey(config, kArchiveConflictKey);
  ASSIGN_OR_RETURN(const uint64_t system_id, FetchSystemId(primary));
  ASSIGN_OR_RETURN(const auto repositories, FetchRepositories(config));
  const RepositorySelection selection =
      SelectWritableRepositories(repositories, system_id, [&] {
        // This also fails before the table exists.
        return primary.FetchRow("SELECT FROM tenants LIMIT 1").ok();
      });
  for (const std::string& error : selection.errors) spdlog::error("{}", error);
  std::vector<DueBackup> due_backups;
  int64_t oldest_time = std::numeric_limits<int64_t>::max();
  bool has_any_gap = false;
  for (const Repository& repository : selection.writable) {
    const Backup* backup = repository.FindLatestBackup(history);
    oldest_time = std::min(oldest_time, backup ? backup->stop_time : 0);
    std::string missing_file;
    if (backup != nullptr && !end_segment.empty()) {
      ASSIGN_OR_RETURN(
          missing_file,
          gap_finder.FindMissingFile(
              repository.key, std::bind_front(ListArchive, config, repository),
              *backup, history, end_segment, conflicting_segment));
    }
    if (!missing_file.empty()) {
      spdlog::error(
          "repo{} lacks {}, so no later time can be restored until the next "
          "base backup",
          repository.key, missing_file);
      has_any_gap = true;
    }
    const std::string type = SelectBackupType(
        repository, history, !missing_file.empty(), GetUnixTime());
    if (!type.empty()) due_backups.push_back({repository, type});
  }
  // Otherwise the last status ages.
  if (selection.writable.size() == repositories.size()) {
    RETURN_IF_ERROR(WriteBackupStatus(config, oldest_time, has_any_gap));
  }
  return due_backups;
}

void TakeDueBackup(const MemberConfig& config, const DueBackup& backup,
                   BackupSource source) {
  const absl::Status status =
      TakeBackup(config, backup.repository, backup.type, source);
  if (status.ok()) {
    spdlog::info("finished a backup of type {} in repo{}", backup.type,
                 backup.repository.key);
  } else {
    spdlog::error("the backup of type {} in repo{} failed: {}", backup.type,
                  backup.repository.key, std::string(status.message()));
  }
}

}  // namespace

absl::Status RunBackupCommand(const MemberConfig& config, int repository_key,
                              Invocation invocation, Duration probe_timeout) {
  TimePoint probe_time = GetBootTime() + probe_timeout;
  invocation.check_progress = [&] {
    if (GetBootTime() < probe_time) return absl::OkStatus();
    const absl::Status status =
        QueryRepository(config, repository_key, {"info"}, probe_timeout)
            .status();
    probe_time = GetBootTime() + probe_timeout;
    return absl::IsDeadlineExceeded(status) ? status : absl::OkStatus();
  };
  ASSIGN_OR_RETURN(const int exit_code, RunProgram(invocation));
  if (exit_code == 0) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("pgbackrest exited with status ", exit_code));
}

absl::Status TakeBackup(const MemberConfig& config,
                        const Repository& repository,
                        const std::string& backup_type, BackupSource source) {
  ASSIGN_OR_RETURN(BackupOptions options, ReadBackupOptions(config));
  if (repository.system_id == 0) {
    const absl::Status status = CatchExceptions(
        [&] { return MoveIncompleteStanza(config, repository.key, options); });
    if (!status.ok()) {
      spdlog::error("repo{} cannot be initialized: {}", repository.key,
                    std::string(status.message()));
    }
  }
  if (source == BackupSource::kPrimary) {
    // pgBackRest would wait a minute for each host that is down.
    std::erase_if(options, [](const auto& option) {
      return option.first.starts_with("pg") &&
             !option.first.starts_with("pg1-");
    });
    options["backup-standby"] = "n";
  }
  RETURN_IF_ERROR(RunBackupCommand(
      config, repository.key,
      BuildInvocation(SelectRepositoryOptions(options, repository.key),
                      {"stanza-create"})));
  return RunBackupCommand(
      config, repository.key,
      BuildInvocation(options,
                      ListBackupArguments(repository, backup_type, options)));
}

absl::Status RunBackups(const MemberConfig& config) {
  while (!fs::exists(kBackupProgram)) {
    spdlog::error(
        "no backup is taken and no WAL is archived: install the package "
        "pgbackrest");
    RETURN_IF_ERROR(
        WriteBackupStatus(config, /*backup_time=*/0, /*has_gap=*/false));
    SleepFor(kBackupCheckInterval);
  }
  ASSIGN_OR_RETURN(
      const auto server,
      ChildProcess::Start(
          {.command = {kBackupProgram,
                       "--config=" + config.backup_config_file.string(),
                       "server"}}));
  const Observer observer(config, kBackupPollInterval);
  GapFinder gap_finder;
  TimePoint check_time;
  BackupSourceSelector selector;
  BackupSource previous_source = BackupSource::kNone;
  while (!server->PollExitCode()) {
    SleepFor(kBackupPollInterval);
    const Observations observations = observer.GetObservations();
    const std::optional<Observation> primary = observations.FindPrimary();
    const BackupSource source = selector.SelectSource(
        config.name, observations.ListReports(), GetBootTime());
    if (!primary || (GetBootTime() < check_time && source == previous_source)) {
      continue;
    }
    const Member& member = config.GetMember(primary->report.name);
    const auto due_backups = CatchExceptions(
        [&] { return CheckRepositories(config, member, gap_finder); });
    if (!due_backups.ok()) {
      spdlog::error("the check of the backups failed: {}",
                    std::string(due_backups.status().message()));
    } else if (source != BackupSource::kNone) {
      for (const DueBackup& backup : *due_backups)
        TakeDueBackup(config, backup, source);
    }
    check_time = GetBootTime() + kBackupCheckInterval;
    previous_source = source;
  }
  return absl::UnavailableError(absl::StrCat(
      "pgbackrest server exited with status ", server->WaitForExit()));
}

}  // namespace moeserve::ledger_member
