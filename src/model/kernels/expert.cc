#include "model/kernels/expert.h"

#include <memory>

#include "absl/cleanup/cleanup.h"
#include "base/prefetch.h"
#include "base/task_pool.h"
#include "model/kernels/panel_schedule.h"
#include "model/kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/expert.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/matrix-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

// Rows are prefetched this far ahead of their first pass.
constexpr int kInputPrefetchRowCount = 18;

// The float results of one product, which wait for quantization. Each row
// starts with the largest magnitude per lane so far.
class FloatBatch {
 public:
  static constexpr int GetRowSize(int column_count) {
    return kLaneCount + column_count;
  }

  FloatBatch() = default;
  FloatBatch(float* storage, int max_column_count)
      : storage_(storage), row_size_(GetRowSize(max_column_count)) {}

  HWY_INLINE void ClearRow(int row) const {
    StoreFloats(Splat(kMinMagnitude), GetMagnitudes(row));
  }

  // Stores values[i] at column + GetVectorOffset(i).
  template <int kCount>
  HWY_INLINE void Store(int row, int column, const Floats* values) const {
    float* const destination = GetMagnitudes(row);
    Floats magnitudes = LoadFloats(destination);
#pragma GCC unroll 4
    for (int i = 0; i < kCount; ++i) {
      magnitudes = UpdateMagnitudes(magnitudes, values[i]);
      StoreFloats(values[i],
                  destination + kLaneCount + column + GetVectorOffset(i));
    }
    StoreFloats(magnitudes, destination);
  }

  HWY_INLINE void LoadRow(int row, const float* values, int count) const {
    float* const destination = GetMagnitudes(row);
    Floats magnitudes = Splat(kMinMagnitude);
    for (int column = 0; column < count; column += kLaneCount) {
      const Floats vector = hn::LoadU(kFloats, values + column);
      magnitudes = UpdateMagnitudes(magnitudes, vector);
      StoreFloats(vector, destination + kLaneCount + column);
    }
    StoreFloats(magnitudes, destination);
  }

  HWY_INLINE float GetMagnitude(int row) const {
    return ReduceMax(LoadFloats(GetMagnitudes(row)));
  }
  const float* GetValues(int row) const {
    return GetMagnitudes(row) + kLaneCount;
  }

 private:
  float* GetMagnitudes(int row) const { return storage_ + row * row_size_; }

  float* storage_ = nullptr;
  ptrdiff_t row_size_ = 0;
};

struct SwiGluEpilogue {
  HWY_INLINE void operator()(int row, int index, const Floats* products) const {
    constexpr int kGateCount = kPanelTileVectorCount / 2;
    const Floats exponent_factor = Splat(exponent_factors[row]);
    FloatVectors<kGateCount> activations;
#pragma GCC unroll 2
    for (int i = 0; i < kGateCount; ++i) {
      const Floats gate = products[i];
      const Floats exponential = ClampedCoarseExp2(gate * exponent_factor);
      activations[i] = gate * products[kGateCount + i] /
                       (exponential + Splat(kCoarseExp2Factor));
    }
    results.Store<kGateCount>(row, first_output + index, activations);
  }

  const float* exponent_factors;
  FloatBatch results;
  int first_output;
};

struct DownEpilogue {
  HWY_INLINE void operator()(int row, int index, const Floats* products) const {
    results.Store<kPanelTileVectorCount>(row, first_output + index, products);
  }

  FloatBatch results;
  int first_output;
};

// Computes the batches of one queue of a PanelSchedule, a panel at a time.
// Rows are copied and quantized next to the pass that needs or completes them,
// so that their cache misses overlap the other passes.
class BatchRunner {
 public:
  // `activations` is null if `range` has all panels. Otherwise there is at most
  // one batch; see RunExpertPart().
  HWY_INLINE void Start(ExpertShape shape,
                        std::span<const ExpertInvocation> batches,
                        int max_row_count, PanelRange range,
                        float* activations) {
    max_row_count_ = max_row_count;
    range_ = range;
    activations_ = activations;
    shape_ = shape;
    batches_ = batches;
    if (!batches.empty()) PrefetchInputs(batches[0], 0, kInputPrefetchRowCount);
  }

