// The product of a batch and one panel of a packed matrix, with a caller's
// epilogue. A pass multiplies a few rows with the whole panel, tile by tile.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_MATRIX_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_MATRIX_INL_H_
#undef MOESERVE_KERNELS_MATRIX_INL_H_
#else
#define MOESERVE_KERNELS_MATRIX_INL_H_
#endif

#include <cstddef>
#include <cstring>

#include "base/mapped_memory.h"
#include "kernels/input_batch-inl.h"
#include "kernels/layout.h"
#include "kernels/panel_schedule.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// The sums of a tile fill most registers. The oldest targets
// have small tiles, which compile faster.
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

// Prefetches for one group of columns of a tile. It has no branch, because one
// makes GCC 12 spill the tile.
HWY_INLINE void PrefetchStep(PrefetchRange& range) {
#pragma GCC unroll 4
  for (int i = 0; i < kPanelTileWidth * kGroupSize; i += kCacheLineSize)
    __builtin_prefetch(range.address + i);
  range.address += range.step_size;
}

// Keeps GCC from splitting `pointer` into parts that it adds for each access.
template <typename T>
HWY_INLINE T* KeepInRegister(T* pointer) {
  asm("" : "+r"(pointer));
  return pointer;
}

HWY_INLINE Integers BroadcastGroup(const int8_t* values) {
  int32_t group = 0;
  std::memcpy(&group, values, kGroupSize);
  return hn::Set(kIntegers, group);
}

#if MOESERVE_HAS_WORD_SUMS

using Words = hn::Vec<hn::Repartition<int16_t, decltype(kIntegers)>>;

// Returns the dot products of pairs of bytes, which must not overflow.
HWY_INLINE Words MultiplyPairs(Integers weights, Integers values) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maddubs_epi16(weights.raw, values.raw)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_maddubs_epi16(weights.raw, values.raw)};
#else
  return {_mm_maddubs_epi16(weights.raw, values.raw)};
#endif
}

HWY_INLINE Integers AddWordPairs(Words words, Integers sums) {
  Integers remainder = hn::Zero(kIntegers);
  sums = hn::ReorderWidenMulAccumulate(
      kIntegers, words, hn::Set(hn::DFromV<Words>(), 1), sums, remainder);
  return hn::RearrangeToOddPlusEven(sums, remainder);
}

HWY_INLINE void AddProducts(Integers weights, Integers values, Integers& sums) {
#if HWY_TARGET == HWY_SSE4
  sums = AddWordPairs(MultiplyPairs(weights, values), sums);
  KeepOrder(sums);
#else
  // With intrinsics, GCC 12 copies each sum in each step.
  auto products = MultiplyPairs(weights, values).raw;
  auto result = sums.raw;
  asm("vpmaddwd %2, %1, %1; vpaddd %1, %0, %0"
      : "+v"(result), "+v"(products)
      : "v"(hn::Set(hn::DFromV<Words>(), 1).raw));
  sums.raw = result;
#endif
}

#else

HWY_INLINE void AddProducts(Integers weights, Integers values, Integers& sums) {
  AddDotProducts(MakeOperand<uint8_t>(weights), MakeOperand<int8_t>(values),
                 sums);
}

#endif

// The dot products of kRowCount rows of a batch with a panel.
template <int kRowCount>
class PanelPass {
 public:
  using TileSums = Integers[kRowCount][kPanelTileVectorCount];

