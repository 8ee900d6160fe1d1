#ifndef MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_
#define MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "storage/ledger/owner_channel.h"
#include "storage/ledger/request_log.h"
#include "storage/postgres/commit_pacer.h"

namespace moeserve {

// The part of Ledger that renews grants. The renewals that arrive while one
// call is in flight form the next one.
class GrantRenewer {
 public:
  // `channel` must be destroyed together with the renewer.
  explicit GrantRenewer(OwnerChannel& channel)
      : channel_(channel),
        pacer_(channel.event_loop(), [this] { SendQueuedRenewals(); }) {}

  void set_commit_interval(Duration interval) { pacer_.set_interval(interval); }

  // As in RequestLog.
  void RenewGrant(const Ownership& ownership, const GrantRequest& request,
                  LedgerCallback<Grant> callback);
  void GroupCalls(absl::FunctionRef<void()> make_calls);

 private:
  void SendQueuedRenewals();

  OwnerChannel& channel_;
  postgres::CommitPacer pacer_;
  wire::OwnerCall queued_call_;
  std::vector<LedgerCallback<Grant>> queued_callbacks_;
  int64_t call_count_ = 0;
  int64_t delivery_count_ = 0;
  bool is_group_open_ = false;
  bool is_call_in_flight_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_GRANT_RENEWER_H_
