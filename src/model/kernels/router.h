#ifndef MOESERVE_MODEL_KERNELS_ROUTER_H_
#define MOESERVE_MODEL_KERNELS_ROUTER_H_

#include <cstdint>
#include <span>

namespace moeserve {

// Selects the `experts.size()` largest of at most kMaxExpertCount
// `logits`, the lower index on ties. Writes their indices in ascending order to
// `experts` and the softmax over them to `gates`. The indices are distinct and
// in range for any logits, NaN included.
void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ROUTER_H_
