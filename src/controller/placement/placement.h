#ifndef MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_H_
#define MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_H_

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "model/config.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/expert_mask.h"

namespace moeserve {

// The dimensions of the experts and their blocks.
struct BlockLayout {
  ExpertMask GetLayerMask() const { return MakeLayerMask(expert_count); }
  ExpertMask GetBlocksOf(ExpertMask experts) const {
    return ExpandToBlocks(experts, block_size, expert_count);
  }
  uint64_t GetByteCount(ExpertMask experts) const {
    return CountExperts(experts) * expert_bytes;
  }
  uint64_t GetLayerBytes() const { return expert_count * expert_bytes; }
  uint64_t GetModelBytes() const { return layer_count * GetLayerBytes(); }
  // Returns the blocks of one layer, in order.
  std::vector<ExpertMask> ListBlocks() const;

  int layer_count = 0;
  int expert_count = 0;
  int block_size = 0;
  uint64_t expert_bytes = 0;
};

// As wire::Replica, with the host named by its address.
struct Replica {
  bool operator==(const Replica&) const = default;
  bool is_spare() const { return weight == 0; }

  std::string host;
  ExpertMask experts = 0;
  double weight = 0;
};

using LayerReplicas = std::vector<Replica>;
using Placement = std::vector<LayerReplicas>;  // Indexed by layer.

// One number for each expert of a layer.
using ExpertValues = std::array<double, kMaxExpertCount>;

double SumValues(const ExpertValues& values, ExpertMask experts);

// Returns the replica on `host`, or null.
const Replica* FindReplica(const LayerReplicas& replicas,
                           const std::string& host);

// Returns the experts that are in a replica of positive weight.
ExpertMask GetServedExperts(const LayerReplicas& replicas);

// Returns for each expert the total weight of the replicas that contain it.
ExpertValues SumWeights(const LayerReplicas& replicas);

// Returns the load of each replica when the experts have `expert_loads`.
std::vector<double> ComputeReplicaLoads(const LayerReplicas& replicas,
                                        const ExpertValues& expert_loads);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_H_
