#include "controller/owner_call_server.h"

#include "protocol/relay/relay_client.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

// Includes a new connection. It also bounds the queue during an outage.
constexpr Duration kOwnerCallTimeout = std::chrono::seconds(2);
constexpr Duration kOwnerCallIdleTimeout = std::chrono::seconds(10);

}  // namespace

absl::Status OwnerCallServer::HandleCall(Connection& connection,
                                         const Frame& frame) {
  wire::OwnerCall call;
  RETURN_IF_ERROR(ParseMessage(frame, call));
  auto send_reply = MakeReplySender<wire::OwnerReply>(
      connection, MessageType::kOwnerReply, call.call_id());
  // Only gateways notice that a ledger has lost their commits.
  if (GetCallKind(call) != OwnerCallKind::kPollTenants) {
    send_reply(absl::UnavailableError("a controller executes no write"));
    return absl::OkStatus();
  }
  if (!worker_) {
    auto options = GetWorkerOptions(ledger_url_, "relay", kOwnerCallTimeout);
    options.idle_timeout = kOwnerCallIdleTimeout;
    worker_.emplace(event_loop_, std::move(options));
  }
  worker_->Submit<wire::OwnerReply>(
      [this, call](auto& ledger) {
        return ExecuteOwnerCall(ledger, lock_filter_, call);
      },
      std::move(send_reply));
  return absl::OkStatus();
}

}  // namespace moeserve