  HWY_INLINE void RunPanel(const PanelSchedule::Panel& panel,
                           WeightPrefetcher& prefetcher) {
    const int gate_up_panel_count = shape_.intermediate_size / kPanelGateCount;
    const bool is_gate_up = panel.index < gate_up_panel_count;
    if (panel.index == range_.begin) {
      StartBatch();
      if (!is_gate_up) LoadActivations();
    }
    prefetcher.StartPanel(panel, passes_.pass_count(),
                          CountPassSteps(is_gate_up ? shape_.hidden_size
                                                    : shape_.intermediate_size),
                          kPanelTileWidth * kGroupSize);
    if (is_gate_up) {
      RunGateUpPanel(panel.weights, panel.index * kPanelGateCount, prefetcher);
      if (panel.index + 1 == range_.end) StoreActivations();
    } else {
      RunDownPanel(panel.weights,
                   (panel.index - gate_up_panel_count) * kPanelRowCount,
                   prefetcher);
    }
  }

 private:
  HWY_INLINE void StartBatch() {
    batch_ = batches_[0];
    batches_ = batches_.subspan(1);
    const int row_count = batch_.inputs.size();
    const int max_column_count =
        std::max(shape_.hidden_size, shape_.intermediate_size);
    inputs_.Reset(row_count, max_column_count);
    // Growing it would leave freed blocks resident; unused rows are not.
    results_ = {float_storage_.Reserve(
                    max_row_count_ * FloatBatch::GetRowSize(max_column_count)),
                max_column_count};
    passes_ = PassPlan(row_count);
  }

  HWY_INLINE void RunGateUpPanel(const std::byte* panel, int first_output,
                                 WeightPrefetcher& prefetcher) {
    passes_.ForEachPass([&](int first_row, int row_count) HWY_ATTR {
      if (first_output == range_.begin * kPanelGateCount)
        CopyInputs(first_row, row_count);
      if (first_output + kPanelGateCount == shape_.intermediate_size) {
        for (const auto* output : batch_.outputs.subspan(first_row, row_count))
          PrefetchForWriting(output, GetVectorByteSize());
      }
      DispatchPass<kShortRunLength>(
          row_count, panel, shape_.hidden_size, inputs_, first_row,
          prefetcher.StartPass(),
          SwiGluEpilogue{exponent_factors_.data(), results_, first_output});
    });
  }

  HWY_INLINE void RunDownPanel(const std::byte* panel, int first_output,
                               WeightPrefetcher& prefetcher) {
    if (first_output == 0 && !batches_.empty())
      PrefetchInputs(batches_[0], 0, kInputPrefetchRowCount);
    passes_.ForEachPass([&](int first_row, int row_count) HWY_ATTR {
      if (first_output == 0) QuantizeActivations(first_row, row_count);
      // Most activations are far below their row's magnitude.
      DispatchPass<kLongRunLength>(row_count, panel, shape_.intermediate_size,
                                   inputs_, first_row, prefetcher.StartPass(),
                                   DownEpilogue{results_, first_output});
      if (first_output + kPanelRowCount == shape_.hidden_size)
        QuantizeOutputs(first_row, row_count);
    });
  }

  HWY_INLINE void PrefetchInputs(const ExpertInvocation& batch, int first_row,
                                 int row_count) const {
    const int end = std::min<int>(first_row + row_count, batch.inputs.size());
    for (int row = first_row; row < end; ++row)
      Prefetch(batch.inputs[row], GetVectorByteSize());
  }

  HWY_INLINE void CopyInputs(int first_row, int row_count) {
    PrefetchInputs(batch_, first_row + kInputPrefetchRowCount, row_count);
    for (int row = first_row; row < first_row + row_count; ++row) {
      inputs_.CopyRow(row, shape_.hidden_size, *batch_.inputs[row]);
      exponent_factors_[row] = inputs_.scales()[row] * -kLog2E;
      results_.ClearRow(row);
    }
  }

  HWY_NOINLINE void StoreActivations() {
    const int begin = range_.begin * kPanelGateCount;
    const int end = range_.end * kPanelGateCount;
    for (int row = 0; row < batch_.inputs.size(); ++row) {
      const float* const values = results_.GetValues(row);
      std::copy(values + begin, values + end, activations_ + begin);
      activations_ += shape_.intermediate_size;
    }
  }

  HWY_NOINLINE void LoadActivations() {
    CopyInputs(0, batch_.inputs.size());  // For their scales.
    for (int row = 0; row < batch_.inputs.size(); ++row) {
      results_.LoadRow(row, activations_, shape_.intermediate_size);
      activations_ += shape_.intermediate_size;
    }
  }

