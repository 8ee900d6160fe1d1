#include "model/kernels/router.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/router.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

// The shape that the sorting network handles, which is that of the presets.
constexpr int kNetworkLogitCount = 64;
constexpr int kSelectedExpertCount = 4;

constexpr int kVectorCount = kNetworkLogitCount / kLaneCount;
constexpr float kLowest = -std::numeric_limits<float>::infinity();

// Returns the lanes of `mask` as bits.
HWY_INLINE uint64_t GetMaskBits(hn::Mask<decltype(kFloats)> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(kFloats, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// The largest values so far of each lane, in descending order.
using Largest = FloatVectors<kSelectedExpertCount>;

HWY_INLINE void SortPair(Floats& larger, Floats& smaller) {
  const Floats maximum = hn::Max(larger, smaller);
  smaller = hn::Min(larger, smaller);
  larger = maximum;
}

// Returns the largest logits in every lane, from a sorting network.
HWY_INLINE void FindLargest(const float* logits, Largest& largest) {
  static_assert(kSelectedExpertCount == 4);
#pragma GCC unroll 16
  for (int vector = 0; vector < kVectorCount; ++vector) {
    Floats values = LoadFloats(logits + vector * kLaneCount);
#pragma GCC unroll 4
    for (int rank = 0; rank < std::min(vector, kSelectedExpertCount); ++rank)
      SortPair(largest[rank], values);
    if (vector < kSelectedExpertCount) largest[vector] = values;
  }
#pragma GCC unroll 4
  for (int distance = 1; distance < kLaneCount; distance *= 2) {
    const auto partners = hn::IndicesFromVec(
        kFloats, hn::Iota(kIntegers, 0) ^ hn::Set(kIntegers, distance));
    Largest reversed;
#pragma GCC unroll 4
    for (int rank = 0; rank < 4; ++rank)
      reversed[rank] = hn::TableLookupLanes(largest[3 - rank], partners);
#pragma GCC unroll 4
    for (int rank = 0; rank < 4; ++rank)
      largest[rank] = hn::Max(largest[rank], reversed[rank]);
    // That is a bitonic sequence.
    SortPair(largest[0], largest[2]);
    SortPair(largest[1], largest[3]);
    SortPair(largest[0], largest[1]);
    SortPair(largest[2], largest[3]);
  }
}

// Returns the set of the selected logits, given the smallest of them.
HWY_INLINE uint64_t SelectLogits(const float* logits, int logit_count,
                                 Floats threshold) {
  uint64_t larger = 0;
  uint64_t equal = 0;
#pragma GCC unroll 16
  for (int begin = 0; begin < kNetworkLogitCount; begin += kLaneCount) {
    const Floats values = LoadFloats(logits + begin);
    larger |= GetMaskBits(values > threshold) << begin;
    equal |= GetMaskBits(values == threshold) << begin;
  }
  equal &= ~uint64_t{0} >> (kNetworkLogitCount - logit_count);
  uint64_t selected = larger;
  // This repeats only after a tie, and runs out of equal logits only with NaN.
  for (int count = std::popcount(larger); count < kSelectedExpertCount;
       ++count) {
    const uint64_t candidates = equal != 0 ? equal : ~selected;
    selected |= candidates & -candidates;
    equal &= ~selected;
  }
  return selected;
}

void SelectFourExperts(std::span<const float> logits,
                       std::span<uint8_t> experts, std::span<float> gates) {
  std::array<float, kNetworkLogitCount> padded;
  const float* values = logits.data();
  if (logits.size() < padded.size()) {
    std::fill(std::ranges::copy(logits, padded.begin()).out, padded.end(),
              kLowest);
    values = padded.data();
  }
  Largest largest;
  FindLargest(values, largest);
  uint64_t selected =
      SelectLogits(values, logits.size(), largest[kSelectedExpertCount - 1]);
  std::array<float, std::max(kLaneCount, kSelectedExpertCount)> exponentials;
  for (int begin = 0; begin < kSelectedExpertCount; begin += kLaneCount) {
    Floats selected_logits = largest[0];
#pragma GCC unroll 4
    for (int lane = 0; lane < std::min(kLaneCount, kSelectedExpertCount);
         ++lane) {
      const int expert = std::countr_zero(selected);
      selected &= selected - 1;
      experts[begin + lane] = expert;
      selected_logits = hn::IfThenElse(hn::FirstN(kFloats, lane),
                                       selected_logits, Splat(values[expert]));
    }
    StoreFloats(Exp2((selected_logits - largest[0]) * Splat(kLog2E)),
                &exponentials[begin]);
  }
  const float sum =
      exponentials[0] + exponentials[1] + exponentials[2] + exponentials[3];
  for (int slot = 0; slot < kSelectedExpertCount; ++slot)
    gates[slot] = exponentials[slot] / sum;
}

// Selects by rank, which is the number of logits that precede a logit.
void SelectAnyExperts(std::span<const float> logits, std::span<uint8_t> experts,
                      std::span<float> gates, GateSoftmax softmax) {
  const int logit_count = logits.size();
  std::array<float, kMaxRouterLogitCount> values;
  values.fill(kLowest);
  for (int i = 0; i < logit_count; ++i) {
    if (!std::isnan(logits[i])) values[i] = logits[i];
  }
  std::array<int32_t, kMaxRouterLogitCount> ranks;
  Floats largest = Splat(kLowest);
  for (int begin = 0; begin < logit_count; begin += kLaneCount) {
    const Floats own = LoadFloats(&values[begin]);
    const auto indices = hn::Iota(kIntegers, begin);
    auto counts = hn::Zero(kIntegers);
    for (int i = 0; i < logit_count; ++i) {
      const Floats other = Splat(values[i]);
      const auto wins_tie = hn::And(hn::RebindMask(kIntegers, other == own),
                                    hn::Set(kIntegers, i) < indices);
      counts = counts -
               hn::VecFromMask(
                   kIntegers,
                   hn::Or(hn::RebindMask(kIntegers, other > own), wins_tie));
    }
    hn::StoreU(counts, kIntegers, &ranks[begin]);
    largest = hn::Max(largest, own);
  }
  largest = hn::MaxOfLanes(kFloats, largest);
  std::array<float, kMaxRouterLogitCount> exponentials;
  for (int begin = 0; begin < logit_count; begin += kLaneCount) {
    StoreFloats(Exp2((LoadFloats(&values[begin]) - largest) * Splat(kLog2E)),
                &exponentials[begin]);
  }
  int selected_count = 0;
  float sum = 0;
  for (int expert = 0; expert < logit_count; ++expert) {
    const bool is_selected = ranks[expert] < std::ssize(experts);
    if (is_selected) experts[selected_count++] = expert;
    if (is_selected || softmax == GateSoftmax::kOverAll)
      sum += exponentials[expert];
  }
  for (size_t slot = 0; slot < experts.size(); ++slot)
    gates[slot] = exponentials[experts[slot]] / sum;
}

void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates, GateSoftmax softmax) {
  if (softmax == GateSoftmax::kOverSelected &&
      experts.size() == kSelectedExpertCount &&
      logits.size() <= kNetworkLogitCount) {
    SelectFourExperts(logits, experts, gates);
  } else {
    SelectAnyExperts(logits, experts, gates, softmax);
  }
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(SelectExperts);

void SelectExperts(std::span<const float> logits, std::span<uint8_t> experts,
                   std::span<float> gates, GateSoftmax softmax) {
  HWY_DYNAMIC_DISPATCH(SelectExperts)(logits, experts, gates, softmax);
}

}  // namespace moeserve
#endif  // HWY_ONCE
