#ifndef MOESERVE_PROTOCOL_RELAY_RELAY_CLIENT_H_
#define MOESERVE_PROTOCOL_RELAY_RELAY_CLIENT_H_

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "absl/status/statusor.h"
#include "base/status_macros.h"
#include "base/timer.h"
#include "net/rpc/connection.h"

namespace moeserve {

// Limits a call that its receiver executes.
inline constexpr Duration kRelayTimeout = std::chrono::milliseconds(700);

// Open connections, by a key that is stable across calls, such as an address.
using RelayTargets = std::map<std::string, Connection*>;

template <typename Reply>
using RelayCallback = std::function<void(absl::StatusOr<Reply>)>;

// Sends idempotent calls to one of several equivalent nodes, and keeps to that
// node until it fails a call. `Call` and `Reply` have the fields of
// wire::OpaqueCall and wire::OpaqueReply. Destroy it only when the event loop
// has stopped.
template <typename Call, typename Reply>
class RelayClient {
 public:
  RelayClient(boost::asio::io_context& event_loop, MessageType call_type,
              Duration timeout)
      : event_loop_(event_loop), call_type_(call_type), timeout_(timeout) {}

  // `callback` runs later on the loop. It gets Unavailable if `targets` is
  // empty, or if the selected one fails, is backlogged or does not reply within
  // the timeout.
  void Send(const RelayTargets& targets, Call call,
            RelayCallback<Reply> callback) {
    const uint64_t call_id = ++last_call_id_;
    SentCall sent{std::move(callback), failed_target_key_,
                  Timer(event_loop_, targets.empty() ? Duration() : timeout_)};
    if (!targets.empty()) {
      auto target = targets.upper_bound(failed_target_key_);
      if (target == targets.end()) target = targets.begin();
      call.set_call_id(call_id);
      if (!target->second->IsBacklogged())
        target->second->Send(call_type_, call);
      sent.target_key = target->first;
    }
    sent_calls_.emplace(call_id, std::move(sent))
        .first->second.timer.async_wait(
            [this, call_id](boost::system::error_code error) {
              if (!error) FinishCall(call_id, MakeRelayError());
            });
  }

  absl::Status HandleReply(const Frame& frame) {
    Reply reply;
    RETURN_IF_ERROR(ParseMessage(frame, reply));
    const uint64_t call_id = reply.call_id();
    reply.has_failed() ? FinishCall(call_id, MakeRelayError())
                       : FinishCall(call_id, std::move(reply));
    return absl::OkStatus();
  }

 private:
  struct SentCall {
    RelayCallback<Reply> callback;
    std::string target_key;
    Timer timer;
  };

  static absl::Status MakeRelayError() {
    return absl::UnavailableError("no other node reached the ledger");
  }

  void FinishCall(uint64_t call_id, absl::StatusOr<Reply> reply) {
    const auto sent = sent_calls_.extract(call_id);
    if (!sent) return;
    if (!reply.ok()) failed_target_key_ = sent.mapped().target_key;
    sent.mapped().callback(std::move(reply));
  }

  boost::asio::io_context& event_loop_;
  const MessageType call_type_;
  const Duration timeout_;
  std::map<uint64_t, SentCall> sent_calls_;
  uint64_t last_call_id_ = 0;
  std::string failed_target_key_;  // Calls go to the next target after it.
};

// Returns the callback that answers the call `call_id` of a RelayClient. On a
// backlogged connection, it reports a failure.
template <typename Reply>
RelayCallback<Reply> MakeReplySender(Connection& connection,
                                     MessageType reply_type, uint64_t call_id,
                                     Priority priority = Priority::kUrgent) {
  return [=, connection =
                 connection.shared_from_this()](absl::StatusOr<Reply> result) {
    if (connection->IsBacklogged()) result = absl::UnavailableError("backlog");
    Reply reply = result.ok() ? std::move(*result) : Reply();
    reply.set_call_id(call_id);
    reply.set_has_failed(!result.ok());
    connection->Send(reply_type, reply, priority);
  };
}

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_RELAY_RELAY_CLIENT_H_
