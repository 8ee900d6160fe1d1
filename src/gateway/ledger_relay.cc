#include "gateway/ledger_relay.h"

#include <utility>

#include "base/status_macros.h"
#include "storage/ledger/owner_call.h"

namespace moeserve {
namespace {

// For the orchestrator's calls of a gateway and of a controller, and this one.
constexpr Duration kForwardedCallTimeout = 3 * kRelayTimeout;

}  // namespace

LedgerRelay::LedgerRelay(PeerMesh& mesh,
                         std::function<RelayTargets()> list_orchestrators,
                         Server serve_call)
    : mesh_(mesh),
      list_orchestrators_(std::move(list_orchestrators)),
      serve_call_(std::move(serve_call)),
      peer_client_(mesh.event_loop(), MessageType::kOwnerCall, kRelayTimeout),
      orchestrator_client_(mesh.event_loop(), MessageType::kOwnerCall,
                           kForwardedCallTimeout) {
  mesh_.AddHandlers(
      {.on_frame = std::bind_front(&LedgerRelay::HandleFrame, this,
                                   std::ref(peer_client_))});
}

void LedgerRelay::Send(const wire::OwnerCall& call, Callback callback) {
  // In an outage, the retries of the other calls would load orchestrators with
  // every uncommitted token. So they take that route only after a poll has.
  if (GetCallKind(call) != OwnerCallKind::kPollTenants) {
    if (mesh_.peer_count() > 0 &&
        Clock::now() < forwarded_poll_time_ + kForwardedCallTimeout) {
      return orchestrator_client_.Send(list_orchestrators_(), call,
                                       std::move(callback));
    }
    return peer_client_.Send(mesh_.ListConnections(), call,
                             std::move(callback));
  }
  peer_client_.Send(
      mesh_.ListConnections(), call,
      [this, call,
       callback = std::move(callback)](absl::StatusOr<wire::OwnerReply> reply) {
        if (reply.ok()) {
          forwarded_poll_time_ = TimePoint();
          return callback(std::move(reply));
        }
        orchestrator_client_.Send(
            list_orchestrators_(), call,
            [this, callback](absl::StatusOr<wire::OwnerReply> reply) {
              forwarded_poll_time_ = reply.ok() ? Clock::now() : TimePoint();
              callback(std::move(reply));
            });
      });
}

absl::Status LedgerRelay::HandleFrame(Client& client, Connection& connection,
                                      const Frame& frame) {
  if (frame.type == MessageType::kOwnerReply) return client.HandleReply(frame);
  if (frame.type != MessageType::kOwnerCall) return absl::OkStatus();
  wire::OwnerCall call;
  RETURN_IF_ERROR(ParseMessage(frame, call));
  Callback send_reply = MakeReplySender<wire::OwnerReply>(
      connection, MessageType::kOwnerReply, call.call_id());
  serve_call_(std::move(call), std::move(send_reply));
  return absl::OkStatus();
}

}  // namespace moeserve
