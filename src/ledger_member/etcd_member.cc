#include "ledger_member/etcd_member.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "absl/strings/str_join.h"
#include "base/supervisor/child_process.h"
#include "ledger_member/io/background_server.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/http_request.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::seconds kEtcdProbeInterval(1);
constexpr int kMaxFailedProbeCount = 10;
// A member without data sends this on its peer port.
constexpr const char* kDataLossHeader = "Moeserve-Etcd-Data-Lost";

// A member's entry in etcd's list.
struct Registration {
  uint64_t id = 0;
  bool has_name = false;
  bool has_served = false;
};

using Registrations = std::map<std::string, Registration>;  // By member name.
using EtcdProcess = std::unique_ptr<ChildProcess>;

std::atomic<pid_t> running_etcd_pid = 0;

// Upon SIGTERM, a leader transfers its leadership.
void StopEtcdAndExit(int /*signal_number*/) {
  const pid_t pid = running_etcd_pid;
  if (pid > 0 && waitpid(pid, nullptr, WNOHANG) == 0) {
    kill(pid, SIGTERM);
    waitpid(pid, nullptr, 0);
  }
  _exit(0);
}

std::string FormatPeerUrl(const Member& member) {
  return absl::StrCat("https://", member.host, ":", member.etcd_peer_port);
}

Registrations ParseRegistrations(const MemberConfig& config,
                                 const json::array& entries) {
  Registrations registrations;
  for (const Member& member : config.members) {
    for (const json::value& entry : entries) {
      if (std::ranges::count(GetJsonArray(entry, "/peerURLs"),
                             json::value(FormatPeerUrl(member))) > 0) {
        registrations[member.name] = {
            .id = entry.at("id").to_number<uint64_t>(),
            .has_name = !GetJsonString(entry, "/name").empty(),
            .has_served = !GetJsonArray(entry, "/clientURLs").empty()};
      }
    }
  }
  return registrations;
}

// Returns the cluster's members according to the first etcd that answers.
Registrations FetchRegistrations(const MemberConfig& config,
                                 bool needs_quorum) {
  for (Member peer : config.members) {
    if (needs_quorum && !FetchKeyspace(config, peer)) continue;
    // Only the peer port is served before a first quorum.
    peer.etcd_port = peer.etcd_peer_port;
    const auto entries = RequestEtcd(
        config, peer, {.path = "/members", .timeout = kEtcdProbeTimeout});
    if (entries.ok())
      return ParseRegistrations(config, GetJsonArray(*entries, ""));
  }
  return {};
}

// Applies to a member without data. Returns the members of a cluster that it
// can join, none if it may create one, or nullopt if a cluster needs a quorum
// to add it.
std::optional<Registrations> FindCluster(const MemberConfig& config) {
  Registrations registrations =
      FetchRegistrations(config, /*needs_quorum=*/true);
  if (!registrations.empty()) return registrations;
  registrations = FetchRegistrations(config, /*needs_quorum=*/false);
  if (registrations.empty() || (registrations.contains(config.name) &&
                                !registrations[config.name].has_served)) {
    return registrations;
  }
  return std::nullopt;
}

absl::StatusOr<Registrations> WaitForCluster(const MemberConfig& config) {
  if (auto registrations = FindCluster(config)) return *registrations;
  spdlog::warn(
      "etcd's data is lost; waiting for a quorum of the other members");
  ASSIGN_OR_RETURN(
      const auto announcement,
      StartBackgroundServer(config, config.GetLocalMember().etcd_peer_port,
                            /*has_tls=*/true, [](const HttpRequest&) {
                              // Upon this status, etcd's peers retry.
                              return HttpResponse{
                                  .status = 503,
                                  .headers = {{kDataLossHeader, "true"}}};
                            }));
  // The cluster is briefly absent while a survivor rebuilds it.
  for (int absent_count = 0; absent_count < kMaxFailedProbeCount;) {
    SleepFor(kEtcdProbeInterval);
    const std::optional<Registrations> registrations = FindCluster(config);
    if (registrations && !registrations->empty()) return *registrations;
    absent_count = registrations ? absent_count + 1 : 0;
  }
  return Registrations();
}

