#ifndef MOESERVE_ORCHESTRATOR_DETACHED_SESSIONS_H_
#define MOESERVE_ORCHESTRATOR_DETACHED_SESSIONS_H_

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "orchestrator/session.h"

namespace moeserve {

// The paused sessions of lost gateways. A resume continues one instead of
// replaying its prompt and output. See journal/design/resume-latency.md.
class DetachedSessions {
 public:
  // Keeps `session`, and returns true, if it has finished its prefill.
  bool Add(std::unique_ptr<Session> session, TimePoint now);

  // Removes the session of `request_id`. Returns it if it has the output of
  // `request` and can continue after its known tokens, and otherwise null.
  std::unique_ptr<Session> Take(const std::string& request_id,
                                const SequenceRequest& request);

  // Frees KV memory after kDetachedSessionLifetime, and tokens after
  // kDetachedTokenLifetime.
  void RemoveExpired(TimePoint now);

  std::vector<std::string> ListRequestIds() const;

  // Requires a session of `request_id`.
  const Session& GetSession(const std::string& request_id) const {
    return *entries_.at(request_id).session;
  }

 private:
  struct Entry {
    std::unique_ptr<Session> session;
    TimePoint detachment_time;
  };

  // Detachment times and request ids, oldest first.
  using ExpiryQueue = std::deque<std::pair<TimePoint, std::string>>;

  // Returns the next session of `queue` that was detached by `cutoff_time`, or
  // null.
  Session* PopExpiredSession(ExpiryQueue& queue, TimePoint cutoff_time);

  absl::flat_hash_map<std::string, Entry> entries_;  // By request id.
  ExpiryQueue sequence_expiry_queue_;
  ExpiryQueue token_expiry_queue_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_DETACHED_SESSIONS_H_
