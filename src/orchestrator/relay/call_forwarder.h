#ifndef MOESERVE_ORCHESTRATOR_RELAY_CALL_FORWARDER_H_
#define MOESERVE_ORCHESTRATOR_RELAY_CALL_FORWARDER_H_

#include <functional>

#include "protocol/relay/relay.pb.h"
#include "protocol/relay/relay_client.h"

namespace moeserve {

// Forwards the ledger calls of a gateway that reaches neither PostgreSQL nor a
// peer that does: to another gateway and, if that fails, to a controller.
// Destroy it only when the event loop has stopped.
class CallForwarder {
 public:
  CallForwarder(boost::asio::io_context& event_loop,
                std::function<RelayTargets()> list_gateways,
                std::function<RelayTargets()> list_controllers);

  // These ignore frames of other types.
  absl::Status HandleGatewayFrame(Connection& connection, const Frame& frame);
  absl::Status HandleControllerFrame(const Frame& frame);

 private:
  using Client = RelayClient<wire::OpaqueCall, wire::OpaqueReply>;

  const std::function<RelayTargets()> list_gateways_;
  const std::function<RelayTargets()> list_controllers_;
  Client gateway_client_;
  Client controller_client_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_RELAY_CALL_FORWARDER_H_
