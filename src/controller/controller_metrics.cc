#include "controller/controller_metrics.h"

#include <algorithm>

#include "controller/cluster_status.h"

namespace moeserve {
namespace {

prometheus::Gauge& AddNeededNodesGauge(prometheus::Registry& registry,
                                       wire::Role role) {
  return AddGauge(registry, "controller_needed_nodes",
                  "Nodes that the offered demand needs.",
                  {{"node_role", GetRoleName(role)}});
}

prometheus::Gauge& AddReplicasGauge(prometheus::Registry& registry,
                                    const std::string& kind) {
  return AddGauge(registry, "controller_replicas",
                  "Replicas in the table, summed over layers.",
                  {{"kind", kind}});
}

}  // namespace

ControllerMetrics::ControllerMetrics(prometheus::Registry& registry)
    : is_leader_(AddGauge(registry, "controller_is_leader",
                          "1 if this controller leads, otherwise 0.")),
      table_epoch_(AddGauge(registry, "controller_table_epoch",
                            "Epoch of the leader that made the table.")),
      table_number_(AddGauge(registry, "controller_table_number",
                             "Number of the table within its epoch.")),
      needed_hosts_(AddNeededNodesGauge(registry, wire::ROLE_EXPERT_HOST)),
      needed_orchestrators_(
          AddNeededNodesGauge(registry, wire::ROLE_ORCHESTRATOR)),
      worker_load_(AddGauge(registry, "controller_worker_load",
                            "The offered demand, in average workers.")),
      worker_starts_(AddCounter(registry, "controller_worker_starts_total",
                                "Runs of the worker start command.")),
      worker_stops_(AddCounter(registry, "controller_worker_stops_total",
                               "Runs of the worker stop command.")),
      worker_failures_(
          AddCounter(registry, "controller_worker_failures_total",
                     "Workers that failed to start or stop, or were lost.")),
      failed_workers_(AddGauge(
          registry, "controller_failed_workers",
          "Workers that have neither served nor stopped since a failure.")),
      serving_replicas_(AddReplicasGauge(registry, "serving")),
      spare_replicas_(AddReplicasGauge(registry, "spare")),
      sent_bytes_(AddCounter(registry, "controller_sent_bytes_total",
                             "Bytes of tables, directives and statuses sent.")),
      received_bytes_(AddCounter(registry, "controller_received_bytes_total",
                                 "Bytes of heartbeats and tables received.")),
      update_seconds_(AddHistogram(registry, "controller_update_seconds",
                                   "Time of one round of planning.",
                                   {0.0001, 0.001, 0.01, 0.1, 1})) {
  for (const wire::Role role :
       {wire::ROLE_GATEWAY, wire::ROLE_ORCHESTRATOR, wire::ROLE_EXPERT_HOST}) {
    for (const wire::MemberState state :
         {wire::MEMBER_STATE_ACTIVE, wire::MEMBER_STATE_DRAINING,
          wire::MEMBER_STATE_UNREACHABLE}) {
      nodes_[{role, state}] = &AddGauge(
          registry, "controller_nodes", "Members of the cluster.",
          {{"node_role", GetRoleName(role)}, {"state", GetStateName(state)}});
    }
  }
}

void ControllerMetrics::RecordUpdate(const ControlPlane& control_plane,
                                     Duration update_time) {
  update_seconds_.Observe(ToSeconds(update_time));
  is_leader_.Set(control_plane.is_leader());
  table_epoch_.Set(control_plane.table().version().epoch());
  table_number_.Set(control_plane.table().version().number());
  needed_hosts_.Set(control_plane.GetNeededHostCount());
  const wire::CapacityStatus& capacity = control_plane.capacity();
  needed_orchestrators_.Set(capacity.needed_worker_count());
  worker_load_.Set(capacity.worker_load());
  for (const auto& [counter, total] :
       {std::pair(&worker_starts_, capacity.worker_starts_total()),
        std::pair(&worker_stops_, capacity.worker_stops_total()),
        std::pair(&worker_failures_, capacity.worker_failures_total())}) {
    counter->Increment(total - counter->Value());
  }
  // A standby does not learn that the leader has stopped a failed worker.
  failed_workers_.Set(std::ranges::count_if(
      capacity.workers(), [&](const wire::WorkerStatus& worker) {
        return control_plane.is_leader() && !worker.error().empty();
      }));

  int serving_count = 0;
  int spare_count = 0;
  for (const LayerReplicas& replicas : control_plane.placement()) {
    for (const Replica& replica : replicas) {
      ++(replica.is_spare() ? spare_count : serving_count);
    }
  }
  serving_replicas_.Set(serving_count);
  spare_replicas_.Set(spare_count);

  std::map<std::pair<wire::Role, wire::MemberState>, int> node_counts;
  for (const auto& [address, node] : control_plane.membership().nodes()) {
    ++node_counts[{node.member.role(), node.member.state()}];
  }
  for (const auto& [key, gauge] : nodes_) gauge->Set(node_counts[key]);
}

}  // namespace moeserve