  HWY_INLINE PanelPass(const std::byte* panel, int column_count,
                       const InputBatch& batch, int first_row)
      : panel_(panel),
        column_count_(column_count),
        values_(batch.GetRow(first_row)),
        row_stride_(batch.row_stride()) {}

#if MOESERVE_HAS_WORD_SUMS
  // Stores the bias corrections plus the products of the outliers in `sums`.
  HWY_INLINE void InitializeSums(const InputBatch& batch, int first_row,
                                 int32_t* sums) const {
    constexpr int kVectorCount = kPanelRowCount / kLaneCount;
    for (int row = first_row; row < first_row + kRowCount; ++row) {
      Integers vectors[kVectorCount];
#pragma GCC unroll 16
      for (Integers& vector : vectors)
        vector = hn::Set(kIntegers, batch.bias_corrections()[row]);
      for (const Outlier& outlier : batch.GetOutliers(row)) {
        const Integers values = hn::Set(kIntegers, outlier.group);
        const std::byte* weights =
            KeepInRegister(panel_ + outlier.column * kPanelRowCount);
#pragma GCC unroll 16
        for (int i = 0; i < kVectorCount; ++i)
          AddProducts(LoadGroups(weights + i * kPackSize), values, vectors[i]);
      }
#pragma GCC unroll 16
      for (int i = 0; i < kVectorCount; ++i)
        hn::Store(vectors[i], kIntegers, sums + i * kLaneCount);
      sums += kPanelRowCount;
    }
  }

  // Adds the tile at `index` to `sums`, which has kPanelRowCount per row.
  HWY_INLINE void AccumulateLongRuns(int index, PrefetchRange& prefetches,
                                     int32_t* sums) const {
    static_assert(kLongRunLength * kRunStride == kDimensionMultiple);
    sums = KeepInRegister(sums + index);
    for (int column = 0; column < column_count_;) {
      Words words[kRowCount][kPanelTileVectorCount];
      const std::byte* const panel =
          KeepInRegister(panel_ + column * kPanelRowCount + index * kGroupSize);
      const int8_t* rows[kRowCount];
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row)
        rows[row] = KeepInRegister(row == 0 ? values_ + column
                                            : rows[row - 1] + row_stride_);
#pragma GCC unroll 4
      for (int step = 0; step < kLongRunLength; ++step) {
        VisitGroup(
            panel, rows, step * kRunStride, prefetches,
            [&](int row, int i, Integers weights, Integers values) HWY_ATTR {
              const Words products = MultiplyPairs(weights, values);
              words[row][i] = step == 0 ? products : words[row][i] + products;
              KeepOrder(words[row][i]);
            });
      }
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
        for (int i = 0; i < kPanelTileVectorCount; ++i) {
          AddToMemory(words[row][i],
                      sums + row * kPanelRowCount + GetVectorOffset(i));
        }
      }
      column += kGroupSize;
      if (column % kRunStride == 0) column += kDimensionMultiple - kRunStride;
    }
  }
#endif

  // Adds the tile at `index` to `sums`.
  HWY_INLINE void Accumulate(int index, PrefetchRange& prefetches,
                             TileSums& sums) const {
    const std::byte* panel = panel_ + index * kGroupSize;
    const int8_t* const values_end = values_ + column_count_;
    const int8_t* first_row = values_;
    do {
      const int8_t* rows[kRowCount];
#pragma GCC unroll 8
      for (int row = 0; row < kRowCount; ++row)
        rows[row] = first_row + row * row_stride_;
      VisitGroup(panel, rows, 0, prefetches,
                 [&](int row, int i, Integers weights, Integers values)
                     HWY_ATTR { AddProducts(weights, values, sums[row][i]); });
      panel += kPanelRowCount * kGroupSize;
      first_row += kGroupSize;
    } while (first_row != values_end);
  }

 private:
#if MOESERVE_HAS_WORD_SUMS
  static HWY_INLINE void AddToMemory(Words words, int32_t* sums) {
    hn::Store(AddWordPairs(words, hn::Load(kIntegers, sums)), kIntegers, sums);
  }
#endif

  // Calls multiply(row, vector, weights, values) for each sum of a tile.
  template <typename Function>
  static HWY_INLINE void VisitGroup(const std::byte* panel,
                                    const int8_t* const* rows, int column,
                                    PrefetchRange& prefetches,
                                    const Function& multiply) {
    Integers weights[kPanelTileVectorCount];
#pragma GCC unroll 4
    for (int i = 0; i < kPanelTileVectorCount; ++i) {
      weights[i] = LoadGroups(panel + column * kPanelRowCount +
                              GetVectorOffset(i) * kGroupSize);
    }
    PrefetchStep(prefetches);
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
      const Integers values = BroadcastGroup(rows[row] + column);
#pragma GCC unroll 4
      for (int i = 0; i < kPanelTileVectorCount; ++i)
        multiply(row, i, weights[i], values);
    }
  }

  const std::byte* panel_;
  int column_count_;
  const int8_t* values_;
  ptrdiff_t row_stride_;
};

