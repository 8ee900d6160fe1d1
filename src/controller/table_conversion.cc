#include "controller/table_conversion.h"

#include "absl/container/flat_hash_map.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {

wire::ClusterTable MakeTable(const BlockLayout& layout,
                             const Membership& membership,
                             const Placement& placement) {
  wire::ClusterTable table;
  table.set_block_size(layout.block_size);
  absl::flat_hash_map<std::string, int> host_indices;
  for (const auto& [address, node] : membership.nodes()) {
    if (node.HasRole(wire::ROLE_EXPERT_HOST)) {
      host_indices[address] = table.members_size();
    }
    *table.add_members() = node.member;
  }
  for (const LayerReplicas& replicas : placement) {
    wire::LayerPlacement& layer = *table.add_layers();
    for (const Replica& replica : replicas) {
      const auto index = host_indices.find(replica.host);
      if (index == host_indices.end()) continue;
      wire::Replica& entry = *layer.add_replicas();
      entry.set_member_index(index->second);
      SetExperts(replica.experts, entry);
      entry.set_weight(replica.weight);
    }
  }
  return table;
}

Placement ExtractPlacement(const BlockLayout& layout,
                           const wire::ClusterTable& table) {
  Placement placement(table.layers_size());
  for (int layer = 0; layer < table.layers_size(); ++layer) {
    for (const wire::Replica& replica : table.layers(layer).replicas()) {
      placement[layer].push_back(
          {table.members(replica.member_index()).address(),
           GetExperts(replica) & layout.GetLayerMask(), replica.weight()});
    }
  }
  return placement;
}

}  // namespace moeserve
