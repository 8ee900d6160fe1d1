#ifndef MOESERVE_MODEL_KERNELS_QUANTIZE_H_
#define MOESERVE_MODEL_KERNELS_QUANTIZE_H_

#include <span>

#include "model/kernels/arithmetic.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

// Vector sizes are multiples of kDimensionMultiple.

// Quantizes `input` to values in [-127, 127].
void QuantizeVector(std::span<const float> input, QuantizedVector* output);

// Applies the Hadamard transform, which is its own inverse, to each block.
void ApplyHadamard(std::span<float> values);

// Replaces `values` by RMSNorm(values) * weights.
void NormalizeVector(std::span<float> values, const float* weights,
                     float epsilon);

// Quantizes RMSNorm(input) * weights, or with kTrained its Hadamard transform.
void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output,
                          Arithmetic arithmetic = Arithmetic::kSeeded);

// Adds the dequantized `input`, or with kTrained its Hadamard transform, to
// `sum`.
void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum,
                        Arithmetic arithmetic = Arithmetic::kSeeded);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_QUANTIZE_H_
