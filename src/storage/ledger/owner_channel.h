#ifndef MOESERVE_STORAGE_LEDGER_OWNER_CHANNEL_H_
#define MOESERVE_STORAGE_LEDGER_OWNER_CHANNEL_H_

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "storage/ledger/ledger.h"
#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/row_lock_filter.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// Executes OwnerCalls on this gateway's connections to PostgreSQL and, while
// those stall or fail, through another gateway. The first success is the
// result. Renewals of the lease and polls of notices have a connection of their
// own. See journal/design/ledger-connections.md.
class OwnerChannel {
 public:
  using Callback = Ledger::Callback<wire::OwnerReply>;

  // `relay` may be empty.
  OwnerChannel(boost::asio::io_context& event_loop, LedgerConnector& connector,
               LeaseId lease_id, Duration timeout, Ledger::Relay relay);

  // Fails only after both paths have failed.
  void Call(std::shared_ptr<const wire::OwnerCall> call, Callback callback);

  // Executes another gateway's call, unless this one's connections are in doubt
  // or busy with such calls.
  void ServeRelayedCall(wire::OwnerCall call, Callback callback);

  // Returns true while one of this gateway's own connections fails or stalls.
  bool IsInDoubt() const { return !renewal_time_ || IsStalled(Clock::now()); }

  // Starts the attempts that are due. Call it every 100 ms.
  void Advance(TimePoint now);

  // Runs `callback` on the loop, unless the channel is destroyed first.
  void Post(std::function<void()> callback) {
    lease_lane_.worker.Post(std::move(callback));
  }

  boost::asio::io_context& event_loop() const {
    return lease_lane_.worker.event_loop();
  }

  // As in postgres::Worker.
  Duration GetTimeout() const { return lease_lane_.worker.GetTimeout(); }

  // Returns the time since the start of the last renewal of the lease on this
  // gateway's own connection, or the maximum if a call has failed on it since.
  Duration GetRenewalAge(TimePoint now) const {
    return renewal_time_ ? now - *renewal_time_ : Duration::max();
  }
  void RecordRenewal(TimePoint start_time) { renewal_time_ = start_time; }

 private:
  struct PendingCall {
    std::shared_ptr<const wire::OwnerCall> call;
    Callback callback;  // Empty once it has run.
    bool is_submitted = false;
    bool is_being_relayed = false;
    std::optional<absl::StatusOr<wire::OwnerReply>> direct_reply;
  };

  struct RelayedCall {
    wire::OwnerCall call;
    Callback callback;
  };

  // One connection and its calls.
  struct Lane {
    Lane(boost::asio::io_context& event_loop, postgres::Worker::Options options)
        : worker(event_loop, std::move(options)) {}

    bool IsStalled(TimePoint now) const;

    std::deque<TimePoint> submission_times;  // Of own calls in `worker`.
    // Those of other gateways. The first is in `worker`.
    std::deque<RelayedCall> relayed_calls;
    bool has_failed = false;    // The last own call.
    RowLockFilter lock_filter;  // For the thread of `worker`.
    postgres::Worker worker;
  };

  Lane& SelectLane(const wire::OwnerCall& call);
  bool IsStalled(TimePoint now) const {
    return lease_lane_.IsStalled(now) || progress_lane_.IsStalled(now);
  }
  void RefuseCall(Callback callback);
  void SubmitRelayedCall(Lane& lane);
  void Submit(const std::shared_ptr<PendingCall>& pending, TimePoint now);
  void Relay(const std::shared_ptr<PendingCall>& pending);
  void FinishAttempt(const std::shared_ptr<PendingCall>& pending,
                     absl::StatusOr<wire::OwnerReply> reply);

  const Ledger::Relay relay_;
  std::vector<std::shared_ptr<PendingCall>> pending_calls_;
  std::optional<TimePoint> renewal_time_;
  Lane lease_lane_;
  Lane progress_lane_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_OWNER_CHANNEL_H_
