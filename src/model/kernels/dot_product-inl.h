// Exact dot products of groups of four unsigned and four signed bytes, one per
// 32-bit lane. Highway 1.0.3 has no such operation.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_DOT_PRODUCT_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_DOT_PRODUCT_INL_H_
#undef MOESERVE_MODEL_KERNELS_DOT_PRODUCT_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_DOT_PRODUCT_INL_H_
#endif

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "model/kernels/layout.h"
#include "model/kernels/vector-inl.h"

// Whether the target multiplies bytes with vpmaddubsw, whose sums have 16 bits.
#undef MOESERVE_HAS_WORD_SUMS
#define MOESERVE_HAS_WORD_SUMS \
  (HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_SSE4)

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// Operand holds a vector of groups in kPlaneCount vectors, the form that
// AddDotProducts() needs.
#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_SCALAR
inline constexpr int kPlaneCount = 1;
#else
inline constexpr int kPlaneCount = 2;
#endif

struct Operand {
  Integers planes[kPlaneCount];
};

#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_SCALAR

template <typename Byte, typename Vector>
HWY_INLINE Vector GetPlane(Vector groups, int /*plane*/) {
  return groups;
}

HWY_INLINE void AddDotProducts(const Operand& unsigned_groups,
                               const Operand& signed_groups, Integers& sums) {
  const auto left = unsigned_groups.planes[0].raw;
  const auto right = signed_groups.planes[0].raw;
#if HWY_TARGET == HWY_AVX3_DL
  // Highway checks the CPU for AVX-512 VNNI but does not enable its intrinsic.
  // An asm operand that is a member would keep the whole tile in memory.
  auto result = sums.raw;
  asm("vpdpbusd %2, %1, %0" : "+v"(result) : "v"(left), "v"(right));
  sums.raw = result;
#else
#pragma GCC unroll 4
  for (int shift = 0; shift < 32; shift += 8) {
    sums.raw += static_cast<uint8_t>(left >> shift) *
                static_cast<int8_t>(right >> shift);
  }
#endif
}

#else

// Returns the even or the odd bytes widened to 16 bits, because the sums of
// vpmaddubsw would saturate.
template <typename Byte, typename Vector>
HWY_INLINE Vector GetPlane(Vector groups, int plane) {
  const hn::DFromV<Vector> integers;
  const hn::Repartition<hwy::MakeWide<Byte>, decltype(integers)> wide;
  const auto words = hn::BitCast(wide, groups);
  if (plane == 1) return hn::BitCast(integers, hn::ShiftRight<8>(words));
  return hn::BitCast(integers, std::is_signed_v<Byte>
                                   ? hn::ShiftRight<8>(hn::ShiftLeft<8>(words))
                                   : words & hn::Set(wide, 0xff));
}

HWY_INLINE void AddDotProducts(const Operand& unsigned_groups,
                               const Operand& signed_groups, Integers& sums) {
  const hn::Repartition<int16_t, decltype(kIntegers)> words;
#pragma GCC unroll 2
  for (int plane = 0; plane < kPlaneCount; ++plane) {
    Integers remainder = hn::Zero(kIntegers);
    sums = hn::ReorderWidenMulAccumulate(
        kIntegers, hn::BitCast(words, unsigned_groups.planes[plane]),
        hn::BitCast(words, signed_groups.planes[plane]), sums, remainder);
    sums = hn::RearrangeToOddPlusEven(sums, remainder);
#if HWY_TARGET <= HWY_SSE4
    // Keeps GCC from reordering the additions, which spills the tile.
    auto result = sums.raw;
    asm("" : "+v"(result));
    sums.raw = result;
#endif
  }
}

#endif

template <typename Byte>
HWY_INLINE Operand MakeOperand(Integers groups) {
  Operand operand;
#pragma GCC unroll 2
  for (int plane = 0; plane < kPlaneCount; ++plane)
    operand.planes[plane] = GetPlane<Byte>(groups, plane);
  return operand;
}

HWY_INLINE Integers BroadcastGroup(const int8_t* values) {
  int32_t group = 0;
  std::memcpy(&group, values, kGroupSize);
  return hn::Set(kIntegers, group);
}

#if MOESERVE_HAS_WORD_SUMS

using Words = hn::Vec<hn::Repartition<int16_t, decltype(kIntegers)>>;

// Returns the dot products of pairs of bytes, which must not overflow.
HWY_INLINE Words MultiplyPairs(Integers unsigned_groups,
                               Integers signed_groups) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maddubs_epi16(unsigned_groups.raw, signed_groups.raw)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_maddubs_epi16(unsigned_groups.raw, signed_groups.raw)};
#else
  return {_mm_maddubs_epi16(unsigned_groups.raw, signed_groups.raw)};
#endif
}

HWY_INLINE Integers AddWordPairs(Words words, Integers sums) {
  Integers remainder = hn::Zero(kIntegers);
  sums = hn::ReorderWidenMulAccumulate(
      kIntegers, words, hn::Set(hn::DFromV<Words>(), 1), sums, remainder);
  return hn::RearrangeToOddPlusEven(sums, remainder);
}

// AddDotProducts() without widening. The dot product of each pair of bytes must
// fit 16 bits.
HWY_INLINE void AddProducts(Integers unsigned_groups, Integers signed_groups,
                            Integers& sums) {
#if HWY_TARGET == HWY_SSE4
  sums = AddWordPairs(MultiplyPairs(unsigned_groups, signed_groups), sums);
  KeepOrder(sums);
#else
  // With intrinsics, GCC 12 copies each sum in each step.
  auto products = MultiplyPairs(unsigned_groups, signed_groups).raw;
  auto result = sums.raw;
  asm("vpmaddwd %2, %1, %1; vpaddd %1, %0, %0"
      : "+v"(result), "+v"(products)
      : "v"(hn::Set(hn::DFromV<Words>(), 1).raw));
  sums.raw = result;
#endif
}

#else

HWY_INLINE void AddProducts(Integers unsigned_groups, Integers signed_groups,
                            Integers& sums) {
  AddDotProducts(MakeOperand<uint8_t>(unsigned_groups),
                 MakeOperand<int8_t>(signed_groups), sums);
}

#endif

// Returns -kUnsignedBias times the sum of `values`. A dot product with biased
// bytes that starts from this equals the dot product with the unbiased bytes.
HWY_INLINE int32_t ComputeBiasCorrection(const int8_t* values, int size) {
  const Operand ones = MakeOperand<uint8_t>(hn::Set(kIntegers, 0x01010101));
  Integers sums = hn::Zero(kIntegers);
  int i = 0;
  for (; i + kPackSize <= size; i += kPackSize) {
    AddDotProducts(ones, MakeOperand<int8_t>(LoadGroups(values + i)), sums);
  }
  int32_t sum = ReduceSum(sums);
  for (; i < size; ++i) sum += values[i];
  return -kUnsignedBias * sum;
}

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_DOT_PRODUCT_INL_H_
