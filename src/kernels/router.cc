#include "kernels/router.h"

#include <bit>

#include "kernels/portable_math.h"

namespace moeserve {

void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates) {
  uint64_t selected = 0;
  float max_logit = 0;
  for (size_t slot = 0; slot < experts.size(); ++slot) {
    int best = std::countr_one(selected);
    for (size_t index = best + 1; index < logits.size(); ++index) {
      if ((selected >> index & 1) == 0 && logits[index] > logits[best])
        best = index;
    }
    if (slot == 0) max_logit = logits[best];
    selected |= uint64_t{1} << best;
  }
  float sum = 0;
  for (size_t slot = 0; slot < experts.size(); ++slot) {
    experts[slot] = std::countr_zero(selected);
    selected &= selected - 1;
    gates[slot] = ComputeExp2((logits[experts[slot]] - max_logit) * kLog2E);
    sum += gates[slot];
  }
  for (float& gate : gates) gate /= sum;
}

}  // namespace moeserve
