#include "storage/ledger/ledger_connector.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

// On a primary, pg_last_wal_replay_lsn() stays where its recovery ended. It is
// NULL after a start that needed none. An accepted loss has the ID that
// record_accepted_loss() gives to it later.
constexpr const char* kPrimaryPositionQuery = R"(
  SELECT concat_ws(' ', (pg_control_system()).system_identifier,
                   md5(get_accepted_loss_time()::text)::uuid,
                   (SELECT string_agg(id::text, ' ') FROM restores)),
         concat(extract(epoch FROM pg_postmaster_start_time()), ' ',
                pg_last_wal_replay_lsn()),
         coalesce(pg_last_wal_replay_lsn(), pg_current_wal_lsn()),
         pg_current_wal_lsn())";

}  // namespace

absl::StatusOr<postgres::Connection> LedgerConnector::Open() {
  ASSIGN_OR_RETURN(postgres::Connection connection, OpenLedger(url_));
  RETURN_IF_ERROR(RequireConfirmedCommits(connection));
  RETURN_IF_ERROR(RequirePinnedLedger(connection));
  return connection;
}

postgres::Worker::Options LedgerConnector::GetWorkerOptions(
    const std::string& name, Duration timeout) {
  auto options = moeserve::GetWorkerOptions(url_, name, timeout);
  options.should_wait_for_server = true;
  options.watcher = watcher_;
  options.prepare_connection = [this, migrate = options.prepare_connection](
                                   postgres::Connection& connection) {
    RETURN_IF_ERROR(migrate(connection));
    RETURN_IF_ERROR(RequireConfirmedCommits(connection));
    return RequirePinnedLedger(connection);
  };
  return options;
}

std::vector<int64_t> LedgerConnector::GetPinnedIds() const {
  const std::lock_guard lock(mutex_);
  return pinned_ids_;
}

// A check at connection time would miss a schema that is dropped and created
// again under an idle connection.
absl::Status LedgerConnector::RequirePinnedLedger(
    postgres::Connection& connection) {
  if (GetPinnedIds().empty()) {
    ASSIGN_OR_RETURN(const postgres::Result result,
                     connection.Execute("SELECT id FROM ledger_identities"));
    std::vector<int64_t> ids(result.GetRowCount());
    for (int index = 0; index < result.GetRowCount(); ++index)
      ids[index] = result.GetRow(index).ReadInteger();
    const std::lock_guard lock(mutex_);
    if (pinned_ids_.empty()) pinned_ids_ = std::move(ids);
  }
  connection.AddPrecondition(
      fmt::format("SELECT require_ledger_identity('{{{0}}}') WHERE NOT EXISTS "
                  "(SELECT FROM ledger_identities WHERE id = ANY ('{{{0}}}'))",
                  fmt::join(GetPinnedIds(), ",")));
  return absl::OkStatus();
}

// No connection survives the loss of a commit, so each needs only one check.
absl::Status LedgerConnector::RequireConfirmedCommits(
    postgres::Connection& connection) {
  if (!connection.requires_standby()) return absl::OkStatus();
  const CommitWatermark::Commit expected = watermark_.GetLatestCommit();
  ASSIGN_OR_RETURN(const postgres::Result result,
                   connection.Execute(kPrimaryPositionQuery));
  ASSIGN_OR_RETURN(const int64_t timeline, connection.ReadTimeline());
  postgres::RowReader row = result.GetRow(0);
  const PrimaryPosition primary{
      .fork_ids = absl::StrSplit(row.ReadString(), ' '),
      .run_id = row.ReadString(),
      .start_lsn = row.ReadInteger(),
      .current_lsn = row.ReadInteger(),
      .timeline = timeline};
  const auto checked = watermark_.CheckPrimary(primary, expected);
  if (!checked.ok()) {
    // A worker logs only the first error of an outage.
    const std::lock_guard lock(mutex_);
    if (std::exchange(logged_loss_, checked.status()) != checked.status()) {
      spdlog::error("{}", std::string(checked.status().message()));
    }
    return checked.status();
  }
  connection.set_commit_observer(
      [this, commit = *checked](int64_t lsn) mutable {
        commit.lsn = lsn;
        watermark_.RecordCommit(commit);
      });
  return absl::OkStatus();
}

absl::StatusOr<bool> HasLedgerIdentity(postgres::Connection& connection,
                                       std::span<const int64_t> ledger_ids) {
  ASSIGN_OR_RETURN(
      const postgres::Result result,
      connection.Execute("SELECT has_ledger_identity($1)",
                         postgres::Parameters().AddArray(ledger_ids)));
  return result.GetRow(0).ReadBool();
}

}  // namespace moeserve
