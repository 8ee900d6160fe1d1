#include "controller/placement/layer_assignment.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "absl/container/flat_hash_map.h"

namespace moeserve {
namespace {

// A host may exceed its fair share by this fraction, which avoids replicas for
// small remainders.
constexpr double kOverloadTolerance = 0.05;
// An existing replica is dropped if it would get less than this fraction of its
// host's fair share or of its layer's load, whichever is smaller.
constexpr double kMinReplicaFraction = 0.1;

class LayerAssigner {
 public:
  explicit LayerAssigner(const PlacementProblem& problem);

  void KeepExistingReplicas(const Placement& current);
  void AssignRemainingLoad();
  Placement TakePlacement();

 private:
  struct HostState {
    double GetFreeCapacity() const { return fair_share - load; }
    bool HasFreeSlot() const { return used_slot_count < slot_count; }
    bool CanFit(double added_load) const {
      return load + added_load <= fair_share * (1 + kOverloadTolerance);
    }

    double fair_share = 0;
    double load = 0;
    int64_t slot_count = 0;  // Whole layers that fit in the memory budget.
    int64_t used_slot_count = 0;
  };

  struct ExistingReplica {
    int layer;
    int host;
    double priority;  // Positive if the replica serves calls.
  };

  std::vector<ExistingReplica> ListExistingReplicas(const Placement& current);
  int CountMissingReplicas(int layer) const;
  double GetAssignableLoad(int layer, int host) const;
  int SelectHost(int layer) const;
  bool CanSplitLayer() const;
  void Assign(int layer, int host, double load);

