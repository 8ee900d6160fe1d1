#include "controller/cluster_summary.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

namespace moeserve {
namespace {

constexpr double kStaleHeartbeatSeconds = 2;
constexpr double kRecentRestartSeconds = 30;
constexpr size_t kHotExpertCount = 10;
constexpr size_t kHotExpertReplicaCount = 4;

struct ExpertRate {
  double calls_per_second;
  int expert;
  const wire::BlockStatus* block;
};

// Shortens the JSON.
double RoundToHundredths(double value) { return std::round(100 * value) / 100; }

void AddNodeSummary(const wire::NodeStatus& node,
                    wire::ClusterSummary& summary) {
  wire::NodeSummary& entry = *summary.add_nodes();
  entry.set_address(node.address());
  entry.set_role(node.role());
  entry.set_machine(node.machine());
  entry.set_state(node.state());
  entry.set_release(node.release());
  if (node.has_restart_age_seconds() &&
      node.restart_age_seconds() < kRecentRestartSeconds) {
    entry.set_restart_age_seconds(
        RoundToHundredths(node.restart_age_seconds()));
  }
  if (node.state() == "unreachable" ||
      node.heartbeat_age_seconds() >= kStaleHeartbeatSeconds) {
    entry.set_stale_seconds(RoundToHundredths(node.heartbeat_age_seconds()));
    return;
  }
  if (node.uptime_seconds() == 0) return;  // Its counters are unknown.
  if (node.has_gateway()) {
    const wire::GatewayReport& report = node.gateway();
    entry.set_stream_count(report.stream_count());
    entry.set_dependency_error(report.dependency_error());
    entry.set_is_ledger_available(report.is_ledger_available());
  } else if (node.has_orchestrator()) {
    const wire::OrchestratorReport& report = node.orchestrator();
    entry.set_utilization(RoundToHundredths(node.utilization()));
    entry.set_stream_count(report.session_count());
    entry.set_memory_bytes(report.kv_bytes());
    wire::TrafficSummary& traffic = *summary.mutable_traffic();
    traffic.set_first_token_limit_seconds(
        std::max(traffic.first_token_limit_seconds(),
                 report.first_token_limit_seconds()));
    traffic.set_gap_limit_seconds(
        std::max(traffic.gap_limit_seconds(), report.gap_limit_seconds()));
  } else {
    entry.set_utilization(RoundToHundredths(node.utilization()));
    entry.set_memory_bytes(node.expert_host().resident_bytes());
  }
}

void AddHotExpert(const ExpertRate& rate, wire::ClusterSummary& summary) {
  wire::HotExpert& entry = *summary.add_hottest_experts();
  entry.set_layer(rate.block->layer());
  entry.set_expert(rate.expert);
  entry.set_calls_per_second(rate.calls_per_second);
  std::vector<const wire::ReplicaStatus*> replicas;
  for (const wire::ReplicaStatus& replica : rate.block->replicas()) {
    if (replica.share() > 0) replicas.push_back(&replica);
  }
  entry.set_serving_replica_count(replicas.size());
  std::ranges::stable_sort(replicas, std::greater(),
                           &wire::ReplicaStatus::share);
  replicas.resize(std::min(replicas.size(), kHotExpertReplicaCount));
  for (const auto* replica : replicas) *entry.add_replicas() = *replica;
}

// Requires that each layer's blocks are in the order of their experts.
void AddExpertSummaries(const wire::ClusterStatus& status,
                        wire::ClusterSummary& summary) {
  while (summary.layers_size() < status.layers_size()) summary.add_layers();
  std::vector<ExpertRate> rates;
  for (const wire::BlockStatus& block : status.blocks()) {
    const auto count_copies = [&block](const char* state) -> int {
      return std::ranges::count(block.replicas(), state,
                                &wire::ReplicaStatus::state);
    };
    const int warm_count = count_copies("warm");
    const bool is_loading = count_copies("loading") > 0;
    wire::LayerSummary& layer = *summary.mutable_layers(block.layer());
    for (int offset = 0; offset < block.expert_count(); ++offset) {
      const int expert = block.first_expert() + offset;
      const double rate = RoundToHundredths(
          status.layers(block.layer()).expert_calls_per_second(expert));
      layer.add_expert_calls_per_second(rate);
      layer.add_warm_copy_counts(warm_count);
      if (is_loading) layer.add_loading_experts(expert);
      if (rate > 0) rates.push_back({rate, expert, &block});
    }
  }
  std::ranges::stable_sort(rates, std::greater(),
                           &ExpertRate::calls_per_second);
  rates.resize(std::min(rates.size(), kHotExpertCount));
  for (const ExpertRate& rate : rates) AddHotExpert(rate, summary);
}

}  // namespace

wire::ClusterSummary MakeClusterSummary(const wire::ClusterStatus& status,
                                        const TrafficWindow& traffic_window) {
  wire::ClusterSummary summary;
  *summary.mutable_controller() = status.controller();
  summary.set_model(status.model());
  summary.set_block_size(status.block_size());
  summary.set_model_expert_bytes(status.model_expert_bytes());
  summary.set_needed_expert_host_count(status.needed_expert_host_count());
  summary.set_needed_orchestrator_count(status.needed_orchestrator_count());
  if (status.has_ledger()) *summary.mutable_ledger() = status.ledger();
  *summary.mutable_traffic() = traffic_window.SummarizeTraffic();
  for (const wire::NodeStatus& node : status.nodes()) {
    AddNodeSummary(node, summary);
  }
  for (const wire::NodeStatus& controller : status.controllers()) {
    AddNodeSummary(controller, summary);
  }
  for (const wire::LostController& controller : status.lost_controllers()) {
    wire::NodeSummary& entry = *summary.add_nodes();
    entry.set_address(controller.address());
    entry.set_role("controller");
    entry.set_machine(controller.machine());
    entry.set_state("unreachable");
    entry.set_stale_seconds(RoundToHundredths(controller.stale_seconds()));
  }
  for (wire::TenantSummary& tenant : traffic_window.SummarizeTenants()) {
    tenant.set_accepted_per_second(
        RoundToHundredths(tenant.accepted_per_second()));
    tenant.set_throttled_per_second(
        RoundToHundredths(tenant.throttled_per_second()));
    tenant.set_refused_per_second(
        RoundToHundredths(tenant.refused_per_second()));
    tenant.set_denied_per_second(RoundToHundredths(tenant.denied_per_second()));
    tenant.set_expert_calls_per_second(
        std::round(tenant.expert_calls_per_second()));
    *summary.add_tenants() = std::move(tenant);
  }
  AddExpertSummaries(status, summary);
  return summary;
}

}  // namespace moeserve
