// Elementwise primitives of docs/model.md, over the vector type of a target.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_VECTOR_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_VECTOR_INL_H_
#undef MOESERVE_KERNELS_VECTOR_INL_H_
#else
#define MOESERVE_KERNELS_VECTOR_INL_H_
#endif

#include <algorithm>
#include <array>
#include <cstdint>

#include "hwy/highway.h"
#include "kernels/arithmetic.h"
#include "kernels/portable_math.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// All lanes have 32 bits, so the one-lane target needs no code of its own.
inline constexpr hn::ScalableTag<float> kFloats;
inline constexpr hn::ScalableTag<int32_t> kIntegers;
inline constexpr int kLaneCount = hn::MaxLanes(kFloats);
using Floats = hn::Vec<decltype(kFloats)>;
using Integers = hn::Vec<decltype(kIntegers)>;

// Not std::array: its members are compiled for the baseline target.
template <int kCount>
using FloatVectors = Floats[kCount];

inline constexpr int kPartialSumVectorCount = kPartialSumCount / kLaneCount;

HWY_INLINE Floats Splat(float value) { return hn::Set(kFloats, value); }

HWY_INLINE Floats LoadFloats(const float* values) {
  return hn::LoadU(kFloats, values);
}

HWY_INLINE void StoreFloats(Floats vector, float* values) {
  hn::StoreU(vector, kFloats, values);
}

// Loads kLaneCount bytes, one per lane.
HWY_INLINE Floats LoadQuantized(const int8_t* values) {
  const hn::Rebind<int8_t, decltype(kIntegers)> bytes;
  return hn::ConvertTo(kFloats,
                       hn::PromoteTo(kIntegers, hn::LoadU(bytes, values)));
}

// Loads kLaneCount groups of four bytes.
HWY_INLINE Integers LoadGroups(const void* groups) {
  return hn::LoadU(kIntegers, static_cast<const int32_t*>(groups));
}

// Rounds each lane, which is in [-128, 255], and stores its low byte.
HWY_INLINE void StoreRounded(Floats vector, void* values) {
  const hn::RebindToUnsigned<decltype(kIntegers)> words;
  const hn::Rebind<uint8_t, decltype(words)> bytes;
  const auto rounded = hn::BitCast(words, vector + Splat(kRoundingBias));
#if HWY_TARGET == HWY_AVX3_DL
  // On this target, TruncateTo() of Highway 1.0.3 returns the wrong bytes.
  const hn::Vec<decltype(bytes)> low_bytes{_mm512_cvtepi32_epi8(rounded.raw)};
#else
  const auto low_bytes = hn::TruncateTo(bytes, rounded);
#endif
  hn::StoreU(low_bytes, bytes, static_cast<uint8_t*>(values));
}

HWY_INLINE float ReduceMax(Floats vector) {
  return hn::GetLane(hn::MaxOfLanes(kFloats, vector));
}

// Wraps around on overflow.
HWY_INLINE int32_t ReduceSum(Integers vector) {
  return hn::GetLane(hn::SumOfLanes(kIntegers, vector));
}

// Unlike hn::SumOfLanes(), adds in the same order on every target.
HWY_INLINE float ReducePartialSums(const float* sums) {
  const auto add_quarters = [sums](int i) {
    return (sums[i] + sums[i + 8]) + (sums[i + 4] + sums[i + 12]);
  };
  return (add_quarters(0) + add_quarters(2)) +
         (add_quarters(1) + add_quarters(3));
}

// Splits x, which is in [-kMaxExponent, kMaxExponent], for an exponential.
class SplitExponent {
 public:
  HWY_INLINE explicit SplitExponent(Floats x)
      : biased_(x + Splat(kRoundingBias)),
        fraction_(x - (biased_ - Splat(kRoundingBias))) {}

  // Returns x - rint(x).
  HWY_INLINE Floats fraction() const { return fraction_; }

  // Returns value * 2^rint(x).
  HWY_INLINE Floats Scale(Floats value) const {
    return hn::BitCast(kFloats,
                       hn::BitCast(kIntegers, value) +
                           hn::ShiftLeft<23>(hn::BitCast(kIntegers, biased_)));
  }

 private:
  Floats biased_;
  Floats fraction_;
};

// Requires x <= 0.
HWY_INLINE Floats Exp2(Floats x) {
  const SplitExponent exponent(hn::Max(x, Splat(-kMaxExponent)));
  Floats sum = Splat(kExp2Coefficients[0]);
#pragma GCC unroll 8
  for (size_t i = 1; i < kExp2Coefficients.size(); ++i) {
    sum = sum * exponent.fraction() + Splat(kExp2Coefficients[i]);
  }
  return exponent.Scale(sum);
}

// Requires x <= kMaxExponent.
HWY_INLINE Floats CoarseExp2(Floats x) {
  const SplitExponent exponent(hn::Max(x, Splat(-kMaxExponent)));
  const Floats fraction = exponent.fraction();
  return exponent.Scale((fraction + Splat(kCoarseExp2Linear)) * fraction +
                        Splat(kCoarseExp2Constant));
}

// Returns max(magnitudes, |values|).
HWY_INLINE Floats UpdateMagnitudes(Floats magnitudes, Floats values) {
  return hn::Max(hn::Abs(values), magnitudes);
}

// `size` is a multiple of 32, here and below.
HWY_INLINE float ComputeMagnitude(const float* input, int size) {
  Floats even = Splat(kMinMagnitude);
  Floats odd = even;
  for (int i = 0; i < size; i += 2 * kLaneCount) {
    even = UpdateMagnitudes(even, LoadFloats(input + i));
    odd = UpdateMagnitudes(odd, LoadFloats(input + i + kLaneCount));
  }
  return ReduceMax(hn::Max(even, odd));
}

// Stores rint(input * factor).
HWY_INLINE void ScaleAndRound(const float* input, int size, float factor,
                              int8_t* values) {
  for (int i = 0; i < size; i += 2 * kLaneCount) {
    StoreRounded(LoadFloats(input + i) * Splat(factor), values + i);
    StoreRounded(LoadFloats(input + i + kLaneCount) * Splat(factor),
                 values + i + kLaneCount);
  }
}

// Quantizes `input`, whose magnitude is known, and returns the scale.
HWY_INLINE float Quantize(const float* input, int size, float magnitude,
                          int8_t* values) {
  ScaleAndRound(input, size, kMaxQuantizedValue / magnitude, values);
  return magnitude / kMaxQuantizedValue;
}

HWY_INLINE float Quantize(const float* input, int size, int8_t* values) {
  return Quantize(input, size, ComputeMagnitude(input, size), values);
}

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_VECTOR_INL_H_
