#include "controller/placement/hot_blocks.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

// The hottest few experts take most calls, but little time, because their rows
// share weight reads. A set of this many blocks takes most of both.
constexpr double kHotBlockFraction = 1.0 / 3;
// An existing set stays while it has this fraction of the best one's calls.
constexpr double kMinRelativeLoad = 0.85;
// Whole-layer replicas keep at least a tenth of the hot blocks' calls.
constexpr double kMaxOffloadedFraction = 0.9;

ExpertMask SelectHotBlocks(const BlockLayout& layout,
                           const ExpertValues& expert_loads,
                           const LayerReplicas& current) {
  std::vector<ExpertMask> blocks = SortBlocksByLoad(layout, expert_loads);
  blocks.resize(std::ceil(kHotBlockFraction * blocks.size()));
  ExpertMask hot_blocks = 0;
  for (const ExpertMask block : blocks) hot_blocks |= block;
  for (const Replica& replica : current) {
    if (replica.experts != layout.GetLayerMask() &&
        SumValues(expert_loads, replica.experts) >=
            kMinRelativeLoad * SumValues(expert_loads, hot_blocks)) {
      return replica.experts;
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
  double offloaded = 0;  // The fraction of all calls on hot-block replicas.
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
