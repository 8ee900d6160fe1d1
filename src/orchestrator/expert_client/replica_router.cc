#include "orchestrator/expert_client/replica_router.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <tuple>
#include <utility>

#include "model/kernels/instruction_set.h"
#include "model/tensor_specs.h"
#include "orchestrator/expert_client/expert_client.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

// The controller may have prewarmed a replica since an older reply.
constexpr Duration kMaxResidencyAge = std::chrono::seconds(1);
// Fraction of a layer's weight above which a split saves too little time to pay
// for a second message.
constexpr double kMaxSplitShare = 0.7;
// Over a layer's fastest copy. Below it the table's weights hold, so that a
// host keeps few layers in its caches. Hosts on the orchestrator's cores differ
// more from one second to the next. See journal/design/latency-routing.md.
constexpr double kToleratedLatencyRatio = 1.02;
constexpr double kToleratedLocalLatencyRatio = 1.5;
// A host that is 10% above the tolerated latency keeps a tenth of its calls.
constexpr int kLatencyExponent = 24;
// A host's prefill latency is divided by the square of its relative decode
// latency, up to this factor, so that prefill leaves the hosts that decode
// uses.
constexpr double kMaxPrefillDiscount = 2;
// The CPU time of a message between machines. A batch of experts that are read
// faster than that is split only within a machine.
constexpr double kRemoteMessageSeconds = 200e-6;

// A stable sort of a few elements. std::stable_sort allocates.
template <typename Element, typename GetKey>
void SortInPlace(std::span<Element> elements, GetKey get_key) {
  for (auto next = elements.begin(); next != elements.end(); ++next) {
    std::rotate(std::ranges::upper_bound(elements.begin(), next, get_key(*next),
                                         {}, get_key),
                next, next + 1);
  }
}

bool IsUsable(const HostState& host, TimePoint now) {
  return host.IsResponsive() || now < host.connect_deadline;
}

}  // namespace

ReplicaRouter::ReplicaRouter(const ModelConfig& config,
                             const ExpertClientOptions& options)
    : expert_count_(config.expert_count),
      experts_per_token_(config.experts_per_token),
      expert_streaming_seconds_(GetExpertTensorByteSize(config) /
                                kNominalMemoryBytesPerSecond),
      options_(options),
      recent_experts_(config.layer_count) {}

void ReplicaRouter::UpdateTable(const wire::ClusterTable& table,
                                std::vector<HostState*> hosts) {
  table_ = table;
  hosts_ = std::move(hosts);
}

CallTargets ReplicaRouter::RouteBatch(int layer, ExpertMask experts,
                                      int row_count, Priority priority,
                                      TimePoint now) {
  recent_experts_[layer].RecordBatch(experts, now);
  const Candidates replicas = ListReplicas(layer, now, priority);
  CallTargets targets = AssignExperts(layer, experts, replicas, now);
  Candidates serving;
  for (const Candidate& replica : replicas) {
    if (replica.weight > 0 && replica.GetTier() == replicas[0].GetTier()) {
      serving.push_back(replica);
    }
  }
  if (serving.size() < 2) return targets;
  if (targets.size() == 1 && ShouldSplit(targets[0], row_count, serving)) {
    return SplitTarget(layer, targets[0], serving);
  }
  UpdateRowDeficits(layer, row_count, priority, serving);
  return targets;
}

CallTargets ReplicaRouter::RouteRetry(int layer, ExpertMask experts,
                                      TimePoint now) const {
  return AssignExperts(layer, experts, ListReplicas(layer, now), now);
}

CallTargets ReplicaRouter::AssignExperts(int layer, ExpertMask experts,
                                         const Candidates& replicas,
                                         TimePoint now) const {
  CallTargets targets;
  const auto assign = [&](const Candidates& candidates,
                          bool may_use_same_machine,
                          bool ignores_timeouts = false) {
    for (const Candidate& candidate : candidates) {
      ExpertMask assigned = candidate.experts & experts;
      if (!ignores_timeouts)
        assigned &= candidate.host->GetAvailableExperts(layer);
      if (assigned == 0 ||
          (candidate.host->is_same_machine && !may_use_same_machine))
        continue;
      experts &= ~assigned;
      // No row waits on a load while its expert is warm on another host.
      const ExpertMask cold =
          assigned & ~candidate.host->residency[layer].warm_experts;
      const bool has_warm_copy =
          cold != 0 &&
          (cold & GetWarmExpertsOnOtherHosts(layer, candidate.host)) != 0;
      targets.push_back({candidate.host, assigned,
                         has_warm_copy ? ColdPolicy::kLoadAndRefuse
                                       : ColdPolicy::kLoadAndWait});
    }
  };
  assign(replicas,
         /*may_use_same_machine=*/!table_.avoids_same_machine_calls());
  if (experts == 0) return targets;
  const Candidates fallbacks = ListFallbacks(layer, now);
  assign(fallbacks, /*may_use_same_machine=*/false);
  assign(replicas, /*may_use_same_machine=*/true);
  assign(fallbacks, /*may_use_same_machine=*/true);
  assign(replicas, /*may_use_same_machine=*/true, /*ignores_timeouts=*/true);
  assign(fallbacks, /*may_use_same_machine=*/true, /*ignores_timeouts=*/true);
  return targets;
}

