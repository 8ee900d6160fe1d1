#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_START_QUEUE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_START_QUEUE_H_

#include <cstdint>
#include <memory>
#include <optional>

#include "absl/container/node_hash_map.h"
#include "base/clock.h"
#include "base/round_robin_queue.h"
#include "model/generation_request.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// The StartSession commands that wait for one link. Tenants are served in round
// robin order, and the commands of each in the order of their arrival.
class StartQueue {
 public:
  struct Entry {
    wire::StartSession command;
    std::shared_ptr<const Grammar> grammar;  // Omitted from `command`.
    TimePoint arrival_time;
  };

  void Push(Entry entry);
  std::optional<Entry> Pop();
  // Returns false if the session's command is not in the queue.
  bool Remove(uint64_t session_id) { return entries_.erase(session_id) > 0; }
  bool Contains(uint64_t session_id) const {
    return entries_.contains(session_id);
  }

 private:
  absl::node_hash_map<uint64_t, Entry> entries_;  // By session id.
  // By tenant. It includes removed sessions.
  RoundRobinQueue<int64_t, uint64_t> session_ids_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_START_QUEUE_H_
