// Converts matrices and experts from the row-major to the packed layout.

#include <cstring>

#include "model/kernels/expert.h"
#include "model/kernels/layout.h"
#include "model/kernels/matrix.h"

namespace moeserve {
namespace {

// The byte offsets of a row's first value and of its scale.
struct RowLocation {
  size_t value_offset;
  size_t scale_offset;
  int column_count;
};

RowLocation LocateMatrixRow(MatrixShape shape, int row) {
  return {.value_offset = GetValueOffset(shape, row, 0),
          .scale_offset = GetScaleOffset(shape, row),
          .column_count = shape.column_count};
}

// `row` counts through the gate, up and down matrices.
RowLocation LocateExpertRow(ExpertShape shape, int row) {
  const MatrixShape gate_up = shape.GetGateUpShape();
  if (row < gate_up.row_count) {
    return LocateMatrixRow(gate_up,
                           GetGateRow(row % shape.intermediate_size) +
                               row / shape.intermediate_size * kPanelGateCount);
  }
  RowLocation location =
      LocateMatrixRow(shape.GetDownShape(), row - gate_up.row_count);
  location.value_offset += gate_up.GetPackedByteSize();
  location.scale_offset += gate_up.GetPackedByteSize();
  return location;
}

// Returns the end of the row in `values`.
const int8_t* PackRow(RowLocation location, const int8_t* values, float scale,
                      std::byte* packed) {
  for (int column = 0; column < location.column_count; column += kGroupSize) {
    CopyGroupTogglingBias(values + column, packed + location.value_offset +
                                               column * kPanelRowCount);
  }
  std::memcpy(packed + location.scale_offset, &scale, sizeof(float));
  return values + location.column_count;
}

int CountExpertRows(ExpertShape shape) {
  return shape.GetGateUpShape().row_count + shape.GetDownShape().row_count;
}

}  // namespace

void PackMatrix(MatrixShape shape, const int8_t* values, const float* scales,
                std::byte* packed) {
  for (int row = 0; row < shape.row_count; ++row) {
    values = PackRow(LocateMatrixRow(shape, row), values, scales[row], packed);
  }
}

void PackExpert(ExpertShape shape, const int8_t* values, const float* scales,
                std::byte* packed) {
  for (int row = 0; row < CountExpertRows(shape); ++row) {
    values = PackRow(LocateExpertRow(shape, row), values, scales[row], packed);
  }
}

}  // namespace moeserve