  const PlacementProblem& problem_;
  std::vector<HostState> hosts_;
  std::vector<double> layer_loads_;
  std::vector<double> unassigned_loads_;
  // Memory slots beyond one for each layer that has unassigned load.
  int64_t surplus_slot_count_;
  Placement placement_;
};

LayerAssigner::LayerAssigner(const PlacementProblem& problem)
    : problem_(problem),
      surplus_slot_count_(-problem.layout.layer_count),
      placement_(problem.layout.layer_count) {
  for (const ExpertValues& loads : problem.expert_loads) {
    layer_loads_.push_back(SumValues(loads, problem.layout.GetLayerMask()));
  }
  unassigned_loads_ = layer_loads_;
  double capacity = 0;
  for (const auto& host : problem.hosts) capacity += host.GetCapacity();
  const double load_per_capacity =
      std::accumulate(layer_loads_.begin(), layer_loads_.end(), 0.0) / capacity;
  for (const PlacementHost& host : problem.hosts) {
    hosts_.push_back(
        {.fair_share = load_per_capacity * host.GetCapacity(),
         .slot_count = static_cast<int64_t>(std::min<uint64_t>(
             host.memory_budget_bytes / problem.layout.GetLayerBytes(),
             problem.layout.layer_count))});
    surplus_slot_count_ += hosts_.back().slot_count;
  }
}

// Includes spares and unlisted copies, which are cheap to promote.
std::vector<LayerAssigner::ExistingReplica> LayerAssigner::ListExistingReplicas(
    const Placement& current) {
  absl::flat_hash_map<std::string, int> host_indices;
  std::vector<ExistingReplica> replicas;
  for (int host = 0; host < hosts_.size(); ++host) {
    const PlacementHost& description = problem_.hosts[host];
    host_indices[description.address] = host;
    for (int layer = 0; layer < description.resident_experts.size(); ++layer) {
      const int count = CountExperts(description.resident_experts[layer]);
      if (count > 0 && !FindReplica(current[layer], description.address)) {
        replicas.push_back({layer, host, -1.0 / count});
      }
    }
  }
  for (int layer = 0; layer < current.size(); ++layer) {
    const std::vector<double> loads =
        ComputeReplicaLoads(current[layer], problem_.expert_loads[layer]);
    for (size_t index = 0; index < loads.size(); ++index) {
      const auto host = host_indices.find(current[layer][index].host);
      if (host == host_indices.end()) continue;
      // Rounded, so that layers of equal load stay in index order.
      replicas.push_back({layer, host->second, std::round(loads[index] * 1e6)});
    }
  }
  std::ranges::stable_sort(replicas, std::greater(),
                           &ExistingReplica::priority);
  return replicas;
}

void LayerAssigner::KeepExistingReplicas(const Placement& current) {
  const std::vector<ExistingReplica> replicas = ListExistingReplicas(current);
  // Serving replicas take precedence over other copies, and within each group
  // those that can take their layer's whole remainder.
  for (const bool is_serving : {true, false}) {
    for (const bool may_split : {false, true}) {
      for (const auto& [layer, host, priority] : replicas) {
        const HostState& state = hosts_[host];
        const double load = GetAssignableLoad(layer, host);
        if ((priority > 0) != is_serving || load == 0 || !state.HasFreeSlot()) {
          continue;
        }
        const double min_load = kMinReplicaFraction *
                                std::min(state.fair_share, layer_loads_[layer]);
        if (state.CanFit(load) ||
            (!problem_.may_replicate && state.load == 0)) {
          Assign(layer, host, load);
        } else if (may_split && CanSplitLayer() &&
                   state.GetFreeCapacity() >= min_load) {
          Assign(layer, host, state.GetFreeCapacity());
        }
      }
    }
  }
}

void LayerAssigner::AssignRemainingLoad() {
  while (true) {
    const auto largest = std::ranges::max_element(unassigned_loads_);
    if (*largest == 0) return;
    const int layer = largest - unassigned_loads_.begin();
    const int host = SelectHost(layer);
    const HostState& state = hosts_[host];
    const double load = GetAssignableLoad(layer, host);
    // A host that is nearly full takes as much as the tolerance allows.
    const double tolerance = kOverloadTolerance * state.fair_share;
    const double free_capacity = state.GetFreeCapacity();
    const double part =
        free_capacity > tolerance ? free_capacity : free_capacity + tolerance;
    const bool should_split =
        !state.CanFit(load) && CanSplitLayer() && part > tolerance / 2;
    Assign(layer, host, should_split ? part : load);
  }
}

// Returns the replicas that the layer lacks for its minimum, as far as other
// hosts have the memory for them.
int LayerAssigner::CountMissingReplicas(int layer) const {
  if (!problem_.may_replicate) return 0;
  const int max_count =
      problem_.min_replica_count - std::ssize(placement_[layer]);
  int count = 0;
  for (int host = 0; host < hosts_.size() && count < max_count; ++host) {
    count +=
        hosts_[host].HasFreeSlot() &&
        FindReplica(placement_[layer], problem_.hosts[host].address) == nullptr;
  }
  return count;
}

// Returns the unassigned load, limited so that the layer gets its minimum
// number of replicas.
double LayerAssigner::GetAssignableLoad(int layer, int host) const {
  const int missing_count = CountMissingReplicas(layer);
  if (missing_count == 0) return unassigned_loads_[layer];
  if (FindReplica(placement_[layer], problem_.hosts[host].address)) return 0;
  return unassigned_loads_[layer] / (CanSplitLayer() ? missing_count : 1);
}

// Prefers a host with memory for the layer, then the least loaded. Ties go to
// the host that orchestrators would try first as a fallback.
int LayerAssigner::SelectHost(int layer) const {
  const auto get_cost = [&](int host) {
    const HostState& state = hosts_[host];
    const PlacementHost& description = problem_.hosts[host];
    double memory_pressure = 0;
    if (!state.HasFreeSlot() &&
        !FindReplica(placement_[layer], description.address)) {
      memory_pressure =
          (state.used_slot_count + 1.0) / description.memory_budget_bytes;
    }
    const double load_cost =
        CanSplitLayer()
            ? -state.GetFreeCapacity()
            : (state.load + unassigned_loads_[layer]) / state.fair_share;
    return std::tuple(GetAssignableLoad(layer, host) == 0, memory_pressure,
                      std::round(load_cost * 1e6),
                      GetFallbackRank(description.address, layer));
  };
  int best_host = 0;
  auto best_cost = get_cost(0);
  for (int host = 1; host < hosts_.size(); ++host) {
    if (const auto cost = get_cost(host); cost < best_cost) {
      best_cost = cost;
      best_host = host;
    }
  }
  return best_host;
}

bool LayerAssigner::CanSplitLayer() const {
  return problem_.may_replicate && surplus_slot_count_ > 0;
}

void LayerAssigner::Assign(int layer, int host, double load) {
  const std::string& address = problem_.hosts[host].address;
  LayerReplicas& replicas = placement_[layer];
  auto replica = std::ranges::find(replicas, address, &Replica::host);
  if (replica == replicas.end()) {
    replicas.push_back({address, problem_.layout.GetLayerMask(), 0});
    replica = replicas.end() - 1;
    ++hosts_[host].used_slot_count;
    --surplus_slot_count_;
  }
  replica->weight += load / layer_loads_[layer];
  hosts_[host].load += load;
  unassigned_loads_[layer] -= load;
  if (unassigned_loads_[layer] == 0) ++surplus_slot_count_;
}

Placement LayerAssigner::TakePlacement() {
  for (LayerReplicas& replicas : placement_) {
    std::ranges::stable_sort(replicas, std::greater(), &Replica::weight);
  }
  return std::move(placement_);
}

}  // namespace

Placement AssignLayers(const PlacementProblem& problem,
                       const Placement& current) {
  LayerAssigner assigner(problem);
  assigner.KeepExistingReplicas(current);
  assigner.AssignRemainingLoad();
  return assigner.TakePlacement();
}

}  // namespace moeserve
