#ifndef MOESERVE_ORCHESTRATOR_RELAY_SPOOL_REPLICAS_H_
#define MOESERVE_ORCHESTRATOR_RELAY_SPOOL_REPLICAS_H_

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "protocol/relay/relay.pb.h"
#include "protocol/relay/relay_client.h"

namespace moeserve {

// Keeps in memory the spool records that gateways cannot commit. When the
// connection of a gateway closes, its records are orphans until any gateway has
// adopted them. Destroy it only when the event loop has stopped.
class SpoolReplicas {
 public:
  // About 100 MB, for the streams of 26 gateways at their connection limit.
  static constexpr size_t kDefaultCapacity = size_t{1} << 19;

  // Records beyond `capacity` are dropped, and remain only in their spools.
  SpoolReplicas(boost::asio::io_context& event_loop,
                std::function<RelayTargets()> list_gateways,
                size_t capacity = kDefaultCapacity);

  // Ignores frames of other types.
  absl::Status HandleFrame(const Connection& connection, const Frame& frame);
  void RemoveConnection(const Connection& connection);

  // Offers orphans to a gateway, unless it is doing so. Call it every 100 ms.
  void HandOffOrphans();

  size_t record_count() const { return record_count_; }  // With the orphans.

 private:
  using Replica = absl::flat_hash_map<uint32_t, std::string>;  // By slot index.

  void UpdateSlot(const wire::SpoolSlot& slot, Replica& replica);

  const std::function<RelayTargets()> list_gateways_;
  const size_t capacity_;
  RelayClient<wire::SpoolHandoff, wire::OpaqueReply> handoff_client_;
  absl::flat_hash_map<const Connection*, Replica> replicas_;
  std::deque<std::string> orphans_;
  size_t record_count_ = 0;
  bool is_handing_off_ = false;
  bool has_logged_overflow_ = false;  // Since there were no records.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_RELAY_SPOOL_REPLICAS_H_
