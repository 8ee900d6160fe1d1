#include "protocol/cluster/cell.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

// The length of an orchestrator's arc, in average replicas.
constexpr int kArcReplicaCount = 2;
// With fallback hosts. A cell survives without a controller while any is left.
constexpr size_t kMinCellHostCount = 32;

// An orchestrator's position among the active ones.
struct RingPosition {
  int index = 0;
  int count = 0;
  std::string machine;
};

RingPosition FindRingPosition(const wire::ClusterTable& table,
                              const std::string& address) {
  RingPosition position;
  for (const wire::Member& member : table.members()) {
    if (member.address() == address) {
      position.index = position.count++;
      position.machine = member.machine();
    } else if (member.role() == wire::ROLE_ORCHESTRATOR) {
      position.count += member.state() == wire::MEMBER_STATE_ACTIVE;
    }
  }
  position.count = std::max(position.count, 1);  // If `address` is not listed.
  return position;
}

// `ring` has the serving replicas of `layer` that hold the same experts. The
// result has the same total weight.
std::vector<wire::Replica> SelectArc(const wire::ClusterTable& table, int layer,
                                     std::vector<wire::Replica> ring,
                                     const RingPosition& position) {
  const int replica_count = ring.size();
  if (replica_count <= kLatencyChoiceCount) return ring;
  std::ranges::sort(ring, {}, [&](const wire::Replica& replica) {
    return GetFallbackRank(table.members(replica.member_index()).address(),
                           layer);
  });
  double circumference = 0;
  for (const wire::Replica& replica : ring) circumference += replica.weight();
  // A whole number of steps, so that all points are in equally many arcs.
  const int step_count =
      (kArcReplicaCount * position.count + replica_count - 1) / replica_count;
  const double arc_length = circumference * step_count / position.count;

  // The start of ring[index], relative to that of the arc.
  double start = -circumference * position.index / position.count;
  int index = 0;
  while (start + ring[index].weight() <= 0) start += ring[index++].weight();
  std::rotate(ring.begin(), ring.begin() + index, ring.end());
  const auto get_overlap = [&](double offset, double length) {
    return std::clamp(offset + length, 0.0, arc_length) -
           std::clamp(offset, 0.0, arc_length);
  };
  std::vector<wire::Replica> selected;
  int choice_count = 0;
  for (const wire::Replica& replica : ring) {
    if (start >= arc_length && choice_count >= kLatencyChoiceCount) break;
    const double overlap = get_overlap(start, replica.weight()) +
                           get_overlap(start + circumference, replica.weight());
    selected.emplace_back(replica).set_weight(overlap * circumference /
                                              arc_length);
    choice_count +=
        table.members(replica.member_index()).machine() != position.machine;
    start += replica.weight();
  }
  return selected;
}

wire::LayerPlacement SelectLayerReplicas(const wire::ClusterTable& table,
                                         int layer,
                                         const RingPosition& position) {
  std::map<ExpertMask, std::vector<wire::Replica>, std::greater<>> rings;
  std::vector<wire::Replica> replicas;
  for (const wire::Replica& replica : table.layers(layer).replicas())
    (replica.weight() > 0 ? rings[GetExperts(replica)] : replicas)
        .push_back(replica);
  for (auto& [experts, ring] : rings) {
    std::ranges::move(SelectArc(table, layer, std::move(ring), position),
                      std::back_inserter(replicas));
  }
  std::stable_partition(
      replicas.begin(), replicas.end(),
      [](const wire::Replica& replica) { return replica.weight() > 0; });
  wire::LayerPlacement placement;
  placement.mutable_replicas()->Add(replicas.begin(), replicas.end());
  return placement;
}

// Adds the first fallback host of each layer that has one copy, so that all
// cells load its blocks on the same host, and more up to kMinCellHostCount.
void AddFallbackHosts(const wire::ClusterTable& table,
                      std::set<int>& member_indices) {
  std::vector<std::pair<int, int>> fallbacks;  // Rank and member index.
  for (int layer = 0; layer < table.layers_size(); ++layer) {
    if (table.layers(layer).replicas_size() > 1 &&
        member_indices.size() >= kMinCellHostCount) {
      continue;
    }
    for (int rank = 0; const int index : GetFallbackHosts(table, layer))
      fallbacks.emplace_back(rank++, index);
  }
  std::ranges::sort(fallbacks);
  for (const auto& [rank, index] : fallbacks) {
    if (rank > 0 && member_indices.size() >= kMinCellHostCount) break;
    member_indices.insert(index);
  }
}

}  // namespace

wire::ClusterTable SelectCell(const wire::ClusterTable& table,
                              const std::string& orchestrator_address) {
  const RingPosition position = FindRingPosition(table, orchestrator_address);
  wire::ClusterTable cell;
  *cell.mutable_version() = table.version();
  cell.set_block_size(table.block_size());
  cell.set_avoids_same_machine_calls(table.avoids_same_machine_calls());
  std::set<int> member_indices;
  for (int layer = 0; layer < table.layers_size(); ++layer) {
    *cell.add_layers() = SelectLayerReplicas(table, layer, position);
    for (const wire::Replica& replica : cell.layers(layer).replicas())
      member_indices.insert(replica.member_index());
  }
  AddFallbackHosts(table, member_indices);

  std::vector<int> cell_indices(table.members_size());
  for (const int index : member_indices) {
    cell_indices[index] = cell.members_size();
    *cell.add_members() = table.members(index);
  }
  for (wire::LayerPlacement& layer : *cell.mutable_layers()) {
    for (wire::Replica& replica : *layer.mutable_replicas())
      replica.set_member_index(cell_indices[replica.member_index()]);
  }
  return cell;
}

}  // namespace moeserve
