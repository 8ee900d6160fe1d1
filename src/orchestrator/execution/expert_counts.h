#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_EXPERT_COUNTS_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_EXPERT_COUNTS_H_

#include "orchestrator/execution/layer_step.h"

namespace moeserve {

// Adds the router's choices in the finished `step` to `expert_counts` of its
// sequences.
void CountRouterChoices(const ModelConfig& config, LayerStep& step);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_EXPERT_COUNTS_H_