bool HasEtcdData(const MemberConfig& config) {
  return std::ranges::any_of(
      ListFileNames(config.etcd_directory / "data/member/wal"),
      [](const std::string& name) { return name.ends_with(".wal"); });
}

Settings BuildClusterFlags(const std::string& state,
                           const std::vector<Member>& members) {
  return {
      {"initial-cluster-state", state},
      {"initial-cluster",
       absl::StrJoin(members, ",", [](std::string* text, const Member& member) {
         absl::StrAppend(text, member.name, "=", FormatPeerUrl(member));
       })}};
}

// Returns the flags for a member without usable data. It must not vote under
// its old identity, so it is removed and added again.
absl::StatusOr<Settings> RegisterMember(const MemberConfig& config) {
  ASSIGN_OR_RETURN(Registrations registrations,
                   HasEtcdData(config)
                       ? FetchRegistrations(config, /*needs_quorum=*/true)
                       : WaitForCluster(config));
  if (registrations.empty()) return BuildClusterFlags("new", config.members);
  const bool is_registered = registrations.contains(config.name);
  const Registration entry = registrations[config.name];
  // The others have just created the cluster.
  if (entry.has_name && !entry.has_served) {
    return BuildClusterFlags("new", config.members);
  }
  spdlog::warn("etcd's data is lost or unusable; joining as a new member");
  if (entry.has_served) {
    CallEtcd(config,
             {"DELETE", absl::StrCat("/v2/members/", absl::Hex(entry.id))});
  }
  std::error_code ignored_error;
  fs::remove_all(config.etcd_directory / "data", ignored_error);
  if (entry.has_served || !is_registered) {
    const json::object body = {
        {"peerURLs", json::array({FormatPeerUrl(config.GetLocalMember())})}};
    // Without an answer, the next attempt finds out whether the member was
    // added.
    CallEtcdUntil(config, {"POST", "/v2/members", body}, GetBootTime())
        .IgnoreError();
  }
  std::vector<Member> members = config.members;
  std::erase_if(members, [&](const Member& member) {
    return !registrations.contains(member.name);
  });
  return BuildClusterFlags("existing", members);
}

absl::StatusOr<EtcdProcess> StartEtcd(const MemberConfig& config,
                                      Settings flags) {
  const Member& member = config.GetLocalMember();
  const std::string client_url =
      absl::StrCat("https://", member.host, ":", member.etcd_port);
  flags.insert({{"name", member.name},
                {"data-dir", config.etcd_directory / "data"},
                {"listen-client-urls", client_url},
                {"advertise-client-urls", client_url},
                {"listen-peer-urls", FormatPeerUrl(member)},
                {"initial-advertise-peer-urls", FormatPeerUrl(member)},
                // The check refuses an addition while any member is down. Only
                // a member that is about to start adds itself here, and only
                // one that is unusable removes itself.
                {"strict-reconfig-check", "false"},
                {"auto-compaction-retention", "1h"},
                // A member that was cut off forces no election when it returns.
                {"pre-vote", "true"},
                // In ms. A takeover waits for the election, which takes up to
                // twice the timeout.
                {"heartbeat-interval", "50"},
                {"election-timeout", "500"},
                {"enable-v2", "true"}});
  // Whoever can write to etcd controls PostgreSQL, so peers and clients need a
  // certificate.
  for (const std::string prefix : {"", "peer-"}) {
    flags.insert({{prefix + "cert-file", config.certificate_file},
                  {prefix + "key-file", config.key_file},
                  {prefix + "trusted-ca-file", config.authority_file},
                  {prefix + "client-cert-auth", "true"}});
  }
  ProcessOptions options{.command = {"/usr/bin/etcd"}};
  for (const auto& [name, value] : flags) {
    options.command.push_back(absl::StrCat("--", name, "=", value));
  }
  ASSIGN_OR_RETURN(EtcdProcess process, ChildProcess::Start(options));
  running_etcd_pid = process->pid();
  return process;
}

