#include "orchestrator/expert_client/replica_router.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <tuple>
#include <utility>

#include "model/kernels/instruction_set.h"
#include "model/tensor_specs.h"
#include "protocol/cluster/cluster_table.h"

namespace moeserve {
namespace {

// The controller may have prewarmed a replica since an older reply.
constexpr Duration kMaxResidencyAge = std::chrono::seconds(1);
// Smaller differences between hosts are noise, or the controller's to correct.
constexpr double kToleratedLatencyRatio = 1.5;
constexpr int kOutstandingCallRowCount = 64;
constexpr double kMaxSplitShare = 0.7;
constexpr double kMaxRowDeficit = 8192;

bool IsUsable(const HostState& host, TimePoint now) {
  return host.IsResponsive() || now < host.connect_deadline;
}

}  // namespace

ReplicaRouter::ReplicaRouter(const ModelConfig& config,
                             const ExpertClientOptions& options)
    : expert_count_(config.expert_count),
      expert_streaming_seconds_(GetExpertTensorByteSize(config) /
                                kNominalMemoryBytesPerSecond),
      options_(options),
      activity_(config.layer_count) {}

void ReplicaRouter::UpdateTable(const wire::ClusterTable& table,
                                std::vector<HostState*> hosts) {
  table_ = table;
  hosts_ = std::move(hosts);
}

std::vector<CallTarget> ReplicaRouter::RouteBatch(int layer, ExpertMask experts,
                                                  int row_count,
                                                  Priority priority,
                                                  TimePoint now) {
  LayerActivity& activity = activity_[layer];
  const TimePoint period_start_time = activity.period_start_time();
  activity.RecordBatch(row_count, experts, priority, now);
  if (activity.period_start_time() != period_start_time) {
    for (HostState* host : hosts_) {
      if (host != nullptr) host->called_blocks[layer] = 0;
    }
  }
  const std::vector<Candidate> replicas = ListReplicas(layer, now, priority);
  std::vector<CallTarget> targets =
      AssignExperts(layer, experts, replicas, now);
  if (replicas.size() > 1) {
    std::vector<Candidate> serving = replicas;
    std::erase_if(serving, [&](const Candidate& replica) {
      return replica.weight == 0 || IsDegraded(*replica.host, now);
    });
    if (targets.size() == 1 && ShouldSplit(targets[0], row_count, serving)) {
      targets = SplitTarget(layer, targets[0], serving);
    } else {
      UpdateRowDeficits(layer, row_count, priority, serving);
    }
    // A second message delays a batch, so decoding pays only without prefill.
    if (options_.enable_keep_warm &&
        activity.GetRowRate() >= options_.keep_warm_rate &&
        (priority == Priority::kBackground ||
         !activity.HasBackgroundBatches())) {
      AddKeepWarmTarget(layer, replicas, targets, now);
    }
  }
  for (const CallTarget& target : targets) {
    target.host->called_blocks[layer] |=
        ExpandToBlocks(target.experts, block_size(), expert_count_);
  }
  return targets;
}

std::vector<CallTarget> ReplicaRouter::RouteRetry(int layer, ExpertMask experts,
                                                  TimePoint now) const {
  return AssignExperts(layer, experts, ListReplicas(layer, now), now);
}

std::vector<CallTarget> ReplicaRouter::AssignExperts(
    int layer, ExpertMask experts, const std::vector<Candidate>& replicas,
    TimePoint now) const {
  std::vector<CallTarget> targets;
  const auto assign = [&](const std::vector<Candidate>& candidates) {
    for (const Candidate& candidate : candidates) {
      const ExpertMask assigned = candidate.experts & experts;
      if (assigned == 0) continue;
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
  assign(replicas);
  if (experts != 0) assign(ListFallbacks(layer, now));
  return targets;
}

std::vector<CallTarget> ReplicaRouter::RouteColdRows(int layer,
                                                     ExpertMask experts,
                                                     TimePoint now) const {
  std::vector<Candidate> candidates = ListReplicas(layer, now);
  std::ranges::copy(ListFallbacks(layer, now), std::back_inserter(candidates));
  std::vector<CallTarget> targets;
  ExpertMask cold = experts;
  for (const Candidate& candidate : candidates) {
    const ExpertMask warm =
        experts & candidate.host->residency[layer].warm_experts;
    if (warm == 0) continue;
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

std::vector<CallTarget> ReplicaRouter::RouteHedge(
    int layer, std::span<const HostState* const> tried_hosts,
    TimePoint now) const {
  std::vector<Candidate> candidates = ListReplicas(layer, now);
  if (!options_.enable_load_awareness) {
    std::ranges::copy(ListFallbacks(layer, now),
                      std::back_inserter(candidates));
  }
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
    const HostState* host = candidate.host;
    return std::tuple(
        std::ranges::count(tried_hosts, host), IsDegraded(*host, now),
        std::ranges::count(tried_hosts, host->machine, &HostState::machine));
  });
  std::vector<CallTarget> targets;
  for (const auto& [host, experts, weight] : candidates) {
    if (host == tried_hosts.back() || !host->IsResponsive()) continue;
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

bool ReplicaRouter::IsMostOfLayer(ExpertMask experts) const {
  return 2 * std::popcount(experts) > expert_count_;
}

std::vector<CallTarget> ReplicaRouter::RoutePrefetch(int layer,
                                                     ExpertMask waiting_experts,
                                                     TimePoint now) const {
  const ExpertMask likely = IsMostOfLayer(ExpandToBlocks(
                                waiting_experts, block_size(), expert_count_))
                                ? MakeLayerMask(expert_count_)
                                : activity_[layer].GetRecentExperts();
  std::vector<CallTarget> targets;
  ExpertMask remaining = likely;
  for (const auto& [host, experts, weight] : ListReplicas(layer, now)) {
    if (weight == 0 || (experts & likely) == 0) continue;
    targets.push_back({host, experts & likely});
    remaining &= ~experts;
  }
  std::ranges::copy(RouteRetry(layer, remaining, now),
                    std::back_inserter(targets));
  return targets;
}

std::vector<ReplicaRouter::Candidate> ReplicaRouter::ListReplicas(
    int layer, TimePoint now, Priority priority) const {
  std::vector<Candidate> replicas;
  if (layer >= table_.layers_size()) return replicas;
  for (const wire::Replica& replica : table_.layers(layer).replicas()) {
    HostState* host = hosts_[replica.member_index()];
    if (!IsUsable(*host, now)) continue;
    replicas.push_back(
        {host,
         replica.experts() & ~host->residency[layer].GetFailedExperts(now),
         replica.weight()});
  }
  // Outstanding calls change the order, but not the long-run shares.
  const int call_penalty =
      options_.enable_load_balancing ? kOutstandingCallRowCount : 0;
  std::ranges::stable_sort(replicas, {}, [&](const Candidate& replica) {
    const HostState& host = *replica.host;
    const bool is_spare = replica.weight == 0;
    return std::tuple(IsDegraded(host, now), is_spare,
                      is_spare ? 0
                               : call_penalty * host.outstanding_call_count -
                                     host.row_deficits[layer][priority]);
  });
  return replicas;
}

std::vector<ReplicaRouter::Candidate> ReplicaRouter::ListFallbacks(
    int layer, TimePoint now) const {
  std::vector<Candidate> fallbacks;
  if (layer >= table_.layers_size()) return fallbacks;
  std::vector<int> member_indices = GetFallbackHosts(table_, layer);
  // A host with a replica of some blocks can serve the layer's others too.
  for (const wire::Replica& replica : table_.layers(layer).replicas()) {
    if (!IsSubset(MakeLayerMask(expert_count_), replica.experts())) {
      member_indices.push_back(replica.member_index());
    }
  }
  for (const int member_index : member_indices) {
    HostState* host = hosts_[member_index];
    if (!IsUsable(*host, now)) continue;
    fallbacks.push_back(
        {host, ~host->residency[layer].GetFailedExperts(now), 0});
  }
  return fallbacks;
}

bool ReplicaRouter::IsDegraded(const HostState& host, TimePoint now) const {
  return options_.enable_ejection &&
         (host.liveness.IsStalled() || host.score.IsEjected(now));
}

double ReplicaRouter::GetEffectiveWeight(const Candidate& replica) const {
  if (!options_.enable_load_balancing) return replica.weight;
  const double ratio = replica.host->score.GetLatencyRatio().value_or(1);
  return replica.weight / std::max(1.0, ratio / kToleratedLatencyRatio);
}

// Weighted round robin, counted in rows. A replica competes with those that
// hold all of its experts, so a replica of hot blocks gets its share of those.
// A decode row costs several prefill rows, so each priority has its own count.
void ReplicaRouter::UpdateRowDeficits(int layer, int row_count,
                                      Priority priority,
                                      const std::vector<Candidate>& serving) {
  for (const Candidate& replica : serving) {
    double total_weight = 0;
    const HostState* chosen_host = nullptr;
    for (const Candidate& competitor : serving) {
      if (!IsSubset(replica.experts, competitor.experts)) continue;
      total_weight += GetEffectiveWeight(competitor);
      if (chosen_host == nullptr) chosen_host = competitor.host;
    }
    const double share = GetEffectiveWeight(replica) / total_weight;
    double& deficit = replica.host->row_deficits[layer][priority];
    deficit = std::clamp(
        deficit + row_count * (share - (chosen_host == replica.host)),
        -kMaxRowDeficit, kMaxRowDeficit);
  }
}

// A split costs a message per replica and bytes per row. It does not pay if the
// rows cost more than the weights, or if one replica would keep most experts.
bool ReplicaRouter::ShouldSplit(const CallTarget& target, int row_count,
                                const std::vector<Candidate>& serving) const {
  if (serving.empty() || serving[0].host != target.host) return false;
  double total_weight = 0;
  float max_weight = 0;
  for (const Candidate& replica : serving) {
    total_weight += replica.weight;
    max_weight = std::max(max_weight, replica.weight);
  }
  const int expert_count = std::popcount(target.experts);
  return options_.enable_splitting &&
         max_weight <= kMaxSplitShare * total_weight &&
         row_count * kExpertsPerToken <
             kWeightStreamingRowCount * expert_count &&
         expert_count * expert_streaming_seconds_ / target.host->thread_count >
             ToSeconds(options_.split_threshold);
}

// Gives each expert to a replica on which it is warm, in proportion to their
// weights. Steps of the golden ratio divide each batch evenly, and do not tie
// an expert, which may be a hot one, to a replica.
std::vector<CallTarget> ReplicaRouter::SplitTarget(
    int layer, const CallTarget& target,
    const std::vector<Candidate>& serving) {
  std::vector<CallTarget> targets;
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
      return is_eligible ? GetEffectiveWeight(replica) : 0;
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
  std::erase_if(targets,
                [](const CallTarget& part) { return part.experts == 0; });
  return targets;
}

ExpertMask ReplicaRouter::GetWarmExpertsOnOtherHosts(
    int layer, const HostState* excluded) const {
  ExpertMask warm = 0;
  for (const HostState* host : hosts_) {
    if (host == nullptr || host == excluded || !host->IsResponsive()) continue;
    warm |= host->residency[layer].warm_experts;
  }
  return warm;
}

// Moves warm experts to one replica that has had no call for their blocks in
// this period. A replica that has gone cold reloads and refuses, so the rows
// lose a round trip but never wait on the load.
void ReplicaRouter::AddKeepWarmTarget(int layer,
                                      const std::vector<Candidate>& replicas,
                                      std::vector<CallTarget>& targets,
                                      TimePoint now) const {
  double total_weight = 0;
  for (const Candidate& replica : replicas) total_weight += replica.weight;
  for (const auto& [host, experts, weight] : replicas) {
    const bool has_enough_calls =
        weight > 0 && weight * activity_[layer].GetRowRate() >=
                          total_weight * options_.keep_warm_rate;
    if (has_enough_calls || !host->IsResponsive() || IsDegraded(*host, now))
      continue;
    ExpertMask moved = 0;
    for (CallTarget& owner : targets) {
      if (owner.host == host) continue;
      const ExpertMask uncalled = owner.experts & experts &
                                  owner.host->residency[layer].warm_experts &
                                  ~host->called_blocks[layer];
      owner.experts &= ~uncalled;
      moved |= uncalled;
    }
    if (moved == 0) continue;
    std::erase_if(targets,
                  [](const CallTarget& target) { return target.experts == 0; });
    targets.push_back({host, moved, ColdPolicy::kLoadAndRefuse});
    return;
  }
}

}  // namespace moeserve
