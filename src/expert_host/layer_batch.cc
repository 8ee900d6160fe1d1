#include "expert_host/layer_batch.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "base/task_pool.h"
#include "model/kernels/instruction_set.h"

namespace moeserve {
namespace {

constexpr size_t kCombinePrefetchDistance = 6;
constexpr int kCombineTaskElementCount = 32 << 10;

}  // namespace

LayerBatch::LayerBatch(ExpertShape shape, const WeightArena& arena, int layer,
                       std::vector<BatchRow> rows, int thread_count,
                       ExpertKernels kernels)
    : shape_(shape),
      kernels_(kernels),
      cost_{
          .row_seconds = shape.GetPackedByteSize() / GetNominalMacsPerSecond(),
          .weights_seconds =
              shape.GetPackedByteSize() / kNominalMemoryBytesPerSecond},
      rows_(std::move(rows)) {
  GroupRowsByExpert();
  PlanTasks(arena, layer, thread_count);
}

void LayerBatch::GroupRowsByExpert() {
  for (const BatchRow& row : rows_) {
    for (const uint8_t expert : row.input->experts) {
      if (expert != ExpertInput::kNoExpert) ++expert_call_counts_[expert];
    }
  }
  std::array<int, kMaxExpertCount> next_indices;
  std::exclusive_scan(expert_call_counts_.begin(), expert_call_counts_.end(),
                      next_indices.begin(), 0);
  const int call_count = next_indices.back() + expert_call_counts_.back();
  const size_t vector_size = QuantizedVector::GetByteSize(shape_.hidden_size);
  inputs_.resize(call_count);
  outputs_.resize(call_count);
  summands_.resize(rows_.size());
  // In expert order, so that threads do not write to the same cache lines.
  scratch_ = SharedBuffer(call_count * vector_size);

  for (size_t row_index = 0; row_index < rows_.size(); ++row_index) {
    auto [input, next_output] = rows_[row_index];
    const bool is_combined =
        std::ranges::count(input->experts, ExpertInput::kNoExpert) == 0;
    for (int slot = 0; slot < kExpertsPerToken; ++slot) {
      if (input->experts[slot] == ExpertInput::kNoExpert) continue;
      const int index = next_indices[input->experts[slot]]++;
      inputs_[index] = &input->activation;
      outputs_[index] = reinterpret_cast<QuantizedVector*>(
          is_combined ? scratch_.data() + index * vector_size : next_output);
      next_output += is_combined ? 0 : vector_size;
      if (is_combined) summands_[row_index][slot] = outputs_[index];
    }
  }
}

void LayerBatch::PlanTasks(const WeightArena& arena, int layer,
                           int thread_count) {
  ExpertTaskPlan plan =
      PlanExpertTasks(expert_call_counts_, cost_, thread_count);
  invocations_.reserve(plan.invocations.size());
  for (const auto& [expert, begin, row_count] : plan.invocations) {
    invocations_.push_back({arena.GetWeights(layer, expert).data(),
                            std::span(inputs_).subspan(begin, row_count),
                            std::span(outputs_).subspan(begin, row_count)});
  }
  task_begins_ = std::move(plan.task_begins);
  has_parts_ = plan.has_parts;
}

int LayerBatch::PrepareExpertTasks() {
  if (!has_parts_) return task_begins_.size() - 1;
  activations_ = std::make_unique_for_overwrite<float[]>(
      inputs_.size() * shape_.intermediate_size);
  finished_part_counts_ = std::vector<std::atomic<int>>(invocations_.size());
  return kExpertPartCount * invocations_.size();
}

void LayerBatch::RunExperts(int task_index) {
  if (has_parts_) return RunPart(task_index);
  kernels_.run_experts(shape_,
                       {invocations_.begin() + task_begins_[task_index],
                        invocations_.begin() + task_begins_[task_index + 1]});
}

// The down projections are the last tasks, so that few of them wait.
void LayerBatch::RunPart(int task_index) {
  const int down_index =
      task_index - kActivationPartCount * GetInvocationCount();
  const bool is_down = down_index >= 0;
  const int index = is_down ? down_index : task_index / kActivationPartCount;
  std::atomic<int>& finished_count = finished_part_counts_[index];
  if (is_down)
    TaskPool::WaitUntil([&] { return finished_count == kActivationPartCount; });
  const ExpertInvocation& invocation = invocations_[index];
  const size_t first_call = invocation.inputs.data() - inputs_.data();
  kernels_.run_expert_part(
      shape_, invocation,
      is_down ? kActivationPartCount : task_index % kActivationPartCount,
      &activations_[first_call * shape_.intermediate_size]);
  ++finished_count;
}

void LayerBatch::RunInline() {
  kernels_.run_experts(shape_, invocations_);
  for (int index = 0; index < GetCombineTaskCount(); ++index) {
    CombineOutputs(index);
  }
}

int LayerBatch::GetCombineTaskCount() const {
  return DivideRoundingUp(rows_.size() * shape_.hidden_size,
                          kCombineTaskElementCount);
}

// Most of these cache lines were last written by another core.
void LayerBatch::PrefetchSummands(size_t row_index) const {
  if (summands_[row_index][0] == nullptr) return;
  const size_t vector_size = QuantizedVector::GetByteSize(shape_.hidden_size);
  for (const QuantizedVector* summand : summands_[row_index])
    Prefetch(summand, vector_size);
  Prefetch(rows_[row_index].input, sizeof(ExpertInput));
  PrefetchForWriting(rows_[row_index].output, vector_size);
}

void LayerBatch::CombineOutputs(int task_index) const {
  const size_t task_count = GetCombineTaskCount();
  const size_t begin = rows_.size() * task_index / task_count;
  const size_t end = rows_.size() * (task_index + 1) / task_count;
  Prefetch(&rows_[begin], (end - begin) * sizeof(rows_[0]));
  Prefetch(&summands_[begin], (end - begin) * sizeof(summands_[0]));
  for (size_t index = begin, prefetch_index = begin; index < end; ++index) {
    while (prefetch_index < std::min(index + kCombinePrefetchDistance, end))
      PrefetchSummands(prefetch_index++);
    if (summands_[index][0] == nullptr) continue;
    kernels_.combine_outputs(
        shape_.hidden_size, summands_[index], rows_[index].input->gates,
        reinterpret_cast<QuantizedVector*>(rows_[index].output));
  }
}

double LayerBatch::EstimateSeconds() const {
  double seconds = 0;
  for (const ExpertInvocation& invocation : invocations_) {
    seconds += std::max(cost_.weights_seconds,
                        invocation.inputs.size() * cost_.row_seconds);
  }
  return seconds;
}

}  // namespace moeserve
