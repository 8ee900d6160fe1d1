#include "expert_host/layer_batch.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <span>
#include <utility>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "base/task_pool.h"
#include "model/kernels/instruction_set.h"
#include "model/kernels/panel_schedule.h"
#include "model/kernels/scratch_array.h"

namespace moeserve {
namespace {

constexpr int kNoCall = -1;
constexpr size_t kCombinePrefetchDistance = 6;
constexpr int kCombineTaskElementCount = 32 << 10;

}  // namespace

LayerBatch::LayerBatch(ExpertShape shape, const WeightArena& arena, int layer,
                       std::vector<BatchRow> rows, int thread_count,
                       Priority priority, ExpertKernels kernels)
    : shape_(shape),
      kernels_(kernels),
      cost_{
          .row_seconds = shape.GetPackedByteSize() / GetNominalMacsPerSecond(),
          .weights_seconds =
              shape.GetPackedByteSize() / kNominalMemoryBytesPerSecond},
      rows_(std::move(rows)),
      thread_count_(thread_count) {
  GroupRowsByExpert();
  PlanTasks(arena, layer, priority);
}

void LayerBatch::GroupRowsByExpert() {
  for (const BatchRow& row : rows_) {
    for (const uint8_t expert : row.input.experts) {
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
  run_indices_.resize(call_count);
  call_indices_.resize(rows_.size());
  // In expert order, so that threads do not write to the same cache lines.
  scratch_ = SharedBuffer(2 * vector_size * call_count);
  for (int index = 0; index < call_count; ++index)
    outputs_[index] = GetOutput(index, 0);

  for (size_t row_index = 0; row_index < rows_.size(); ++row_index) {
    const ExpertInput& input = rows_[row_index].input;
    call_indices_[row_index].fill(kNoCall);
    for (size_t slot = 0; slot < input.experts.size(); ++slot) {
      if (input.experts[slot] == ExpertInput::kNoExpert) continue;
      const int index = next_indices[input.experts[slot]]++;
      call_indices_[row_index][slot] = index;
      inputs_[index] = &input.activation;
    }
  }
}

QuantizedVector* LayerBatch::GetOutput(size_t call_index, int run_index) const {
  return reinterpret_cast<QuantizedVector*>(
      scratch_.data() + (run_index * inputs_.size() + call_index) *
                            QuantizedVector::GetByteSize(shape_.hidden_size));
}

void LayerBatch::PlanTasks(const WeightArena& arena, int layer,
                           Priority priority) {
  ExpertTaskPlan plan =
      PlanExpertTasks(expert_call_counts_, cost_, thread_count_, priority);
  invocations_.reserve(plan.invocations.size());
  for (const auto& [expert, begin, row_count] : plan.invocations) {
    invocations_.push_back({arena.GetWeights(layer, expert).data(),
                            std::span(inputs_).subspan(begin, row_count),
                            std::span(outputs_).subspan(begin, row_count)});
  }
  task_begins_ = std::move(plan.task_begins);
  task_affinity_ = TaskAffinity(plan.thread_indices);
  claimed_tasks_.resize(plan.thread_indices.size());
  part_tasks_ = std::move(plan.part_tasks);
}

int LayerBatch::PrepareExpertTasks() {
  if (part_tasks_.empty()) return task_begins_.size() - 1;
  activations_ = std::make_unique_for_overwrite<float[]>(
      inputs_.size() * shape_.intermediate_size);
  finished_part_counts_ = std::vector<std::atomic<int>>(invocations_.size());
  return part_tasks_.size();
}

void LayerBatch::RunExperts(int task_index) {
  if (!part_tasks_.empty()) return RunPart(part_tasks_[task_index]);
  int& task = claimed_tasks_[task_index];
  if (!TaskPool::IsRepeatedRun())
    task = task_affinity_.ClaimTask(kernels_.get_core_index() % thread_count_);
  ComputeOutputs(
      {invocations_.begin() + task_begins_[task],
       invocations_.begin() + task_begins_[task + 1]},
      [this](auto invocations) { kernels_.run_experts(shape_, invocations); });
}

void LayerBatch::ComputeOutputs(
    std::span<const ExpertInvocation> invocations,
    absl::FunctionRef<void(std::span<const ExpertInvocation>)> run) {
  if (!TaskPool::IsRepeatedRun()) {
    TaskPool::RunRepeatable([&] { run(invocations); });
    return;
  }
  std::vector<QuantizedVector*> outputs(outputs_.size());
  std::vector copies(invocations.begin(), invocations.end());
  for (ExpertInvocation& copy : copies) {
    const size_t begin = GetFirstCallIndex(copy);
    for (size_t index = begin; index < begin + copy.inputs.size(); ++index)
      outputs[index] = GetOutput(index, 1);
    copy.outputs = std::span(outputs).subspan(begin, copy.inputs.size());
  }
  if (!TaskPool::RunRepeatable([&] { run(copies); })) return;
  for (const ExpertInvocation& copy : copies)
    std::fill_n(&run_indices_[GetFirstCallIndex(copy)], copy.inputs.size(), 1);
}

void LayerBatch::RunPart(const ExpertTaskPlan::PartTask& task) {
  const ExpertPart part = task.part;
  std::atomic<int>& finished_count =
      finished_part_counts_[task.invocation_index];
  const auto& [weights, inputs, outputs] = invocations_[task.invocation_index];
  const ExpertInvocation invocation = {
      weights, inputs.subspan(task.first_row, task.row_count),
      outputs.subspan(task.first_row, task.row_count)};
  const size_t row_size = shape_.intermediate_size;
  float* const activations =
      &activations_[GetFirstCallIndex(invocation) * row_size];
  if (part.is_down) {
    TaskPool::WaitUntil([&] { return finished_count == part.count; });
    return ComputeOutputs({&invocation, 1}, [&](auto invocations) {
      kernels_.run_expert_part(shape_, invocations[0], part, activations);
    });
  }
  // An urgent task can preempt a background task inside the kernel.
  thread_local std::array<ScratchArray<float>, 2> scratch;
  float* const results =
      scratch[TaskPool::IsInBackgroundTask()].Reserve(kMaxBatchSize * row_size);
  if (!TaskPool::RunRepeatable([&] {
        kernels_.run_expert_part(shape_, invocation, part, results);
      })) {
    return;
  }
  const size_t part_size = part.GetEnd(shape_) - part.GetBegin(shape_);
  for (size_t row = 0; row < invocation.inputs.size(); ++row) {
    const size_t offset = row * row_size + part.GetBegin(shape_);
    std::copy_n(results + offset, part_size, activations + offset);
  }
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
  const size_t vector_size = QuantizedVector::GetByteSize(shape_.hidden_size);
  for (const int index : call_indices_[row_index]) {
    if (index != kNoCall) Prefetch(GetOutput(index, 0), vector_size);
  }
  const std::span<const float> gates = rows_[row_index].input.gates;
  Prefetch(gates.data(), gates.size_bytes());
  PrefetchForWriting(rows_[row_index].output, vector_size);
}

void LayerBatch::CombineOutputs(int task_index) const {
  const size_t task_count = GetCombineTaskCount();
  const size_t begin = rows_.size() * task_index / task_count;
  const size_t end = rows_.size() * (task_index + 1) / task_count;
  Prefetch(&rows_[begin], (end - begin) * sizeof(rows_[0]));
  Prefetch(&call_indices_[begin], (end - begin) * sizeof(call_indices_[0]));
  for (size_t index = begin, prefetch_index = begin; index < end; ++index) {
    while (prefetch_index < std::min(index + kCombinePrefetchDistance, end))
      PrefetchSummands(prefetch_index++);
    CombineRow(index);
  }
}

void LayerBatch::CombineRow(size_t row_index) const {
  std::array<const QuantizedVector*, kMaxExpertsPerToken> outputs{};
  int output_count = 0;
  for (const int index : call_indices_[row_index]) {
    if (index != kNoCall)
      outputs[output_count++] = GetOutput(index, run_indices_[index]);
  }
  const BatchRow& row = rows_[row_index];
  if (output_count == std::ssize(row.input.experts)) {
    return kernels_.combine_outputs(
        shape_.hidden_size, std::span(outputs).first(output_count),
        row.input.gates, reinterpret_cast<QuantizedVector*>(row.output));
  }
  const size_t vector_size = QuantizedVector::GetByteSize(shape_.hidden_size);
  for (int index = 0; index < output_count; ++index)
    std::memcpy(row.output + index * vector_size, outputs[index], vector_size);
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
