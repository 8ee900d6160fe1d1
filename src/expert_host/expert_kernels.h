#ifndef MOESERVE_EXPERT_HOST_EXPERT_KERNELS_H_
#define MOESERVE_EXPERT_HOST_EXPERT_KERNELS_H_

#include <sched.h>

#include "model/kernels/expert.h"

namespace moeserve {

// The kernels that a host calls. A simulation replaces them.
struct ExpertKernels {
  decltype(&RunExperts) run_experts = RunExperts;
  decltype(&RunExpertPart) run_expert_part = RunExpertPart;
  decltype(&CombineExpertOutputs) combine_outputs = CombineExpertOutputs;
  // Returns the core of the calling thread, or -1 for none.
  int (*get_core_index)() = sched_getcpu;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_EXPERT_KERNELS_H_
