#include "controller/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "net/rpc/endpoint.h"

namespace moeserve {
namespace {

// Lets a node reconnect without a change of the table.
constexpr Duration kReconnectTimeout = std::chrono::milliseconds(250);
constexpr Duration kAdoptionTimeout = std::chrono::seconds(2);
// Peers keep connections to an unreachable member, which may be cut off from
// only this controller.
constexpr Duration kRemovalDelay = std::chrono::minutes(10);
constexpr int kMaxThreadCount = 4096;
constexpr double kMaxIdleTimeoutSeconds = 1e9;
// Of this clock to a node's. With it, an error of a delay estimate decays.
constexpr double kMaxClockRateRatio = 1.1;

// Time constants of the exponential moving averages.
constexpr double kFastRateSeconds = 1.5;
constexpr double kSmoothedRateSeconds = 5;
constexpr double kSlowRateSeconds = 10;

void UpdateRates(const wire::Heartbeat& previous, const wire::Heartbeat& next,
                 NodeRates& rates) {
  const double seconds = next.uptime_seconds() - previous.uptime_seconds();
  if (!(seconds > 0)) return;
  const auto update = [seconds](double& rate, double before, double after,
                                double time_constant) {
    const double sample = (after - before) / seconds;
    if (!std::isfinite(sample) || sample < 0) return;
    rate += (sample - rate) * -std::expm1(-seconds / time_constant);
    if (rate < 1e-9) rate = 0;
  };
  if (next.has_expert_host()) {
    const wire::ExpertHostReport& before = previous.expert_host();
    const wire::ExpertHostReport& after = next.expert_host();
    update(rates.busy_seconds, before.busy_seconds_total(),
           after.busy_seconds_total(), kFastRateSeconds);
    update(rates.expert_calls, before.expert_calls_total(),
           after.expert_calls_total(), kFastRateSeconds);
    update(rates.expert_invocations, before.expert_invocations_total(),
           after.expert_invocations_total(), kFastRateSeconds);
    update(rates.smoothed_busy_seconds, before.busy_seconds_total(),
           after.busy_seconds_total(), kSmoothedRateSeconds);
    update(rates.smoothed_expert_calls, before.expert_calls_total(),
           after.expert_calls_total(), kSmoothedRateSeconds);
    update(rates.smoothed_expert_invocations, before.expert_invocations_total(),
           after.expert_invocations_total(), kSmoothedRateSeconds);
    update(rates.load_seconds, before.load_seconds_total(),
           after.load_seconds_total(), kSmoothedRateSeconds);
    update(rates.network_seconds, before.network_seconds_total(),
           after.network_seconds_total(), kSmoothedRateSeconds);
    update(rates.call_messages, before.call_messages_total(),
           after.call_messages_total(), kSmoothedRateSeconds);
  } else if (next.has_orchestrator()) {
    const wire::OrchestratorReport& before = previous.orchestrator();
    const wire::OrchestratorReport& after = next.orchestrator();
    update(rates.busy_seconds, before.busy_seconds_total(),
           after.busy_seconds_total(), kFastRateSeconds);
    update(rates.sessions, 0, after.session_count() * seconds,
           kFastRateSeconds);
    update(rates.generated_tokens, before.generated_tokens_total(),
           after.generated_tokens_total(), kSlowRateSeconds);
    update(rates.stalled_tokens, before.stalled_tokens_total(),
           after.stalled_tokens_total(), kSlowRateSeconds);
  }
  rates.busy_seconds = std::min(rates.busy_seconds, 1.0);
}

// Returns NodeRecord::heartbeat_delay for `next`.
Duration EstimateDelay(const NodeRecord& node, const wire::Heartbeat& next,
                       TimePoint now) {
  const double seconds =
      next.uptime_seconds() - node.heartbeat.uptime_seconds();
  if (!(seconds > 0)) return {};
  const double elapsed_seconds =
      ToSeconds(now - node.heartbeat_time + node.heartbeat_delay);
  return FromSeconds(
      std::max(elapsed_seconds - kMaxClockRateRatio * seconds, 0.0));
}

}  // namespace

absl::Status Membership::ValidateHeartbeat(const wire::Heartbeat& heartbeat) {
  const wire::Member& member = heartbeat.member();
  if (auto endpoint = Endpoint::Parse(member.address()); !endpoint.ok()) {
    return endpoint.status();
  }
  if (member.role() == wire::ROLE_UNSPECIFIED ||
      !wire::Role_IsValid(member.role())) {
    return absl::InvalidArgumentError(fmt::format(
        "role must be a known role; got {}", static_cast<int>(member.role())));
  }
  if (member.thread_count() < 1 || member.thread_count() > kMaxThreadCount) {
    return absl::InvalidArgumentError(
        fmt::format("thread_count must be in [1, {}]; got {}", kMaxThreadCount,
                    member.thread_count()));
  }
  const double idle_timeout = heartbeat.expert_host().idle_timeout_seconds();
  if (!(idle_timeout >= 0 && idle_timeout <= kMaxIdleTimeoutSeconds)) {
    return absl::InvalidArgumentError(
        fmt::format("idle_timeout_seconds must be in [0, {}]; got {}",
                    kMaxIdleTimeoutSeconds, idle_timeout));
  }
  return absl::OkStatus();
}

void Membership::RecordHeartbeat(const wire::Heartbeat& heartbeat,
                                 TimePoint now) {
  NodeRecord& node = nodes_[heartbeat.member().address()];
  if (node.is_connected &&
      node.heartbeat.process_id() == heartbeat.process_id()) {
    UpdateRates(node.heartbeat, heartbeat, node.rates);
    node.heartbeat_delay = EstimateDelay(node, heartbeat, now);
  } else {
    node.heartbeat_delay = {};
    node.rates = {};
  }
  if (node.heartbeat.has_member() &&
      node.heartbeat.process_id() != heartbeat.process_id() &&
      node.heartbeat.member().state() != wire::MEMBER_STATE_DRAINING) {
    node.restart_time = now;
  }
  node.member = heartbeat.member();
  node.heartbeat = heartbeat;
  tenants_.RecordHeartbeat(heartbeat);
  if (heartbeat.has_gateway()) {
    node.heartbeat.mutable_gateway()->clear_tenants();
    node.heartbeat.mutable_gateway()->clear_has_more_tenants();
  }
  node.heartbeat_time = now;
  node.is_connected = true;
}

void Membership::RecordDisconnect(const std::string& address, TimePoint now) {
  const auto node = nodes_.find(address);
  if (node == nodes_.end()) return;
  node->second.is_connected = false;
  node->second.unreachable_time = now + kReconnectTimeout;
  node->second.rates = {};
  tenants_.RecordDisconnect(address);
}

void Membership::AdoptMember(const wire::Member& member, TimePoint now,
                             Duration heartbeat_age) {
  nodes_.try_emplace(member.address(),
                     NodeRecord{.member = member,
                                .heartbeat_time = now - heartbeat_age,
                                .unreachable_time = now + kAdoptionTimeout});
}

void Membership::ConfirmMember(const std::string& address, TimePoint now) {
  const auto node = nodes_.find(address);
  if (node == nodes_.end()) return;
  node->second.unreachable_time = std::max(node->second.unreachable_time, now);
}

void Membership::ExpireNodes(TimePoint now) {
  for (auto entry = nodes_.begin(); entry != nodes_.end();) {
    NodeRecord& node = entry->second;
    if (!node.is_connected && now >= node.unreachable_time) {
      if (node.member.state() == wire::MEMBER_STATE_DRAINING ||
          now >= node.unreachable_time + kRemovalDelay) {
        tenants_.RemoveGateway(entry->first);
        entry = nodes_.erase(entry);
        continue;
      }
      node.member.set_state(wire::MEMBER_STATE_UNREACHABLE);
    }
    ++entry;
  }
}

const NodeRecord* Membership::FindNode(const std::string& address) const {
  const auto node = nodes_.find(address);
  return node == nodes_.end() ? nullptr : &node->second;
}

}  // namespace moeserve
