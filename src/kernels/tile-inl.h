// The register tile of integer dot products that matrices and attention share.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_TILE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_TILE_INL_H_
#undef MOESERVE_KERNELS_TILE_INL_H_
#else
#define MOESERVE_KERNELS_TILE_INL_H_
#endif

#include <algorithm>
#include <cstdint>
#include <type_traits>

#include "kernels/dot_product-inl.h"
#include "kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// The sums fill 24 of 32 registers with VNNI, and otherwise 8 of at least 16.
inline constexpr int kTileVectorCount = HWY_TARGET == HWY_AVX3_DL ? 4 : 2;
inline constexpr int kMaxTileRowCount = HWY_TARGET == HWY_AVX3_DL ? 6 : 4;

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
                             BroadcastRows<RowByte> rows, int column_count,
                             Prefetcher& shared_prefetcher) {
    static_assert(std::is_signed_v<ArrayByte> != std::is_signed_v<RowByte>);
    Prefetcher prefetcher = shared_prefetcher;  // Stays in registers.
    array += index * kGroupSize;
    const ArrayByte* const array_end = array + column_count * kWidth;
    do {
      Operand vectors[kVectorCount];
#pragma GCC unroll 4
      for (int i = 0; i < kVectorCount; ++i) {
        vectors[i] = MakeOperand<ArrayByte>(
            LoadGroups(array + GetOffset(i) * kGroupSize));
      }
      prefetcher.Step();
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row) {
        const Operand broadcast = rows.Broadcast(row);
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
      rows = rows.Skip(0, kGroupSize);
    } while (array != array_end);
    shared_prefetcher = prefetcher;
  }

  HWY_INLINE Floats GetSums(int row, int vector) const {
    return hn::ConvertTo(kFloats, sums[row][vector]);
  }

  Integers sums[kRowCount][kVectorCount];
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_TILE_INL_H_
