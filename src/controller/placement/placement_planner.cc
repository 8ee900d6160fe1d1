#include "controller/placement/placement_planner.h"

#include <algorithm>
#include <functional>

#include "absl/container/flat_hash_map.h"
#include "controller/placement/hot_blocks.h"
#include "controller/placement/layer_assignment.h"
#include "controller/placement/spare_assignment.h"

namespace moeserve {
namespace {

constexpr double kMaxImbalance = 1.08;
constexpr double kMinImbalanceGain = 0.03;
// Changing only weights loads nothing, so it needs a smaller gain.
constexpr double kMinReweightingGain = 0.02;
constexpr int kReweightingRoundCount = 30;
// Keeps enough calls on a replica to keep it warm and to measure its host.
constexpr double kMinWeightFraction = 0.02;
constexpr double kMinMemoryGain = 0.15;

// The load and memory that a placement puts on each host of a problem.
class HostUsage {
 public:
  struct Entry {
    int64_t GetFreeBytes() const {
      return static_cast<int64_t>(host->memory_budget_bytes) - used_bytes;
    }

    const PlacementHost* host;
    double load = 0;
    int64_t used_bytes = 0;
  };

  HostUsage(const PlacementProblem& problem, const Placement& placement) {
    for (const PlacementHost& host : problem.hosts) {
      indices_[host.address] = entries_.size();
      entries_.push_back({&host});
    }
    for (size_t layer = 0; layer < placement.size(); ++layer) {
      const std::vector<double> loads =
          ComputeReplicaLoads(placement[layer], problem.expert_loads[layer]);
      RedirectSameMachineLoad(placement[layer], loads);
      for (size_t index = 0; index < loads.size(); ++index) {
        const Replica& replica = placement[layer][index];
        Entry* entry = Find(replica.host);
        if (entry == nullptr || replica.is_spare()) continue;
        entry->load += loads[index];
        entry->used_bytes += problem.layout.GetByteCount(replica.experts);
      }
    }
  }

  Entry* Find(const std::string& address) {
    const auto index = indices_.find(address);
    return index == indices_.end() ? nullptr : &entries_[index->second];
  }

  std::vector<Entry>& entries() { return entries_; }

 private:
  // Mirrors ReplicaRouter: calls from a replica's own machine go to the serving
  // replicas on other machines, or else to the first spare on another machine.
  void RedirectSameMachineLoad(const LayerReplicas& replicas,
                               const std::vector<double>& loads) {
    std::vector<Entry*> hosts;
    hosts.reserve(replicas.size());
    for (const Replica& replica : replicas) hosts.push_back(Find(replica.host));
    std::vector<double> shares(hosts.size());
    for (size_t source = 0; source < hosts.size(); ++source) {
      if (hosts[source] == nullptr) continue;
      const PlacementHost& host = *hosts[source]->host;
      const double redirected_load =
          loads[source] * host.same_machine_call_fraction;
      if (redirected_load == 0) continue;
      double total_share = 0;
      for (size_t target = 0; target < hosts.size(); ++target) {
        const bool is_eligible = hosts[target] != nullptr &&
                                 hosts[target]->host->machine != host.machine;
        const bool is_first_spare =
            replicas[target].is_spare() && total_share == 0;
        shares[target] = !is_eligible ? 0 : is_first_spare ? 1 : loads[target];
        total_share += shares[target];
      }
      if (total_share == 0) continue;
      hosts[source]->load -= redirected_load;
      for (size_t target = 0; target < hosts.size(); ++target) {
        if (shares[target] == 0) continue;
        hosts[target]->load += redirected_load * shares[target] / total_share;
      }
    }
  }

