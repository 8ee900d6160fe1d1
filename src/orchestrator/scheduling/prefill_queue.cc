#include "orchestrator/scheduling/prefill_queue.h"

#include <algorithm>
#include <utility>

namespace moeserve {

void PrefillQueue::Add(std::shared_ptr<Sequence> sequence, TimePoint deadline) {
  const Sequence* const key = sequence.get();
  const double cost = GetRemainingCost(*sequence);
  total_cost_ += cost;
  entries_by_sequence_[key] =
      entries_by_deadline_.emplace(deadline, Entry{std::move(sequence), cost});
}

void PrefillQueue::Update(const Sequence& sequence) {
  const auto found = entries_by_sequence_.find(&sequence);
  if (found == entries_by_sequence_.end()) return;
  const EntryMap::iterator item = found->second;
  if (sequence.is_stopped ||
      sequence.scheduled_count == sequence.tokens.size()) {
    return Erase(item);
  }
  const double cost = GetRemainingCost(sequence);
  total_cost_ += cost - std::exchange(item->second.cost, cost);
}

void PrefillQueue::MoveSequences(TimePoint max_deadline,
                                 PrefillQueue& destination) {
  while (!empty() && entries_by_deadline_.begin()->first <= max_deadline) {
    const auto item = entries_by_deadline_.begin();
    destination.Add(item->second.sequence, item->first);
    Erase(item);
  }
}

std::shared_ptr<Sequence> PrefillQueue::GetNext() const {
  return empty() ? nullptr : entries_by_deadline_.begin()->second.sequence;
}

double PrefillQueue::GetRequiredRate(double cost, TimePoint deadline,
                                     TimePoint start_time) const {
  auto item = entries_by_deadline_.begin();
  for (; item != entries_by_deadline_.end() && item->first <= deadline;
       ++item) {
    cost += item->second.cost;
  }
  double rate = cost / ToSeconds(deadline - start_time);
  for (; item != entries_by_deadline_.end(); ++item) {
    cost += item->second.cost;
    rate = std::max(rate, cost / ToSeconds(item->first - start_time));
  }
  return rate;
}

TimePoint PrefillQueue::GetLatestStartTime(double rate) const {
  TimePoint start_time = TimePoint::max();
  double cost = 0;
  for (const auto& [deadline, entry] : entries_by_deadline_) {
    cost += entry.cost;
    start_time = std::min(start_time, deadline - FromSeconds(cost / rate));
  }
  return start_time;
}

double PrefillQueue::GetRemainingCost(const Sequence& sequence) const {
  return cost_model_.GetTotalCost(sequence.scheduled_count,
                                  sequence.tokens.size());
}

void PrefillQueue::Erase(EntryMap::iterator item) {
  total_cost_ -= item->second.cost;
  entries_by_sequence_.erase(item->second.sequence.get());
  entries_by_deadline_.erase(item);
  // Resetting to zero discards the accumulated rounding error.
  if (empty()) total_cost_ = 0;
}

}  // namespace moeserve
