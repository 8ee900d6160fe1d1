#ifndef MOESERVE_MODEL_KERNELS_QUANTIZE_H_
#define MOESERVE_MODEL_KERNELS_QUANTIZE_H_

#include <span>

#include "model/kernels/quantized_vector.h"

namespace moeserve {

// Vector sizes are multiples of kDimensionMultiple.

// Quantizes `input` to values in [-127, 127].
void QuantizeVector(std::span<const float> input, QuantizedVector* output);

// Quantizes RMSNorm(input) * weights.
void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output);

// Adds the dequantized `input` to `sum`.
void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_QUANTIZE_H_
