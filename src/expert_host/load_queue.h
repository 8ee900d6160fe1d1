#ifndef MOESERVE_EXPERT_HOST_LOAD_QUEUE_H_
#define MOESERVE_EXPERT_HOST_LOAD_QUEUE_H_

#include <deque>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "base/priority.h"
#include "model/config.h"

namespace moeserve {

// Orders the reads of experts: first those that rows wait for, in the order of
// demand, then the rest of their blocks. Performs no I/O. Not thread-safe.
class LoadQueue {
 public:
  struct Load {
    friend bool operator==(const Load&, const Load&) = default;

    int layer = 0;
    int expert = 0;
  };

  // Each block yields one expert per `read_interval`; zero is no limit.
  explicit LoadQueue(Duration read_interval) : read_interval_(read_interval) {}

  // No call is expected to wait for a block of Priority::kBackground.
  void AddBlock(int layer, ExpertMask experts, TimePoint now,
                Priority priority = Priority::kUrgent);

  // Moves an expert ahead of those that no row waits for, if it is one of them,
  // and makes it urgent.
  void Prioritize(Load load);

  // Skips loads below `lowest_priority`.
  std::optional<Load> TakeNextLoad(
      TimePoint now, Priority lowest_priority = Priority::kBackground);

  // Returns when TakeNextLoad() next succeeds, or nothing if it has no load.
  std::optional<TimePoint> GetNextLoadTime(
      Priority lowest_priority = Priority::kBackground) const;

  bool empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Load load;
    std::shared_ptr<TimePoint> ready_time;  // Shared by a block's entries.
    Priority priority;
  };

  const Duration read_interval_;
  std::deque<Entry> entries_;
  int prioritized_count_ = 0;  // A prefix of `entries_`.
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_LOAD_QUEUE_H_
