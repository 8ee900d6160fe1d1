#include "controller/cluster_status.h"

#include <algorithm>
#include <map>
#include <vector>

namespace moeserve {
namespace {

constexpr double kLostControllerSeconds = 2;

void AddNode(const NodeRecord& node, TimePoint now,
             wire::ClusterStatus& status) {
  const wire::Heartbeat& heartbeat = node.heartbeat;
  wire::NodeStatus& entry = *status.add_nodes();
  entry.set_address(node.member.address());
  entry.set_role(GetRoleName(node.member.role()));
  entry.set_machine(node.member.machine());
  entry.set_thread_count(node.member.thread_count());
  entry.set_state(GetStateName(node.member.state()));
  entry.set_release(heartbeat.release());
  entry.set_uptime_seconds(heartbeat.uptime_seconds());
  entry.set_heartbeat_age_seconds(ToSeconds(now - node.heartbeat_time));
  entry.set_utilization(node.rates.busy_seconds);
  if (node.restart_time) {
    entry.set_restart_age_seconds(ToSeconds(now - *node.restart_time));
  }
  if (node.HasRole(wire::ROLE_GATEWAY)) {
    *entry.mutable_gateway() = heartbeat.gateway();
  } else if (node.HasRole(wire::ROLE_ORCHESTRATOR)) {
    *entry.mutable_orchestrator() = heartbeat.orchestrator();
  } else {
    *entry.mutable_expert_host() = heartbeat.expert_host();
    entry.mutable_expert_host()->clear_layers();
    if (node.is_connected) {
      status.set_resident_bytes(status.resident_bytes() +
                                heartbeat.expert_host().resident_bytes());
    }
  }
}

void AddLostControllers(const Membership& membership,
                        wire::ClusterStatus& status) {
  std::map<std::string, std::vector<double>> stale_seconds;  // By address.
  std::map<std::string, std::string> machines;
  size_t node_count = 0;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.is_connected) continue;
    ++node_count;
    for (const auto& controller : node.heartbeat.lost_controllers()) {
      if (!controller.machine().empty()) {
        machines[controller.address()] = controller.machine();
      }
      if (controller.stale_seconds() >= kLostControllerSeconds) {
        stale_seconds[controller.address()].push_back(
            controller.stale_seconds());
      }
    }
  }
  for (const auto& [address, values] : stale_seconds) {
    if (2 * values.size() <= node_count) continue;
    wire::LostController& entry = *status.add_lost_controllers();
    entry.set_address(address);
    entry.set_machine(machines[address]);
    entry.set_stale_seconds(std::ranges::max(values));
  }
}

// Takes each controller from the gateway that has run longest, because that has
// seen the most restarts. Requires AddLostControllers().
void AddControllers(const Membership& membership,
                    const wire::ConnectedController* own_entry,
                    wire::ClusterStatus& status) {
  std::vector<const wire::Heartbeat*> heartbeats;
  for (const auto& [address, node] : membership.nodes()) {
    if (node.IsConnectedAs(wire::ROLE_GATEWAY)) {
      heartbeats.push_back(&node.heartbeat);
    }
  }
  std::ranges::sort(heartbeats, {}, &wire::Heartbeat::uptime_seconds);
  std::map<std::string, const wire::ConnectedController*> controllers;
  for (const wire::Heartbeat* heartbeat : heartbeats) {
    for (const auto& controller : heartbeat->connected_controllers()) {
      controllers[controller.address()] = &controller;
    }
  }
  for (const wire::LostController& controller : status.lost_controllers()) {
    controllers.erase(controller.address());
  }
  const auto is_own_entry = [own_entry](const auto& entry) {
    return entry.second->identity().process_id() ==
           own_entry->identity().process_id();
  };
  if (own_entry != nullptr && std::ranges::none_of(controllers, is_own_entry)) {
    controllers[own_entry->address()] = own_entry;
  }
  for (const auto& [address, controller] : controllers) {
    wire::NodeStatus& entry = *status.add_controllers();
    entry.set_address(address);
    entry.set_role("controller");
    entry.set_machine(controller->identity().machine());
    entry.set_release(controller->identity().release());
    entry.set_state(GetStateName(controller->identity().is_draining()
                                     ? wire::MEMBER_STATE_DRAINING
                                     : wire::MEMBER_STATE_ACTIVE));
    if (controller->has_restart_age_seconds()) {
      entry.set_restart_age_seconds(controller->restart_age_seconds());
    }
  }
}

