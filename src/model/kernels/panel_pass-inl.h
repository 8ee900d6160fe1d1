// The integer dot products of a few rows of a batch with one panel.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_PANEL_PASS_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_PANEL_PASS_INL_H_
#undef MOESERVE_MODEL_KERNELS_PANEL_PASS_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_PANEL_PASS_INL_H_
#endif

#include <cstddef>
#include <span>

#include "model/kernels/input_batch-inl.h"
#include "model/kernels/layout.h"
#include "model/kernels/panel_schedule.h"
#include "model/kernels/prefetch_level.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// The sums of a tile fill most registers. The oldest targets have small
// tiles, which compile faster.
inline constexpr int kPanelTileVectorCount = HWY_TARGET <= HWY_AVX3 ? 4 : 2;
inline constexpr int kMaxPassRowCount = HWY_TARGET <= HWY_AVX3   ? 6
                                        : HWY_TARGET == HWY_AVX2 ? 5
                                                                 : 3;
inline constexpr int kPanelTileWidth = kPanelTileVectorCount * kLaneCount;

// Returns the first panel row of a tile's `vector`, relative to the tile's
// index. A tile takes half of its vectors from each half of the panel, which
// pairs an expert's gate and up rows.
constexpr int GetVectorOffset(int vector) {
  constexpr int kHalfCount = kPanelTileVectorCount / 2;
  return vector / kHalfCount * kPanelGateCount +
         vector % kHalfCount * kLaneCount;
}

// Prefetches for one group of columns of a tile.
template <CacheLevel kLevel>
HWY_INLINE void PrefetchStep(PrefetchRange& range) {
#pragma GCC unroll 4
  for (int i = 0; i < kPanelTileWidth * kGroupSize; i += kCacheLineSize)
    PrefetchLine<kLevel>(range.address + i);
  range.address += range.step_size;
}

// Prefetches the quarters of a pass's range in parallel.
struct InterleavedPrefetchRange {
  static constexpr int kStreamCount = 4;

  InterleavedPrefetchRange(PrefetchRange range, int step_count)
      : address(range.address),
        step_size(DivideRoundingUp(range.step_size, kStreamCount)),
        stream_size(range.step_size * step_count / kStreamCount) {}

  const std::byte* address;
  size_t step_size;
  size_t stream_size;
};

template <CacheLevel kLevel>
HWY_INLINE void PrefetchStep(InterleavedPrefetchRange& range) {
#pragma GCC unroll 4
  for (int i = 0; i < InterleavedPrefetchRange::kStreamCount; ++i)
    PrefetchLine<kLevel>(range.address + i * range.stream_size);
  range.address += range.step_size;
}

// Keeps GCC from splitting `pointer` into parts that it adds for each access.
template <typename T>
HWY_INLINE T* KeepInRegister(T* pointer) {
  asm("" : "+r"(pointer));
  return pointer;
}

template <int kRowCount>
using TileSums = Integers[kRowCount][kPanelTileVectorCount];

// Calls multiply(row, vector, weights, values) for each sum of a tile, with the
// group at `column` relative to `panel` and `rows`.
template <CacheLevel kLevel, int kRowCount, typename Function>
HWY_INLINE void VisitGroup(const std::byte* panel,
                           const int8_t* (&rows)[kRowCount], int column,
                           auto& prefetches, const Function& multiply) {
  Integers weights[kPanelTileVectorCount];
#pragma GCC unroll 4
  for (int i = 0; i < kPanelTileVectorCount; ++i) {
    weights[i] = LoadGroups(panel + column * kPanelRowCount +
                            GetVectorOffset(i) * kGroupSize);
  }
  PrefetchStep<kLevel>(prefetches);
#pragma GCC unroll 8
  for (int row = 0; row < kRowCount; ++row) {
    const Integers values = BroadcastGroup(rows[row] + column);
#pragma GCC unroll 4
    for (int i = 0; i < kPanelTileVectorCount; ++i)
      multiply(row, i, weights[i], values);
  }
}

// Adds the products of all columns to `sums`. `panel` is advanced to the tile.
template <CacheLevel kLevel, int kRowCount>
HWY_INLINE void AccumulateTile(const std::byte* panel, int column_count,
                               const int8_t* values, ptrdiff_t row_stride,
                               auto& prefetches, TileSums<kRowCount>& sums) {
  const int8_t* const values_end = values + column_count;
  do {
    const int8_t* rows[kRowCount];
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row)
      rows[row] = values + row * row_stride;
    VisitGroup<kLevel>(
        panel, rows, 0, prefetches,
        [&](int row, int i, Integers weights, Integers group)
            HWY_ATTR { AddProducts(weights, group, sums[row][i]); });
    panel += kPanelRowCount * kGroupSize;
    values += kGroupSize;
  } while (values != values_end);
}

