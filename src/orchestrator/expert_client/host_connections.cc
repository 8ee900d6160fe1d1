#include "orchestrator/expert_client/host_connections.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {

HostConnections::HostConnections(NodeRuntime& runtime,
                                 const ModelConfig& config,
                                 const ExpertClientOptions& options,
                                 Handlers handlers)
    : runtime_(runtime),
      layer_count_(config.layer_count),
      options_(options),
      handlers_(std::move(handlers)) {}

void HostConnections::UpdateTable(const wire::ClusterTable& table) {
  std::map<std::string, Host> removed_hosts = std::exchange(hosts_, {});
  std::vector<HostState*> member_hosts;
  for (const wire::Member& member : table.members()) {
    if (member.role() != wire::ROLE_EXPERT_HOST) {
      member_hosts.push_back(nullptr);
      continue;
    }
    hosts_.insert(removed_hosts.extract(member.address()));
    const auto [entry, is_new] = hosts_.try_emplace(
        member.address(), layer_count_, options_.suspect_timeout);
    Host& host = entry->second;
    host.address = member.address();
    host.machine = member.machine();
    host.is_same_machine = host.machine == runtime_.options().machine;
    host.thread_count = std::max(member.thread_count(), 1);
    host.member_state = member.state();
    if (is_new) Connect(host);
    member_hosts.push_back(&host);
  }
  handlers_.on_table(table, std::move(member_hosts));
  for (auto& [address, host] : removed_hosts) {
    HandleDisconnect(host, absl::UnavailableError("it left the cluster"));
  }
}

bool HostConnections::HasConnectedHost() const {
  return std::ranges::any_of(
      hosts_, [](const auto& entry) { return entry.second.is_connected; });
}

bool HostConnections::HasResponsiveHost() const {
  return std::ranges::any_of(
      hosts_, [](const auto& entry) { return entry.second.IsResponsive(); });
}

std::vector<std::string> HostConnections::ProbeUnreachableHosts() const {
  std::vector<std::string> addresses;
  for (const auto& [address, host] : hosts_) {
    if (host.member_state != wire::MEMBER_STATE_UNREACHABLE ||
        !host.IsResponsive())
      continue;
    SendControl(host, {ExpertControl::Kind::kPing});
    const Connection* connection = GetConnection(host);
    if (connection != nullptr &&
        Clock::now() - connection->last_receive_time() <
            runtime_.connection_options().liveness_timeout) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

Connection* HostConnections::GetConnection(const HostState& host) {
  return host.is_connected
             ? static_cast<const Host&>(host).client->GetConnection()
             : nullptr;
}

void HostConnections::SendControl(const HostState& host,
                                  const ExpertControl& control) {
  if (Connection* connection = GetConnection(host)) {
    connection->Send(MessageType::kExpertControl, {SerializeRecord(control)});
  }
}

void HostConnections::ProbeHost(HostState& host, bool has_late_call) {
  std::optional<Duration>& ping_age = static_cast<Host&>(host).ping_age;
  if (host.liveness.StartPing(has_late_call)) {
    ping_age = ping_age.value_or(Duration::zero());
    SendControl(host, {ExpertControl::Kind::kPing});
  }
}

void HostConnections::CheckHosts(Duration elapsed) {
  bool has_new_suspect = false;
  for (auto& [address, host] : hosts_) {
    CheckConnection(host, elapsed);
    if ((host.outstanding_call_count == 0 &&
         !host.liveness.HasUnansweredPing()) ||
        host.liveness.IsSuspected()) {
      continue;
    }
    host.liveness.AddUnresponsiveTime(elapsed);
    ProbeHost(host, /*has_late_call=*/false);
    if (host.liveness.IsSuspected()) {
      spdlog::warn("expert host {} was silent for {} ms", address,
                   ToMilliseconds(options_.suspect_timeout));
      has_new_suspect = true;
    }
  }
  if (!has_new_suspect) return;
  // If this orchestrator is cut off, calls would find that out host by host.
  for (auto& [address, host] : hosts_) {
    if (host.is_connected) ProbeHost(host, /*has_late_call=*/true);
  }
}

// A connection can stay open and pass almost nothing: after a damaged TCP
// handshake, in retransmission backoff, or on a bad path.
void HostConnections::CheckConnection(Host& host, Duration elapsed) {
  if (!host.ping_age) return;
  Connection* connection = GetConnection(host);
  *host.ping_age += elapsed;
  if (connection == nullptr || *host.ping_age < options_.suspect_timeout)
    return;
  if (!host.probe) {
    host.probe.emplace(runtime_.event_loop(), *Endpoint::Parse(host.address),
                       runtime_.GetExpertConnectionOptions());
  }
  if (host.probe->UpdateResponsiveTime(elapsed) < options_.suspect_timeout)
    return;
  connection->Close(absl::DeadlineExceededError(fmt::format(
      "a ping was unanswered for {:.0f} ms, while a new connection worked",
      ToMilliseconds(*host.ping_age))));
}

void HostConnections::Connect(Host& host) {
  absl::StatusOr<Endpoint> endpoint = Endpoint::Parse(host.address);
  if (!endpoint.ok()) {
    return spdlog::error("ignoring an expert host: {}",
                         std::string(endpoint.status().message()));
  }
  host.connect_deadline = Clock::now() + options_.suspect_timeout;
  host.client.emplace(
      runtime_.event_loop(), *std::move(endpoint),
      runtime_.GetExpertConnectionOptions(),
      ConnectionHandlers{
          .on_open =
              [&host](Connection& connection) {
                host.is_local = connection.is_local();
                host.is_connected = true;
                host.connect_deadline = {};
                if (host.is_same_machine) return;
                host.open_time = Clock::now();
                SendControl(host, {ExpertControl::Kind::kPing});
              },
          .on_frame =
              [this, &host](Connection& /*connection*/, Frame frame) {
                return HandleFrame(host, std::move(frame));
              },
          .on_close =
              [this, &host](Connection& /*connection*/,
                            const absl::Status& reason) {
                HandleDisconnect(host, reason);
              }});
}

void HostConnections::RecordPong(Host& host) {
  host.ClearPing();
  if (const auto open_time = std::exchange(host.open_time, std::nullopt)) {
    idle_round_trip_time_ =
        std::min(Clock::now() - *open_time,
                 idle_round_trip_time_.value_or(Duration::max()));
  }
}

absl::Status HostConnections::HandleFrame(Host& host, Frame frame) {
  host.liveness.RecordMessage();
  if (frame.type == MessageType::kExpertControl) RecordPong(host);
  if (frame.type != MessageType::kExpertReply) return absl::OkStatus();
  ASSIGN_OR_RETURN(const ExpertReply reply,
                   ParseExpertReply(std::move(frame.payload)));
  return handlers_.on_reply(host, reply);
}

void HostConnections::HandleDisconnect(Host& host, const absl::Status& reason) {
  host.is_connected = false;
  host.ClearPing();
  host.liveness.RecordMessage();
  std::ranges::fill(host.residency, LayerResidency());
  handlers_.on_disconnect(host, reason);
}

}  // namespace moeserve
