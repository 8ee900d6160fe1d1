#include "controller/placement/placement.h"

namespace moeserve {

std::vector<ExpertMask> BlockLayout::ListBlocks() const {
  std::vector<ExpertMask> blocks;
  for (int first = 0; first < expert_count; first += block_size) {
    blocks.push_back((MakeLayerMask(block_size) << first) & GetLayerMask());
  }
  return blocks;
}

double SumValues(const ExpertValues& values, ExpertMask experts) {
  double sum = 0;
  ForEachExpert(experts, [&](int expert) { sum += values[expert]; });
  return sum;
}

const Replica* FindReplica(const LayerReplicas& replicas,
                           const std::string& host) {
  for (const Replica& replica : replicas) {
    if (replica.host == host) return &replica;
  }
  return nullptr;
}

ExpertMask GetServedExperts(const LayerReplicas& replicas) {
  ExpertMask experts = 0;
  for (const Replica& replica : replicas) {
    if (!replica.is_spare()) experts |= replica.experts;
  }
  return experts;
}

ExpertValues SumWeights(const LayerReplicas& replicas) {
  ExpertValues weights{};
  for (const Replica& replica : replicas) {
    ForEachExpert(replica.experts,
                  [&](int expert) { weights[expert] += replica.weight; });
  }
  return weights;
}

std::vector<double> ComputeReplicaLoads(const LayerReplicas& replicas,
                                        const ExpertValues& expert_loads) {
  ExpertValues load_per_weight = SumWeights(replicas);
  for (int expert = 0; expert < kMaxExpertCount; ++expert) {
    double& value = load_per_weight[expert];
    if (value > 0) value = expert_loads[expert] / value;
  }
  std::vector<double> loads;
  loads.reserve(replicas.size());
  for (const Replica& replica : replicas) {
    loads.push_back(replica.weight *
                    SumValues(load_per_weight, replica.experts));
  }
  return loads;
}

}  // namespace moeserve