void AddLayers(const ControlPlane& control_plane, wire::ClusterStatus& status) {
  const int expert_count = control_plane.layout().expert_count;
  const ExpertTracker& tracker = control_plane.tracker();
  for (const ExpertTracker::Layer& layer : tracker.layers()) {
    wire::LayerStatus& entry = *status.add_layers();
    entry.mutable_expert_call_counts()->Resize(expert_count, 0);
    for (int expert = 0; expert < expert_count; ++expert) {
      entry.add_expert_calls_per_second(layer.call_rates[expert] /
                                        tracker.GetCallRateCoverage());
    }
  }
  for (const auto& [address, node] : control_plane.membership().nodes()) {
    for (const auto& report : node.heartbeat.expert_host().layers()) {
      if (report.layer() < 0 || report.layer() >= status.layers_size())
        continue;
      auto& sums =
          *status.mutable_layers(report.layer())->mutable_expert_call_counts();
      for (int expert = 0;
           expert < std::min(expert_count, report.expert_call_counts_size());
           ++expert) {
        sums[expert] += report.expert_call_counts(expert);
      }
    }
  }
}

// Lists the replicas of the table, and then other resident copies.
void AddBlocks(const ControlPlane& control_plane, int layer,
               wire::ClusterStatus& status) {
  const BlockLayout& layout = control_plane.layout();
  LayerReplicas copies = control_plane.placement()[layer];
  const ExpertValues total_weights = SumWeights(copies);
  for (const auto& [address, host] : control_plane.tracker().hosts()) {
    if ((host.layers[layer].resident | host.layers[layer].loading) != 0 &&
        !FindReplica(copies, address)) {
      copies.push_back({address, 0, 0});
    }
  }
  for (const ExpertMask block : layout.ListBlocks()) {
    const int first_expert = GetFirstExpert(block);
    wire::BlockStatus& entry = *status.add_blocks();
    entry.set_layer(layer);
    entry.set_first_expert(first_expert);
    entry.set_expert_count(CountExperts(block));
    for (const Replica& copy : copies) {
      const auto* host = control_plane.tracker().FindHost(copy.host);
      const ExpertMask resident =
          host ? host->layers[layer].resident & block : 0;
      const ExpertMask loading = host ? host->layers[layer].loading & block : 0;
      const bool is_listed = (copy.experts >> first_expert) & 1;
      if (!is_listed && (resident | loading) == 0) continue;
      wire::ReplicaStatus& replica = *entry.add_replicas();
      replica.set_host(copy.host);
      if (is_listed && !copy.is_spare()) {
        replica.set_share(copy.weight / total_weights[first_expert]);
      }
      replica.set_state(loading ? "loading" : resident ? "warm" : "absent");
      entry.set_resident_bytes(entry.resident_bytes() +
                               layout.GetByteCount(resident));
    }
  }
}

}  // namespace

std::string GetRoleName(wire::Role role) {
  if (role == wire::ROLE_GATEWAY) return "gateway";
  return role == wire::ROLE_ORCHESTRATOR ? "orchestrator" : "expert-host";
}

std::string GetStateName(wire::MemberState state) {
  if (state == wire::MEMBER_STATE_ACTIVE) return "active";
  return state == wire::MEMBER_STATE_DRAINING ? "draining" : "unreachable";
}

wire::ClusterStatus MakeClusterStatus(
    const ControlPlane& control_plane, TimePoint now,
    const wire::ConnectedController* own_entry) {
  const BlockLayout& layout = control_plane.layout();
  wire::ClusterStatus status;
  status.mutable_controller()->set_is_leader(control_plane.is_leader());
  *status.mutable_controller()->mutable_table_version() =
      control_plane.table().version();
  status.set_layer_count(layout.layer_count);
  status.set_expert_count(layout.expert_count);
  status.set_block_size(layout.block_size);
  status.set_model_expert_bytes(layout.GetModelBytes());
  *status.mutable_capacity() = control_plane.capacity();
  status.set_needed_expert_host_count(control_plane.GetNeededHostCount());
  status.set_needed_orchestrator_count(status.capacity().needed_worker_count());
  for (const auto& [address, node] : control_plane.membership().nodes()) {
    AddNode(node, now, status);
  }
  AddLostControllers(control_plane.membership(), status);
  AddControllers(control_plane.membership(), own_entry, status);
  for (const auto& [name, sum] : control_plane.membership().tenants().sums()) {
    *status.add_tenants() = sum;
  }
  AddLayers(control_plane, status);
  for (int layer = 0; layer < layout.layer_count; ++layer) {
    AddBlocks(control_plane, layer, status);
  }
  return status;
}

}  // namespace moeserve