// Gives up after kMaxFailedProbeCount probes, or if `process` exits.
void WaitForQuorum(const MemberConfig& config, ChildProcess& process) {
  for (int count = 0; count < kMaxFailedProbeCount && !process.PollExitCode() &&
                      !FetchKeyspace(config, config.GetLocalMember());
       ++count) {
    SleepFor(kEtcdProbeInterval);
  }
}

// Keeps etcd running, and stops it after kMaxFailedProbeCount failed probes in
// a row. Also returns if etcd fails to join, because `cluster_flags` may be
// outdated.
absl::Status RunUntilUnusable(const MemberConfig& config,
                              const Settings& cluster_flags) {
  ASSIGN_OR_RETURN(EtcdProcess process, StartEtcd(config, cluster_flags));
  for (int failed_count = 0; failed_count < kMaxFailedProbeCount;) {
    SleepFor(kEtcdProbeInterval);
    Keyspace local;
    std::vector<Keyspace> peers;
    for (const Member& peer : config.ListPeers()) {
      peers.push_back(FetchKeyspace(config, peer));
      // If the reads before and after this one agree, no write has come between
      // them.
      if (peers.size() == 1)
        local = FetchKeyspace(config, config.GetLocalMember());
    }
    failed_count = CountFailedProbes(failed_count, local, peers);
    if (const std::optional<int> exit_code = process->PollExitCode()) {
      spdlog::warn("etcd exited with status {}", *exit_code);
      if (!HasEtcdData(config)) break;
      ASSIGN_OR_RETURN(process, StartEtcd(config, cluster_flags));
    } else if (!local &&
               std::ranges::count(peers, Keyspace()) == std::ssize(peers) &&
               MustRebuildCluster(config.name, ListEtcdSurvivors(config),
                                  config.members.size())) {
      spdlog::warn(
          "most members have lost etcd's data; rebuilding the cluster");
      process.reset();
      Settings flags = cluster_flags;
      flags["force-new-cluster"] = "true";
      ASSIGN_OR_RETURN(process, StartEtcd(config, flags));
      WaitForQuorum(config, *process);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status SuperviseEtcd(const MemberConfig& config) {
  for (const int number : {SIGTERM, SIGINT})
    std::signal(number, StopEtcdAndExit);
  if (HasEtcdData(config)) {
    RETURN_IF_ERROR(RunUntilUnusable(
        config, BuildClusterFlags("existing", config.members)));
  }
  while (true) {
    ASSIGN_OR_RETURN(const Settings flags, RegisterMember(config));
    RETURN_IF_ERROR(RunUntilUnusable(config, flags));
  }
}

std::vector<std::string> ListEtcdSurvivors(const MemberConfig& config) {
  std::vector<std::string> names;
  for (const Member& member : config.members) {
    if (member.name != config.name) {
      const auto response = SendRequest(config, {.host = member.host,
                                                 .port = member.etcd_peer_port,
                                                 .target = "/",
                                                 .timeout = kEtcdProbeTimeout});
      if (response.ok() && response->headers.contains(kDataLossHeader))
        continue;
    }
    names.push_back(member.name);
  }
  return names;
}

absl::Status AcquireEtcdLeadership(const MemberConfig& config) {
  const Member& local = config.GetLocalMember();
  // The body is empty if a rate is infinite.
  ASSIGN_OR_RETURN(const json::value statistics,
                   RequestEtcd(config, local, {.path = "/v2/stats/self"}));
  const std::string_view leader_id =
      GetJsonString(statistics, "/leaderInfo/leader");
  if (leader_id.empty() ||
      GetJsonString(statistics, "/state") == "StateLeader") {
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const json::value listing,
                   RequestEtcd(config, local, {.path = "/v2/members"}));
  const json::object body = {
      {"targetID", std::to_string(ParseHex(GetJsonString(statistics, "/id")))}};
  for (const json::value& entry : GetJsonArray(listing, "/members")) {
    for (const Member& member : config.members) {
      if (GetJsonString(entry, "/id") != leader_id ||
          GetJsonString(entry, "/name") != member.name) {
        continue;
      }
      RETURN_IF_ERROR(
          RequestEtcd(config, member,
                      {"POST", "/v3/maintenance/transfer-leadership", body})
              .status());
      spdlog::info("took over the leadership of etcd from {}", member.name);
    }
  }
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
