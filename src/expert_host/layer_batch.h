#ifndef MOESERVE_EXPERT_HOST_LAYER_BATCH_H_
#define MOESERVE_EXPERT_HOST_LAYER_BATCH_H_

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/buffer.h"
#include "expert_host/expert_kernels.h"
#include "expert_host/expert_task_plan.h"
#include "expert_host/task_affinity.h"
#include "expert_host/weight_arena.h"
#include "model/expert_row.h"
#include "model/kernels/expert.h"

namespace moeserve {

struct BatchRow {
  ExpertInput input;
  std::byte* output;  // Receives CountOutputVectors() contiguous vectors.
};

// The computation of rows of one layer, in two parallel stages: the experts,
// each on all of its rows, and then the gated sums.
class LayerBatch {
 public:
  // Plans the work for `thread_count` threads. The rows' experts must stay warm
  // until both stages have run.
  LayerBatch(ExpertShape shape, const WeightArena& arena, int layer,
             std::vector<BatchRow> rows, int thread_count, Priority priority,
             ExpertKernels kernels = {});

  // The first stage. Tasks may run in parallel, but must start in index order.
  // PrepareExpertTasks() allocates their buffers and returns their count.
  // They are repeatable; see TaskPool::RunRepeatable().
  int PrepareExpertTasks();
  void RunExperts(int task_index);

  // The second stage. Tasks may run in parallel.
  int GetCombineTaskCount() const;
  void CombineOutputs(int task_index) const;

  // Runs both stages on the calling thread.
  void RunInline();

  int GetInvocationCount() const { return invocations_.size(); }
  int GetExpertCallCount() const { return inputs_.size(); }
  int GetRowCount() const { return rows_.size(); }
  const std::array<int, kMaxExpertCount>& expert_call_counts() const {
    return expert_call_counts_;
  }

  // Estimates the time of both stages on one thread, with weights in DRAM.
  double EstimateSeconds() const;

 private:
  void GroupRowsByExpert();
  void PlanTasks(const WeightArena& arena, int layer, Priority priority);
  void RunPart(const ExpertTaskPlan::PartTask& task);
  // Calls `run` with `invocations`, or in a repeated run with copies that have
  // other outputs.
  void ComputeOutputs(
      std::span<const ExpertInvocation> invocations,
      absl::FunctionRef<void(std::span<const ExpertInvocation>)> run);
  size_t GetFirstCallIndex(const ExpertInvocation& invocation) const {
    return invocation.inputs.data() - inputs_.data();
  }
  QuantizedVector* GetOutput(size_t call_index, int run_index) const;
  void CombineRow(size_t row_index) const;
  void PrefetchSummands(size_t row_index) const;

  const ExpertShape shape_;
  const ExpertKernels kernels_;
  const ExpertCost cost_;
  const std::vector<BatchRow> rows_;
  std::array<int, kMaxExpertCount> expert_call_counts_{};
  // One entry for each expert call, sorted by expert.
  std::vector<const QuantizedVector*> inputs_;
  std::vector<QuantizedVector*> outputs_;
  // The outputs of the tasks' first runs, and then those of repeated runs.
  SharedBuffer scratch_;
  std::vector<uint8_t>
      run_indices_;  // Of the run whose output counts, by call.
  // For each row, the call of each expert slot, or kNoCall.
  std::vector<std::array<int, kMaxExpertsPerToken>> call_indices_;
  std::vector<ExpertInvocation> invocations_;
  // The first invocation of each task, and then the number of invocations.
  std::vector<int> task_begins_;
  const int thread_count_;
  TaskAffinity task_affinity_;
  // By `task_index`, the task of the plan that its first run has claimed.
  std::vector<int> claimed_tasks_;
  std::vector<ExpertTaskPlan::PartTask> part_tasks_;
  // If the invocations run as parts: the activations of each expert call, and
  // the finished parts of each invocation.
  std::unique_ptr<float[]> activations_;
  std::vector<std::atomic<int>> finished_part_counts_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_LAYER_BATCH_H_
