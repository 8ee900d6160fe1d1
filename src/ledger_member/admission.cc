#include "ledger_member/admission.h"

#include <spdlog/spdlog.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/status_macros.h"
#include "ledger_member/epoch.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/server_processes.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/promotion.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kReloadPollInterval(10);

constexpr const char* kPendingQuery = R"(
SELECT application_name FROM pg_stat_replication
WHERE sync_priority = 0 AND flush_lsn IS NOT NULL AND NOT pg_is_in_recovery())";

// Waiting commits are released only by the standby's next message, which new
// WAL prompts.
absl::Status RequestAcknowledgement(SqlSession& session) {
  SleepFor(kReloadPollInterval);
  return session.Execute(
      "SET LOCAL synchronous_commit = local; "
      "SELECT pg_logical_emit_message(true, 'moeserve', '')");
}

std::string FormatStandbyNames(const NameSet& names) {
  return absl::StrCat("ANY ", kCopyCount - 1, " (\"",
                      absl::StrJoin(names, "\", \""), "\")");
}

absl::Status SetStandbyNames(SqlSession& session, const std::string& value) {
  RETURN_IF_ERROR(session.Execute(
      "ALTER SYSTEM SET synchronous_standby_names = " + QuoteLiteral(value)));
  // PostgreSQL ignores a whole reload if one file is missing or malformed.
  ASSIGN_OR_RETURN(const std::vector<Row> rows,
                   session.FetchRows(
                       "SELECT pg_reload_conf() FROM pg_file_settings "
                       "WHERE name = 'synchronous_standby_names' AND applied"));
  if (!rows.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "PostgreSQL cannot reload its configuration files");
}

}  // namespace

absl::Status CreateSlots(const MemberConfig& config, SqlSession& session) {
  std::vector<std::string> names;
  for (const Member& member : config.ListPeers()) {
    names.push_back(QuoteLiteral(FormatSlotName(member.name)));
  }
  return session.Execute(absl::StrCat(
      "SELECT pg_create_physical_replication_slot(name, true) "
      "FROM unnest(ARRAY[",
      absl::StrJoin(names, ", "),
      "]) AS name "
      "WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)"));
}

std::string FormatRevokedStandbyNames(const std::string& member_name) {
  return FormatStandbyNames({member_name});
}

absl::Status StartRevokingAdmissions(const MemberConfig& config,
                                     SqlSession& session) {
  return SetStandbyNames(session, FormatRevokedStandbyNames(config.name));
}

absl::Status RevokeAdmissions(const MemberConfig& config, SqlSession& session) {
  RETURN_IF_ERROR(StartRevokingAdmissions(config, session));
  while (true) {
    ASSIGN_OR_RETURN(const Row row,
                     session.FetchRow("SHOW synchronous_standby_names"));
    if (row[0] == FormatRevokedStandbyNames(config.name))
      return absl::OkStatus();
    SleepFor(kReloadPollInterval);
  }
}

StandbyAdmitter::StandbyAdmitter(const MemberConfig& config,
                                 SharedStateMachine& machine)
    : config_(config), machine_(machine) {
  for (const Member& member : config.members) {
    sessions_.emplace(member.name, SqlSession(config, member));
  }
}

absl::Status StandbyAdmitter::AdmitPendingStandbys() {
  ASSIGN_OR_RETURN(const std::vector<Row> rows,
                   sessions_.at(config_.name).FetchRows(kPendingQuery));
  for (const Row& row : rows) {
    if (sessions_.contains(row[0])) AdmitMember(row[0]).IgnoreError();
  }
  return absl::OkStatus();
}

absl::Status StandbyAdmitter::AdmitMember(const std::string& name) {
  SqlSession& session = sessions_.at(config_.name);
  ASSIGN_OR_RETURN(Observation primary,
                   ObserveServer(config_, config_.name, session));
  // The Fence stops a primary whose list is empty. A repair would hide from a
  // running transaction that its commit has not waited.
  if (primary.report.state != State::kPrimary || !primary.report.position ||
      primary.admitted_names.empty()) {
    return absl::OkStatus();
  }
  const WalPosition position = *primary.report.position;
  if (position.lsn < GetAdmissionLsn(position, kWalSegmentBytes)) {
    RETURN_IF_ERROR(session.Execute("SELECT pg_switch_wal()"));
  }
  ASSIGN_OR_RETURN(const Observation standby,
                   ObserveServer(config_, name, sessions_.at(name)));
  if (standby.timeline != primary.timeline ||
      !MayAdmit(standby.report, position, kWalSegmentBytes)) {
    return absl::OkStatus();
  }
  // A superseded timeline may have the same number and the same switch points.
  if (const std::string epoch = FetchEpoch(config_); !epoch.empty()) {
    ASSIGN_OR_RETURN(const std::vector<Row> files,
                     sessions_.at(name).FetchRows(
                         "SELECT FROM pg_ls_dir('.') AS name WHERE name = " +
                         QuoteLiteral(FormatEpochFileName(epoch))));
    if (files.empty()) return absl::OkStatus();
  }
  ForgetPromotionAttempt(config_);  // Before it confirms any commit.
  fs::remove(config_.GetDataDirectory() / kNewLedgerFile);
  RETURN_IF_ERROR(SyncDirectory(config_.GetDataDirectory()));
  const Fence fence = machine_->fence();
  if (fence.timeline() != primary.timeline ||
      fence.Decide(GetBootTime()) != FenceAction::kNone) {
    return absl::OkStatus();
  }
  primary.admitted_names.insert(name);
  const absl::Status status =
      SetStandbyNames(session, FormatStandbyNames(primary.admitted_names));
  if (absl::IsFailedPrecondition(status)) {
    StopServer(config_);  // Patroni writes postgresql.conf before each start.
    spdlog::warn("stopping the primary: {}", std::string(status.message()));
  }
  RETURN_IF_ERROR(status);
  spdlog::info("admitted {} as a synchronous standby", name);
  return RequestAcknowledgement(session);
}

}  // namespace moeserve::ledger_member
