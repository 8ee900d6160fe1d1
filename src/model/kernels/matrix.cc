#include "model/kernels/matrix.h"

#include "base/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/matrix.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/matrix-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

template <bool kAdd>
struct OutputEpilogue {
  HWY_INLINE void operator()(int row, int index, const Floats* products) const {
    float* const output = outputs[row] + first_output + index;
    const Floats scale = Splat(input_scales[row]);
#pragma GCC unroll 4
    for (int i = 0; i < kPanelTileVectorCount; ++i) {
      float* destination = output + GetVectorOffset(i);
      const Floats result = products[i] * scale;
      StoreFloats(kAdd ? LoadFloats(destination) + result : result,
                  destination);
    }
  }

  const float* input_scales;
  float* const* outputs;
  int first_output;
};

// The sums of a product that adds were often last written by another core.
HWY_INLINE void PrefetchPanelOutputs(const float* outputs) {
  PrefetchForWriting(outputs, kPanelRowCount * sizeof(float));
}

// The passes over a panel prefetch the next one. After the last, that is the
// start of the matrix that the decoder uses next.
template <bool kAdd>
HWY_INLINE void MultiplyBatch(MatrixShape shape, const std::byte* panel,
                              const InputBatch& batch, float* const* outputs) {
  const size_t panel_size = GetPanelByteSize(shape.column_count);
  const PassPlan passes(batch.row_count());
  const int step_count = CountPassSteps(shape.column_count);
  const size_t step_size =
      DivideRoundingUp(panel_size, passes.pass_count() * step_count);
  for (int output = 0; output < shape.row_count; output += kPanelRowCount) {
    PrefetchRange prefetches = {panel + panel_size, step_size};
    passes.ForEachPass([&](int first_row, int row_count) HWY_ATTR {
      if (kAdd && output + kPanelRowCount < shape.row_count) {
        for (int row = first_row; row < first_row + row_count; ++row)
          PrefetchPanelOutputs(outputs[row] + output + kPanelRowCount);
      }
      DispatchPass<kShortRunLength>(
          row_count, panel, shape.column_count, batch, first_row, prefetches,
          OutputEpilogue<kAdd>{batch.scales(), outputs, output});
      prefetches.address += step_count * step_size;
    });
    panel += panel_size;
  }
}

void Multiply(MatrixShape shape, const std::byte* packed,
              std::span<const QuantizedVector* const> inputs,
              std::span<float* const> outputs, bool add) {
  thread_local InputBatch thread_batch;
  InputBatch& batch = thread_batch;
  for (size_t begin = 0; begin < inputs.size(); begin += batch.row_count()) {
    batch.Reset(GetPartSize(inputs.size() - begin, kMaxBatchSize),
                shape.column_count);
    for (int row = 0; row < batch.row_count(); ++row) {
      if (add) PrefetchPanelOutputs(outputs[begin + row]);
      batch.CopyRow(row, shape.column_count, *inputs[begin + row]);
    }
    if (add) {
      MultiplyBatch<true>(shape, packed, batch, &outputs[begin]);
    } else {
      MultiplyBatch<false>(shape, packed, batch, &outputs[begin]);
    }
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
