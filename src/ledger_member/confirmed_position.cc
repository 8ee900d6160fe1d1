#include "ledger_member/confirmed_position.h"

#include "ledger_member/epoch.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {
namespace {

// Each epoch has its own key, so an accepted loss discards the position.
std::string FetchPositionKey(const MemberConfig& config) {
  return "confirmed-" + FetchEpoch(config);
}

}  // namespace

absl::StatusOr<std::optional<WalPosition>> FetchConfirmedPosition(
    const MemberConfig& config) {
  const std::string key = FetchPositionKey(config);
  const std::string text = ReadKey(config, key);
  if (text.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const json::value value, ParseJson(text));
  ASSIGN_OR_RETURN(auto lsns, ConvertJson<std::vector<Lsn>>(value, key));
  if (lsns.empty()) return absl::DataLossError(key + " must have an LSN");
  return WalPosition{{lsns.begin(), lsns.end() - 1}, lsns.back()};
}

void DeleteConfirmedPosition(const MemberConfig& config) {
  DeleteKey(config, FetchPositionKey(config));
}

absl::Status PublishConfirmedPosition(const MemberConfig& config,
                                      SqlSession& session,
                                      WalPosition& published_position) {
  ASSIGN_OR_RETURN(const Observation local,
                   ObserveServer(config, config.name, session));
  // Unlike flush_lsn, replay_lsn is the end of a complete record, which every
  // recovery reaches.
  ASSIGN_OR_RETURN(
      const Row row,
      session.FetchRow("SELECT max(replay_lsn) FROM "
                       "pg_stat_replication WHERE sync_priority > 0"));
  if (local.report.state != State::kPrimary || !local.report.position) {
    return absl::OkStatus();
  }
  WalPosition position = *local.report.position;
  position.lsn = std::min(position.lsn, ParseLsn(row[0]));
  std::vector<Lsn> lsns = position.switch_points;
  if (position.lsn <= (lsns.empty() ? 0 : lsns.back()) ||
      position == published_position) {
    return absl::OkStatus();
  }
  lsns.push_back(position.lsn);
  const std::string key = FetchPositionKey(config);
  if (!HasSupersededData(config)) {
    WriteKey(config, key, json::serialize(json::value_from(lsns)));
  }
  published_position = position;
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
