#include "gateway/session_client/start_queue.h"

#include <utility>

namespace moeserve {

void StartQueue::Push(Entry entry) {
  const int64_t tenant_id = entry.command.tenant_id();
  const uint64_t session_id = entry.command.session_id();
  std::deque<uint64_t>& session_ids = session_ids_[tenant_id];
  if (session_ids.empty()) tenant_ids_.push_back(tenant_id);
  session_ids.push_back(session_id);
  entries_[session_id] = std::move(entry);
}

std::optional<StartQueue::Entry> StartQueue::Pop() {
  while (!tenant_ids_.empty()) {
    const int64_t tenant_id = tenant_ids_.front();
    tenant_ids_.pop_front();
    std::deque<uint64_t>& session_ids = session_ids_.at(tenant_id);
    auto item = entries_.extract(session_ids.front());
    session_ids.pop_front();
    if (session_ids.empty()) {
      session_ids_.erase(tenant_id);
    } else {
      tenant_ids_.push_back(tenant_id);
    }
    if (item) return std::move(item.mapped());
  }
  return std::nullopt;
}

}  // namespace moeserve
