#include "kernels/expert.h"

#include "kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/expert.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "kernels/matrix-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

// The float results of one product, which wait for quantization.
class FloatBatch {
 public:
  static constexpr size_t GetSize(int row_count, int column_count) {
    return row_count * (kLaneCount + column_count);
  }

  HWY_INLINE FloatBatch(float* storage, int row_count, int column_count)
      : storage_(storage), column_count_(column_count) {
    for (int row = 0; row < row_count; ++row)
      StoreFloats(Splat(kMinMagnitude), GetMagnitudes(row));
  }

  // Stores values[i] at column + GetOffset(i).
  template <int kCount>
  HWY_INLINE void Store(int row, int column, const Floats* values) const {
    float* const destination = GetMagnitudes(row);
    Floats magnitudes = LoadFloats(destination);
#pragma GCC unroll 4
    for (int i = 0; i < kCount; ++i) {
      magnitudes = UpdateMagnitudes(magnitudes, values[i]);
      StoreFloats(values[i],
                  destination + kLaneCount + column + PanelTile::GetOffset(i));
    }
    StoreFloats(magnitudes, destination);
  }

  // Returns the scale.
  HWY_INLINE float QuantizeRow(int row, int8_t* values) const {
    const float* magnitudes = GetMagnitudes(row);
    return Quantize(magnitudes + kLaneCount, column_count_,
                    ReduceMax(LoadFloats(magnitudes)), values);
  }

 private:
  // Each row starts with the largest magnitude per lane so far.
  HWY_INLINE float* GetMagnitudes(int row) const {
    return storage_ + GetSize(row, column_count_);
  }

  float* storage_;
  int column_count_;
};

struct SwiGluEpilogue {
  HWY_INLINE void operator()(int row, int first_output, int index,
                             const Floats* products) const {
    constexpr int kGateCount = PanelTile::kVectorCount / 2;
    const Floats exponent_factor = Splat(exponent_factors[row]);
    FloatVectors<kGateCount> activations;
#pragma GCC unroll 2
    for (int i = 0; i < kGateCount; ++i) {
      const Floats gate = products[i];
      const Floats exponential =
          CoarseExp2(hn::Min(gate * exponent_factor, Splat(kMaxExponent)));
      activations[i] = gate * products[kGateCount + i] /
                       (exponential + Splat(kCoarseExp2Factor));
    }
    results.Store<kGateCount>(row, first_output / 2 + index, activations);
  }

  const float* exponent_factors;
  FloatBatch results;
};

struct DownEpilogue {
  HWY_INLINE void operator()(int row, int first_output, int index,
                             const Floats* products) const {
    results.Store<PanelTile::kVectorCount>(row, first_output + index, products);
  }

  FloatBatch results;
};

void RunBatch(ExpertShape shape, const std::byte* weights,
              const std::byte* next_weights,
              std::span<const QuantizedVector* const> inputs,
              QuantizedVector* const* outputs) {
  thread_local ScratchArray<float> scratch;
  const int row_count = inputs.size();
  const int max_column_count =
      std::max(shape.hidden_size, shape.intermediate_size);
  float* const floats =
      scratch.Reserve(FloatBatch::GetSize(row_count, max_column_count));
  WeightPrefetchPlan plan =
      PlanPrefetches({weights, shape.GetPackedByteSize()}, next_weights,
                     GetPanelByteSize(max_column_count), row_count);

  InputBatch batch(inputs, shape.hidden_size);
  std::array<float, kMaxBatchSize> exponent_factors;
  for (int row = 0; row < row_count; ++row)
    exponent_factors[row] = batch.scales()[row] * -kLog2E;
  const FloatBatch activations(floats, row_count, shape.intermediate_size);
  MultiplyBatch(shape.GetGateUpShape(), weights, batch, plan,
                SwiGluEpilogue{exponent_factors.data(), activations});

  batch.Fill(shape.intermediate_size, [&](int row, int8_t* values) HWY_ATTR {
    const float scale = batch.scales()[row];
    return activations.QuantizeRow(row, values) *
           (scale * scale * kCoarseExp2Factor);
  });
  const FloatBatch results(floats, row_count, shape.hidden_size);
  MultiplyBatch(shape.GetDownShape(),
                weights + shape.GetGateUpShape().GetPackedByteSize(), batch,
                plan, DownEpilogue{results});

  for (int row = 0; row < row_count; ++row) {
    outputs[row]->scale =
        results.QuantizeRow(row, outputs[row]->values()) * batch.scales()[row];
  }
}

void RunExpert(ExpertShape shape, const std::byte* weights,
               std::span<const QuantizedVector* const> inputs,
               std::span<QuantizedVector* const> outputs,
               const std::byte* next_weights) {
  for (size_t begin = 0; begin < inputs.size();) {
    const int row_count = GetPartSize(inputs.size() - begin, kMaxBatchSize);
    const bool has_next =
        begin + row_count == inputs.size() && next_weights != nullptr;
    RunBatch(shape, weights, has_next ? next_weights : weights,
             inputs.subspan(begin, row_count), &outputs[begin]);
    begin += row_count;
  }
}

void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined) {
  thread_local ScratchArray<float> scratch;
  float* const sums = scratch.Reserve(hidden_size);
  constexpr int kVectorCount = 4;
  for (int begin = 0; begin < hidden_size; begin += kVectorCount * kLaneCount) {
    FloatVectors<kVectorCount> vectors;
#pragma GCC unroll 4
    for (Floats& sum : vectors) sum = hn::Zero(kFloats);
    for (size_t slot = 0; slot < outputs.size(); ++slot) {
      const Floats factor = Splat(gates[slot] * outputs[slot]->scale);
#pragma GCC unroll 4
      for (int i = 0; i < kVectorCount; ++i) {
        vectors[i] +=
            LoadQuantized(outputs[slot]->values() + begin + i * kLaneCount) *
            factor;
      }
    }
#pragma GCC unroll 4
    for (int i = 0; i < kVectorCount; ++i)
      StoreFloats(vectors[i], sums + begin + i * kLaneCount);
  }
  combined->scale = Quantize(sums, hidden_size, combined->values());
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(RunExpert);
HWY_EXPORT(CombineExpertOutputs);

void RunExpert(ExpertShape shape, const std::byte* weights,
               std::span<const QuantizedVector* const> inputs,
               std::span<QuantizedVector* const> outputs,
               const std::byte* next_weights) {
  HWY_DYNAMIC_DISPATCH(RunExpert)
  (shape, weights, inputs, outputs, next_weights);
}

void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined) {
  HWY_DYNAMIC_DISPATCH(CombineExpertOutputs)
  (hidden_size, outputs, gates, combined);
}

}  // namespace moeserve
#endif  // HWY_ONCE
