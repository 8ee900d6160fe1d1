#ifndef MOESERVE_MODEL_KERNELS_SCALAR_KERNELS_TESTING_H_
#define MOESERVE_MODEL_KERNELS_SCALAR_KERNELS_TESTING_H_

#include <cstddef>
#include <span>

#include "model/kernels/attention.h"
#include "model/kernels/expert.h"
#include "model/kernels/quantize.h"

// A plain transcription of docs/model.md. Each kernel must return the same bits
// as the function of the same name here.
namespace moeserve::scalar {

// Returns 2^x for x <= 0, with a relative error below 3e-7.
float ComputeExp2(float x);

void QuantizeVector(std::span<const float> input, QuantizedVector* output);
void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output,
                          Arithmetic arithmetic = Arithmetic::kSeeded);
void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum,
                        Arithmetic arithmetic = Arithmetic::kSeeded);
void ApplyHadamard(std::span<float> values);
void NormalizeVector(std::span<float> values, const float* weights,
                     float epsilon);
void MultiplyMatrixAndAdd(MatrixShape shape, const std::byte* packed,
                          const QuantizedVector& input, float* output);
void RunExpert(ExpertShape shape, const std::byte* weights,
               const QuantizedVector& input, QuantizedVector* output);
void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined);
void StoreQueryKeyValue(AttentionShape shape, const RopeTable& rope_table,
                        int layer, const AttentionRow& row,
                        const float* projections);
void ComputeAttention(AttentionShape shape, int layer, const AttentionRow& row,
                      QuantizedVector* output);

}  // namespace moeserve::scalar

#endif  // MOESERVE_MODEL_KERNELS_SCALAR_KERNELS_TESTING_H_
