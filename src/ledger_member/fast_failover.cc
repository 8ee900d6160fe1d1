#include "ledger_member/fast_failover.h"

#include <spdlog/spdlog.h>

#include <future>

#include "ledger_member/admission.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/http_request.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/patroni_client.h"
#include "ledger_member/io/server_processes.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kFencePollInterval(100);
constexpr std::chrono::milliseconds kPrimaryProbeInterval(200);
// Of a server that is no primary, or does not answer. One that is starting logs
// each attempt.
constexpr std::chrono::milliseconds kIdleProbeDelay(400);
// etcd never answers a request that it has forwarded to a lost leader.
constexpr std::chrono::milliseconds kTakeoverRequestTimeout(300);
constexpr std::chrono::milliseconds kHandshakeTimeout(300);
// The record outlasts the lease, after which the primary stops in any case.
constexpr std::chrono::seconds kDepositionLifetime = 3 * kLeaseDuration;
// Standbys of 0.8.0 take over only from a primary that has this session.
constexpr const char* kFenceMarker = "moeserve-fence";
// A standby that has this session gives no evidence to a primary's Fence.
constexpr const char* kDeposingMarker = "moeserve-deposing";
// Follows the timeline in a deposition once the primary's Fence has expired.
constexpr const char* kFencedSuffix = " fenced";

constexpr const char* kOwnTimelineQuery = R"(
SELECT CASE WHEN NOT pg_is_in_recovery()
            THEN pg_walfile_name(pg_current_wal_lsn()) END,
       current_setting('synchronous_standby_names'))";

constexpr const char* kProbeQuery =
    "SELECT NOT pg_is_in_recovery(), "
    "current_setting('synchronous_standby_names')";

// Its value is the timeline of the deposed primary.
std::string FormatDepositionKey(const std::string& name) {
  return "deposed-" + name;
}

std::string FormatMarkerCondition(const std::string& marker) {
  return "EXISTS (SELECT FROM pg_stat_activity WHERE usename = current_user "
         "AND application_name = " +
         QuoteLiteral(marker) + ")";
}

// Tries once, and fails if a condition among `parameters` is false.
absl::Status TryWriteKey(const MemberConfig& config, const std::string& key,
                         const Settings& parameters) {
  ASSIGN_OR_RETURN(const json::value response,
                   RequestEtcd(config, config.GetLocalMember(),
                               {"PUT", FormatKeyPath(key, parameters)}));
  if (FindJson(response, "/node") != nullptr) return absl::OkStatus();
  return absl::AbortedError(json::serialize(response));
}

absl::Status EnforceFence(const MemberConfig& config,
                          SharedStateMachine& machine, SqlSession& session) {
  const absl::StatusOr<Row> row = session.FetchRow(kOwnTimelineQuery);
  if (row.ok()) machine->fence().HandleTimeline(GetTimeline((*row)[0]));
  const FenceAction action = machine->fence().Decide(GetBootTime());
  const auto stop_primary = [&](const std::string& reason) {
    StopServer(config);
    spdlog::warn("stopping the primary: {}", reason);
    machine->fence().HandleTimeline(0);
    return absl::OkStatus();
  };
  if (action == FenceAction::kStopServer) {
    return stop_primary("the standbys have deposed it");
  }
  if (!row.ok()) {
    SleepFor(kIdleProbeDelay);
    return row.status();
  }
  if ((*row)[0].empty()) return absl::OkStatus();  // It is no primary.
  // The next start and promotion write both files that hold the list.
  if ((*row)[1].empty()) {
    return stop_primary("synchronous_standby_names is empty");
  }
  if (action != FenceAction::kRevokeAdmissions ||
      (*row)[1] == FormatRevokedStandbyNames(config.name)) {
    return absl::OkStatus();
  }
  // Does not wait, because new evidence may admit a standby again first.
  if (const absl::Status status = StartRevokingAdmissions(config, session);
      !status.ok()) {
    // An orderly shutdown fails the statement too, and must not be interrupted.
    RETURN_IF_ERROR(session.Execute("SELECT"));
    return stop_primary(
        absl::StrCat("it cannot revoke its admissions: ", status.message()));
  }
  spdlog::warn("commits wait until etcd shows that this member still leads");
  return absl::OkStatus();
}

absl::Status ReadDeposition(const MemberConfig& config, const Member& member,
                            SharedStateMachine& machine) {
  const TimePoint request_time = GetBootTime();
  const Fence fence = machine->fence();
  // The other members' etcd matters only if the local one fails.
  const bool is_needed =
      member.name == config.name
          ? fence.NeedsEtcdRead(request_time)
          : fence.timeline() != 0 &&
                (fence.Decide(request_time + kFenceTimeout / 2) !=
                 FenceAction::kNone);
  if (!is_needed) return absl::OkStatus();
  ASSIGN_OR_RETURN(
      const json::value response,
      RequestEtcd(config, member,
                  {.path = FormatKeyPath(FormatDepositionKey(config.name),
                                         {{"quorum", "true"}}),
                   .timeout = kEtcdProbeTimeout}));
  const uint32_t deposed_timeline =
      std::stoul("0" + std::string(GetJsonString(response, "/node/value")));
  machine->fence().HandleEtcdRead(fence.timeline(), deposed_timeline,
                                  request_time);
  return absl::OkStatus();
}