  std::vector<Entry> entries_;
  absl::flat_hash_map<std::string, size_t> indices_;
};

// Moves the coldest blocks of hosts that exceed their memory budget to hosts
// with free memory, as replicas of their own.
void SpillColdBlocks(const PlacementProblem& problem, Placement& placement) {
  HostUsage usage(problem, placement);
  for (size_t layer = 0; layer < placement.size(); ++layer) {
    LayerReplicas& replicas = placement[layer];
    HostUsage::Entry& source = *usage.Find(replicas[0].host);
    if (replicas.size() > 1 || source.GetFreeBytes() >= 0) continue;
    std::vector<ExpertMask> blocks =
        SortBlocksByLoad(problem.layout, problem.expert_loads[layer]);
    HostUsage::Entry* target = nullptr;
    for (; blocks.size() > 1 && source.GetFreeBytes() < 0; blocks.pop_back()) {
      const int64_t block_bytes = problem.layout.GetByteCount(blocks.back());
      if (target == nullptr || target->GetFreeBytes() < block_bytes) {
        target = &*std::ranges::max_element(usage.entries(), {},
                                            &HostUsage::Entry::GetFreeBytes);
        if (target->GetFreeBytes() < block_bytes ||
            FindReplica(replicas, target->host->address)) {
          break;
        }
        replicas.push_back({target->host->address, 0, 1});
      }
      replicas[0].experts &= ~blocks.back();
      replicas.back().experts |= blocks.back();
      source.used_bytes -= block_bytes;
      target->used_bytes += block_bytes;
    }
  }
}

// Shifts weight within each layer toward the replicas on less loaded hosts, if
// that improves the balance.
void ReweightReplicas(const PlacementProblem& problem, Placement& placement) {
  const PlacementQuality quality = EvaluatePlacement(problem, placement);
  if (!quality.is_complete || quality.imbalance < 1 + kMinReweightingGain)
    return;
  Placement candidate = placement;
  for (int round = 0; round < kReweightingRoundCount; ++round) {
    HostUsage usage(problem, candidate);
    for (LayerReplicas& replicas : candidate) {
      if (replicas.size() < 2) continue;
      double total_weight = 0;
      for (Replica& replica : replicas) {
        if (replica.is_spare()) continue;
        const HostUsage::Entry& entry = *usage.Find(replica.host);
        replica.weight *=
            entry.host->GetCapacity() / std::max(entry.load, 1e-9);
        total_weight += replica.weight;
      }
      for (Replica& replica : replicas) {
        if (replica.is_spare()) continue;
        replica.weight = std::max(replica.weight / total_weight,
                                  kMinWeightFraction / replicas.size());
      }
    }
  }
  if (EvaluatePlacement(problem, candidate).imbalance <
      quality.imbalance - kMinReweightingGain) {
    placement = std::move(candidate);
  }
}

Placement StripeBlocks(const PlacementProblem& problem) {
  Placement placement(problem.layout.layer_count);
  size_t block_index = 0;
  for (LayerReplicas& replicas : placement) {
    size_t replica_index = 0;
    for (const ExpertMask block : problem.layout.ListBlocks()) {
      const size_t host = block_index++ % problem.hosts.size();
      if (replicas.size() < problem.hosts.size()) {
        replicas.push_back({problem.hosts[host].address, 0, 1});
      }
      replicas[replica_index++ % problem.hosts.size()].experts |= block;
    }
  }
  return placement;
}

Placement PlanServingReplicas(const PlacementProblem& problem,
                              const Placement& current) {
  Placement placement = AssignLayers(problem, current);
  if (problem.replication == Replication::kHotBlocks) {
    for (size_t layer = 0; layer < placement.size(); ++layer) {
      ShrinkToHotBlocks(problem.layout, problem.expert_loads[layer],
                        current[layer], placement[layer]);
    }
  }
  SpillColdBlocks(problem, placement);
  return placement;
}

bool IsClearlyBetter(const PlacementProblem& problem,
                     const PlacementQuality& candidate,
                     const PlacementQuality& current) {
  if (!current.is_complete) return true;
  if (candidate.over_budget_bytes != current.over_budget_bytes) {
    return candidate.over_budget_bytes < current.over_budget_bytes;
  }
  if (candidate.missing_replica_count != current.missing_replica_count) {
    return candidate.missing_replica_count < current.missing_replica_count;
  }
  if (!problem.may_replicate &&
      candidate.serving_bytes < current.serving_bytes) {
    return true;
  }
  if (current.imbalance > kMaxImbalance ||
      candidate.unused_host_count < current.unused_host_count) {
    return candidate.imbalance < current.imbalance - kMinImbalanceGain;
  }
  return candidate.imbalance <= kMaxImbalance &&
         candidate.serving_bytes < (1 - kMinMemoryGain) * current.serving_bytes;
}

}  // namespace

PlacementQuality EvaluatePlacement(const PlacementProblem& problem,
                                   const Placement& placement) {
  HostUsage usage(problem, placement);
  PlacementQuality quality{.is_complete = true};
  for (const LayerReplicas& replicas : placement) {
    quality.is_complete &=
        GetServedExperts(replicas) == problem.layout.GetLayerMask();
    for (const Replica& replica : replicas) {
      quality.is_complete &=
          replica.is_spare() || usage.Find(replica.host) != nullptr;
    }
    if (problem.may_replicate) {
      quality.missing_replica_count += std::max<int>(
          problem.min_replica_count -
              std::ranges::count_if(replicas, std::not_fn(&Replica::is_spare)),
          0);
    }
  }
  double total_load = 0;
  double capacity = 0;
  double max_relative_load = 0;
  for (const HostUsage::Entry& entry : usage.entries()) {
    total_load += entry.load;
    quality.unused_host_count += entry.load == 0;
    capacity += entry.host->GetCapacity();
    max_relative_load =
        std::max(max_relative_load, entry.load / entry.host->GetCapacity());
    quality.serving_bytes += entry.used_bytes;
    quality.over_budget_bytes += std::max<int64_t>(-entry.GetFreeBytes(), 0);
  }
  if (total_load > 0) {
    quality.imbalance = max_relative_load * capacity / total_load;
  }
  return quality;
}

Placement PlanPlacement(const PlacementProblem& problem,
                        const Placement& current) {
  if (problem.replication == Replication::kNone) return StripeBlocks(problem);
  Placement placement = current;
  for (LayerReplicas& replicas : placement) {
    std::erase_if(replicas, std::mem_fn(&Replica::is_spare));
  }
  Placement candidate = PlanServingReplicas(problem, current);
  for (Placement* option : {&placement, &candidate}) {
    if (problem.needs_spares) AddSpares(problem, current, *option);
    ReweightReplicas(problem, *option);
  }
  if (IsClearlyBetter(problem, EvaluatePlacement(problem, candidate),
                      EvaluatePlacement(problem, placement))) {
    placement = std::move(candidate);
  }
  return placement;
}

}  // namespace moeserve
