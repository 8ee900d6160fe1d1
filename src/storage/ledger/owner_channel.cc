#include "storage/ledger/owner_channel.h"

#include <fmt/format.h>

#include <utility>

#include "storage/ledger/owner_call.h"

namespace moeserve {
namespace {

// Far above the time of a commit, and short enough for a cancel to end its
// stream within 1 s.
constexpr Duration kRelayDelay = std::chrono::milliseconds(300);
// One call of each kind, as from one gateway that is cut off.
constexpr size_t kMaxRelayedCallCount = 5;

// The lock that a reply reports may be that of the same call on the other path.
bool IsCompleteReply(const absl::StatusOr<wire::OwnerReply>& reply) {
  return reply.ok() && reply->locked_indices().empty();
}

}  // namespace

OwnerChannel::OwnerChannel(boost::asio::io_context& event_loop,
                           LedgerConnector& connector, LeaseId lease_id,
                           Duration timeout, Ledger::Relay relay)
    : relay_(std::move(relay)),
      // list_peer_leases() reads this name.
      lease_lane_(event_loop, connector.GetWorkerOptions(
                                  fmt::format("lease-{:x}",
                                              static_cast<uint64_t>(lease_id)),
                                  timeout)),
      progress_lane_(event_loop,
                     connector.GetWorkerOptions("progress", timeout)) {}

OwnerChannel::Lane& OwnerChannel::SelectLane(const wire::OwnerCall& call) {
  return GetCallKind(call) == OwnerCallKind::kPollNotices ? lease_lane_
                                                          : progress_lane_;
}

void OwnerChannel::Call(std::shared_ptr<const wire::OwnerCall> call,
                        Callback callback) {
  pending_calls_.push_back(std::make_shared<PendingCall>(
      PendingCall{std::move(call), std::move(callback)}));
  Advance(Clock::now());
}

void OwnerChannel::ServeRelayedCall(wire::OwnerCall call, Callback callback) {
  Lane& lane = SelectLane(call);
  if (!renewal_time_ || lane.IsStalled(Clock::now()) ||
      lease_lane_.IsStalled(Clock::now()) ||
      lane.relayed_calls.size() == kMaxRelayedCallCount) {
    return RefuseCall(std::move(callback));
  }
  lane.relayed_calls.push_back({std::move(call), std::move(callback)});
  if (lane.relayed_calls.size() == 1) SubmitRelayedCall(lane);
}

void OwnerChannel::RefuseCall(Callback callback) {
  Post(std::bind_front(std::move(callback),
                       absl::UnavailableError("the ledger is unavailable")));
}

// A slow ledger makes all gateways relay. This gateway's own calls must not
// expire behind theirs, so a worker has one of those at a time.
void OwnerChannel::SubmitRelayedCall(Lane& lane) {
  lane.worker.Submit<wire::OwnerReply>(
      [&lane,
       call = std::move(lane.relayed_calls.front().call)](auto& connection) {
        return ExecuteOwnerCall(connection, lane.lock_filter, call);
      },
      [this, &lane](absl::StatusOr<wire::OwnerReply> reply) {
        std::deque<RelayedCall>& calls = lane.relayed_calls;
        const Callback callback = std::move(calls.front().callback);
        calls.pop_front();
        if (!renewal_time_ || lane.IsStalled(Clock::now())) {
          for (RelayedCall& queued : std::exchange(calls, {}))
            RefuseCall(std::move(queued.callback));
        }
        if (!calls.empty()) SubmitRelayedCall(lane);
        callback(std::move(reply));
      });
}

void OwnerChannel::Advance(TimePoint now) {
  const bool is_in_doubt = !renewal_time_ || IsStalled(now);
  for (const auto& pending : pending_calls_) {
    const Lane& lane = SelectLane(*pending->call);
    // Calls that are submitted together expire together. On a failing
    // connection they take turns, or the first would starve the others.
    const bool can_submit = renewal_time_ && !lane.has_failed
                                ? !lane.IsStalled(now)
                                : lane.submission_times.empty();
    if (!pending->is_submitted && can_submit) Submit(pending, now);
    if (relay_ && !pending->is_being_relayed &&
        (is_in_doubt || lane.has_failed)) {
      Relay(pending);
    }
  }
}

bool OwnerChannel::Lane::IsStalled(TimePoint now) const {
  return !submission_times.empty() &&
         now - submission_times.front() >= kRelayDelay;
}

void OwnerChannel::Submit(const std::shared_ptr<PendingCall>& pending,
                          TimePoint now) {
  Lane& lane = SelectLane(*pending->call);
  pending->is_submitted = true;
  lane.submission_times.push_back(now);
  lane.worker.Submit<wire::OwnerReply>(
      [&lane, call = pending->call](auto& connection) {
        return ExecuteOwnerCall(connection, lane.lock_filter, *call);
      },
      [this, &lane, pending, now](absl::StatusOr<wire::OwnerReply> reply) {
        lane.submission_times.pop_front();
        lane.has_failed = !reply.ok();
        if (!IsCompleteReply(reply)) pending->direct_reply = reply;
        if (!reply.ok() && &lane == &lease_lane_) renewal_time_.reset();
        if (reply.ok() && pending->call->should_renew_lease())
          RecordRenewal(now);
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
  if (!IsCompleteReply(reply)) {
    if (pending->is_being_relayed || !pending->direct_reply) return;
    if (!reply.ok()) reply = *pending->direct_reply;
  }
  std::erase(pending_calls_, pending);
  std::exchange(pending->callback, nullptr)(std::move(reply));
}

}  // namespace moeserve
