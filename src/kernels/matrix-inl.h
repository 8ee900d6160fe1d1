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
#include "kernels/dot_product-inl.h"
#include "kernels/layout.h"
#include "kernels/prefetcher.h"
#include "kernels/quantized_vector.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// Larger calls are split into batches, which bounds the scratch memory.
inline constexpr int kMaxBatchSize = 96;

// Returns the size of the fewest, most even parts of at most `max_part_size`.
constexpr int GetPartSize(int size, int max_part_size) {
  return DivideRoundingUp(size, DivideRoundingUp(size, max_part_size));
}

// The inputs of one product, in contiguous rows.
struct InputBatch {
  HWY_INLINE int8_t* GetRow(int row) const {
    return values + row * column_count;
  }

  // Must follow the last change to `values`.
  HWY_INLINE void ComputeBiasCorrections() {
    for (int row = 0; row < row_count; ++row) {
      bias_corrections[row] = ComputeBiasCorrection(GetRow(row), column_count);
    }
  }

  HWY_INLINE void CopyFrom(const QuantizedVector* const* inputs) {
    for (int row = 0; row < row_count; ++row) {
      const int8_t* source = inputs[row]->values();
      int8_t* destination = GetRow(row);
      for (int i = 0; i < column_count; i += kDimensionMultiple) {
        std::memcpy(destination + i, source + i, kDimensionMultiple);
      }
      scales[row] = inputs[row]->scale;
    }
    ComputeBiasCorrections();
  }

  int8_t* values;
  int row_count;
  int column_count;
  std::array<float, kMaxBatchSize> scales;
  std::array<int32_t, kMaxBatchSize> bias_corrections;
};

using PanelTile = Tile<1, kPanelRowCount>;

// Returns how often a product reads each panel.
constexpr int CountPasses(int row_count) {
  return DivideRoundingUp(row_count, kMaxTileRowCount);
}

// Returns the prefetcher steps of a product with `packed_size` bytes.
constexpr size_t CountPrefetchSteps(size_t packed_size, int row_count) {
  return packed_size / (kPanelRowCount * kGroupSize) * PanelTile::kTileCount *
         CountPasses(row_count);
}

// Multiplies kRowCount inputs, starting at `first_row`, with one panel.
template <int kRowCount, typename Epilogue>
HWY_NOINLINE void MultiplyPanel(const std::byte* panel, int first_output,
                                const InputBatch& batch, int first_row,
                                RangePrefetcher prefetcher,
                                const Epilogue& epilogue) {
  const auto* scales = reinterpret_cast<const float*>(
      panel + kPanelRowCount * batch.column_count);
  for (int index = 0; index < kPanelRowCount / 2; index += PanelTile::kStep) {
    Tile<kRowCount, kPanelRowCount> tile(&batch.bias_corrections[first_row]);
    tile.Accumulate(reinterpret_cast<const uint8_t*>(panel), index,
                    batch.GetRow(first_row), batch.column_count,
                    batch.column_count, prefetcher);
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
  const int pass_count = CountPasses(batch.row_count);
  const int min_row_count = batch.row_count / pass_count;
  const int larger_pass_count = batch.row_count % pass_count;
  for (int output = 0; output < shape.row_count; output += kPanelRowCount) {
    for (int pass = 0, row = 0; pass < pass_count; ++pass) {
      const int row_count = min_row_count + (pass < larger_pass_count ? 1 : 0);
      DispatchPanel(row_count, packed, output, batch, row,
                    plan.TakeSteps(CountPrefetchSteps(panel_size, 1)),
                    epilogue);
      row += row_count;
    }
    packed += panel_size;
  }
}

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_KERNELS_MATRIX_INL_H_
