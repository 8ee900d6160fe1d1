#ifndef MOESERVE_MODEL_KERNELS_MATRIX_H_
#define MOESERVE_MODEL_KERNELS_MATRIX_H_

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/kernels/quantized_vector.h"

namespace moeserve {

// Every matrix dimension, and the size of every vector that is multiplied with
// a matrix, is a multiple of this.
inline constexpr int kDimensionMultiple = 64;

// Keeps int32 dot products from overflowing.
inline constexpr int kMaxColumnCount = 32768;

// A matrix maps `column_count` inputs to `row_count` outputs. It has int8
// values in [-128, 127] and one float scale per row.
struct MatrixShape {
  // Returns a multiple of 64.
  constexpr size_t GetPackedByteSize() const {
    return row_count * (column_count + sizeof(float));
  }

  int row_count = 0;
  int column_count = 0;
};

// Converts row-major `values` and per-row `scales` to the layout of the
// kernels, which is the same for every instruction set. `packed` is 64-byte
// aligned.
void PackMatrix(MatrixShape shape, const int8_t* values, const float* scales,
                std::byte* packed);

// Stores the product of the matrix and inputs[i] in outputs[i].
void MultiplyMatrix(MatrixShape shape, const std::byte* packed,
                    std::span<const QuantizedVector* const> inputs,
                    std::span<float* const> outputs);

// Adds the product of the matrix and inputs[i] to outputs[i].
void MultiplyMatrixAndAdd(MatrixShape shape, const std::byte* packed,
                          std::span<const QuantizedVector* const> inputs,
                          std::span<float* const> outputs);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_MATRIX_H_
