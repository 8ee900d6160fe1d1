#ifndef MOESERVE_EXPERT_HOST_TASK_AFFINITY_H_
#define MOESERVE_EXPERT_HOST_TASK_AFFINITY_H_

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

namespace moeserve {

// Assigns the tasks of a batch to the threads that ask for one. Each task has a
// preferred thread, whose caches may have its weights. See
// journal/design/expert-task-sizes.md. Thread-safe.
class TaskAffinity {
 public:
  TaskAffinity() = default;
  // `thread_indices` has the preferred thread of each task.
  explicit TaskAffinity(std::span<const int> thread_indices);

  // Returns the first unclaimed task that prefers `thread_index`, or else the
  // first unclaimed task. Call it at most once for each task.
  int ClaimTask(int thread_index);

 private:
  static constexpr int16_t kClaimed = INT16_MAX;

  std::vector<std::atomic<int16_t>> thread_indices_;  // By task, or kClaimed.
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_TASK_AFFINITY_H_
