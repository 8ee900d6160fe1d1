#include "controller/placement_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/load_sampling.h"
#include "controller/placement/host_selection.h"
#include "controller/placement/placement_planner.h"

namespace moeserve {
namespace {

constexpr Duration kPlanInterval = std::chrono::seconds(1);
// A new leader observes the load for this long before it optimizes.
constexpr Duration kObservationTime = std::chrono::seconds(10);
// The time for orchestrators to report that they reach an unreachable host.
constexpr Duration kConfirmationTime = std::chrono::milliseconds(750);

void LogNewReplicas(const PlacementProblem& problem, const Placement& current,
                    const Placement& target) {
  int new_count = 0;
  for (size_t layer = 0; layer < target.size(); ++layer) {
    for (const Replica& replica : target[layer]) {
      new_count += FindReplica(current[layer], replica.host) == nullptr;
    }
  }
  if (new_count == 0) return;
  const auto [slowest, fastest] =
      std::ranges::minmax_element(problem.hosts, {}, &PlacementHost::speed);
  spdlog::info(
      "planned {} new replicas: hosts={} under_load={} spares={} "
      "speeds={:.2f}..{:.2f}",
      new_count, problem.hosts.size(), problem.may_replicate,
      problem.needs_spares, slowest->speed, fastest->speed);
}

}  // namespace

PlacementManager::PlacementManager(const PlacementOptions& options,
                                   const Membership& membership,
                                   const ExpertTracker& tracker)
    : options_(options),
      membership_(membership),
      tracker_(tracker),
      autoscaler_(options.autoscaler, options.layout.layer_count),
      rollout_(options.layout, tracker) {}

void PlacementManager::UpdateScaling(TimePoint now) {
  LoadSample sample = SampleLoad(options_.layout, membership_, tracker_, now);
  sample.lowest_host_speed = host_speeds_.GetLowestSpeed();
  has_calls_ = sample.has_calls;
  scaling_ = autoscaler_.Update(sample, now);
  rollout_.set_releases_early(autoscaler_.ShouldReleaseEarly(sample, now));
  // Orchestrators then follow the hosts' speeds faster than a plan can.
  const bool has_all_choices =
      scaling_.needs_latency_choices &&
      std::ranges::all_of(placement(), [](const LayerReplicas& replicas) {
        return std::ssize(replicas) >= kLatencyChoiceCount;
      });
  if (!scaling_.may_replicate || has_all_choices ||
      !options_.should_measure_host_speed) {
    host_speeds_.Clear();
  } else {
    host_speeds_.Update(SampleHostThroughputs(membership_), now);
  }
}

Rollout::Directives PlacementManager::UpdatePlacement(TimePoint now) {
  const HostSets hosts = ClassifyHosts(now);
  if (ShouldPlan(hosts, now)) {
    const PlacementProblem problem = MakeProblem(hosts);
    const Placement target = PlanPlacement(problem, rollout_.target());
    LogNewReplicas(problem, rollout_.target(), target);
    rollout_.SetTarget(target, now, /*is_urgent=*/NeedsRepair(hosts) ||
                                        (rollout_.is_in_progress() &&
                                         (rollout_.is_urgent() ||
                                          hosts.eligible != planned_hosts_)));
    next_plan_time_ = now + kPlanInterval;
    planned_scaling_ = scaling_;
    planned_hosts_ = hosts.eligible;
  }
  return rollout_.Advance(hosts.live, now);
}

void PlacementManager::Adopt(const Placement& placement, TimePoint now) {
  rollout_.Adopt(placement, now);
  ScalingDecision implied;
  absl::flat_hash_set<std::string> serving_hosts;
  for (const LayerReplicas& replicas : placement) {
    ExpertMask served_experts = 0;
    for (const Replica& replica : replicas) {
      implied.needs_spares |= replica.is_spare();
      if (replica.is_spare()) continue;
      implied.may_replicate |= (served_experts & replica.experts) != 0;
      served_experts |= replica.experts;
      serving_hosts.insert(replica.host);
    }
  }
  if (serving_hosts.empty()) return;
  implied.active_host_count = serving_hosts.size();
  autoscaler_.Adopt(implied, now);
  adoption_deadline_ = now + kObservationTime;
}

PlacementManager::HostSets PlacementManager::ClassifyHosts(
    TimePoint now) const {
  absl::flat_hash_set<std::string> confirmed_hosts;
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_ORCHESTRATOR)) continue;
    const auto& addresses = node.heartbeat.orchestrator().reachable_hosts();
    confirmed_hosts.insert(addresses.begin(), addresses.end());
  }
  HostSets hosts;
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.HasRole(wire::ROLE_EXPERT_HOST)) continue;
    if (!node.is_connected) {
      if (now >= node.unreachable_time + kConfirmationTime &&
          !confirmed_hosts.contains(address)) {
        continue;
      }
      hosts.has_unobserved_host = true;
    }
    hosts.live.insert(address);
    if (node.member.state() != wire::MEMBER_STATE_DRAINING) {
      hosts.eligible.insert(address);
    }
  }
  return hosts;
}

