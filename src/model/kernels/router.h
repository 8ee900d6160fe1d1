#ifndef MOESERVE_MODEL_KERNELS_ROUTER_H_
#define MOESERVE_MODEL_KERNELS_ROUTER_H_

#include <cstdint>
#include <span>

namespace moeserve {

inline constexpr int kMaxRouterLogitCount = 64;
inline constexpr int kSelectedExpertCount = 4;

// Selects the kSelectedExpertCount largest of at most kMaxRouterLogitCount
// `logits`, the lower index on ties. Writes their indices in ascending order to
// `experts` and the softmax over them to `gates`. The indices are distinct and
// in range for any logits, NaN included.
void SelectExperts(std::span<const float> logits,
                   std::span<uint8_t, kSelectedExpertCount> experts,
                   std::span<float, kSelectedExpertCount> gates);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ROUTER_H_
