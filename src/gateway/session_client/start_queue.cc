#include "gateway/session_client/start_queue.h"

#include <utility>

namespace moeserve {

void StartQueue::Push(Entry entry) {
  const uint64_t session_id = entry.command.session_id();
  session_ids_.PushBack(entry.command.tenant_id(), session_id);
  entries_[session_id] = std::move(entry);
}

std::optional<StartQueue::Entry> StartQueue::Pop() {
  while (!session_ids_.empty()) {
    if (auto item = entries_.extract(session_ids_.PopFront()))
      return std::move(item.mapped());
  }
  return std::nullopt;
}

}  // namespace moeserve
