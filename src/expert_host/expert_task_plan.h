#ifndef MOESERVE_EXPERT_HOST_EXPERT_TASK_PLAN_H_
#define MOESERVE_EXPERT_HOST_EXPERT_TASK_PLAN_H_

#include <span>
#include <vector>

#include "base/priority.h"
#include "model/kernels/expert.h"

namespace moeserve {

// The times of one expert on one core.
struct ExpertCost {
  double row_seconds;      // The arithmetic for one row.
  double weights_seconds;  // Reading the weights from DRAM.
};

// The division of a layer's expert calls into tasks. A long task has
// invocations with many rows and with few, because RunExperts() overlaps the
// arithmetic of the former with the weight reads of the latter.
struct ExpertTaskPlan {
  // One expert on a range of the calls, which are sorted by expert.
  struct Invocation {
    int expert;
    int begin;
    int row_count;
  };

  // A part of an invocation, on a range of its rows. See RunExpertPart().
  struct PartTask {
    int invocation_index;
    ExpertPart part;
    int first_row;
    int row_count;
  };

  std::vector<Invocation> invocations;  // Sorted by task.
  // The first invocation of each task, and then the number of invocations.
  std::vector<int> task_begins;
  // The preferred thread of each task. It depends only on the task's last
  // expert, so that the same core reads that expert in most batches.
  std::vector<int> thread_indices;
  // If whole invocations would take too long, these are the tasks instead. The
  // down projections are last, so that few of them wait.
  std::vector<PartTask> part_tasks;
};

// `call_counts` has an element for each expert. Background tasks have similar
// lengths, and urgent ones become shorter towards the end.
ExpertTaskPlan PlanExpertTasks(std::span<const int> call_counts,
                               ExpertCost cost, int thread_count,
                               Priority priority);

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_EXPERT_TASK_PLAN_H_