// The dot products of kRowCount rows of a batch, which were completed for
// kRunLength, with a panel.
template <int kRowCount, int kRunLength>
class PanelPass {
 public:
  HWY_INLINE PanelPass(const std::byte* panel, int column_count,
                       const InputBatch& batch, int first_row)
      : panel_(panel),
        column_count_(column_count),
        values_(batch.GetRow(first_row)),
        row_stride_(batch.row_stride()),
        bias_corrections_(batch.bias_corrections() + first_row) {
#if MOESERVE_HAS_WORD_SUMS
    for (int row = 0; row < kRowCount; ++row)
      InitializeSums(row, batch.GetOutliers(first_row + row));
#endif
  }

  // Returns the tile that starts at panel row `index` in `sums`.
  template <CacheLevel kLevel>
  HWY_INLINE void ComputeTile(int index, auto& prefetches,
                              TileSums<kRowCount>& sums) {
#if MOESERVE_HAS_WORD_SUMS
    if constexpr (kRunLength > 1) AccumulateLongRuns<kLevel>(index, prefetches);
#endif
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
      for (int i = 0; i < kPanelTileVectorCount; ++i)
        sums[row][i] = LoadSums(row, index + GetVectorOffset(i));
    }
    if constexpr (kRunLength == 1) {
      AccumulateTile<kLevel>(panel_ + index * kGroupSize, column_count_,
                             values_, row_stride_, prefetches, sums);
    }
  }

 private:
#if MOESERVE_HAS_WORD_SUMS
  // Starts with the bias correction and the products of the outliers.
  HWY_INLINE void InitializeSums(int row, std::span<const Outlier> outliers) {
    constexpr int kVectorCount = kPanelRowCount / kLaneCount;
    Integers vectors[kVectorCount];
#pragma GCC unroll 16
    for (Integers& vector : vectors)
      vector = hn::Set(kIntegers, bias_corrections_[row]);
    for (const Outlier& outlier : outliers) {
      const Integers values = hn::Set(kIntegers, outlier.group);
      const std::byte* weights =
          KeepInRegister(panel_ + outlier.column * kPanelRowCount);
#pragma GCC unroll 16
      for (int i = 0; i < kVectorCount; ++i)
        AddProducts(LoadGroups(weights + i * kPackSize), values, vectors[i]);
    }
#pragma GCC unroll 16
    for (int i = 0; i < kVectorCount; ++i)
      hn::Store(vectors[i], kIntegers, &sums_[row][i * kLaneCount]);
  }

  // The 16-bit sums fill the registers, so this adds to `sums_`.
  template <CacheLevel kLevel>
  HWY_INLINE void AccumulateLongRuns(int index, auto& prefetches) {
    static_assert(kRunLength * kRunStride == kDimensionMultiple);
    const std::byte* const tile = panel_ + index * kGroupSize;
    const int8_t* const values = values_;
    const ptrdiff_t row_stride = row_stride_;
    const int column_count = column_count_;
    int32_t* const sums = KeepInRegister(&sums_[0][0] + index);
    for (int column = 0; column < column_count;) {
      const std::byte* const panel =
          KeepInRegister(tile + column * kPanelRowCount);
      const int8_t* rows[kRowCount];
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row) {
        rows[row] = KeepInRegister(row == 0 ? values + column
                                            : rows[row - 1] + row_stride);
      }
      Words words[kRowCount][kPanelTileVectorCount];
#pragma GCC unroll 4
      for (int step = 0; step < kRunLength; ++step) {
        VisitGroup<kLevel>(
            panel, rows, step * kRunStride, prefetches,
            [&](int row, int i, Integers weights, Integers group) HWY_ATTR {
              const Words products = MultiplyPairs(weights, group);
              words[row][i] = step == 0 ? products : words[row][i] + products;
              KeepOrder(words[row][i]);
            });
      }
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
        for (int i = 0; i < kPanelTileVectorCount; ++i) {
          int32_t* const sum = sums + row * kPanelRowCount + GetVectorOffset(i);
          hn::Store(AddWordPairs(words[row][i], LoadGroups(sum)), kIntegers,
                    sum);
        }
      }
      column += kGroupSize;
      if (column % kRunStride == 0) column += kDimensionMultiple - kRunStride;
    }
  }

  HWY_INLINE Integers LoadSums(int row, int index) const {
    return LoadGroups(&sums_[row][index]);
  }

  HWY_ALIGN int32_t sums_[kRowCount][kPanelRowCount];
#else
  HWY_INLINE Integers LoadSums(int row, int /*index*/) const {
    return hn::Set(kIntegers, bias_corrections_[row]);
  }
#endif

  const std::byte* panel_;
  int column_count_;
  const int8_t* values_;
  ptrdiff_t row_stride_;
  const int32_t* bias_corrections_;
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_PANEL_PASS_INL_H_
