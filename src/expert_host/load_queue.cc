#include "expert_host/load_queue.h"

#include <algorithm>

#include "protocol/expert/expert_mask.h"

namespace moeserve {

void LoadQueue::AddBlock(int layer, ExpertMask experts, TimePoint now,
                         Priority priority) {
  const auto ready_time = std::make_shared<TimePoint>(now + read_interval_);
  ForEachExpert(experts, [&](int expert) {
    entries_.push_back({{layer, expert}, ready_time, priority});
  });
}

void LoadQueue::Prioritize(Load load) {
  const auto boundary = entries_.begin() + prioritized_count_;
  const auto entry =
      std::ranges::find(boundary, entries_.end(), load, &Entry::load);
  if (entry == entries_.end()) return;
  entry->priority = Priority::kUrgent;
  std::rotate(boundary, entry, entry + 1);
  ++prioritized_count_;
}

std::optional<LoadQueue::Load> LoadQueue::TakeNextLoad(
    TimePoint now, Priority lowest_priority) {
  const auto entry = std::ranges::find_if(entries_, [=](const Entry& each) {
    return each.priority <= lowest_priority && *each.ready_time <= now;
  });
  if (entry == entries_.end()) return std::nullopt;
  const Load load = entry->load;
  *entry->ready_time += read_interval_;
  if (entry - entries_.begin() < prioritized_count_) --prioritized_count_;
  entries_.erase(entry);
  return load;
}

std::optional<TimePoint> LoadQueue::GetNextLoadTime(
    Priority lowest_priority) const {
  std::optional<TimePoint> time;
  for (const Entry& entry : entries_) {
    if (entry.priority > lowest_priority) continue;
    time = std::min(time.value_or(TimePoint::max()), *entry.ready_time);
  }
  return time;
}

}  // namespace moeserve
