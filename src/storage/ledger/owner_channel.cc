#include "storage/ledger/owner_channel.h"

#include <utility>

#include "storage/ledger/owner_call.h"

namespace moeserve {
namespace {

// Far above the time of a commit, and short enough for a cancel to end its
// stream within 1 s.
constexpr Duration kRelayDelay = std::chrono::milliseconds(300);
// One call of each kind, as from one gateway that is cut off.
constexpr size_t kMaxRelayedCallCount = 5;

}  // namespace

OwnerChannel::OwnerChannel(boost::asio::io_context& event_loop,
                           postgres::Worker::Options worker_options,
                           Ledger::Relay relay)
    : relay_(std::move(relay)),
      worker_(event_loop, std::move(worker_options)) {}

void OwnerChannel::Call(std::shared_ptr<const wire::OwnerCall> call,
                        Callback callback) {
  pending_calls_.push_back(std::make_shared<PendingCall>(
      PendingCall{std::move(call), std::move(callback)}));
  Advance(Clock::now());
}

void OwnerChannel::ServeRelayedCall(wire::OwnerCall call, Callback callback) {
  if (IsInDoubt() || relayed_calls_.size() == kMaxRelayedCallCount)
    return RefuseCall(std::move(callback));
  relayed_calls_.push_back({std::move(call), std::move(callback)});
  if (relayed_calls_.size() == 1) SubmitRelayedCall();
}

void OwnerChannel::RefuseCall(Callback callback) {
  Post(std::bind_front(std::move(callback),
                       absl::UnavailableError("the ledger is unavailable")));
}

// A slow ledger makes all gateways relay. This gateway's own calls must not
// expire behind theirs, so `worker_` has one of those at a time.
void OwnerChannel::SubmitRelayedCall() {
  worker_.Submit<wire::OwnerReply>(
      [call = std::move(relayed_calls_.front().call)](auto& connection) {
        return ExecuteOwnerCall(connection, call);
      },
      [this](absl::StatusOr<wire::OwnerReply> reply) {
        const Callback callback = std::move(relayed_calls_.front().callback);
        relayed_calls_.pop_front();
        if (IsInDoubt()) {
          for (RelayedCall& queued : std::exchange(relayed_calls_, {}))
            RefuseCall(std::move(queued.callback));
        }
        if (!relayed_calls_.empty()) SubmitRelayedCall();
        callback(std::move(reply));
      });
}

void OwnerChannel::Advance(TimePoint now) {
  const bool is_stalled = IsStalled(now);
  for (const auto& pending : pending_calls_) {
    // Calls that are submitted together expire together. On a failing
    // connection they take turns, or the first would starve the others.
    const bool can_submit =
        renewal_time_ ? !is_stalled : submission_times_.empty();
    if (!pending->is_submitted && can_submit) Submit(pending, now);
    if (relay_ && !pending->is_being_relayed &&
        (is_stalled || !renewal_time_)) {
      Relay(pending);
    }
  }
}

bool OwnerChannel::IsStalled(TimePoint now) const {
  return !submission_times_.empty() &&
         now - submission_times_.front() >= kRelayDelay;
}

void OwnerChannel::Submit(const std::shared_ptr<PendingCall>& pending,
                          TimePoint now) {
  pending->is_submitted = true;
  submission_times_.push_back(now);
  worker_.Submit<wire::OwnerReply>(
      [call = pending->call](auto& connection) {
        return ExecuteOwnerCall(connection, *call);
      },
      [this, pending, now](absl::StatusOr<wire::OwnerReply> reply) {
        submission_times_.pop_front();
        pending->direct_error = reply.status();
        if (!reply.ok()) {
          renewal_time_.reset();
        } else if (pending->call->should_renew_lease()) {
          RecordRenewal(now);
        }
        FinishAttempt(pending, std::move(reply));
        Advance(Clock::now());
      });
}

void OwnerChannel::Relay(const std::shared_ptr<PendingCall>& pending) {
  pending->is_being_relayed = true;
  relay_(*pending->call,
         [this, pending](absl::StatusOr<wire::OwnerReply> reply) {
           pending->is_being_relayed = false;
           FinishAttempt(pending, std::move(reply));
         });
}

void OwnerChannel::FinishAttempt(const std::shared_ptr<PendingCall>& pending,
                                 absl::StatusOr<wire::OwnerReply> reply) {
  if (!pending->callback) return;
  if (!reply.ok()) {
    if (pending->is_being_relayed || pending->direct_error.ok()) return;
    reply = pending->direct_error;
  }
  std::erase(pending_calls_, pending);
  std::exchange(pending->callback, nullptr)(std::move(reply));
}

}  // namespace moeserve
