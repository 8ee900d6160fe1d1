#include "ledger_member/io/observer.h"

#include <algorithm>

#include "absl/strings/str_split.h"
#include "ledger_member/io/patroni_client.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {
namespace {

// A WAL receiver that is still connecting has no sender yet.
constexpr const char* kUpstreamQuery = R"(
SELECT current_setting('primary_conninfo'),
       (SELECT string_agg(concat(sender_host, ':', sender_port), E'\n')
        FROM pg_stat_activity LEFT JOIN pg_stat_wal_receiver USING (pid)
        WHERE backend_type = 'walreceiver'))";

// A standby knows the end of its WAL only after it has replayed all that it had
// at its start. It then requests streaming, or waits for a source.
constexpr const char* kLsnQuery = R"(
SELECT pg_is_in_recovery(),
       CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
            WHEN pg_last_wal_receive_lsn() IS NOT NULL OR is_waiting
            THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
       END,
       coalesce(pg_last_wal_replay_lsn(), '0/0'), is_waiting
FROM (SELECT count(*) > 0 AS is_waiting FROM pg_stat_activity
      WHERE wait_event IN ('RecoveryRetrieveRetryInterval',
                           'RecoveryWalStream')) AS startup)";

std::string FormatDetailsQuery() {
  return absl::StrCat(R"(
SELECT coalesce(max(left(name, 8))
                FILTER (WHERE name ~ '^[0-9A-F]{8}[.]history$'), '1'),
       '00000000' || min(right(name, 16)) FILTER (WHERE name ~ '^[0-9A-F]{24}$'),
       (SELECT string_agg(application_name, E'\n') FROM pg_stat_activity
        WHERE usename = current_user),
       current_setting('synchronous_standby_names'),
       (pg_stat_file(')",
                      kNewLedgerFile, R"(', true)).size IS NOT NULL
FROM pg_ls_dir('pg_wal') AS name)");
}

NameSet SplitLines(const std::string& text) {
  return absl::StrSplit(text, '\n', absl::SkipEmpty());
}

NameSet ListQuotedNames(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '"');
  NameSet names;
  for (size_t index = 1; index < parts.size(); index += 2) {
    names.insert(parts[index]);
  }
  return names;
}

absl::StatusOr<std::vector<Lsn>> FetchSwitchPoints(SqlSession& session,
                                                   uint32_t timeline) {
  std::vector<Lsn> switch_points;
  if (timeline == 1) return switch_points;
  ASSIGN_OR_RETURN(const Row row,
                   session.FetchRow("SELECT pg_read_file('pg_wal/" +
                                    FormatHistoryFileName(timeline) + "')"));
  const History history(timeline, row[0]);
  for (const HistoryEntry& entry : history.entries()) {
    switch_points.push_back(entry.lsn);
  }
  return switch_points;
}

}  // namespace

absl::StatusOr<NameSet> FetchUpstreamNames(const MemberConfig& config,
                                           SqlSession& session) {
  ASSIGN_OR_RETURN(const Row row, session.FetchRow(kUpstreamQuery));
  NameSet names = SplitLines(row[1]);
  if (!row[0].empty()) {
    Settings options = ParseConnectionString(row[0]);
    names.insert(options["host"] + ":" + options["port"]);
  }
  for (const Member& member : config.members) {
    if (names.erase(absl::StrCat(member.host, ":", member.postgres_port)) > 0) {
      names.insert(member.name);
    }
  }
  return names;
}

absl::StatusOr<Observation> ObserveServer(const MemberConfig& config,
                                          const std::string& name,
                                          SqlSession& session) {
  const TimePoint start_time = GetBootTime();
  // In this order, the position covers all that earlier upstreams were
  // acknowledged, and no LSN of a later timeline is attributed to an earlier
  // one.
  ASSIGN_OR_RETURN(NameSet upstream_names, FetchUpstreamNames(config, session));
  ASSIGN_OR_RETURN(const Row progress, session.FetchRow(kLsnQuery));
  ASSIGN_OR_RETURN(const Row details, session.FetchRow(FormatDetailsQuery()));
  const bool is_standby = progress[0] == "t";
  Lsn lsn = ParseLsn(progress[1]);  // 0 if it is unknown.
  const Lsn replay_lsn = ParseLsn(progress[2]);
  const bool is_waiting = progress[3] == "t";
  const uint32_t latest_timeline = ParseHex(details[0]);
  const NameSet markers = SplitLines(details[2]);
  ASSIGN_OR_RETURN(const uint32_t timeline,
                   session.FetchReplayedTimeline(latest_timeline));
  if (is_standby && lsn != 0 && timeline < latest_timeline) {
    // What it has received but not replayed may belong to either timeline.
    lsn = is_waiting || lsn == replay_lsn ? replay_lsn : 0;
  }
  if (lsn == 0) return Observation{{name, State::kStarting}, start_time};
  ASSIGN_OR_RETURN(std::vector<Lsn> switch_points,
                   FetchSwitchPoints(session, timeline));
  const State standby_state =
      markers.contains(kCaughtUpMarker) ? State::kStandby : State::kRestarted;
  return Observation{
      .report = {.name = name,
                 .state = is_standby ? standby_state : State::kPrimary,
                 .position = WalPosition{std::move(switch_points), lsn},
                 .upstream_names = std::move(upstream_names),
                 .is_new = details[4] == "t",
                 .can_lead = !markers.contains(kFaultMarker)},
      .start_time = start_time,
      .oldest_lsn = GetSegmentNumber(details[1]) * kWalSegmentBytes,
      .is_loss_accepted = markers.contains(kLossAcceptedMarker),
      .timeline = timeline,
      .replay_lsn = replay_lsn,
      .admitted_names = ListQuotedNames(details[3]),
      .has_lost_primary = markers.contains(kPrimaryLostMarker)};
}

Observation ObserveMember(const MemberConfig& config, const Member& member,
                          SqlSession& session) {
  const TimePoint start_time = GetBootTime();
  // A frozen Patroni may be about to promote its server, which is therefore no
  // evidence.
  const auto status = FetchPatroniStatus(config, member);
  if (!status.ok()) return {{member.name, State::kUnreachable}, start_time};
  if (GetJsonString(*status, "/role") == "uninitialized") {
    return {{member.name, State::kEmpty}, start_time};
  }
  return ObserveServer(config, member.name, session)
      .value_or(Observation{{member.name, State::kStarting}, start_time});
}

absl::StatusOr<Member> FindPrimaryMember(const MemberConfig& config) {
  for (const Member& member : config.members) {
    const auto row =
        SqlSession(config, member).FetchRow("SELECT pg_is_in_recovery()");
    if (row.ok() && (*row)[0] == "f") return member;
  }
  return absl::UnavailableError("no primary is reachable");
}

Observer::Observer(const MemberConfig& config, Duration interval) {
  for (const Member& member : config.members) {
    state_->observations.members.push_back({{member.name}});
  }
  for (size_t index = 0; index < config.members.size(); ++index) {
    const auto session =
        std::make_shared<SqlSession>(config, config.members[index]);
    // An exception would leave stale evidence behind, so it ends the process.
    RunPeriodically(
        interval, [config, index, session, state = state_]() noexcept {
          Observation observation =
              ObserveMember(config, config.members[index], *session);
          const std::lock_guard lock(state->mutex);
          state->observations.members[index] = std::move(observation);
          return absl::OkStatus();
        });
  }
}

Observations Observer::GetObservations() const {
  const std::lock_guard lock(state_->mutex);
  return state_->observations;
}

}  // namespace moeserve::ledger_member
