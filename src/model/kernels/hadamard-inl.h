// The Hadamard transform of docs/model.md, over the vector type of a target.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_HADAMARD_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_HADAMARD_INL_H_
#undef MOESERVE_MODEL_KERNELS_HADAMARD_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_HADAMARD_INL_H_
#endif

#include "model/kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

inline constexpr int kHadamardVectorCount = kHadamardSize / kLaneCount;

// Transforms the kHadamardVectorCount `vectors` of one block.
HWY_INLINE void TransformBlock(Floats* vectors) {
  const Integers lanes = hn::Iota(kIntegers, 0);
#pragma GCC unroll 4
  for (int distance = 1; distance < kLaneCount; distance *= 2) {
    const Integers bit = hn::Set(kIntegers, distance);
    const auto partners = hn::IndicesFromVec(kFloats, lanes ^ bit);
    const Floats signs = hn::IfThenElse(
        hn::RebindMask(kFloats, (lanes & bit) == bit), Splat(-1), Splat(1));
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i) {
      // The product is exact, so fusing it changes no bit.
      vectors[i] = hn::MulAdd(vectors[i], signs,
                              hn::TableLookupLanes(vectors[i], partners));
    }
  }
#pragma GCC unroll 3
  for (int distance = 1; distance < kHadamardVectorCount; distance *= 2) {
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i) {
      if ((i & distance) != 0) continue;
      const Floats first = vectors[i];
      vectors[i] = first + vectors[i + distance];
      vectors[i + distance] = first - vectors[i + distance];
    }
  }
#pragma GCC unroll 8
  for (int i = 0; i < kHadamardVectorCount; ++i)
    vectors[i] *= Splat(kHadamardFactor);
}

// `size` is a multiple of kHadamardSize.
HWY_INLINE void TransformBlocks(float* values, int size) {
  for (float* const end = values + size; values < end;
       values += kHadamardSize) {
    FloatVectors<kHadamardVectorCount> vectors;
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i)
      vectors[i] = LoadFloats(values + i * kLaneCount);
    TransformBlock(vectors);
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i)
      StoreFloats(vectors[i], values + i * kLaneCount);
  }
}

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_HADAMARD_INL_H_
