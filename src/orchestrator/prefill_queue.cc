#include "orchestrator/prefill_queue.h"

#include <algorithm>
#include <utility>

namespace moeserve {

void PrefillQueue::Add(std::shared_ptr<Sequence> sequence, TimePoint deadline) {
  const int token_count = sequence->tokens.size();
  entries_by_deadline_.emplace(deadline,
                               Entry{std::move(sequence), token_count});
}

std::shared_ptr<Sequence> PrefillQueue::GetNext() {
  while (!entries_by_deadline_.empty()) {
    const Entry& entry = entries_by_deadline_.begin()->second;
    if (GetRemainingCost(entry) > 0) return entry.sequence;
    entries_by_deadline_.erase(entries_by_deadline_.begin());
  }
  return nullptr;
}

void PrefillQueue::RemoveStopped() {
  std::erase_if(entries_by_deadline_, [this](const auto& item) {
    return GetRemainingCost(item.second) == 0;
  });
}

double PrefillQueue::GetTotalCost() const {
  double cost = 0;
  for (const auto& [deadline, entry] : entries_by_deadline_) {
    cost += GetRemainingCost(entry);
  }
  return cost;
}

double PrefillQueue::GetRequiredRate(double cost, TimePoint deadline,
                                     TimePoint now) const {
  auto item = entries_by_deadline_.begin();
  for (; item != entries_by_deadline_.end() && item->first <= deadline;
       ++item) {
    cost += GetRemainingCost(item->second);
  }
  double rate = cost / ToSeconds(deadline - now);
  for (; item != entries_by_deadline_.end(); ++item) {
    cost += GetRemainingCost(item->second);
    rate = std::max(rate, cost / ToSeconds(item->first - now));
  }
  return rate;
}

double PrefillQueue::GetRemainingCost(const Entry& entry) const {
  const Sequence& sequence = *entry.sequence;
  if (sequence.is_stopped || sequence.scheduled_count >= entry.token_count) {
    return 0;
  }
  return cost_model_.GetTotalCost(sequence.scheduled_count, entry.token_count);
}

}  // namespace moeserve