  // Replaces the inputs of these rows.
  HWY_INLINE void QuantizeActivations(int first_row, int row_count) {
    std::array<float, kMaxPassRowCount> magnitudes;
    for (int i = 0; i < row_count; ++i)
      magnitudes[i] = results_.GetMagnitude(first_row + i);
    for (int i = 0, row = first_row; i < row_count; ++i, ++row) {
      const float input_scale = inputs_.scales()[row];
      const float scale =
          Quantize(results_.GetValues(row), shape_.intermediate_size,
                   magnitudes[i], inputs_.GetRow(row));
      inputs_.FinishRow<kLongRunLength>(
          row, shape_.intermediate_size,
          scale * (input_scale * input_scale * kCoarseExp2Factor));
      results_.ClearRow(row);
    }
  }

  HWY_INLINE void QuantizeOutputs(int first_row, int row_count) const {
    std::array<float, kMaxPassRowCount> magnitudes;
    for (int i = 0; i < row_count; ++i)
      magnitudes[i] = results_.GetMagnitude(first_row + i);
    for (int i = 0, row = first_row; i < row_count; ++i, ++row) {
      QuantizedVector* const output = batch_.outputs[row];
      output->scale = Quantize(results_.GetValues(row), shape_.hidden_size,
                               magnitudes[i], output->values()) *
                      inputs_.scales()[row];
    }
  }

  size_t GetVectorByteSize() const {
    return QuantizedVector::GetByteSize(shape_.hidden_size);
  }

  ExpertShape shape_;
  int max_row_count_ = 0;
  PanelRange range_{};
  float* activations_ = nullptr;
  std::span<const ExpertInvocation> batches_;  // Those after `batch_`.
  ExpertInvocation batch_{};
  PassPlan passes_;
  InputBatch inputs_;
  ScratchArray<float> float_storage_;
  FloatBatch results_;
  std::array<float, kMaxBatchSize> exponent_factors_;
};

void RunPanels(ExpertShape shape, std::span<const ExpertInvocation> invocations,
               PanelRange range, float* activations) {
  struct State {
    PanelSchedule schedule;
    std::array<BatchRunner, PanelSchedule::kQueueCount> runners;
  };
  // On the heap, or every thread would have one for each instruction set.
  // The second is for an urgent task that has preempted this function.
  thread_local std::array<std::unique_ptr<State>, 2> states;
  thread_local int active_state_count = 0;
  auto& state = states[active_state_count++];
  const absl::Cleanup release_state = [] { --active_state_count; };
  if (!state) state = std::make_unique<State>();
  auto& [schedule, runners] = *state;
  for (const ExpertInvocation& invocation : invocations) {
    Prefetch(invocation.inputs.data(), invocation.inputs.size_bytes());
    Prefetch(invocation.outputs.data(), invocation.outputs.size_bytes());
  }
  schedule.Plan(shape, invocations, range);
  if (schedule.panels().empty()) return;
  for (int queue = 0; queue < PanelSchedule::kQueueCount; ++queue) {
    runners[queue].Start(shape, schedule.GetBatches(queue),
                         PanelSchedule::kMaxRowCounts[queue], range,
                         activations);
  }
  WeightPrefetcher prefetcher(schedule);
  for (const PanelSchedule::Panel& panel : schedule.panels()) {
    runners[panel.queue].RunPanel(panel, prefetcher);
    TaskPool::YieldToUrgentTasks();
  }
}

void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined) {
  thread_local ScratchArray<float> scratch;
  float* const sums = scratch.Reserve(hidden_size);
  constexpr int kVectorCount = 4;
  Floats magnitudes = Splat(kMinMagnitude);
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
    for (int i = 0; i < kVectorCount; ++i) {
      magnitudes = UpdateMagnitudes(magnitudes, vectors[i]);
      StoreFloats(vectors[i], sums + begin + i * kLaneCount);
    }
  }
  combined->scale =
      Quantize(sums, hidden_size, ReduceMax(magnitudes), combined->values());
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(RunPanels);
HWY_EXPORT(CombineExpertOutputs);

void RunExperts(ExpertShape shape,
                std::span<const ExpertInvocation> invocations) {
  HWY_DYNAMIC_DISPATCH(RunPanels)
  (shape, invocations, PanelRange::GetAll(shape), nullptr);
}

void RunExpertPart(ExpertShape shape, const ExpertInvocation& invocation,
                   ExpertPart part, float* activations) {
  const size_t row_count = invocation.inputs.size();
  for (size_t row = 0; row < row_count; row += kMaxBatchSize) {
    const size_t size = std::min<size_t>(kMaxBatchSize, row_count - row);
    const ExpertInvocation batch = {invocation.weights,
                                    invocation.inputs.subspan(row, size),
                                    invocation.outputs.subspan(row, size)};
    HWY_DYNAMIC_DISPATCH(RunPanels)
    (shape, std::span(&batch, 1), PanelRange::GetPart(shape, part),
     activations + row * shape.intermediate_size);
  }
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
