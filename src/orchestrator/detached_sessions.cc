#include "orchestrator/detached_sessions.h"

#include "protocol/session/limits.h"

namespace moeserve {

bool DetachedSessions::Add(std::unique_ptr<Session> session, TimePoint now) {
  if (!session->has_generated_token()) return false;
  session->Detach();
  const std::string request_id = session->request_id();
  sequence_expiry_queue_.emplace_back(now, request_id);
  token_expiry_queue_.emplace_back(now, request_id);
  entries_[request_id] = {std::move(session), now};
  return true;
}

std::unique_ptr<Session> DetachedSessions::Take(
    const std::string& request_id, const SequenceRequest& request) {
  auto entry = entries_.extract(request_id);
  if (!entry) return nullptr;
  std::unique_ptr<Session> session = std::move(entry.mapped().session);
  if (!session->CanAttach(request.known_tokens.size()) ||
      !session->HasSameOutput(request)) {
    return nullptr;
  }
  return session;
}

Session* DetachedSessions::PopExpiredSession(ExpiryQueue& queue,
                                             TimePoint cutoff_time) {
  while (!queue.empty() && queue.front().first <= cutoff_time) {
    const auto [detachment_time, request_id] = std::move(queue.front());
    queue.pop_front();
    // The session may have been taken, and detached again.
    const auto entry = entries_.find(request_id);
    if (entry != entries_.end() &&
        entry->second.detachment_time == detachment_time) {
      return entry->second.session.get();
    }
  }
  return nullptr;
}

void DetachedSessions::RemoveExpired(TimePoint now) {
  while (Session* session = PopExpiredSession(sequence_expiry_queue_,
                                              now - kDetachedSessionLifetime)) {
    session->ReleaseSequence();
  }
  while (const Session* session = PopExpiredSession(
             token_expiry_queue_, now - kDetachedTokenLifetime)) {
    entries_.erase(entries_.find(session->request_id()));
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
