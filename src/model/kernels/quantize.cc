#include "model/kernels/quantize.h"

#include <cmath>

#include "model/kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/quantize.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

void QuantizeVector(std::span<const float> input, QuantizedVector* output) {
  output->scale = Quantize(input.data(), input.size(), output->values());
}

void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output) {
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
  output->scale =
      Quantize(weighted, size, ReduceMax(magnitudes), output->values()) /
      std::sqrt(ReducePartialSums(partial_sums.data()) / size + epsilon);
}

void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum) {
  const Floats scale = Splat(input.scale);
  for (size_t i = 0; i < sum.size(); i += kLaneCount) {
    StoreFloats(LoadFloats(&sum[i]) + LoadQuantized(input.values() + i) * scale,
                &sum[i]);
  }
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(QuantizeVector);
HWY_EXPORT(NormalizeAndQuantize);
HWY_EXPORT(AddQuantizedVector);

void QuantizeVector(std::span<const float> input, QuantizedVector* output) {
  HWY_DYNAMIC_DISPATCH(QuantizeVector)(input, output);
}

void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output) {
  HWY_DYNAMIC_DISPATCH(NormalizeAndQuantize)(input, weights, epsilon, output);
}

void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum) {
  HWY_DYNAMIC_DISPATCH(AddQuantizedVector)(input, sum);
}

}  // namespace moeserve
#endif  // HWY_ONCE
