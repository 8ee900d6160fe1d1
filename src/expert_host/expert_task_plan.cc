#include "expert_host/expert_task_plan.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/mapped_memory.h"
#include "model/kernels/panel_schedule.h"

namespace moeserve {
namespace {

using Invocation = ExpertTaskPlan::Invocation;

// Longer tasks save no CPU time, and an event loop that runs one waits for it.
constexpr double kMaxTaskSeconds = 160e-6;
// Threads join an urgent batch at different times. So each of its tasks takes
// this fraction of a thread's share of the remaining work, unless that is
// shorter than kMinTaskSeconds. See journal/design/expert-task-sizes.md.
constexpr int kUrgentTaskDivisor = 2;
constexpr double kMinTaskSeconds = 30e-6;
// Each range of an expert's calls reads all weights, so it has at least this
// many rows, and leaves at least half as many.
constexpr int kMinRangeRowCount = 24;
// The kernel's passes have this many rows.
constexpr int kRowMultiple = 6;
// Bounds the memory for the activations of invocations that run as parts.
constexpr int kMaxCallCountWithParts = 4096;
// With fewer rows, a down projection would be bound by reading its weights.
constexpr int kMinDownRowCount = 18;

// Returns the rows whose arithmetic takes as long as reading the weights.
double GetRowsPerRead(ExpertCost cost) {
  return cost.weights_seconds / cost.row_seconds;
}

int GetThreadIndex(const Invocation& invocation, int thread_count) {
  return invocation.expert % thread_count;
}

// Moves about `row_count` rows from `experts`, which are sorted by descending
// time, to `task`, and exhausts about `expert_count` of them. A range of an
// expert has at least `min_range_size` rows. Returns the rows moved.
int FillTask(std::span<Invocation>& experts, int row_count, int expert_count,
             int min_range_size, std::vector<Invocation>& task) {
  int free_row_count = row_count;
  while (expert_count > 0) {
    Invocation& largest = experts.front();
    const int row_limit =
        free_row_count - (expert_count - 1) * experts.back().row_count;
    const int range_size =
        RoundUp(std::max(row_limit, min_range_size), kRowMultiple);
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

// `experts` are sorted as FillTask() requires, and have `row_count` rows.
ExpertTaskPlan PlanTasks(std::span<Invocation> experts, int row_count,
                         ExpertCost cost, int thread_count, Priority priority) {
  const auto count_tasks = [&](double task_seconds) -> int {
    return std::ceil(std::max(row_count * cost.row_seconds,
                              experts.size() * cost.weights_seconds) /
                     task_seconds);
  };
  // Equal tasks end together if each thread runs the same number of them.
  int task_count =
      RoundUp(count_tasks(std::max(kMaxTaskSeconds, 2 * cost.weights_seconds)),
              thread_count);
  const bool is_urgent = priority == Priority::kUrgent;
  // Ranges as short as the urgent tasks would read a hot expert more often.
  const int min_range_size =
      is_urgent ? std::clamp(row_count / std::max(task_count, 1),
                             kMinRangeRowCount, 2 * kMinRangeRowCount)
                : kMinRangeRowCount;

  ExpertTaskPlan plan = {.task_begins = {0}};
  plan.invocations.reserve(experts.size() + task_count);
  for (; !experts.empty(); task_count = std::max(task_count - 1, 1)) {
    int min_expert_count = 1;
    if (is_urgent) {
      task_count =
          std::max(task_count, std::min(kUrgentTaskDivisor * thread_count,
                                        count_tasks(kMinTaskSeconds)));
      const int hidden_read_count =
          std::min(experts[0].row_count, min_range_size) / GetRowsPerRead(cost);
      min_expert_count = std::max(
          1, std::min<int>(hidden_read_count, experts.size() / thread_count));
    }
    row_count -=
        FillTask(experts, row_count / task_count,
                 std::max<int>(experts.size() / task_count, min_expert_count),
                 min_range_size, plan.invocations);
    plan.task_begins.push_back(plan.invocations.size());
    plan.thread_indices.push_back(
        GetThreadIndex(plan.invocations.back(), thread_count));
  }
  return plan;
}

}  // namespace

ExpertTaskPlan PlanExpertTasks(std::span<const int> call_counts,
                               ExpertCost cost, int thread_count,
                               Priority priority) {
  std::vector<Invocation> called_experts;
  called_experts.reserve(call_counts.size());
  int row_count = 0;
  for (int expert = 0; expert < call_counts.size(); ++expert) {
    if (call_counts[expert] > 0)
      called_experts.push_back({expert, row_count, call_counts[expert]});
    row_count += call_counts[expert];
  }
  // Up to this many rows take about the same time as one, so those experts are
  // sorted by their preferred thread, with which they then share a task.
  const int max_small_row_count = GetRowsPerRead(cost) / 2;
  std::ranges::sort(called_experts, {}, [&](const Invocation& invocation) {
    return std::tuple(-std::max(invocation.row_count, max_small_row_count),
                      GetThreadIndex(invocation, thread_count),
                      invocation.expert);
  });
  if (cost.weights_seconds > kMaxTaskSeconds &&
      row_count <= kMaxCallCountWithParts)
    return PlanParts(called_experts, cost);
  return PlanTasks(called_experts, row_count, cost, thread_count, priority);
}

}  // namespace moeserve
