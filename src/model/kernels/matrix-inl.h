// The product of a batch and one panel of a packed matrix, with a caller's
// epilogue. A pass multiplies a few rows with the whole panel, tile by tile.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_MATRIX_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_MATRIX_INL_H_
#undef MOESERVE_MODEL_KERNELS_MATRIX_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_MATRIX_INL_H_
#endif

#include <cstddef>

#include "base/mapped_memory.h"
#include "model/kernels/layout.h"
#include "model/kernels/panel_pass-inl.h"
#include "model/kernels/panel_schedule.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// Larger passes are bound by arithmetic, which the addresses of several streams
// slow by 6%.
inline constexpr int kMaxInterleavedRowCount = 4;

// Returns the PrefetchStep() calls of one pass.
constexpr int CountPassSteps(int column_count) {
  return (column_count / kGroupSize + 1) * (kPanelRowCount / kPanelTileWidth);
}

template <int kRowCount, int kRunLength, CacheLevel kLevel, typename Range,
          typename Epilogue>
HWY_NOINLINE void RunPass(const std::byte* panel, int column_count,
                          const InputBatch& batch, int first_row,
                          Range prefetches, Epilogue epilogue) {
  const auto* scales =
      reinterpret_cast<const float*>(panel + kPanelRowCount * column_count);
  PanelPass<kRowCount, kRunLength> pass(panel, column_count, batch, first_row);
  for (int index = 0; index < kPanelGateCount; index += kPanelTileWidth / 2) {
    TileSums<kRowCount> sums;
    pass.template ComputeTile<kLevel>(index, prefetches, sums);
    PrefetchStep<kLevel>(prefetches);  // For the scales.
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
template <int kRunLength, int kRowCount = kMaxPassRowCount, typename Epilogue>
HWY_INLINE void DispatchPass(int row_count, const std::byte* panel,
                             int column_count, const InputBatch& batch,
                             int first_row, const PrefetchRange& prefetches,
                             const Epilogue& epilogue) {
  if constexpr (kRowCount > 1) {
    if (row_count < kRowCount) {
      return DispatchPass<kRunLength, kRowCount - 1>(
          row_count, panel, column_count, batch, first_row, prefetches,
          epilogue);
    }
  }
  if constexpr (HWY_TARGET == HWY_AVX3_DL &&
                kRowCount <= kMaxInterleavedRowCount) {
    if (kShouldInterleavePrefetches) {
      return RunPass<kRowCount, kRunLength, CacheLevel::kL1>(
          panel, column_count, batch, first_row,
          InterleavedPrefetchRange(prefetches, CountPassSteps(column_count)),
          epilogue);
    }
  }
  // No CPU that needs an older target prefetches into L2.
  if constexpr (HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_AVX2) {
    if (kStreamPrefetchLevel == CacheLevel::kL2)
      return RunPass<kRowCount, kRunLength, CacheLevel::kL2>(
          panel, column_count, batch, first_row, prefetches, epilogue);
  }
  RunPass<kRowCount, kRunLength, CacheLevel::kL1>(
      panel, column_count, batch, first_row, prefetches, epilogue);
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

#endif  // MOESERVE_MODEL_KERNELS_MATRIX_INL_H_
