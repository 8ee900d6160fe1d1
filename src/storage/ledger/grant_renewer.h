#ifndef MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_
#define MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "absl/functional/function_ref.h"
#include "storage/ledger/owner_channel.h"
#include "storage/ledger/request_log.h"
#include "storage/postgres/commit_pacer.h"

namespace moeserve {

// The part of Ledger that renews grants. The renewals that arrive while one
// call is in flight form the next ones, in which the tenants alternate.
//
// A denial holds for the whole tenant. So a denied repeat also answers the
// tenant's queued ones, and such calls get a fifth of the time.
class GrantRenewer {
 public:
  // Only a group exceeds it.
  static constexpr int kMaxBatchSize = 1024;

  // `channel` must be destroyed together with the renewer.
  explicit GrantRenewer(OwnerChannel& channel)
      : channel_(channel),
        pacer_(channel.event_loop(), [this] { SendQueuedRenewals(); }),
        repeat_pacer_(channel.event_loop(), [this] { SendQueuedRenewals(); }) {}

  void set_commit_interval(Duration interval) { pacer_.set_interval(interval); }

  // As in RequestLog.
  void RenewGrant(const Ownership& ownership, const GrantRequest& request,
                  LedgerCallback<Grant> callback);
  void GroupCalls(absl::FunctionRef<void()> make_calls);

 private:
  struct Renewal {
    Ownership ownership;
    GrantRequest request;
    LedgerCallback<Grant> callback;
  };
  using Delivery = std::vector<Renewal>;  // Granted together or not at all.

  struct Queue {
    std::map<TenantId, std::deque<Delivery>> deliveries;
    TenantId last_tenant_id = 0;
  };

  void QueueOpenDelivery();
  static void TakeDeliveries(Queue& queue, int max_count, wire::OwnerCall& call,
                             std::vector<Renewal>& renewals);
  void SendQueuedRenewals();
  void FinishCall(const wire::OwnerCall& call,
                  const std::vector<Renewal>& renewals, Duration duration,
                  const absl::StatusOr<wire::OwnerReply>& reply);
  void DenyQueuedRepeats(TenantId tenant_id, GrantDenial denial);

  OwnerChannel& channel_;
  postgres::CommitPacer pacer_;
  postgres::CommitPacer repeat_pacer_;
  Delivery open_delivery_;
  Queue first_attempts_;
  Queue repeats_;
  int64_t call_count_ = 0;
  bool is_group_open_ = false;
  bool is_call_in_flight_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_
