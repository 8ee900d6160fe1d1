#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_QUEUE_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_QUEUE_H_

#include <map>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "base/clock.h"
#include "orchestrator/execution/sequence.h"
#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {

// The sequences that have unscheduled prompt positions, earliest deadline
// first. Not thread-safe.
class PrefillQueue {
 public:
  explicit PrefillQueue(const CostModel& cost_model)
      : cost_model_(cost_model) {}

  void Add(std::shared_ptr<Sequence> sequence, TimePoint deadline);

  // Call it after `sequence` has stopped or its `scheduled_count` has grown.
  // Removes it if it has nothing left to schedule; ignores it if not queued.
  void Update(const Sequence& sequence);

  // Moves the sequences with a deadline up to `max_deadline` to `destination`.
  void MoveSequences(TimePoint max_deadline, PrefillQueue& destination);

  // Returns the sequence to prefill next, or null.
  std::shared_ptr<Sequence> GetNext() const;

  bool empty() const { return entries_by_deadline_.empty(); }
  double total_cost() const { return total_cost_; }

  // Returns the lowest rate, in cost per second, at which a new prompt of
  // `cost` and all that it would delay meet their deadlines, if the work begins
  // at `start_time`.
  double GetRequiredRate(double cost, TimePoint deadline,
                         TimePoint start_time) const;

  // Returns the latest time at which work at `rate` can begin, if all prompts
  // are to meet their deadlines.
  TimePoint GetLatestStartTime(double rate) const;

 private:
  struct Entry {
    std::shared_ptr<Sequence> sequence;
    double cost;  // Of its unscheduled positions.
  };
  using EntryMap = std::multimap<TimePoint, Entry>;

  double GetRemainingCost(const Sequence& sequence) const;
  void Erase(EntryMap::iterator item);

  const CostModel cost_model_;
  EntryMap entries_by_deadline_;
  absl::flat_hash_map<const Sequence*, EntryMap::iterator> entries_by_sequence_;
  double total_cost_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_QUEUE_H_
