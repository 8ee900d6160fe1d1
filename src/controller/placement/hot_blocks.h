#ifndef MOESERVE_CONTROLLER_PLACEMENT_HOT_BLOCKS_H_
#define MOESERVE_CONTROLLER_PLACEMENT_HOT_BLOCKS_H_

#include <vector>

#include "controller/placement/placement.h"

namespace moeserve {

// Returns the blocks of a layer in descending order of load.
std::vector<ExpertMask> SortBlocksByLoad(const BlockLayout& layout,
                                         const ExpertValues& expert_loads);

// Shrinks the smallest of a layer's `replicas` to the hottest blocks, and
// reweights all so that each keeps its load. `replicas` are whole-layer, in
// descending order of weight, and their weights sum to 1. The hot set of
// `current` is kept while it takes enough calls.
void ShrinkToHotBlocks(const BlockLayout& layout,
                       const ExpertValues& expert_loads,
                       const LayerReplicas& current, LayerReplicas& replicas);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_HOT_BLOCKS_H_
