#include "ledger_member/data_directory.h"

#include "absl/strings/str_cat.h"
#include "base/file.h"
#include "ledger_member/backup/wal_archiver.h"
#include "ledger_member/confirmed_position.h"
#include "ledger_member/disk_checks.h"
#include "ledger_member/epoch.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::seconds kCloneRetryDelay(1);

// Both exist only once the new one is complete.
fs::path GetNewDirectory(const MemberConfig& config) {
  return config.GetDataDirectory() += ".new";
}
fs::path GetOldDirectory(const MemberConfig& config) {
  return config.GetDataDirectory() += ".old";
}

// Removes what earlier attempts have left.
absl::Status PrepareNewDirectory(const MemberConfig& config) {
  RETURN_IF_ERROR(FinishInterruptedClone(config));
  for (const fs::path& directory :
       {GetOldDirectory(config), GetNewDirectory(config)}) {
    if (fs::remove_all(directory) > 0) {
      RETURN_IF_ERROR(SyncDirectory(config.state_directory));
    }
  }
  return absl::OkStatus();
}

absl::Status InstallNewDirectory(const MemberConfig& config) {
  RETURN_IF_ERROR(SyncDirectory(GetNewDirectory(config)));
  if (fs::exists(config.GetDataDirectory())) {
    fs::rename(config.GetDataDirectory(), GetOldDirectory(config));
  }
  fs::rename(GetNewDirectory(config), config.GetDataDirectory());
  RETURN_IF_ERROR(SyncDirectory(config.state_directory));
  std::error_code ignored_error;
  fs::remove_all(GetOldDirectory(config), ignored_error);
  return absl::OkStatus();
}

}  // namespace

absl::Status FinishInterruptedClone(const MemberConfig& config) {
  if (!fs::exists(GetNewDirectory(config)) ||
      !fs::exists(GetOldDirectory(config)) ||
      fs::exists(config.GetDataDirectory())) {
    return absl::OkStatus();
  }
  fs::rename(GetNewDirectory(config), config.GetDataDirectory());
  return SyncDirectory(config.state_directory);
}

absl::Status ClonePrimary(const MemberConfig& config,
                          const std::string& connection_string) {
  RETURN_IF_ERROR(PrepareNewDirectory(config));
  if (connection_string.empty()) {
    return absl::UnavailableError("there is no primary to clone");
  }
  SetAsideSupersededData(config);
  // Each attempt costs the primary a checkpoint.
  RETURN_IF_ERROR(ProbeDisk(config));
  const fs::path directory = GetNewDirectory(config);
  // The holder of the leader key may be a candidate. A copy of it would hide
  // that this member is empty. The slot retains the WAL that is written until
  // this member streams. The primary's keepalives queue behind WAL, so only
  // unrequested replies stay within wal_sender_timeout.
  ASSIGN_OR_RETURN(const int exit_code,
                   RunProgram({{config.postgres_directory / "pg_basebackup",
                                "--checkpoint=fast", "--status-interval=1",
                                "--pgdata=" + directory.string(),
                                "--slot=" + FormatSlotName(config.name),
                                "--dbname=" + connection_string +
                                    " target_session_attrs=primary"}}));
  if (exit_code != 0) {
    SleepFor(kCloneRetryDelay);
    return absl::UnavailableError(
        absl::StrCat("pg_basebackup exited with code ", exit_code));
  }
  fs::remove(directory / kNewLedgerFile);
  if (config.HasBackups()) {
    if (const auto primary = FindPrimaryMember(config); primary.ok()) {
      SqlSession session(config, *primary);
      RETURN_IF_ERROR(CopyUnarchivedWal(session, directory / "pg_wal"));
    }
  }
  return InstallNewDirectory(config);
}

absl::Status CreateDatabase(const MemberConfig& config) {
  RETURN_IF_ERROR(PrepareNewDirectory(config));
  if (config.HasDatabase()) {
    return absl::AlreadyExistsError("this member already has a database");
  }
  const fs::path directory = GetNewDirectory(config);
  RETURN_IF_ERROR(
      ReadProgramOutput(
          {{config.postgres_directory / "initdb", "--data-checksums",
            "--no-locale", "--encoding=UTF8", "--username=postgres",
            "--auth=reject", "--no-instructions", directory}})
          .status());
  std::string statements =
      absl::StrCat("ALTER ROLE postgres PASSWORD ",
                   QuoteLiteral(config.passwords.at("postgres")),
                   ";\nCREATE ROLE replicator LOGIN REPLICATION PASSWORD ",
                   QuoteLiteral(config.passwords.at("replicator")), ";\n");
  if (!config.bootstrap_file.empty()) {
    ASSIGN_OR_RETURN(const std::string script, ReadFile(config.bootstrap_file));
    statements += script;
  }
  // Patroni starts a standby with at least the max_connections of the previous
  // run. An error message must not quote a password.
  RETURN_IF_ERROR(
      ReadProgramOutput(
          {.command = {config.postgres_directory / "postgres", "--single", "-D",
                       directory, "--exit_on_error=on", "--max_connections=25",
                       "--log_min_error_statement=panic", "postgres"},
           .input = statements})
          .status());
  RETURN_IF_ERROR(CreateEmptyFile(directory / kNewLedgerFile));
  return InstallNewDirectory(config);
}

absl::Status InstallRestoredData(const MemberConfig& config, uint64_t system_id,
                                 const fs::path& directory) {
  if (ReadKey(config, kSystemIdKey) != std::to_string(system_id)) {
    if (const std::string leader = ReadKey(config, kLeaderKey);
        !leader.empty()) {
      return absl::FailedPreconditionError(
          leader +
          " leads another ledger; stop moeserve-ledger on every ledger host "
          "first");
    }
    DeleteConfirmedPosition(config);  // It is the other ledger's.
    WriteKey(config, kSystemIdKey, std::to_string(system_id));
  }
  // Otherwise a backup from before an accepted loss would count as superseded.
  if (const std::string epoch = FetchEpoch(config); !epoch.empty()) {
    RETURN_IF_ERROR(CreateEmptyFile(directory / FormatEpochFileName(epoch)));
  }
  RETURN_IF_ERROR(SyncDirectory(directory));
  fs::rename(directory, config.GetDataDirectory());
  return SyncDirectory(config.state_directory);
}

}  // namespace moeserve::ledger_member