CallTargets ReplicaRouter::RouteColdRows(int layer, ExpertMask experts,
                                         TimePoint now) const {
  Candidates candidates = ListReplicas(layer, now);
  std::ranges::copy(ListFallbacks(layer, now), std::back_inserter(candidates));
  CallTargets targets;
  ExpertMask cold = experts;
  for (const Candidate& candidate : candidates) {
    const ExpertMask warm = experts &
                            candidate.host->residency[layer].warm_experts &
                            candidate.host->GetAvailableExperts(layer);
    if (warm == 0 || IsAvoided(*candidate.host)) continue;
    targets.push_back({candidate.host, warm, ColdPolicy::kRefuse});
    cold &= ~warm;
  }
  for (const CallTarget& target : RouteRetry(layer, cold, now)) {
    targets.push_back(
        {target.host,
         target.experts | target.host->residency[layer].warm_experts});
  }
  return targets;
}

CallTargets ReplicaRouter::RouteHedge(
    int layer, std::span<const HostState* const> tried_hosts,
    TimePoint now) const {
  Candidates candidates = ListReplicas(layer, now);
  const bool may_use_same_machine =
      !table_.avoids_same_machine_calls() &&
      (candidates.empty() || candidates[0].host->is_same_machine);
  if (!options_.enable_load_awareness) {
    std::ranges::copy(ListFallbacks(layer, now),
                      std::back_inserter(candidates));
  }
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
    const HostState* host = candidate.host;
    return std::tuple(
        std::ranges::count(tried_hosts, host), candidate.is_stalled,
        std::ranges::count(tried_hosts, host->machine, &HostState::machine));
  });
  CallTargets targets;
  for (const auto& [host, experts, weight, is_stalled, slowdown,
                    kept_fraction] : candidates) {
    if (host == tried_hosts.back() || !host->IsResponsive() ||
        (host->is_same_machine && !may_use_same_machine)) {
      continue;
    }
    if (!options_.enable_load_awareness) {
      targets.push_back({host, experts});
      continue;
    }
    const LayerResidency& residency = host->residency[layer];
    const ExpertMask warm = now - residency.reply_time < kMaxResidencyAge
                                ? residency.warm_experts
                                : kAllExperts;
    targets.push_back({host, experts & warm, ColdPolicy::kRefuse});
  }
  return targets;
}

std::optional<CallTarget> ReplicaRouter::RouteLoadProbe(
    int layer, ExpertMask experts, const HostState& slow_host,
    TimePoint now) const {
  Candidates candidates = ListReplicas(layer, now);
  std::ranges::copy(ListFallbacks(layer, now), std::back_inserter(candidates));
  SortInPlace(std::span(candidates), [this](const Candidate& candidate) {
    return IsAvoided(*candidate.host);
  });
  for (const Candidate& candidate : candidates) {
    HostState* host = candidate.host;
    const ExpertMask available =
        experts & candidate.experts & host->GetAvailableExperts(layer);
    if (host == &slow_host || !host->IsResponsive() || available == 0) continue;
    const ExpertMask cold = available & ~host->residency[layer].warm_experts;
    return CallTarget{
        host, MakeExpertMask(GetFirstExpert(cold != 0 ? cold : available))};
  }
  return std::nullopt;
}

bool ReplicaRouter::IsMostOfLayer(ExpertMask experts) const {
  return 2 * CountExperts(experts) > expert_count_;
}

