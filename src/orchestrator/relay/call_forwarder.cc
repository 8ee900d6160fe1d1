#include "orchestrator/relay/call_forwarder.h"

#include <utility>

namespace moeserve {

CallForwarder::CallForwarder(boost::asio::io_context& event_loop,
                             std::function<RelayTargets()> list_gateways,
                             std::function<RelayTargets()> list_controllers)
    : list_gateways_(std::move(list_gateways)),
      list_controllers_(std::move(list_controllers)),
      gateway_client_(event_loop, MessageType::kOwnerCall, kRelayTimeout),
      controller_client_(event_loop, MessageType::kOwnerCall, kRelayTimeout) {}

absl::Status CallForwarder::HandleGatewayFrame(Connection& connection,
                                               const Frame& frame) {
  if (frame.type == MessageType::kOwnerReply)
    return gateway_client_.HandleReply(frame);
  if (frame.type != MessageType::kOwnerCall) return absl::OkStatus();
  wire::OpaqueCall call;
  RETURN_IF_ERROR(ParseMessage(frame, call));
  RelayTargets other_gateways = list_gateways_();
  std::erase_if(other_gateways, [&](const auto& target) {
    return target.second == &connection;
  });
  gateway_client_.Send(
      other_gateways, call,
      [this, call,
       send_reply = MakeReplySender<wire::OpaqueReply>(
           connection, MessageType::kOwnerReply, call.call_id())](
          absl::StatusOr<wire::OpaqueReply> reply) {
        if (reply.ok()) return send_reply(std::move(reply));
        controller_client_.Send(list_controllers_(), call, send_reply);
      });
  return absl::OkStatus();
}

absl::Status CallForwarder::HandleControllerFrame(const Frame& frame) {
  if (frame.type != MessageType::kOwnerReply) return absl::OkStatus();
  return controller_client_.HandleReply(frame);
}

}  // namespace moeserve
