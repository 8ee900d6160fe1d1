// The register tile of integer dot products that matrices and attention share.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_DOT_PRODUCT_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_DOT_PRODUCT_INL_H_
#undef MOESERVE_KERNELS_DOT_PRODUCT_INL_H_
#else
#define MOESERVE_KERNELS_DOT_PRODUCT_INL_H_
#endif

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "kernels/layout.h"
#include "kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// AddDotProducts() adds the four products of each lane's unsigned and signed
// bytes to that lane of `sums`, exactly. Highway 1.0.3 has no such operation.
#if HWY_TARGET == HWY_AVX3_DL

// 24 of the 32 registers accumulate.
inline constexpr int kTileVectorCount = 4;
inline constexpr int kMaxTileRowCount = 6;

HWY_INLINE void AddDotProducts(Integers unsigned_groups, Integers signed_groups,
                               Integers& sums) {
  // Highway checks the CPU for AVX-512 VNNI but does not enable its intrinsic.
  asm("vpdpbusd %2, %1, %0"
      : "+v"(sums.raw)
      : "v"(unsigned_groups.raw), "v"(signed_groups.raw));
}

#else

inline constexpr int kTileVectorCount = 2;
inline constexpr int kMaxTileRowCount = 4;

#if HWY_TARGET == HWY_SCALAR

HWY_INLINE void AddDotProducts(Integers unsigned_groups, Integers signed_groups,
                               Integers& sums) {
#pragma GCC unroll 4
  for (int shift = 0; shift < 32; shift += 8) {
    sums.raw += static_cast<uint8_t>(unsigned_groups.raw >> shift) *
                static_cast<int8_t>(signed_groups.raw >> shift);
  }
}

#else

// Widens to 16 bits first, because vpmaddubsw saturates.
HWY_INLINE void AddDotProducts(Integers unsigned_groups, Integers signed_groups,
                               Integers& sums) {
  const hn::Repartition<uint16_t, decltype(kIntegers)> unsigned_words;
  const hn::Repartition<int16_t, decltype(kIntegers)> words;
  const auto left = hn::BitCast(unsigned_words, unsigned_groups);
  const auto right = hn::BitCast(words, signed_groups);
  Integers remainder = hn::Zero(kIntegers);
  sums = hn::ReorderWidenMulAccumulate(
      kIntegers, hn::BitCast(words, left & hn::Set(unsigned_words, 0xff)),
      hn::ShiftRight<8>(hn::ShiftLeft<8>(right)), sums, remainder);
  sums = hn::ReorderWidenMulAccumulate(
      kIntegers, hn::BitCast(words, hn::ShiftRight<8>(left)),
      hn::ShiftRight<8>(right), sums, remainder);
  sums = hn::RearrangeToOddPlusEven(sums, remainder);
}

#endif
#endif

// Returns -kUnsignedBias times the sum of `values`. A dot product with biased
// bytes that starts from this equals the dot product with the unbiased bytes.
HWY_INLINE int32_t ComputeBiasCorrection(const int8_t* values, int size) {
  constexpr int kVectorSize = kLaneCount * kGroupSize;
  Integers sums = hn::Zero(kIntegers);
  int i = 0;
  for (; i + kVectorSize <= size; i += kVectorSize) {
    AddDotProducts(hn::Set(kIntegers, 0x01010101), LoadGroups(values + i),
                   sums);
  }
  int32_t sum = ReduceSum(sums);
  for (; i < size; ++i) sum += values[i];
  return -kUnsignedBias * sum;
}

// The dot products of kRowCount rows of bytes with kVectorCount * kLaneCount of
// the kWidth rows of an interleaved array. A tile takes half of its vectors
// from each half of the array, which pairs an expert's gate and up rows.
template <int kRowCount, int kWidth>
struct Tile {
  static constexpr int kVectorCount =
      std::min(kTileVectorCount, kWidth / kLaneCount);
  // Tiles at indices 0, kStep, ... below kWidth / 2 cover the array.
  static constexpr int kStep = kVectorCount / 2 * kLaneCount;

  static constexpr int kTileCount = kWidth / 2 / kStep;

  // Returns the first array row of `vector`, relative to the tile's index.
  static constexpr int GetOffset(int vector) {
    return vector / (kVectorCount / 2) * (kWidth / 2) +
           vector % (kVectorCount / 2) * kLaneCount;
  }

  // Starts the sums of each row at initial_values[row].
  HWY_INLINE explicit Tile(const int32_t* initial_values) {
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
      for (Integers& sum : sums[row])
        sum = hn::Set(kIntegers, initial_values[row]);
    }
  }

  // One of ArrayByte and RowByte is int8_t and the other is uint8_t. Takes one
  // prefetcher step per group of columns.
  template <typename ArrayByte, typename RowByte, typename Prefetcher>
  HWY_INLINE void Accumulate(const ArrayByte* array, int index,
                             const RowByte* rows, ptrdiff_t row_stride,
                             int column_count, Prefetcher& shared_prefetcher) {
    static_assert(std::is_signed_v<ArrayByte> != std::is_signed_v<RowByte>);
    array += index * kGroupSize;
    Prefetcher prefetcher = shared_prefetcher;  // Stays in registers.
    const RowByte* const rows_end = rows + column_count;
    do {
      Integers vectors[kVectorCount];
#pragma GCC unroll 4
      for (int i = 0; i < kVectorCount; ++i) {
        vectors[i] = LoadGroups(array + GetOffset(i) * kGroupSize);
      }
      prefetcher.Step();
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row) {
        int32_t group = 0;
        std::memcpy(&group, rows + row * row_stride, kGroupSize);
        const Integers broadcast = hn::Set(kIntegers, group);
#pragma GCC unroll 4
        for (int i = 0; i < kVectorCount; ++i) {
          if constexpr (std::is_signed_v<RowByte>) {
            AddDotProducts(vectors[i], broadcast, sums[row][i]);
          } else {
            AddDotProducts(broadcast, vectors[i], sums[row][i]);
          }
        }
      }
      array += kWidth * kGroupSize;
      rows += kGroupSize;
    } while (rows != rows_end);
    shared_prefetcher = prefetcher;
  }

  HWY_INLINE Floats GetSums(int row, int vector) const {
    return hn::ConvertTo(kFloats, sums[row][vector]);
  }

  Integers sums[kRowCount][kVectorCount];
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_DOT_PRODUCT_INL_H_
