#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CONNECTION_PROBE_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CONNECTION_PROBE_H_

#include <utility>

#include "net/rpc/rpc_client.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// Pings an expert host over a connection of its own, to tell a host that is
// slow from a connection that is.
class ConnectionProbe {
 public:
  ConnectionProbe(boost::asio::io_context& event_loop, Endpoint endpoint,
                  ConnectionOptions options)
      : client_(event_loop, std::move(endpoint), std::move(options),
                {.on_open = &SendPing,
                 .on_frame = [this](Connection& /*connection*/,
                                    const Frame& /*frame*/) {
                   has_pong_ = true;
                   return absl::OkStatus();
                 }}) {}

  // Call it regularly, with the time since the last call. Returns the sum of
  // the intervals in which the host answered.
  Duration UpdateResponsiveTime(Duration elapsed) {
    Connection* connection = client_.GetConnection();
    if (std::exchange(has_pong_, false) && connection != nullptr) {
      responsive_time_ += elapsed;
      SendPing(*connection);
    }
    return responsive_time_;
  }

 private:
  static void SendPing(Connection& connection) {
    connection.Send(
        MessageType::kExpertControl,
        {SerializeRecord(ExpertControl{ExpertControl::Kind::kPing})});
  }

  bool has_pong_ = false;
  Duration responsive_time_{};
  RpcClient client_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CONNECTION_PROBE_H_
