#include "expert_host/task_affinity.h"

#include <algorithm>

namespace moeserve {

TaskAffinity::TaskAffinity(std::span<const int> thread_indices)
    : thread_indices_(thread_indices.begin(), thread_indices.end()) {}

int TaskAffinity::ClaimTask(int thread_index) {
  while (true) {
    auto task = std::ranges::find_if(
        thread_indices_, [&](int16_t index) { return index == thread_index; });
    if (task == thread_indices_.end()) {
      task = std::ranges::find_if(
          thread_indices_, [](int16_t index) { return index != kClaimed; });
    }
    if (task->exchange(kClaimed) != kClaimed)
      return task - thread_indices_.begin();
  }
}

}  // namespace moeserve