absl::Status ProbeFollower(const MemberConfig& config,
                           SharedStateMachine& machine, SqlSession& session) {
  if (machine->fence().timeline() == 0) return absl::OkStatus();
  const TimePoint request_time = GetBootTime();
  const absl::StatusOr<NameSet> names = FetchUpstreamNames(config, session);
  if (!names.ok()) {
    SleepFor(kIdleProbeDelay);
    return names.status();
  }
  ASSIGN_OR_RETURN(
      const Row is_deposing,
      session.FetchRow("SELECT " + FormatMarkerCondition(kDeposingMarker)));
  if (names->contains(config.name) && is_deposing[0] == "f")
    machine->fence().HandleFollower(request_time, GetBootTime());
  return absl::OkStatus();
}

absl::Status ProbeHost(const Member& peer, SharedStateMachine& machine) {
  if (!machine->GetSilenceDetector(peer.name).is_primary())
    return absl::OkStatus();
  RETURN_IF_ERROR(ProbePort(peer.host, peer.monitor_port, kHandshakeTimeout));
  machine->GetSilenceDetector(peer.name).HandleHostAnswer();
  return absl::OkStatus();
}

// Returns the modifiedIndex of the leader key, if `primary_name` holds it and
// no operator has asked Patroni for something else.
absl::StatusOr<uint64_t> FetchLeaderIndex(const MemberConfig& config,
                                          const std::string& primary_name) {
  Keyspace keys =
      FetchKeyspace(config, config.GetLocalMember(), kTakeoverRequestTimeout);
  if (!keys) return absl::UnavailableError("etcd has no quorum");
  const auto get_key = [&](const char* key) {
    return (*keys)[absl::StrCat("/service/", kScope, "/", key)];
  };
  const json::value settings =
      ParseJson(get_key("config").first).value_or(nullptr);
  const auto has_setting = [&](const char* path, bool value) {
    const json::value* setting = FindJson(settings, path);
    return setting != nullptr && *setting == value;
  };
  // Patroni clears a request for a switchover by writing {}. One that is
  // scheduled for later is no obstacle.
  const json::value request =
      ParseJson(get_key("failover").first).value_or(nullptr);
  const bool has_switchover = FindJson(request, "/scheduled_at") == nullptr &&
                              request.is_object() &&
                              !request.get_object().empty();
  if (get_key(kLeaderKey).first != primary_name || has_switchover ||
      has_setting("/pause", true) || has_setting("/fast_failover", false)) {
    return absl::AbortedError("the leader key cannot be taken");
  }
  return get_key(kLeaderKey).second;
}

absl::Status ProbeServer(const MemberConfig& config, const Member& peer,
                         SharedStateMachine& machine, SqlSession& session) {
  const absl::StatusOr<Row> row = session.FetchRow(kProbeQuery);
  const bool is_primary = row.ok() && (*row)[0] == "t";
  if (row.ok()) {
    machine->GetSilenceDetector(peer.name).HandleServerAnswer(is_primary);
  } else if (!absl::IsDeadlineExceeded(row.status())) {
    machine->GetSilenceDetector(peer.name).HandleServerRefusal();
  }
  std::optional<uint64_t> leader_index;
  if (is_primary && (*row)[1] == FormatRevokedStandbyNames(peer.name)) {
    if (const auto index = FetchLeaderIndex(config, peer.name); index.ok()) {
      leader_index = *index;
    }
  }
  machine->GetSilenceDetector(peer.name).HandleAdmissions(leader_index);
  if (!is_primary) SleepFor(kIdleProbeDelay);
  return row.status();
}

// Withholds the standbys' evidence from a deposed primary for kPromotionDelay,
// and records that. The delay then overlaps with Patroni's start of the hook.
absl::Status ExpireFence(const MemberConfig& config,
                         const std::string& primary_name,
                         const std::string& timeline) {
  std::vector<SqlSession> sessions;
  for (const Member& member : config.members) {
    if (member.name == primary_name) continue;
    // The timeout ends the marker if this host is lost.
    sessions.emplace_back(config, member,
                          Settings{{"options", "-c idle_session_timeout=5s"}});
    RETURN_IF_ERROR(sessions.back().SetMarker(kDeposingMarker));
  }
  SleepFor(kPromotionDelay);
  // A session that still answers has shown its marker without interruption.
  for (SqlSession& session : sessions)
    RETURN_IF_ERROR(session.Execute("SELECT"));
  return TryWriteKey(config, FormatDepositionKey(primary_name),
                     {{"value", timeline + kFencedSuffix},
                      {"ttl", std::to_string(kDepositionLifetime.count())},
                      {"prevValue", timeline}});
}

