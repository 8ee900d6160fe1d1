// Elementwise primitives of docs/model.md, over the vector type of a target.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_VECTOR_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_VECTOR_INL_H_
#undef MOESERVE_MODEL_KERNELS_VECTOR_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_VECTOR_INL_H_
#endif

#include <algorithm>
#include <array>
#include <cstdint>

#include "hwy/highway.h"
#include "model/kernels/arithmetic.h"
#include "model/kernels/portable_math.h"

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

// Computes `vector` here. GCC otherwise moves each operation next to its use,
// which serializes independent chains or spills registers.
template <typename Vector>
HWY_INLINE void KeepOrder([[maybe_unused]] Vector& vector) {
#if HWY_TARGET <= HWY_SSE4
  auto raw = vector.raw;
  asm volatile("" : "+v"(raw));
  vector.raw = raw;
#endif
}

// Rounds each lane, which is in the range of int32_t.
HWY_INLINE Integers RoundToIntegers(Floats vector) {
#if HWY_TARGET <= HWY_AVX3
  return {_mm512_cvtps_epi32(vector.raw)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_cvtps_epi32(vector.raw)};
#else
  return hn::NearestInt(vector);
#endif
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

// Rounds each lane, which is in the range of Byte, and stores it.
template <typename Byte>
HWY_INLINE void StoreRounded(Floats vector, Byte* values) {
  const hn::Rebind<Byte, decltype(kIntegers)> bytes;
  const Integers rounded =
      hn::BitCast(kIntegers, vector + Splat(kRoundingBias)) -
      hn::BitCast(kIntegers, Splat(kRoundingBias));
  hn::StoreU(hn::DemoteTo(bytes, rounded), bytes, values);
}

// The lanes of this many vectors fill one vector of bytes.
inline constexpr int kPackVectorCount = 4;
inline constexpr int kPackSize = kPackVectorCount * kLaneCount;

// Equals StoreRounded() of each vector, with half the instructions.
template <typename Byte>
HWY_INLINE void StoreRounded(const FloatVectors<kPackVectorCount>& vectors,
                             Byte* values) {
#if HWY_TARGET <= HWY_AVX3
  const auto low = _mm512_packs_epi32(_mm512_cvtps_epi32(vectors[0].raw),
                                      _mm512_cvtps_epi32(vectors[1].raw));
  const auto high = _mm512_packs_epi32(_mm512_cvtps_epi32(vectors[2].raw),
                                       _mm512_cvtps_epi32(vectors[3].raw));
  const auto bytes = std::is_signed_v<Byte> ? _mm512_packs_epi16(low, high)
                                            : _mm512_packus_epi16(low, high);
  const auto order =
      _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
  _mm512_storeu_si512(values, _mm512_permutexvar_epi32(order, bytes));
#elif HWY_TARGET == HWY_AVX2
  const auto low = _mm256_packs_epi32(RoundToIntegers(vectors[0]).raw,
                                      RoundToIntegers(vectors[1]).raw);
  const auto high = _mm256_packs_epi32(RoundToIntegers(vectors[2]).raw,
                                       RoundToIntegers(vectors[3]).raw);
  const auto bytes = std::is_signed_v<Byte> ? _mm256_packs_epi16(low, high)
                                            : _mm256_packus_epi16(low, high);
  const auto order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(values),
                      _mm256_permutevar8x32_epi32(bytes, order));
#else
#pragma GCC unroll 4
  for (int i = 0; i < kPackVectorCount; ++i)
    StoreRounded(vectors[i], values + i * kLaneCount);
#endif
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

// Splits an exponent, which it clamps from below, into rint(x) and the rest.
class SplitExponent {
 public:
  SplitExponent() = default;

  // Requires x <= kMaxExponent.
  HWY_INLINE explicit SplitExponent(Floats x) {
    x = hn::Max(x, Splat(-kMaxExponent));
    biased_ = x + Splat(kRoundingBias);
    fraction_ = x - (biased_ - Splat(kRoundingBias));
  }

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

// Requires x <= 0. Alternates between the vectors, which hides the latency of
// each operation.
template <int kCount>
HWY_INLINE void Exp2InPlace(FloatVectors<kCount>& vectors) {
  SplitExponent exponents[kCount];
#pragma GCC unroll 8
  for (int i = 0; i < kCount; ++i) {
    exponents[i] = SplitExponent(vectors[i]);
    vectors[i] = Splat(kExp2Coefficients[0]);
  }
#pragma GCC unroll 8
  for (size_t degree = 1; degree < kExp2Coefficients.size(); ++degree) {
#pragma GCC unroll 8
    for (int i = 0; i < kCount; ++i) {
      vectors[i] = vectors[i] * exponents[i].fraction() +
                   Splat(kExp2Coefficients[degree]);
      KeepOrder(vectors[i]);
    }
  }
#pragma GCC unroll 8
  for (int i = 0; i < kCount; ++i) vectors[i] = exponents[i].Scale(vectors[i]);
}

// Requires x <= 0.
HWY_INLINE Floats Exp2(Floats x) {
  FloatVectors<1> vectors = {x};
  Exp2InPlace(vectors);
  return vectors[0];
}

// Requires x <= kMaxExponent.
HWY_INLINE Floats CoarseExp2(Floats x) {
  const SplitExponent exponent(x);
  const Floats fraction = exponent.fraction();
  return exponent.Scale((fraction + Splat(kCoarseExp2Linear)) * fraction +
                        Splat(kCoarseExp2Constant));
}

// Like CoarseExp2(), but for any x.
HWY_INLINE Floats ClampedCoarseExp2(Floats x) {
#if HWY_TARGET <= HWY_AVX3
  constexpr int kSmallerMagnitude = 0b0010;  // With the sign of x.
  x.raw = _mm512_range_ps(x.raw, Splat(kMaxExponent).raw, kSmallerMagnitude);
  const Floats fraction = {_mm512_reduce_ps(x.raw, _MM_FROUND_NO_EXC)};
  const Floats value = (fraction + Splat(kCoarseExp2Linear)) * fraction +
                       Splat(kCoarseExp2Constant);
  return {_mm512_scalef_ps(value.raw, (x - fraction).raw)};
#else
  return CoarseExp2(hn::Min(x, Splat(kMaxExponent)));
#endif
}

// Returns max(magnitudes, |values|).
HWY_INLINE Floats UpdateMagnitudes(Floats magnitudes, Floats values) {
#if HWY_TARGET <= HWY_AVX3
  constexpr int kLargerMagnitude = 0b1011;
  return {_mm512_range_ps(values.raw, magnitudes.raw, kLargerMagnitude)};
#else
  return hn::Max(hn::Abs(values), magnitudes);
#endif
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
  int begin = 0;
  for (; begin + kPackSize <= size; begin += kPackSize) {
    FloatVectors<kPackVectorCount> vectors;
#pragma GCC unroll 4
    for (int i = 0; i < kPackVectorCount; ++i) {
      vectors[i] = LoadFloats(input + begin + i * kLaneCount) * Splat(factor);
    }
    StoreRounded(vectors, values + begin);
  }
  for (; begin < size; begin += kLaneCount) {
    StoreRounded(LoadFloats(input + begin) * Splat(factor), values + begin);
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

#endif  // MOESERVE_MODEL_KERNELS_VECTOR_INL_H_