template <int kRowCount, int kRunLength, typename Epilogue>
HWY_NOINLINE void RunPass(const std::byte* panel, int column_count,
                          const InputBatch& batch, int first_row,
                          PrefetchRange prefetches, Epilogue epilogue) {
  const auto* scales =
      reinterpret_cast<const float*>(panel + kPanelRowCount * column_count);
  const PanelPass<kRowCount> pass(panel, column_count, batch, first_row);
#if MOESERVE_HAS_WORD_SUMS
  HWY_ALIGN int32_t stored_sums[kRowCount * kPanelRowCount];
  pass.InitializeSums(batch, first_row, stored_sums);
#endif
  for (int index = 0; index < kPanelGateCount; index += kPanelTileWidth / 2) {
    typename PanelPass<kRowCount>::TileSums sums;
#if MOESERVE_HAS_WORD_SUMS
    if constexpr (kRunLength > 1)
      pass.AccumulateLongRuns(index, prefetches, stored_sums);
#endif
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
#pragma GCC unroll 4
      for (int i = 0; i < kPanelTileVectorCount; ++i) {
#if MOESERVE_HAS_WORD_SUMS
        sums[row][i] = hn::Load(kIntegers, stored_sums + row * kPanelRowCount +
                                               index + GetVectorOffset(i));
#else
        sums[row][i] =
            hn::Set(kIntegers, batch.bias_corrections()[first_row + row]);
#endif
      }
    }
    if constexpr (kRunLength == 1) pass.Accumulate(index, prefetches, sums);
    PrefetchStep(prefetches);  // For the scales.
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
      FloatVectors<kPanelTileVectorCount> products;
#pragma GCC unroll 4
      for (int i = 0; i < kPanelTileVectorCount; ++i) {
        products[i] = hn::ConvertTo(kFloats, sums[row][i]) *
                      LoadFloats(scales + index + GetVectorOffset(i));
      }
      epilogue(first_row + row, index, products);
    }
  }
}

// Computes product() of docs/model.md for `row_count` rows of `batch`, which
// were completed for kRunLength. Passes it in parts to epilogue(row, index,
// products), where products[i] starts at panel row index + GetVectorOffset(i).
template <int kRunLength, int kRowCount = kMaxPassRowCount,
          typename... Arguments>
HWY_INLINE void DispatchPass(int row_count, const Arguments&... arguments) {
  if constexpr (kRowCount > 1) {
    if (row_count < kRowCount)
      return DispatchPass<kRunLength, kRowCount - 1>(row_count, arguments...);
  }
  RunPass<kRowCount, kRunLength>(arguments...);
}

// Returns the PrefetchStep() calls of one pass.
constexpr int CountPassSteps(int column_count) {
  return (column_count / kGroupSize + 1) * (kPanelRowCount / kPanelTileWidth);
}

// The division of a batch into the fewest, most even passes.
class PassPlan {
 public:
  explicit PassPlan(int row_count = 1)
      : pass_count_(DivideRoundingUp(row_count, kMaxPassRowCount)),
        min_row_count_(row_count / pass_count_),
        larger_pass_count_(row_count % pass_count_) {}

  int pass_count() const { return pass_count_; }

  // Calls run_pass(first_row, row_count) for each pass.
  template <typename Function>
  HWY_INLINE void ForEachPass(const Function& run_pass) const {
    for (int pass = 0, row = 0; pass < pass_count_; ++pass) {
      const int row_count = min_row_count_ + (pass < larger_pass_count_);
      run_pass(row, row_count);
      row += row_count;
    }
  }

 private:
  int pass_count_;
  int min_row_count_;
  int larger_pass_count_;
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_MATRIX_INL_H_
