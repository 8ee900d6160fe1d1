#include "gateway/ledger_relay.h"

#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kRelayTimeout = std::chrono::milliseconds(700);

absl::Status MakeRelayError() {
  return absl::UnavailableError("no other gateway reached the ledger");
}

}  // namespace

LedgerRelay::LedgerRelay(PeerMesh& mesh, Server serve_call)
    : mesh_(mesh), serve_call_(std::move(serve_call)) {
  mesh_.AddHandlers(
      {.on_frame = std::bind_front(&LedgerRelay::HandleFrame, this)});
}

void LedgerRelay::Send(wire::OwnerCall call, Callback callback) {
  const uint64_t call_id = ++last_call_id_;
  SentCall sent{std::move(callback), "", Timer(mesh_.event_loop(), Duration())};
  if (const auto peers = mesh_.ListConnections(); !peers.empty()) {
    auto peer = peers.upper_bound(failed_peer_address_);
    if (peer == peers.end()) peer = peers.begin();
    call.set_call_id(call_id);
    peer->second->Send(MessageType::kOwnerCall, call);
    sent.peer_address = peer->first;
    sent.timer.expires_after(kRelayTimeout);
  }
  sent_calls_.emplace(call_id, std::move(sent))
      .first->second.timer.async_wait(
          [this, call_id](boost::system::error_code error) {
            if (!error) Finish(call_id, MakeRelayError());
          });
}

absl::Status LedgerRelay::HandleFrame(Connection& connection,
                                      const Frame& frame) {
  if (frame.type == MessageType::kOwnerReply) {
    wire::OwnerReply reply;
    RETURN_IF_ERROR(ParseMessage(frame, reply));
    const uint64_t call_id = reply.call_id();
    reply.has_failed() ? Finish(call_id, MakeRelayError())
                       : Finish(call_id, std::move(reply));
  } else if (frame.type == MessageType::kOwnerCall) {
    wire::OwnerCall call;
    RETURN_IF_ERROR(ParseMessage(frame, call));
    Callback send_reply = [call_id = call.call_id(),
                           connection = connection.shared_from_this()](
                              const absl::StatusOr<wire::OwnerReply>& result) {
      wire::OwnerReply reply = result.value_or(wire::OwnerReply());
      reply.set_call_id(call_id);
      reply.set_has_failed(!result.ok());
      connection->Send(MessageType::kOwnerReply, reply);
    };
    serve_call_(std::move(call), std::move(send_reply));
  }
  return absl::OkStatus();
}

void LedgerRelay::Finish(uint64_t call_id,
                         absl::StatusOr<wire::OwnerReply> reply) {
  const auto sent = sent_calls_.extract(call_id);
  if (!sent) return;
  if (!reply.ok()) failed_peer_address_ = sent.mapped().peer_address;
  sent.mapped().callback(std::move(reply));
}

}  // namespace moeserve
