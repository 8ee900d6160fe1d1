// The register tile of integer dot products of attention.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_ATTENTION_TILE_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_ATTENTION_TILE_INL_H_
#undef MOESERVE_KERNELS_ATTENTION_TILE_INL_H_
#else
#define MOESERVE_KERNELS_ATTENTION_TILE_INL_H_
#endif

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "kernels/attention_prefetcher.h"
#include "kernels/dot_product-inl.h"
#include "kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// Rows of bytes whose groups are broadcast to all lanes. The groups are stored
// as the planes of an Operand, because many tiles read them.
template <typename Byte>
struct BroadcastRows {
  // Returns the first group of `row` in all lanes.
  HWY_INLINE Operand Broadcast(int row) const {
    Operand operand;
#pragma GCC unroll 2
    for (int plane = 0; plane < kPlaneCount; ++plane) {
      int32_t group = 0;
      std::memcpy(&group, bytes + plane * plane_stride + row * row_stride,
                  kGroupSize);
      operand.planes[plane] = hn::Set(kIntegers, group);
    }
    return operand;
  }

  const Byte* bytes;
  ptrdiff_t row_stride;
  ptrdiff_t group_stride;
  ptrdiff_t plane_stride;
};

// Returns the rows of the row-major array `bytes`. `row_size` is a multiple of
// 32. `scratch` holds kPlaneCount * row_count * row_size bytes. Both arrays
// must outlive the result.
HWY_INLINE BroadcastRows<int8_t> MakeBroadcastRows(const int8_t* bytes,
                                                   int row_count, int row_size,
                                                   int8_t* scratch) {
  const ptrdiff_t size = row_count * row_size;
  if constexpr (kPlaneCount == 1) return {bytes, row_size, kGroupSize, size};
  const hn::CappedTag<int32_t, 8> integers;
  for (ptrdiff_t i = 0; i < size; i += hn::Lanes(integers) * kGroupSize) {
    const auto groups =
        hn::LoadU(integers, reinterpret_cast<const int32_t*>(bytes + i));
#pragma GCC unroll 2
    for (int plane = 0; plane < kPlaneCount; ++plane) {
      hn::StoreU(GetPlane<int8_t>(groups, plane), integers,
                 reinterpret_cast<int32_t*>(scratch + plane * size + i));
    }
  }
  return {scratch, row_size, kGroupSize, size};
}

// The dot products of kRowCount <= 4 rows of bytes with kSize of the kWidth
// rows of an interleaved array.
template <int kRowCount, int kWidth>
struct AttentionTile {
  // The sums fill 16 of 32 registers with VNNI, and otherwise 8 of at least 16.
  static constexpr int kVectorCount =
      std::min(HWY_TARGET == HWY_AVX3_DL ? 4 : 2, kWidth / kLaneCount);
  static constexpr int kSize = kVectorCount * kLaneCount;
  static constexpr int kTileCount = kWidth / kSize;

  // Starts the sums of each row at initial_values[row].
  HWY_INLINE explicit AttentionTile(const int32_t* initial_values) {
#pragma GCC unroll 4
    for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
      for (int i = 0; i < kVectorCount; ++i)
        sums[row][i] = hn::Set(kIntegers, initial_values[row]);
    }
  }

  // Adds the products with the array rows from `index` on, over `column_count`
  // >= 1 columns, and moves `rows` past those columns. One of ArrayByte and
  // RowByte is int8_t and the other is uint8_t. Takes one step of `pace` per
  // group of columns.
  template <typename ArrayByte, typename RowByte>
  HWY_INLINE void Accumulate(const ArrayByte* array, size_t index,
                             BroadcastRows<RowByte>& rows, int column_count,
                             KvPrefetcher::Pace& pace) {
    array += index * kGroupSize;
    const ArrayByte* const array_end = array + column_count * kWidth;
#pragma GCC unroll 1
    do {
      pace.Step();
      AccumulateGroup(array, rows);
    } while (array < array_end);
  }

  // Adds the products over one group of columns, and moves `array` and `rows`
  // to the next.
  template <typename ArrayByte, typename RowByte>
  HWY_INLINE void AccumulateGroup(const ArrayByte*& array,
                                  BroadcastRows<RowByte>& rows) {
    static_assert(std::is_signed_v<ArrayByte> != std::is_signed_v<RowByte>);
    Operand vectors[kVectorCount];
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i)
      vectors[i] = MakeOperand<ArrayByte>(
          LoadGroups(array + i * kLaneCount * kGroupSize));
#pragma GCC unroll 4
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
    rows.bytes += rows.group_stride;
  }

  HWY_INLINE Floats GetSums(int row, int vector) const {
    return hn::ConvertTo(kFloats, sums[row][vector]);
  }

  Integers sums[kRowCount][kVectorCount];
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_ATTENTION_TILE_INL_H_
