#include "controller/placement/spare_assignment.h"

#include <algorithm>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"

namespace moeserve {
namespace {

// One copy takes an orchestrator's calls, and one takes its hedges.
constexpr int kCopiesPerOrchestrator = 2;

class SpareAssigner {
 public:
  SpareAssigner(const PlacementProblem& problem, const Placement& serving)
      : problem_(problem) {
    for (const PlacementHost& host : problem.hosts) {
      has_several_machines_ |= host.machine != problem.hosts[0].machine;
      hosts_[host.address].description = &host;
    }
    for (const LayerReplicas& replicas : serving) {
      for (const Replica& replica : replicas) {
        hosts_[replica.host].used_bytes +=
            problem.layout.GetByteCount(replica.experts);
      }
    }
  }

  void AddSpare(int layer, const LayerReplicas& current,
                LayerReplicas& replicas) {
    absl::flat_hash_set<std::string> covered_domains;
    bool has_same_machine_caller = false;
    for (const Replica& replica : replicas) {
      const PlacementHost* host = hosts_[replica.host].description;
      if (host == nullptr || replica.experts != problem_.layout.GetLayerMask())
        continue;
      covered_domains.insert(GetDomain(*host));
      has_same_machine_caller |=
          has_several_machines_ && host->same_machine_call_fraction > 0;
    }
    const int copy_count =
        std::ssize(covered_domains) - has_same_machine_caller;
    const int choice_count =
        problem_.needs_latency_choices
            ? std::min<int>(kLatencyChoiceCount, problem_.hosts.size() / 2)
            : 0;
    if (copy_count >= kCopiesPerOrchestrator &&
        std::ssize(covered_domains) >= choice_count)
      return;
    const bool takes_calls = copy_count == 0;

    // Prefers an existing copy. Otherwise divides the spares that take calls by
    // capacity, and spreads the spares of one host's layers, so that its
    // failure spreads its load.
    const auto get_cost = [&](const PlacementHost& host) {
      const HostState& state = hosts_[host.address];
      const bool is_new = FindReplica(current, host.address) == nullptr;
      return std::tuple(
          is_new,
          is_new && (host.resident_experts.empty() ||
                     host.resident_experts[layer] == 0),
          takes_calls ? (state.called_spare_count + 1) / host.GetCapacity() : 0,
          spare_counts_[{replicas[0].host, host.address}], state.used_bytes,
          GetFallbackRank(host.address, layer));
    };
    const uint64_t layer_bytes = problem_.layout.GetLayerBytes();
    const PlacementHost* best = nullptr;
    for (const PlacementHost& host : problem_.hosts) {
      if (hosts_[host.address].used_bytes + layer_bytes <=
              host.memory_budget_bytes &&
          !covered_domains.contains(GetDomain(host)) &&
          !FindReplica(replicas, host.address) &&
          (best == nullptr || get_cost(host) < get_cost(*best))) {
        best = &host;
      }
    }
    if (best == nullptr) return;
    hosts_[best->address].used_bytes += layer_bytes;
    hosts_[best->address].called_spare_count += takes_calls;
    ++spare_counts_[{replicas[0].host, best->address}];
    replicas.push_back({best->address, problem_.layout.GetLayerMask(), 0});
  }

 private:
  struct HostState {
    const PlacementHost* description = nullptr;  // Null if the host has left.
    uint64_t used_bytes = 0;
    int called_spare_count = 0;
  };

  const std::string& GetDomain(const PlacementHost& host) const {
    return has_several_machines_ ? host.machine : host.address;
  }

  const PlacementProblem& problem_;
  absl::flat_hash_map<std::string, HostState> hosts_;  // By address.
  bool has_several_machines_ = false;
  // Keyed by the serving host and the spare's host.
  absl::flat_hash_map<std::pair<std::string, std::string>, int> spare_counts_;
};

}  // namespace

void AddSpares(const PlacementProblem& problem, const Placement& current,
               Placement& placement) {
  SpareAssigner assigner(problem, placement);
  for (int round = 0; round < kLatencyChoiceCount; ++round) {
    for (size_t layer = 0; layer < placement.size(); ++layer) {
      if (placement[layer].empty()) continue;
      assigner.AddSpare(layer, current[layer], placement[layer]);
    }
  }
}

}  // namespace moeserve
