#include "model/kernels/quantize.h"

#include <cmath>

#include "model/kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/quantize.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/hadamard-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

void QuantizeVector(std::span<const float> input, QuantizedVector* output) {
  output->scale = Quantize(input.data(), input.size(), output->values());
}

void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output,
                          Arithmetic arithmetic) {
  thread_local ScratchArray<float> scratch;
  const int size = input.size();
  float* const weighted = scratch.Reserve(size);
  std::array<float, kPartialSumCount> partial_sums;
  Floats magnitudes = Splat(kMinMagnitude);
  for (int lane = 0; lane < kPartialSumCount; lane += kLaneCount) {
    Floats squares = hn::Zero(kFloats);
    for (int i = lane; i < size; i += kPartialSumCount) {
      const Floats values = LoadFloats(&input[i]);
      const Floats products = values * LoadFloats(weights + i);
      squares += values * values;
      magnitudes = UpdateMagnitudes(magnitudes, products);
      StoreFloats(products, weighted + i);
    }
    StoreFloats(squares, &partial_sums[lane]);
  }
  if (arithmetic == Arithmetic::kTrained) TransformBlocks(weighted, size);
  const float magnitude = arithmetic == Arithmetic::kTrained
                              ? ComputeMagnitude(weighted, size)
                              : ReduceMax(magnitudes);
  output->scale =
      Quantize(weighted, size, magnitude, output->values()) /
      std::sqrt(ReducePartialSums(partial_sums.data()) / size + epsilon);
}

void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum,
                        Arithmetic arithmetic) {
  const Floats scale = Splat(input.scale);
  for (size_t begin = 0; begin < sum.size(); begin += kHadamardSize) {
    FloatVectors<kHadamardVectorCount> vectors;
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i)
      vectors[i] = LoadQuantized(input.values() + begin + i * kLaneCount);
    if (arithmetic == Arithmetic::kTrained) TransformBlock(vectors);
#pragma GCC unroll 8
    for (int i = 0; i < kHadamardVectorCount; ++i) {
      float* const destination = &sum[begin + i * kLaneCount];
      StoreFloats(LoadFloats(destination) + vectors[i] * scale, destination);
    }
  }
}

void ApplyHadamard(std::span<float> values) {
  TransformBlocks(values.data(), values.size());
}

void NormalizeVector(std::span<float> values, const float* weights,
                     float epsilon) {
  const int size = values.size();
  std::array<float, kPartialSumCount> partial_sums;
  for (int lane = 0; lane < kPartialSumCount; lane += kLaneCount) {
    Floats squares = hn::Zero(kFloats);
    for (int i = lane; i < size; i += kPartialSumCount)
      squares += LoadFloats(&values[i]) * LoadFloats(&values[i]);
    StoreFloats(squares, &partial_sums[lane]);
  }
  const Floats factor = Splat(
      1 / std::sqrt(ReducePartialSums(partial_sums.data()) / size + epsilon));
  for (int i = 0; i < size; i += kLaneCount)
    StoreFloats(LoadFloats(&values[i]) * LoadFloats(weights + i) * factor,
                &values[i]);
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(QuantizeVector);
HWY_EXPORT(NormalizeAndQuantize);
HWY_EXPORT(AddQuantizedVector);
HWY_EXPORT(ApplyHadamard);
HWY_EXPORT(NormalizeVector);

void ApplyHadamard(std::span<float> values) {
  HWY_DYNAMIC_DISPATCH(ApplyHadamard)(values);
}

void NormalizeVector(std::span<float> values, const float* weights,
                     float epsilon) {
  HWY_DYNAMIC_DISPATCH(NormalizeVector)(values, weights, epsilon);
}

void QuantizeVector(std::span<const float> input, QuantizedVector* output) {
  HWY_DYNAMIC_DISPATCH(QuantizeVector)(input, output);
}

void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output,
                          Arithmetic arithmetic) {
  HWY_DYNAMIC_DISPATCH(NormalizeAndQuantize)
  (input, weights, epsilon, output, arithmetic);
}

void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum,
                        Arithmetic arithmetic) {
  HWY_DYNAMIC_DISPATCH(AddQuantizedVector)(input, sum, arithmetic);
}

}  // namespace moeserve
#endif  // HWY_ONCE
