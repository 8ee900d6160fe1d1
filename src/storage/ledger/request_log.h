#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_LOG_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_LOG_H_

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "absl/functional/function_ref.h"
#include "storage/ledger/grant.h"
#include "storage/ledger/ledger_callback.h"
#include "storage/ledger/request_record.h"

namespace moeserve {

// The right to record the progress of one request. Every ownership must end
// with exactly one Settle(), also after an OwnerNotice.
struct Ownership {
  std::string request_id;
  int epoch = 0;  // 1 at acceptance; each takeover or forced cancel raises it.
};

enum class OwnerNotice {
  // Stop generating, and settle as kCancelled with the tokens that the client
  // reads before the terminal event.
  kCancelRequested,
  // A takeover or a forced cancel raised the epoch. Further writes only raise
  // the delivered position; end the stream with a retryable error.
  kSuperseded,
  // A restore has removed the request; end it with a retryable error.
  kRemoved,
};

// The result of Accept() and TakeOver().
struct Claim {
  std::optional<Ownership> ownership;  // Absent if nothing was changed.
  // After Accept() with an ownership, this is left empty.
  RequestRecord record;
  // With a `denial`, Accept() has recorded nothing and `record` is empty.
  Grant grant;
};

struct Settlement {
  RequestStatus status = RequestStatus::kCompleted;  // Not kRunning.
  RequestError error;                                // For kFailed.
};

// The state of a request after a settlement was committed.
struct Outcome {
  RequestStatus status = RequestStatus::kCompleted;
  Usage usage;
};

// The writes that create, advance and end requests; docs/ledger.md describes
// the protocol. See LedgerCallback for the threading rules.
class RequestLog {
 public:
  virtual ~RequestLog() = default;

  // Accept() and TakeOver() check the caller's access in their transaction.
  // They change nothing and fail with Unauthenticated if the key is revoked, or
  // else with PermissionDenied if the tenant is suspended.

  // Commits a running request. If the tenant has used its idempotency key, the
  // claim has no ownership and holds the earlier request with its payload.
  // After an error the request is not accepted: should the commit have
  // happened, the ledger deletes it when it is available again. The accepts of
  // one tenant in one transaction are denied together or not at all.
  virtual void Accept(NewRequest request, LedgerCallback<Claim> callback) = 0;

  // Makes the Accept() of `request_id` fail, if its callback has yet to run.
  // The undo is in the spool when this returns.
  virtual void WithdrawAccept(const std::string& request_id) = 0;

  // The calls of Accept() that `make_calls` makes share one transaction, and so
  // do those of TakeOver(), and those of RequestRecordReader::FindRequest().
  virtual void GroupCalls(absl::FunctionRef<void()> make_calls) = 0;

  // Makes a running or failed request run under a new epoch. The claim has no
  // ownership if the request is completed, cancelled, being cancelled or past
  // the resume window. Its record has tokens but no payload. Validate a resume
  // with FindRequest() first, because this ends the previous owner's stream.
  // NotFound covers other tenants' ids, here and in Cancel(). `key_id` is the
  // caller's, from GetApiKeyId().
  virtual void TakeOver(TenantId tenant_id, const std::string& request_id,
                        const std::string& key_id,
                        LedgerCallback<Claim> callback) = 0;

  // Replaces the grant of `ownership`; that of a capped tenant's takeover is 0.
  // Until a callback has a Grant, only `request.sent_token_count` is granted.
  // The calls in one GroupCalls() are one delivery, which is granted whole or
  // not at all. Aborted means that the ownership was superseded or settled, and
  // has released the rest of its grant.
  virtual void RenewGrant(const Ownership& ownership, GrantRequest request,
                          LedgerCallback<Grant> callback) = 0;

  // The next two methods write to the spool before they return, so their
  // token counts and outcomes survive this process.

  // Records that `delivered_tokens`, from position 0, have reached the client.
  // Only the new suffix is copied, so call it for every acknowledgement. The
  // recorded position never shrinks. An ownership's first checkpoint
  // is sent at once; others 800 ms after the last call that the previous one
  // included.
  // `on_commit` runs once a checkpoint or the settlement with at least these
  // tokens is confirmed as committed, before the callback of Settle().
  virtual void Checkpoint(const Ownership& ownership,
                          std::span<const TokenId> delivered_tokens,
                          std::function<void()> on_commit) = 0;
  void Checkpoint(const Ownership& ownership,
                  std::span<const TokenId> delivered_tokens) {
    Checkpoint(ownership, delivered_tokens, nullptr);
  }

  // Like Checkpoint(), but also ends the request and bills it. `callback` may
  // be empty. The outcome is kCancelled instead of kFailed if a cancel was
  // requested. Aborted means that the ownership was superseded, so only the
  // position was raised, except that kCompleted also completes a request that
  // is not being cancelled; later settlements keep that status. After
  // Unavailable, the ledger keeps the settlement and commits it when it is
  // available again or, if it lacks the request, once a restore brings that
  // back.
  virtual void Settle(const Ownership& ownership,
                      std::span<const TokenId> delivered_tokens,
                      Settlement settlement,
                      LedgerCallback<Outcome> callback) = 0;

  // Cancels a running or failed request, whichever gateway owns it, and returns
  // its record once it has ended. A live owner gets kCancelRequested and
  // settles; one that stays silent for 3 s is superseded. Superseded owners get
  // 3 s to settle too. If the owner has not settled within 5 s of prompt
  // replies, or the lease duration plus the timeout in all, the record is
  // kRunning with is_cancel_requested.
  virtual void Cancel(TenantId tenant_id, const std::string& request_id,
                      LedgerCallback<RequestRecord> callback) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_LOG_H_