CallTargets ReplicaRouter::RoutePrefetch(int layer, ExpertMask waiting_experts,
                                         TimePoint now) const {
  const ExpertMask likely = IsMostOfLayer(ExpandToBlocks(
                                waiting_experts, block_size(), expert_count_))
                                ? MakeLayerMask(expert_count_)
                                : recent_experts_[layer].GetExperts();
  CallTargets targets;
  ExpertMask remaining = likely;
  for (const auto& [host, experts, weight, is_stalled, slowdown,
                    kept_fraction] : ListReplicas(layer, now)) {
    if (weight == 0 || (experts & likely) == 0) continue;
    targets.push_back({host, experts & likely});
    remaining &= ~(experts & host->GetAvailableExperts(layer));
  }
  std::ranges::copy(RouteRetry(layer, remaining, now),
                    std::back_inserter(targets));
  return targets;
}

ReplicaRouter::Candidates ReplicaRouter::ListReplicas(int layer, TimePoint now,
                                                      Priority priority) const {
  Candidates replicas;
  if (layer >= table_.layers_size()) return replicas;
  for (const wire::Replica& replica : table_.layers(layer).replicas()) {
    HostState* host = hosts_[replica.member_index()];
    if (!IsUsable(*host, now)) continue;
    // Rows wait for a first connection only if there is no warm copy.
    const bool is_bypassed =
        !host->is_connected &&
        (GetExperts(replica) & GetWarmExpertsOnOtherHosts(layer, host)) != 0;
    replicas.push_back(
        {.host = host,
         .experts = GetExperts(replica) &
                    ~host->residency[layer].GetFailedExperts(now),
         .weight = replica.weight(),
         .is_stalled =
             is_bypassed || host->timed_out_call_count > 0 ||
             (options_.enable_latency_routing && host->liveness.IsStalled())});
  }
  if (replicas.empty()) return replicas;
  SortInPlace(std::span(replicas), std::mem_fn(&Candidate::GetTier));
  const std::span preferred = std::span(replicas).first(
      std::ranges::count(replicas, replicas[0].GetTier(), &Candidate::GetTier));
  if (options_.enable_latency_routing)
    PredictSlowdowns(preferred, priority, now);
  ShiftWeightToFastHosts(preferred);
  SortInPlace(preferred, [&](const Candidate& replica) {
    const bool is_unused = replica.weight == 0;
    return std::pair(is_unused,
                     is_unused ? replica.slowdown
                               : -replica.host->row_deficits[layer][priority]);
  });
  return replicas;
}

void ReplicaRouter::PredictSlowdowns(std::span<Candidate> replicas,
                                     Priority priority, TimePoint now) {
  for (Candidate& replica : replicas)
    replica.slowdown = replica.host->slowdowns.urgent.PredictRatio(now);
  if (priority == Priority::kBackground) {
    const double lowest =
        std::ranges::min(replicas, {}, &Candidate::slowdown).slowdown;
    for (Candidate& replica : replicas) {
      const double discount =
          replica.host->is_local
              ? 1
              : std::min(std::pow(replica.slowdown / lowest, 2),
                         kMaxPrefillDiscount);
      replica.slowdown =
          replica.host->slowdowns[priority].PredictRatio(now) / discount;
    }
  }
  const double tolerated_slowdown =
      (replicas[0].host->is_local ? kToleratedLocalLatencyRatio
                                  : kToleratedLatencyRatio) *
      std::ranges::min(replicas, {}, &Candidate::slowdown).slowdown;
  for (Candidate& replica : replicas) {
    replica.kept_fraction = std::pow(
        std::min(tolerated_slowdown / replica.slowdown, 1.0), kLatencyExponent);
  }
}

// The shift is gradual, so that orchestrators do not all move to one host.
void ReplicaRouter::ShiftWeightToFastHosts(std::span<Candidate> replicas) {
  // Spares come last, so only spares are left.
  if (replicas[0].weight == 0) replicas[0].weight = 1;
  double shifted_weight = 0;
  double fraction_sum = 0;
  for (const Candidate& replica : replicas) {
    shifted_weight += (1 - replica.kept_fraction) * replica.weight;
    fraction_sum += replica.kept_fraction;
  }
  for (Candidate& replica : replicas) {
    replica.weight = replica.kept_fraction *
                     (replica.weight + shifted_weight / fraction_sum);
  }
}