bool PlacementManager::NeedsRepair(const HostSets& hosts) const {
  for (const LayerReplicas& replicas : rollout_.target()) {
    if (replicas.empty()) return true;
    for (const Replica& replica : replicas) {
      if (!hosts.eligible.contains(replica.host)) return true;
    }
  }
  return false;
}

bool PlacementManager::ShouldPlan(const HostSets& hosts, TimePoint now) const {
  if (hosts.eligible.empty()) return false;
  if (NeedsRepair(hosts)) return true;
  if (hosts.has_unobserved_host || now < adoption_deadline_) return false;
  // Replicas that are still loading count as capacity. But a plan is obsolete
  // if the load needs more hosts, or if hosts connect one by one at a restart.
  if (rollout_.is_in_progress()) {
    return std::min<int>(scaling_.active_host_count, hosts.eligible.size()) >
               planned_scaling_.active_host_count ||
           (hosts.eligible != planned_hosts_ && now < next_plan_time_);
  }
  // A block that is prewarmed in a pause may expire before its next call, and
  // would then be loaded twice.
  if (!has_calls_ && tracker_.HasResidentExperts()) return false;
  return scaling_ != planned_scaling_ || hosts.eligible != planned_hosts_ ||
         (scaling_.may_replicate && now >= next_plan_time_);
}

PlacementProblem PlacementManager::MakeProblem(const HostSets& hosts) const {
  auto orchestrators = SampleOrchestrators(membership_);
  std::vector<PlacementHost> candidates;
  for (const auto& [address, node] : membership_.nodes()) {
    if (!hosts.eligible.contains(address)) continue;
    PlacementHost& host = candidates.emplace_back(
        PlacementHost{address, node.member.machine(),
                      std::max(node.member.thread_count(), 1)});
    host.speed = host_speeds_.GetSpeed(address);
    host.same_machine_call_fraction = orchestrators[host.machine].call_fraction;
    if (const uint64_t budget =
            node.heartbeat.expert_host().memory_budget_bytes()) {
      host.memory_budget_bytes = std::min(budget, kNoMemoryLimit);
    }
    if (const ExpertTracker::Host* state = tracker_.FindHost(address)) {
      for (const ExpertTracker::HostLayer& layer : state->layers) {
        host.resident_experts.push_back(layer.resident | layer.loading);
      }
    }
  }
  const int replica_count =
      scaling_.may_replicate ? options_.min_replica_count : 1;
  const int host_count =
      options_.replication == Replication::kNone
          ? candidates.size()
          : std::max(scaling_.active_host_count, replica_count);
  const int copy_count = std::max(scaling_.needs_spares ? 2 : 1, replica_count);
  return {
      .layout = options_.layout,
      .hosts = SelectHosts(std::move(candidates), rollout_.target(), host_count,
                           copy_count * options_.layout.GetModelBytes()),
      .expert_loads = tracker_.EstimateExpertLoads(),
      .replication = options_.replication,
      .may_replicate = scaling_.may_replicate,
      .min_replica_count = options_.min_replica_count,
      .needs_spares = scaling_.needs_spares,
      .needs_latency_choices = scaling_.needs_latency_choices};
}

}  // namespace moeserve
