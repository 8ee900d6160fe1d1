#ifndef MOESERVE_MODEL_KERNELS_ROUTER_H_
#define MOESERVE_MODEL_KERNELS_ROUTER_H_

#include <cstdint>
#include <span>

#include "model/kernels/arithmetic.h"

namespace moeserve {

inline constexpr int kMaxRouterLogitCount = 128;

// Selects the `experts.size()` largest of at most kMaxRouterLogitCount
// `logits`, the lower index on ties. Writes their indices in ascending order to
// `experts` and their part of the `softmax` to `gates`. The indices are
// distinct and in range for any logits, NaN included.
void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates,
                   GateSoftmax softmax = GateSoftmax::kOverSelected);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ROUTER_H_
