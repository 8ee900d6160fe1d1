#ifndef MOESERVE_GATEWAY_SPOOL_REPLICATOR_H_
#define MOESERVE_GATEWAY_SPOOL_REPLICATOR_H_

#include <array>
#include <functional>
#include <memory>
#include <string_view>

#include "net/rpc/periodic_timer.h"
#include "protocol/relay/relay_client.h"
#include "storage/ledger/spool_change_log.h"

namespace moeserve {

// While commits stall, copies the spool to two orchestrators, on other machines
// if there are any. It also adopts the copies that orchestrators have of lost
// gateways. See journal/design/delivery-evidence.md.
class SpoolReplicator {
 public:
  struct Dependencies {
    SpoolChangeLog& change_log;  // Must outlive the replicator.
    std::function<bool()> is_commit_stalled;
    // As in SpoolAdopter.
    std::function<bool(std::string_view bytes)> adopt_records;
    std::function<RelayTargets()> list_orchestrators;
  };

  SpoolReplicator(boost::asio::io_context& event_loop,
                  Dependencies dependencies);

  // Ignores frames of other types.
  absl::Status HandleOrchestratorFrame(Connection& connection,
                                       const Frame& frame);

 private:
  // Returns one that is not in `replica_connections_`, or null.
  std::shared_ptr<Connection> SelectOrchestrator() const;
  void SendChanges(bool should_include_writes);
  void UpdateReplica(size_t replica_index, bool should_include_writes);

  const Dependencies dependencies_;
  // Differs among gateways, so that their replicas spread over orchestrators.
  const uint64_t selection_seed_;
  // Each is null, or differs from the others.
  std::array<std::shared_ptr<Connection>, kSpoolReplicaCount>
      replica_connections_;
  PeriodicTimer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SPOOL_REPLICATOR_H_
