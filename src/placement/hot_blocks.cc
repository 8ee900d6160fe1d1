#include "placement/hot_blocks.h"

#include <algorithm>

namespace moeserve {
namespace {

// The fraction of a layer's load that a new hot set takes, and the fraction
// below which an existing one is replaced.
constexpr double kHotLoadFraction = 0.6;
constexpr double kMinHotLoadFraction = 0.5;
// Whole-layer replicas keep at least a tenth of the hot blocks' calls.
constexpr double kMaxOffloadedFraction = 0.9;

ExpertMask SelectHotBlocks(const BlockLayout& layout,
                           const ExpertValues& expert_loads,
                           const LayerReplicas& current) {
  const double total_load = SumValues(expert_loads, layout.GetLayerMask());
  for (const Replica& replica : current) {
    if (replica.experts != layout.GetLayerMask() &&
        SumValues(expert_loads, replica.experts) >=
            kMinHotLoadFraction * total_load) {
      return replica.experts;
    }
  }
  ExpertMask hot_blocks = 0;
  for (const ExpertMask block : SortBlocksByLoad(layout, expert_loads)) {
    hot_blocks |= block;
    if (SumValues(expert_loads, hot_blocks) >= kHotLoadFraction * total_load) {
      break;
    }
  }
  return hot_blocks;
}

}  // namespace

std::vector<ExpertMask> SortBlocksByLoad(const BlockLayout& layout,
                                         const ExpertValues& expert_loads) {
  std::vector<ExpertMask> blocks = layout.ListBlocks();
  std::ranges::stable_sort(blocks, std::greater(), [&](ExpertMask block) {
    return SumValues(expert_loads, block);
  });
  return blocks;
}

void ShrinkToHotBlocks(const BlockLayout& layout,
                       const ExpertValues& expert_loads,
                       const LayerReplicas& current, LayerReplicas& replicas) {
  if (replicas.size() < 2) return;
  const ExpertMask hot_blocks = SelectHotBlocks(layout, expert_loads, current);
  const double hot_fraction = SumValues(expert_loads, hot_blocks) /
                              SumValues(expert_loads, layout.GetLayerMask());
  size_t whole_count = replicas.size();
  double offloaded = 0;  // The fraction of the load on hot-block replicas.
  while (whole_count > 1 && offloaded + replicas[whole_count - 1].weight <=
                                kMaxOffloadedFraction * hot_fraction) {
    Replica& replica = replicas[--whole_count];
    offloaded += replica.weight;
    replica.experts = hot_blocks;
    replica.weight /= hot_fraction;
  }
  for (size_t index = 0; index < whole_count; ++index) {
    replicas[index].weight *= (1 - offloaded / hot_fraction) / (1 - offloaded);
  }
}

}  // namespace moeserve