ReplicaRouter::Candidates ReplicaRouter::ListFallbacks(int layer,
                                                       TimePoint now) const {
  Candidates fallbacks;
  if (layer >= table_.layers_size()) return fallbacks;
  std::vector<int> member_indices = GetFallbackHosts(table_, layer);
  // A host with a replica of some blocks can serve the layer's others too.
  for (const wire::Replica& replica : table_.layers(layer).replicas()) {
    if (!IsSubset(MakeLayerMask(expert_count_), GetExperts(replica))) {
      member_indices.push_back(replica.member_index());
    }
  }
  for (const int member_index : member_indices) {
    HostState* host = hosts_[member_index];
    if (!IsUsable(*host, now)) continue;
    fallbacks.push_back(
        {host, ~host->residency[layer].GetFailedExperts(now), 0});
  }
  std::ranges::stable_sort(fallbacks, {}, [](const Candidate& fallback) {
    return fallback.host->is_same_machine;
  });
  return fallbacks;
}

// Weighted round robin, counted in rows. A replica competes with those that
// hold all of its experts, so a replica of hot blocks gets its share of those.
// A decode row costs several prefill rows, so each priority has its own count.
void ReplicaRouter::UpdateRowDeficits(int layer, int row_count,
                                      Priority priority,
                                      const Candidates& serving) {
  for (const Candidate& replica : serving) {
    double total_weight = 0;
    const HostState* chosen_host = nullptr;
    for (const Candidate& competitor : serving) {
      if (!IsSubset(replica.experts, competitor.experts)) continue;
      total_weight += competitor.weight;
      if (chosen_host == nullptr) chosen_host = competitor.host;
    }
    const double share = replica.weight / total_weight;
    double& deficit = replica.host->row_deficits[layer][priority];
    deficit = std::clamp<double>(
        deficit + row_count * (share - (chosen_host == replica.host)),
        -kMaxExpertBatchRowCount, kMaxExpertBatchRowCount);
  }
}

// A split costs a message per replica and bytes per row. It does not pay if the
// rows cost more than the weights, or if one replica would keep most experts.
bool ReplicaRouter::ShouldSplit(const CallTarget& target, int row_count,
                                const Candidates& serving) const {
  if (serving[0].host != target.host ||
      (!target.host->is_local &&
       expert_streaming_seconds_ < kRemoteMessageSeconds))
    return false;
  double total_weight = 0;
  double max_weight = 0;
  for (const Candidate& replica : serving) {
    total_weight += replica.weight;
    max_weight = std::max(max_weight, replica.weight);
  }
  const int expert_count = CountExperts(target.experts);
  return max_weight <= kMaxSplitShare * total_weight &&
         row_count * experts_per_token_ <
             kWeightStreamingRowCount * expert_count &&
         expert_count * expert_streaming_seconds_ / target.host->thread_count >
             ToSeconds(options_.split_threshold);
}

// Gives each expert to a replica on which it is warm, in proportion to their
// weights. Steps of the golden ratio divide each batch evenly, and do not tie
// an expert, which may be a hot one, to a replica.
CallTargets ReplicaRouter::SplitTarget(int layer, const CallTarget& target,
                                       const Candidates& serving) {
  CallTargets targets;
  targets.reserve(serving.size());
  for (const Candidate& replica : serving) {
    targets.push_back({replica.host, 0, ColdPolicy::kLoadAndRefuse});
  }
  ForEachExpert(target.experts, [&](int expert) {
    const ExpertMask mask = MakeExpertMask(expert);
    const auto get_weight = [&](const Candidate& replica) {
      const bool is_eligible =
          replica.host == target.host ||
          (replica.experts & replica.host->residency[layer].warm_experts &
           mask) != 0;
      return is_eligible ? replica.weight : 0;
    };
    double total_weight = 0;
    for (const Candidate& replica : serving)
      total_weight += get_weight(replica);
    split_phase_ = std::fmod(split_phase_ + std::numbers::phi, 1);
    double position = split_phase_ * total_weight;
    size_t index = 0;
    while (index + 1 < serving.size() &&
           (position -= get_weight(serving[index])) >= 0)
      ++index;
    targets[index].experts |= mask;
  });
  for (CallTarget& part : targets) {
    if (part.host == target.host) part.cold_policy = target.cold_policy;
  }
  targets.erase(
      std::remove_if(targets.begin(), targets.end(),
                     [](const CallTarget& part) { return part.experts == 0; }),
      targets.end());
  return targets;
}

ExpertMask ReplicaRouter::GetWarmExpertsOnOtherHosts(
    int layer, const HostState* excluded) const {
  ExpertMask warm = 0;
  for (const HostState* host : hosts_) {
    if (host == nullptr || host == excluded || !host->IsResponsive() ||
        IsAvoided(*host))
      continue;
    warm |=
        host->residency[layer].warm_experts & host->GetAvailableExperts(layer);
  }
  return warm;
}

}  // namespace moeserve
