#include "kernels/router.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/router.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

constexpr int kVectorCount = kMaxRouterLogitCount / kLaneCount;
constexpr float kLowest = -std::numeric_limits<float>::infinity();

// Returns the lanes of `mask` as bits.
HWY_INLINE uint64_t GetMaskBits(hn::Mask<decltype(kFloats)> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(kFloats, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// Returns the set of the `count` largest logits. Has no branch that depends on
// them, because such branches are mispredicted.
HWY_INLINE uint64_t SelectLargest(const float* logits, uint64_t candidates,
                                  size_t count) {
  FloatVectors<kVectorCount> vectors;
#pragma GCC unroll 8
  for (int i = 0; i < kVectorCount; ++i)
    vectors[i] = LoadFloats(logits + i * kLaneCount);
  uint64_t selected = 0;
  while (count-- > 0) {
    Floats maximum = Splat(kLowest);
#pragma GCC unroll 8
    for (const Floats& vector : vectors) maximum = hn::Max(vector, maximum);
    maximum = hn::MaxOfLanes(kFloats, maximum);
    uint64_t largest = 0;
#pragma GCC unroll 8
    for (int i = 0; i < kVectorCount; ++i)
      largest |= GetMaskBits(vectors[i] == maximum) << (i * kLaneCount);
    largest &= candidates;
    // Only NaN equals no maximum.
    const int index = std::countr_zero(largest != 0 ? largest : candidates);
    selected |= uint64_t{1} << index;
    candidates &= ~selected;
#pragma GCC unroll 8
    for (int i = 0; i < kVectorCount; ++i) {
      const auto is_selected =
          hn::Iota(kIntegers, i * kLaneCount) == hn::Set(kIntegers, index);
      vectors[i] = hn::IfThenElse(hn::RebindMask(kFloats, is_selected),
                                  Splat(kLowest), vectors[i]);
    }
  }
  return selected;
}

void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates) {
  std::array<float, kMaxRouterLogitCount> padded;
  const float* values = logits.data();
  if (logits.size() < padded.size()) {
    std::fill(std::ranges::copy(logits, padded.begin()).out, padded.end(),
              kLowest);
    values = padded.data();
  }
  uint64_t selected = SelectLargest(
      values, ~uint64_t{0} >> (kMaxRouterLogitCount - logits.size()),
      experts.size());
  float max_logit = kLowest;
  for (uint8_t& expert : experts) {
    expert = std::countr_zero(selected);
    selected &= selected - 1;
    max_logit = std::max(max_logit, values[expert]);
  }
  float sum = 0;
  for (size_t slot = 0; slot < experts.size(); ++slot) {
    gates[slot] =
        hn::GetLane(Exp2(Splat((values[experts[slot]] - max_logit) * kLog2E)));
    sum += gates[slot];
  }
  for (float& gate : gates) gate /= sum;
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(SelectExperts);

void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates) {
  HWY_DYNAMIC_DISPATCH(SelectExperts)(logits, experts, gates);
}

}  // namespace moeserve
#endif  // HWY_ONCE
