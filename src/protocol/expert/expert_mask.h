#ifndef MOESERVE_PROTOCOL_EXPERT_EXPERT_MASK_H_
#define MOESERVE_PROTOCOL_EXPERT_EXPERT_MASK_H_

#include <cstdint>

#include "model/expert_row.h"

namespace moeserve {

inline constexpr ExpertMask kAllExperts = ~ExpertMask{0};

constexpr ExpertMask MakeExpertMask(int expert) {
  return ExpertMask{1} << expert;
}

constexpr bool IsSubset(ExpertMask subset, ExpertMask superset) {
  return (subset & ~superset) == 0;
}

// Calls `visit` with each expert index, in ascending order.
template <typename Visitor>
constexpr void ForEachExpert(ExpertMask experts, Visitor visit) {
  for (; experts != 0; experts &= experts - 1) visit(GetFirstExpert(experts));
}

constexpr ExpertMask GetInputExperts(const ExpertInput& input) {
  ExpertMask experts = 0;
  for (const uint8_t expert : input.experts) {
    if (expert != ExpertInput::kNoExpert) experts |= MakeExpertMask(expert);
  }
  return experts;
}

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_EXPERT_EXPERT_MASK_H_
