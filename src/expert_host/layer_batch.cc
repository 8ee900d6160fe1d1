#include "expert_host/layer_batch.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "kernels/instruction_set.h"

namespace moeserve {
namespace {

// Invocations hold a multiple of kRowTile rows, apart from an expert's last.
constexpr int kRowTile = 24;
// An urgent batch waits for one task of a background batch.
constexpr double kMaxTaskSeconds = 120e-6;
constexpr int kMinInvocationsPerThread = 3;
constexpr size_t kCombinePrefetchDistance = 4;
constexpr int kCombineTaskElementCount = 32 << 10;

}  // namespace

LayerBatch::LayerBatch(ExpertShape shape, const WeightArena& arena, int layer,
                       std::vector<BatchRow> rows, int thread_count)
    : shape_(shape),
      row_seconds_(shape.GetPackedByteSize() / GetNominalMacsPerSecond()),
      weights_seconds_(shape.GetPackedByteSize() /
                       kNominalMemoryBytesPerSecond),
      rows_(std::move(rows)) {
  GroupRowsByExpert();
  PlanInvocations(arena, layer, thread_count);
  PlanTasks(thread_count);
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

void LayerBatch::PlanInvocations(const WeightArena& arena, int layer,
                                 int thread_count) {
  const size_t row_limit = std::min<size_t>(
      kMaxTaskSeconds / row_seconds_,
      inputs_.size() / thread_count / kMinInvocationsPerThread);
  const int max_row_count =
      std::max<int>(kRowTile, RoundUp(row_limit, kRowTile));
  int begin = 0;
  for (int expert = 0; expert < kMaxExpertCount; ++expert) {
    const int call_count = expert_call_counts_[expert];
    if (call_count == 0) continue;
    const int step =
        RoundUp(DivideRoundingUp(call_count,
                                 DivideRoundingUp(call_count, max_row_count)),
                kRowTile);
    for (int offset = 0; offset < call_count; offset += step) {
      invocations_.push_back({arena.GetWeights(layer, expert).data(),
                              begin + offset,
                              std::min(step, call_count - offset)});
    }
    begin += call_count;
  }
  // With the shortest last, all threads finish at about the same time.
  std::ranges::sort(invocations_, {}, [](const Invocation& invocation) {
    return std::pair(-invocation.row_count, invocation.begin);
  });
}

// Within a task, each invocation prefetches for the next. Tasks shrink towards
// the end of the batch.
void LayerBatch::PlanTasks(int thread_count) {
  double remaining_seconds = EstimateSeconds();
  double free_seconds = 0;  // In the current task.
  for (int index = 0; index < GetInvocationCount(); ++index) {
    const double seconds = EstimateSeconds(invocations_[index]);
    if (free_seconds < seconds / 2) {
      task_begins_.push_back(index);
      free_seconds =
          std::min(kMaxTaskSeconds, remaining_seconds / (2 * thread_count));
    }
    free_seconds -= seconds;
    remaining_seconds -= seconds;
  }
  task_begins_.push_back(GetInvocationCount());
}

void LayerBatch::RunInvocations(int begin, int end) const {
  for (int index = begin; index < end; ++index) {
    const Invocation& invocation = invocations_[index];
    const std::byte* next_weights =
        invocations_[std::min(index + 1, end - 1)].weights;
    RunExpert(
        shape_, invocation.weights,
        std::span(inputs_).subspan(invocation.begin, invocation.row_count),
        std::span(outputs_).subspan(invocation.begin, invocation.row_count),
        next_weights == invocation.weights ? nullptr : next_weights);
  }
}

void LayerBatch::RunInline() const {
  RunInvocations(0, GetInvocationCount());
  for (int index = 0; index < GetCombineTaskCount(); ++index) {
    CombineOutputs(index);
  }
}

int LayerBatch::GetCombineTaskCount() const {
  return DivideRoundingUp(rows_.size() * shape_.hidden_size,
                          kCombineTaskElementCount);
}

void LayerBatch::CombineOutputs(int task_index) const {
  const size_t task_count = GetCombineTaskCount();
  const size_t end = rows_.size() * (task_index + 1) / task_count;
  for (size_t index = rows_.size() * task_index / task_count; index < end;
       ++index) {
    // Most vectors were written by another core.
    if (index + kCombinePrefetchDistance < end) {
      for (const QuantizedVector* summand :
           summands_[index + kCombinePrefetchDistance]) {
        if (summand != nullptr)
          Prefetch(summand, QuantizedVector::GetByteSize(shape_.hidden_size));
      }
    }
    if (summands_[index][0] == nullptr) continue;
    CombineExpertOutputs(
        shape_.hidden_size, summands_[index], rows_[index].input->gates,
        reinterpret_cast<QuantizedVector*>(rows_[index].output));
  }
}

double LayerBatch::EstimateSeconds() const {
  double seconds = 0;
  for (const Invocation& invocation : invocations_) {
    seconds += EstimateSeconds(invocation);
  }
  return seconds;
}

double LayerBatch::EstimateSeconds(const Invocation& invocation) const {
  return std::max(weights_seconds_, invocation.row_count * row_seconds_);
}

}  // namespace moeserve
