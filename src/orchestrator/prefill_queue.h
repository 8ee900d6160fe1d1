#ifndef MOESERVE_ORCHESTRATOR_PREFILL_QUEUE_H_
#define MOESERVE_ORCHESTRATOR_PREFILL_QUEUE_H_

#include <map>
#include <memory>

#include "base/clock.h"
#include "orchestrator/cost_model.h"
#include "orchestrator/sequence.h"

namespace moeserve {

// The sequences that have unscheduled prompt positions, earliest deadline
// first. Not thread-safe.
class PrefillQueue {
 public:
  explicit PrefillQueue(const CostModel& cost_model)
      : cost_model_(cost_model) {}

  void Add(std::shared_ptr<Sequence> sequence, TimePoint deadline);

  // Returns the sequence to prefill next, or null. Removes sequences from the
  // front that are stopped or fully scheduled.
  std::shared_ptr<Sequence> GetNext();

  void RemoveStopped();

  double GetTotalCost() const;

  // Returns the lowest rate, in cost per second, at which a new prompt of
  // `cost` and all that it would delay meet their deadlines.
  double GetRequiredRate(double cost, TimePoint deadline, TimePoint now) const;

 private:
  struct Entry {
    std::shared_ptr<Sequence> sequence;
    int token_count;  // At admission; decoding appends more.
  };

  double GetRemainingCost(const Entry& entry) const;

  const CostModel cost_model_;
  std::multimap<TimePoint, Entry> entries_by_deadline_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PREFILL_QUEUE_H_
