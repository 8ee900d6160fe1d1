#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_SET_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_SET_H_

#include <map>
#include <memory>

#include "absl/container/flat_hash_set.h"
#include "orchestrator/execution/layer_step.h"

namespace moeserve {

// The steps of one pipeline whose repeated tasks still have two runs. It keeps
// what those read: the step, and the KV pages of its sequences.
class StragglerSet {
 public:
  StragglerSet(Priority priority, int layer_count)
      : priority_(priority), layer_count_(layer_count) {}

  // See Executor::Job::on_straggler_count_change. `step` must still have its
  // segments when `change` is positive.
  void Update(const std::shared_ptr<LayerStep>& step, int change) {
    Entry& entry = entries_[step];
    if (entry.straggler_count == 0) {
      for (const auto& segment : step->segments())
        entry.sequences.insert(segment->sequence);
    }
    entry.straggler_count += change;
    if (entry.straggler_count == 0) entries_.erase(step);
  }

  // Returns whether `segments` must wait before `layer`, because their next
  // write to a KV page could race with a straggler's reads. A decode step makes
  // that write itself. After a prompt, the decode pipeline makes it.
  bool ShouldDelay(const SegmentList& segments, int layer) const {
    for (const auto& [step, entry] : entries_) {
      if (layer !=
          (priority_ == Priority::kUrgent ? step->layer() : layer_count_))
        continue;
      for (const auto& segment : segments) {
        if (segment->samples_token &&
            entry.sequences.contains(segment->sequence))
          return true;
      }
    }
    return false;
  }

 private:
  struct Entry {
    int straggler_count = 0;
    absl::flat_hash_set<std::shared_ptr<Sequence>> sequences;
  };

  const Priority priority_;
  const int layer_count_;
  std::map<std::shared_ptr<LayerStep>, Entry> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_SET_H_
