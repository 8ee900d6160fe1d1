#include "kernels/matrix.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/matrix.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "kernels/matrix-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

template <bool kAdd>
struct OutputEpilogue {
  HWY_INLINE void operator()(int row, int first_output, int index,
                             const Floats* products) const {
    float* const output = outputs[row] + first_output + index;
    const Floats scale = Splat(input_scales[row]);
#pragma GCC unroll 4
    for (int i = 0; i < PanelTile::kVectorCount; ++i) {
      float* destination = output + PanelTile::GetOffset(i);
      const Floats result = products[i] * scale;
      StoreFloats(kAdd ? LoadFloats(destination) + result : result,
                  destination);
    }
  }

  const float* input_scales;
  float* const* outputs;
};

void Multiply(MatrixShape shape, const std::byte* packed,
              std::span<const QuantizedVector* const> inputs,
              std::span<float* const> outputs, bool add) {
  for (size_t begin = 0; begin < inputs.size();) {
    const int row_count = GetPartSize(inputs.size() - begin, kMaxBatchSize);
    const InputBatch batch(inputs.subspan(begin, row_count),
                           shape.column_count);
    WeightPrefetchPlan plan =
        PlanPrefetches({packed, shape.GetPackedByteSize()}, packed,
                       GetPanelByteSize(shape.column_count), row_count);
    if (add) {
      MultiplyBatch(shape, packed, batch, plan,
                    OutputEpilogue<true>{batch.scales(), &outputs[begin]});
    } else {
      MultiplyBatch(shape, packed, batch, plan,
                    OutputEpilogue<false>{batch.scales(), &outputs[begin]});
    }
    begin += row_count;
  }
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(Multiply);

void MultiplyMatrix(MatrixShape shape, const std::byte* packed,
                    std::span<const QuantizedVector* const> inputs,
                    std::span<float* const> outputs) {
  HWY_DYNAMIC_DISPATCH(Multiply)(shape, packed, inputs, outputs, /*add=*/false);
}

void MultiplyMatrixAndAdd(MatrixShape shape, const std::byte* packed,
                          std::span<const QuantizedVector* const> inputs,
                          std::span<float* const> outputs) {
  HWY_DYNAMIC_DISPATCH(Multiply)(shape, packed, inputs, outputs, /*add=*/true);
}

}  // namespace moeserve
#endif  // HWY_ONCE
