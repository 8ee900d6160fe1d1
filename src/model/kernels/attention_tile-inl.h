// The register tile of integer dot products of attention.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_ATTENTION_TILE_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_ATTENTION_TILE_INL_H_
#undef MOESERVE_MODEL_KERNELS_ATTENTION_TILE_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_ATTENTION_TILE_INL_H_
#endif

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "model/kernels/attention_prefetcher.h"
#include "model/kernels/dot_product-inl.h"
#include "model/kernels/layout.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// The heads of a group, whose weights fill a vector of bytes.
inline constexpr int kMaxHeadCount = kPackVectorCount;

// Whether a tile prefetches the next one into L1, so that KvPrefetcher may stop
// at L2. That is slower on the other targets; see
// journal/design/prefetch-level.md.
inline constexpr bool kPrefetchesInTwoStages = HWY_TARGET == HWY_AVX3_DL;

// The query heads of a group. They are stored as the planes of an Operand,
// because many tiles read them.
struct QueryRows {
  // Adds the products of the first group of `row` with `keys` to `sums`.
  template <int kCount>
  HWY_INLINE void Multiply(int row, const Integers (&keys)[kCount],
                           Integers (&sums)[kCount]) const {
    Operand query;
#pragma GCC unroll 2
    for (int plane = 0; plane < kPlaneCount; ++plane)
      query.planes[plane] =
          BroadcastGroup(bytes + plane * plane_size + row * row_size);
#pragma GCC unroll 4
    for (int i = 0; i < kCount; ++i)
      AddDotProducts(MakeOperand<uint8_t>(keys[i]), query, sums[i]);
  }
  HWY_INLINE void SkipGroup() { bytes += kGroupSize; }

  const int8_t* bytes;
  ptrdiff_t row_size;
  ptrdiff_t plane_size;
};

// The unsigned weights of the values, interleaved with kMaxHeadCount rows.
struct WeightRows {
  // The products of a pair of weights with values in [-127, 127] fit the 16-bit
  // sums of AddProducts() if the weights add up to at most this.
  static constexpr int kMaxPairSum = INT16_MAX / INT8_MAX;

  // Adds the products of the first group of `row` with `values` to `sums`.
  template <int kCount>
  HWY_INLINE void Multiply(int row, const Integers (&values)[kCount],
                           Integers (&sums)[kCount]) const {
    const Integers weights = BroadcastGroup(bytes + row * kGroupSize);
#pragma GCC unroll 4
    for (int i = 0; i < kCount; ++i) AddProducts(weights, values[i], sums[i]);
  }
  HWY_INLINE void SkipGroup() { bytes += kMaxHeadCount * kGroupSize; }

  const int8_t* bytes;
};

// Returns the rows of the row-major array `bytes`. `row_size` is a multiple of
// 32. `scratch` holds kPlaneCount * row_count * row_size bytes. Both arrays
// must outlive the result.
HWY_INLINE QueryRows MakeQueryRows(const int8_t* bytes, int row_count,
                                   int row_size, int8_t* scratch) {
  const ptrdiff_t size = row_count * row_size;
  if constexpr (kPlaneCount == 1) return {bytes, row_size, size};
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
  return {scratch, row_size, size};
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
  // >= 1 columns, and moves `rows` past those columns. Takes one step of `pace`
  // per group of columns. `next_array` is the one that the kernel reads next.
  template <typename ArrayByte, typename Rows>
  HWY_INLINE void Accumulate(const ArrayByte* array, size_t index, Rows& rows,
                             int column_count, const void* next_array,
                             KvPrefetcher::Pace& pace) {
    const auto* next =
        static_cast<const std::byte*>(next_array) + index * kGroupSize;
    array += index * kGroupSize;
    const ArrayByte* const array_end = array + column_count * kWidth;
#pragma GCC unroll 1
    do {
      pace.Step();
      if constexpr (kPrefetchesInTwoStages) {
#pragma GCC unroll 4
        for (int i = 0; i < kSize * kGroupSize; i += kCacheLineSize)
          PrefetchLine<CacheLevel::kL1>(next + i);
        next += kWidth * kGroupSize;
      }
      AccumulateGroup(array, rows);
    } while (array < array_end);
  }

  // Adds the products over one group of columns, and moves `array` and `rows`
  // to the next.
  template <typename ArrayByte, typename Rows>
  HWY_INLINE void AccumulateGroup(const ArrayByte*& array, Rows& rows) {
    Integers vectors[kVectorCount];
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i)
      vectors[i] = LoadGroups(array + i * kLaneCount * kGroupSize);
#pragma GCC unroll 4
    for (int row = 0; row < kRowCount; ++row)
      rows.Multiply(row, vectors, sums[row]);
    array += kWidth * kGroupSize;
    rows.SkipGroup();
  }

  HWY_INLINE Floats GetSums(int row, int vector) const {
    return hn::ConvertTo(kFloats, sums[row][vector]);
  }

  Integers sums[kRowCount][kVectorCount];
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_ATTENTION_TILE_INL_H_
