#include "expert_host/expert_task_plan.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/mapped_memory.h"
#include "model/kernels/panel_schedule.h"

namespace moeserve {
namespace {

using Invocation = ExpertTaskPlan::Invocation;

// An urgent batch waits for one task of a background batch.
constexpr double kMaxTaskSeconds = 160e-6;
// Each range of an expert's calls reads all weights, so it has at least this
// many rows, and leaves at least half as many.
constexpr int kMinRangeRowCount = 24;
// The kernel's passes have this many rows.
constexpr int kRowMultiple = 6;
// Bounds the memory for the activations of invocations that run as parts.
constexpr int kMaxCallCountWithParts = 4096;
// With fewer rows, a down projection would be bound by reading its weights.
constexpr int kMinDownRowCount = 18;

// Moves about `row_count` rows from `experts`, which are sorted by descending
// row count, to `task`, and exhausts about `expert_count` of them. Returns the
// rows moved.
int FillTask(std::span<Invocation>& experts, int row_count, int expert_count,
             std::vector<Invocation>& task) {
  int free_row_count = row_count;
  while (expert_count > 0) {
    Invocation& largest = experts.front();
    const int row_limit =
        free_row_count - (expert_count - 1) * experts.back().row_count;
    const int range_size =
        RoundUp(std::max(row_limit, kMinRangeRowCount), kRowMultiple);
    if (free_row_count < row_count &&
        row_limit < std::min(largest.row_count, kMinRangeRowCount)) {
      break;
    }
    if (largest.row_count >= range_size + kMinRangeRowCount / 2) {
      task.push_back({largest.expert, largest.begin, range_size});
      largest.begin += range_size;
      largest.row_count -= range_size;
      free_row_count -= range_size;
      break;
    }
    task.push_back(largest);
    free_row_count -= largest.row_count;
    experts = experts.subspan(1);
    --expert_count;
  }
  for (;
       expert_count > 0 && experts.back().row_count <
                               std::max(free_row_count, 0) + kMinRangeRowCount;
       --expert_count) {
    task.push_back(experts.back());
    free_row_count -= experts.back().row_count;
    experts = experts.first(experts.size() - 1);
  }
  return row_count - free_row_count;
}

ExpertTaskPlan PlanParts(std::span<const Invocation> experts, ExpertCost cost) {
  ExpertTaskPlan plan;
  for (const auto& [expert, begin, row_count] : experts) {
    const int range_count = DivideRoundingUp(row_count, kMaxBatchSize);
    for (int index = 0; index < range_count; ++index) {
      const int first_row = row_count * index / range_count;
      plan.invocations.push_back(
          {expert, begin + first_row,
           row_count * (index + 1) / range_count - first_row});
    }
  }
  std::vector<ExpertTaskPlan::PartTask> down_tasks;
  for (int invocation = 0; invocation < plan.invocations.size(); ++invocation) {
    const int row_count = plan.invocations[invocation].row_count;
    // The gate, up and down matrices are each a third of the arithmetic.
    const int down_count = std::max(
        1, std::min<int>(
               std::lround(row_count * cost.row_seconds / 3 / kMaxTaskSeconds),
               row_count / kMinDownRowCount));
    const int count = 2 * down_count;
    for (int index = 0; index < count; ++index)
      plan.part_tasks.push_back(
          {invocation, {.index = index, .count = count}, 0, row_count});
    for (int index = 0; index < down_count; ++index) {
      const int first_row = row_count * index / down_count;
      down_tasks.push_back({invocation,
                            {.is_down = true, .count = count},
                            first_row,
                            row_count * (index + 1) / down_count - first_row});
    }
  }
  plan.part_tasks.insert(plan.part_tasks.end(), down_tasks.begin(),
                         down_tasks.end());
  return plan;
}

}  // namespace

ExpertTaskPlan PlanExpertTasks(std::span<const int> call_counts,
                               ExpertCost cost, int thread_count) {
  std::vector<Invocation> called_experts;
  called_experts.reserve(call_counts.size());
  int row_count = 0;
  for (int expert = 0; expert < call_counts.size(); ++expert) {
    if (call_counts[expert] > 0)
      called_experts.push_back({expert, row_count, call_counts[expert]});
    row_count += call_counts[expert];
  }
  std::ranges::sort(called_experts, {}, [](const Invocation& invocation) {
    return std::pair(-invocation.row_count, invocation.expert);
  });
  if (cost.weights_seconds > kMaxTaskSeconds &&
      row_count <= kMaxCallCountWithParts)
    return PlanParts(called_experts, cost);
  const double seconds = std::max(row_count * cost.row_seconds,
                                  called_experts.size() * cost.weights_seconds);
  const double max_task_seconds =
      std::max(kMaxTaskSeconds, 2 * cost.weights_seconds);
  // Equal tasks end together if each thread runs the same number of them.
  int task_count = RoundUp(std::ceil(seconds / max_task_seconds), thread_count);

  ExpertTaskPlan plan = {.task_begins = {0}};
  plan.invocations.reserve(called_experts.size() + task_count);
  for (std::span experts(called_experts); !experts.empty();
       task_count = std::max(task_count - 1, 1)) {
    row_count -= FillTask(experts, row_count / task_count,
                          std::max<int>(experts.size() / task_count, 1),
                          plan.invocations);
    plan.task_begins.push_back(plan.invocations.size());
  }
  return plan;
}

}  // namespace moeserve
