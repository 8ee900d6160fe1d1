// The loop over the panels of a packed matrix, with a caller's epilogue.

// Highway includes this file once per target.
#if defined(MOESERVE_KERNELS_MATRIX_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_KERNELS_MATRIX_INL_H_
#undef MOESERVE_KERNELS_MATRIX_INL_H_
#else
#define MOESERVE_KERNELS_MATRIX_INL_H_
#endif

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <span>

#include "base/mapped_memory.h"
#include "kernels/layout.h"
#include "kernels/prefetcher.h"
#include "kernels/quantized_vector.h"
#include "kernels/scratch_array.h"
#include "kernels/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// Larger calls are split into batches, which bounds the scratch memory.
inline constexpr int kMaxBatchSize = 96;

// Returns the size of the fewest, most even parts of at most `max_part_size`.
constexpr int GetPartSize(int size, int max_part_size) {
  return DivideRoundingUp(size, DivideRoundingUp(size, max_part_size));
}

// The inputs of one product. A thread has at most one at a time.
class InputBatch {
 public:
  // Copies at most kMaxBatchSize `inputs`.
  HWY_INLINE InputBatch(std::span<const QuantizedVector* const> inputs,
                        int column_count)
      : row_count_(inputs.size()) {
    Fill(column_count, [&](int row, int8_t* values) HWY_ATTR {
      const int8_t* source = inputs[row]->values();
      for (int i = 0; i < column_count; i += kDimensionMultiple) {
        std::memcpy(values + i, source + i, kDimensionMultiple);
      }
      return inputs[row]->scale;
    });
  }

  // Replaces each row by fill_row(row, values), which returns its scale.
  template <typename Function>
  HWY_INLINE void Fill(int column_count, const Function& fill_row) {
    const int size = row_count_ * column_count;
    int8_t* const values = ReserveScratch(size * (1 + kPlaneCount));
    for (int row = 0; row < row_count_; ++row)
      scales_[row] = fill_row(row, values + row * column_count);
    for (int row = 0; row < row_count_; ++row) {
      bias_corrections_[row] =
          ComputeBiasCorrection(values + row * column_count, column_count);
    }
    rows_ = BroadcastRows(values, row_count_, column_count, values + size);
  }

  int row_count() const { return row_count_; }
  const BroadcastRows<int8_t>& rows() const { return rows_; }
  const float* scales() const { return scales_.data(); }
  const int32_t* bias_corrections() const { return bias_corrections_.data(); }

 private:
  static int8_t* ReserveScratch(size_t size) {
    thread_local ScratchArray<int8_t> scratch;
    return scratch.Reserve(size);
  }

  int row_count_;
  BroadcastRows<int8_t> rows_;
  std::array<float, kMaxBatchSize> scales_;
  std::array<int32_t, kMaxBatchSize> bias_corrections_;
};

using PanelTile = Tile<1, kPanelRowCount>;
using PanelPrefetcher = RangePrefetcher<PanelTile::kVectorCount * kPackSize>;

// Returns how often a product reads each panel.
constexpr int CountPasses(int row_count) {
  return DivideRoundingUp(row_count, kMaxTileRowCount);
}

// Returns the prefetcher steps of one pass over `packed_size` bytes.
constexpr size_t CountPrefetchSteps(size_t packed_size) {
  return packed_size / (kPanelRowCount * kGroupSize) * PanelTile::kTileCount;
}

// Plans to prefetch `distance` bytes ahead of the reads of `weights`, and on
// into `next_weights`. For a panel to arrive before its first pass, `distance`
// must be at least its size.
HWY_INLINE WeightPrefetchPlan PlanPrefetches(std::span<const std::byte> weights,
                                             const std::byte* next_weights,
                                             size_t distance, int row_count) {
  return {weights, next_weights, distance,
          CountPrefetchSteps(weights.size()) * CountPasses(row_count)};
}

// Multiplies kRowCount inputs, starting at `first_row`, with one panel.
template <int kRowCount, typename Epilogue>
HWY_NOINLINE void MultiplyPanel(const std::byte* panel, int column_count,
                                int first_output, const InputBatch& batch,
                                int first_row, PanelPrefetcher prefetcher,
                                Epilogue epilogue) {
  const auto* scales =
      reinterpret_cast<const float*>(panel + kPanelRowCount * column_count);
  for (int index = 0; index < kPanelRowCount / 2; index += PanelTile::kStep) {
    Tile<kRowCount, kPanelRowCount> tile(batch.bias_corrections() + first_row);
    tile.Accumulate(reinterpret_cast<const uint8_t*>(panel), index,
                    batch.rows().Skip(first_row, 0), column_count, prefetcher);
    prefetcher.Step();  // For the scales.
#pragma GCC unroll 8
    for (int row = 0; row < kRowCount; ++row) {
      FloatVectors<PanelTile::kVectorCount> products;
#pragma GCC unroll 4
      for (int i = 0; i < PanelTile::kVectorCount; ++i) {
        products[i] = tile.GetSums(row, i) *
                      LoadFloats(scales + index + PanelTile::GetOffset(i));
      }
      epilogue(first_row + row, first_output, index, products);
    }
  }
}

// Calls MultiplyPanel<row_count>().
template <int kRowCount = kMaxTileRowCount, typename... Arguments>
HWY_INLINE void DispatchPanel(int row_count, const Arguments&... arguments) {
  if constexpr (kRowCount > 1) {
    if (row_count < kRowCount)
      return DispatchPanel<kRowCount - 1>(row_count, arguments...);
  }
  MultiplyPanel<kRowCount>(arguments...);
}

// Computes product() of docs/model.md for each row of `batch`, and passes it in
// parts to epilogue(row, first_output, index, products), where products[i]
// starts at element first_output + index + PanelTile::GetOffset(i).
template <typename Epilogue>
HWY_INLINE void MultiplyBatch(MatrixShape shape, const std::byte* packed,
                              const InputBatch& batch, WeightPrefetchPlan& plan,
                              const Epilogue& epilogue) {
  const size_t panel_size = GetPanelByteSize(shape.column_count);
  const int pass_count = CountPasses(batch.row_count());
  const int min_row_count = batch.row_count() / pass_count;
  const int larger_pass_count = batch.row_count() % pass_count;
  for (int output = 0; output < shape.row_count; output += kPanelRowCount) {
    for (int pass = 0, row = 0; pass < pass_count; ++pass) {
      const int row_count = min_row_count + (pass < larger_pass_count ? 1 : 0);
      DispatchPanel(
          row_count, packed, shape.column_count, output, batch, row,
          plan.TakeSteps<PanelPrefetcher>(CountPrefetchSteps(panel_size)),
          epilogue);
      row += row_count;
    }
    packed += panel_size;
  }
}

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_MATRIX_INL_H_
