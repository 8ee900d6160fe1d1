#include "orchestrator/detached_sessions.h"

#include "protocol/session/limits.h"

namespace moeserve {

bool DetachedSessions::Add(std::unique_ptr<Session> session, TimePoint now) {
  if (!session->has_generated_token()) return false;
  session->Detach();
  const auto& [expiry_time, request_id] = expiry_queue_.emplace_back(
      now + kDetachedSessionLifetime, session->request_id());
  entries_[request_id] = {std::move(session), expiry_time};
  return true;
}

std::unique_ptr<Session> DetachedSessions::Take(const std::string& request_id,
                                                TenantId tenant, int position) {
  auto entry = entries_.extract(request_id);
  if (!entry) return nullptr;
  std::unique_ptr<Session> session = std::move(entry.mapped().session);
  if (!session->CanAttach(position) ||
      session->sequence().request.tenant != tenant) {
    return nullptr;
  }
  return session;
}

void DetachedSessions::RemoveExpired(TimePoint now) {
  for (; !expiry_queue_.empty(); expiry_queue_.pop_front()) {
    const auto& [expiry_time, request_id] = expiry_queue_.front();
    if (expiry_time > now) return;
    // The session may have been taken, and detached again.
    const auto entry = entries_.find(request_id);
    if (entry != entries_.end() && entry->second.expiry_time == expiry_time) {
      entries_.erase(entry);
    }
  }
}

std::vector<std::string> DetachedSessions::ListRequestIds() const {
  std::vector<std::string> request_ids;
  request_ids.reserve(entries_.size());
  for (const auto& [request_id, entry] : entries_) {
    request_ids.push_back(request_id);
  }
  return request_ids;
}

}  // namespace moeserve