// Replaces the value of the leader key. After a deletion, the former primary's
// Patroni would create it again, and the others would wait 2 s for its API.
absl::Status TakeOver(const MemberConfig& config,
                      const std::string& primary_name,
                      std::map<std::string, SqlSession>& sessions) {
  ASSIGN_OR_RETURN(const uint64_t leader_index,
                   FetchLeaderIndex(config, primary_name));
  Observations observations;
  for (const Member& member : config.members) {
    observations.members.push_back(
        member.name == primary_name
            ? Observation{{primary_name}}
            : ObserveMember(config, member, sessions.at(member.name)));
  }
  if (!MayTakeOver(config.name, primary_name, observations))
    return absl::OkStatus();
  // The other standbys may follow this one before its hook runs.
  RETURN_IF_ERROR(CreateSlots(config, sessions.at(config.name)));
  const std::string timeline =
      std::to_string(observations.Get(config.name).timeline);
  RETURN_IF_ERROR(
      TryWriteKey(config, FormatDepositionKey(primary_name),
                  {{"value", timeline},
                   {"ttl", std::to_string(kDepositionLifetime.count())}}));
  // The index shows that the primary has not been elected again meanwhile.
  RETURN_IF_ERROR(TryWriteKey(config, kLeaderKey,
                              {{"value", config.name},
                               {"ttl", std::to_string(kLeaseDuration.count())},
                               {"prevIndex", std::to_string(leader_index)}}));
  spdlog::warn("took the leader key from {}, which every standby has lost",
               primary_name);
  std::vector<std::future<absl::Status>> results;
  for (const Member& member : config.members) {
    if (member.name == primary_name) continue;
    results.push_back(
        std::async(std::launch::async, WakePatroni, config, member));
  }
  return ExpireFence(config, primary_name, timeline);
}

struct TakeoverSessions {
  std::map<std::string, SqlSession> observers;
  std::optional<SqlSession> marker;  // Exists while the primary is lost.
};

absl::Status ReplaceLostPrimary(const MemberConfig& config,
                                SharedStateMachine& machine,
                                TakeoverSessions& sessions) {
  if (machine->lost_names().empty()) {
    sessions.marker.reset();
    return absl::OkStatus();
  }
  SqlSession& local = sessions.observers.at(config.name);
  const absl::StatusOr<NameSet> upstream_names =
      FetchUpstreamNames(config, local);
  const std::string primary_name =
      FindConfiguredUpstream(upstream_names.value_or(NameSet()));
  if (!machine->lost_names().contains(primary_name)) {
    sessions.marker.reset();
    SleepFor(kIdleProbeDelay);
    return upstream_names.status();
  }
  // A primary that refuses connections, as at max_connections, may still
  // commit.
  const absl::StatusOr<std::vector<Row>> senders = local.FetchRows(
      absl::StrCat("SELECT FROM pg_stat_wal_receiver WHERE status = "
                   "'streaming' AND last_msg_receipt_time > now() - interval '",
                   kHostTimeout.count(), " s'"));
  if (!senders.ok() ||
      (!senders->empty() &&
       !machine->GetSilenceDetector(primary_name).is_stalled())) {
    sessions.marker.reset();
    return senders.status();
  }
  if (!sessions.marker)
    sessions.marker.emplace(config, config.GetLocalMember());
  RETURN_IF_ERROR(sessions.marker->SetMarker(kPrimaryLostMarker));
  return TakeOver(config, primary_name, sessions.observers);
}

}  // namespace

void StartFastFailover(const MemberConfig& config,
                       SharedStateMachine& machine) {
  const auto open_session = [&](const Member& member,
                                const Settings& options = {}) {
    return std::make_shared<SqlSession>(config, member, options);
  };
  RunPeriodically(
      kFencePollInterval,
      [&, session = open_session(config.GetLocalMember(),
                                 {{"application_name", kFenceMarker}})] {
        return EnforceFence(config, machine, *session);
      });
  const auto sessions = std::make_shared<TakeoverSessions>();
  for (const Member& member : config.members) {
    sessions->observers.emplace(member.name, SqlSession(config, member));
    RunPeriodically(kFencePollInterval,
                    [&] { return ReadDeposition(config, member, machine); });
    if (member.name == config.name) continue;
    RunPeriodically(kFencePollInterval, [&, session = open_session(member)] {
      return ProbeFollower(config, machine, *session);
    });
    RunPeriodically(kPrimaryProbeInterval, [&, session = open_session(member)] {
      return ProbeServer(config, member, machine, *session);
    });
    RunPeriodically(kPrimaryProbeInterval,
                    [&] { return ProbeHost(member, machine); });
  }
  RunPeriodically(kFencePollInterval, [&] {
    machine->HandleSilenceTimer(GetBootTime());
    return absl::OkStatus();
  });
  RunPeriodically(kFencePollInterval, [&, sessions] {
    return ReplaceLostPrimary(config, machine, *sessions);
  });
}

bool HasUnfencedPeer(const MemberConfig& config) {
  return std::ranges::any_of(config.ListPeers(), [&](const Member& peer) {
    const std::string record = ReadKey(config, FormatDepositionKey(peer.name));
    return !record.empty() && !record.ends_with(kFencedSuffix);
  });
}

}  // namespace moeserve::ledger_member
