#include "controller/workers/worker_autoscaler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace moeserve {
namespace {

// For the nodes to connect to a controller that has just started, or that was
// cut off or paused.
constexpr Duration kNodeConnectTime = std::chrono::seconds(3);

WorkerObservations ObserveWorkers(const Membership& membership,
                                  const Placement& placement) {
  WorkerObservations observations;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.is_connected || node.HasRole(wire::ROLE_GATEWAY)) continue;
    WorkerObservation& worker = observations[node.member.machine()];
    const bool is_cordoned = node.heartbeat.is_cordoned();
    const bool is_active = node.member.state() == wire::MEMBER_STATE_ACTIVE;
    worker.is_connected = true;
    worker.is_cordoned |= is_cordoned;
    worker.is_admitting |= node.heartbeat.orchestrator().is_admitting();
    worker.is_in_use |=
        is_active || node.heartbeat.orchestrator().session_count() > 0;
    (node.HasRole(wire::ROLE_ORCHESTRATOR) ? worker.has_orchestrator
                                           : worker.has_expert_host) |=
        is_active || is_cordoned;
  }
  for (const LayerReplicas& replicas : placement) {
    for (const Replica& replica : replicas) {
      const NodeRecord* node = membership.FindNode(replica.host);
      if (node == nullptr || !node->is_connected) continue;
      observations[node->member.machine()].is_in_use = true;
    }
  }
  return observations;
}

// A gateway without a ledger refuses requests before it counts them.
bool IsAllDemandReported(const Membership& membership) {
  bool has_gateway = false;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.HasRole(wire::ROLE_GATEWAY)) continue;
    const wire::GatewayReport& report = node.heartbeat.gateway();
    if (node.member.state() == wire::MEMBER_STATE_UNREACHABLE ||
        !report.is_ledger_available()) {
      return false;
    }
    has_gateway = true;
  }
  return has_gateway;
}

// Returns the number of average hosts whose memory budgets hold the experts.
double GetMemoryLoad(const Membership& membership, double model_bytes) {
  double host_count = 0;
  double budget_bytes = 0;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_EXPERT_HOST)) continue;
    const double bytes = node.heartbeat.expert_host().memory_budget_bytes();
    ++host_count;
    budget_bytes += bytes == 0 ? model_bytes : std::min(bytes, model_bytes);
  }
  return budget_bytes < host_count * model_bytes
             ? host_count * model_bytes / budget_bytes
             : 0;
}

}  // namespace

WorkerAutoscaler::WorkerAutoscaler(WorkerOptions options, uint64_t model_bytes)
    : options_(std::move(options)), model_bytes_(model_bytes) {}

void WorkerAutoscaler::Update(const Membership& membership,
                              const Placement& placement, bool is_leader,
                              TimePoint now) {
  avoided_workers_.Update(membership, now);
  demand_ = estimator_.Update(membership, avoided_workers_, now);
  if (!earliest_action_time_ || !demand_.is_load_known ||
      !IsAllDemandReported(membership)) {
    earliest_shrink_time_ = now + options_.stop_delay;
  }
  if (!earliest_action_time_ || !is_leader)
    earliest_action_time_ = now + kNodeConnectTime;
  const int min_memory_count =
      std::ceil(GetMemoryLoad(membership, model_bytes_)) + 1;
  const int needed_count =
      std::max(needed_policy_.Update(demand_.load, demand_.relative_error, now),
               min_memory_count);
  const int target_count =
      std::max({target_policy_.Update(demand_.forecast_load,
                                      demand_.relative_error, now),
                min_memory_count, options_.min_count});
  if (needed_count != status_.needed_worker_count() ||
      target_count != status_.target_worker_count()) {
    spdlog::info(
        "workers: needed={} target={} load={:.2f} requests_per_second={:.1f}",
        needed_count, target_count, demand_.load, demand_.requests_per_second);
  }

  WorkerObservations observations = ObserveWorkers(membership, placement);
  int fixed_count = 0;  // Workers outside the pool.
  has_only_workers_ = true;
  for (auto& [machine, worker] : observations) {
    worker.capacity = demand_.capacities[machine];
    worker.is_avoided = avoided_workers_.Contains(machine);
    has_only_workers_ &= worker.has_orchestrator == worker.has_expert_host;
    fixed_count += worker.is_usable() && !pool_.Contains(machine);
  }
  const bool may_act = now >= *earliest_action_time_;
  pool_.Observe(observations, may_act, now);
  if (may_act) {
    pool_.Resize(std::max(target_count - fixed_count, 0),
                 /*may_shrink=*/now >= earliest_shrink_time_, now);
  }

  status_.Clear();
  status_.set_offered_requests_per_second(demand_.requests_per_second);
  status_.set_worker_load(demand_.load);
  status_.set_needed_worker_count(needed_count);
  status_.set_target_worker_count(target_count);
  pool_.FillStatus(status_);
}

int WorkerAutoscaler::GetNeededHostCount(int busy_host_count) const {
  return has_only_workers_ || !options_.machines.empty()
             ? status_.needed_worker_count()
             : std::lround(std::min(
                   busy_host_count * demand_.offered_over_admitted, 1e6));
}

}  // namespace moeserve
