#include "protocol/cluster/fake_controller_testing.h"

#include <utility>

#include "base/status_macros.h"

namespace moeserve {

FakeController::FakeController(boost::asio::io_context& event_loop,
                               const ConnectionOptions& options) {
  greeting_.set_leader_epoch(1);
  ConnectionHandlers handlers{
      .on_open =
          [this](Connection& connection) {
            connections_.insert(&connection);
            connection.Send(MessageType::kControllerMessage, greeting_);
          },
      .on_frame =
          [this](Connection& connection, const Frame& frame) {
            return HandleFrame(connection, frame);
          },
      .on_close =
          [this](Connection& connection, const absl::Status& /*reason*/) {
            connections_.erase(&connection);
          }};
  server_ = RpcServer::Listen(event_loop, {"127.0.0.1", 0}, options,
                              std::move(handlers))
                .value();
}

void FakeController::PublishTable(const wire::ClusterTable& table) {
  greeting_.set_leader_epoch(table.version().epoch());
  *greeting_.mutable_table() = table;
  Broadcast(greeting_);
}

void FakeController::Broadcast(wire::ControllerMessage message) {
  message.set_leader_epoch(greeting_.leader_epoch());
  for (Connection* connection : connections_) {
    connection->Send(MessageType::kControllerMessage, message);
  }
}

absl::Status FakeController::HandleFrame(Connection& connection,
                                         const Frame& frame) {
  wire::NodeMessage message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  wire::ControllerMessage reply;
  reply.set_leader_epoch(greeting_.leader_epoch());
  if (message.has_heartbeat()) {
    const wire::Member& member = message.heartbeat().member();
    heartbeats_[member.address()] = message.heartbeat();
    if (member.state() != wire::MEMBER_STATE_DRAINING) return {};
    reply.mutable_drain_complete();
  } else if (message.has_status_request()) {
    reply.mutable_status_reply()->set_request_id(
        message.status_request().request_id());
    reply.mutable_status_reply()->set_json(kStatusJson);
  }
  connection.Send(MessageType::kControllerMessage, reply);
  return absl::OkStatus();
}

}  // namespace moeserve
