#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_H_

#include <prometheus/registry.h>

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/clock.h"
#include "storage/ledger/owner.pb.h"
#include "storage/ledger/request_record.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

struct LedgerOptions {
  // A libpq connection string or URI. It may list several hosts; the client
  // selects the one that accepts writes.
  std::string url;
  // Holds the deliveries that are known but not yet committed. Gateways may
  // share it. Empty means GetDefaultSpoolDirectory().
  std::filesystem::path spool_directory;
  // Limits the ownerships whose settlement is not committed. 256 bytes each.
  size_t spool_slot_count = 131072;
  // Every callback runs within about this time, even if PostgreSQL is frozen.
  Duration timeout = std::chrono::seconds(5);
  // The same for Settle(), which retries and so outlasts a failover. Unless its
  // status is kCompleted, it waits for at most 10 s.
  Duration settlement_timeout = std::chrono::seconds(60);
  // The requests of an owner that is silent for this long become kFailed.
  Duration lease_duration = std::chrono::seconds(12);
  // Payloads and tokens are deleted this long after a request last ended.
  Duration resume_window = std::chrono::minutes(15);
  // Idempotency keys and the usage by second are deleted after this time.
  Duration retention = std::chrono::days(30);
  // A request is deleted once `retention` has passed and, unless this is zero,
  // its UTC month has been over for this long.
  Duration dispute_period = std::chrono::days(60);
  // The usage of a period is final this long after the period's end.
  Duration finality_delay = std::chrono::hours(1);
};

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

// A gateway's client of the ledger; docs/ledger.md describes the protocol.
// Use it only on `event_loop`; a process with several loops creates one for
// each. No method blocks or calls back before it returns. Callbacks run on the
// loop, and never after destruction. Unavailable means that PostgreSQL did not
// answer within the timeout, or that a queue is full.
class Ledger {
 public:
  template <typename Value>
  using Callback = std::function<void(absl::StatusOr<Value>)>;

  // Passes a call to ServeRelayedCall() of another gateway. The callback must
  // run later on the loop, and not after the ledger is destroyed.
  using Relay =
      std::function<void(const wire::OwnerCall&, Callback<wire::OwnerReply>)>;

  struct Listener {
    // Runs within about 200 ms of the event, at most once per kind and
    // ownership, and only before its Settle().
    std::function<void(const Ownership&, OwnerNotice)> on_owner_notice;
    // Runs after tenants() changes. May be empty.
    std::function<void()> on_tenants_changed;
    // Carries checkpoints, settlements, the lease and notices while this
    // gateway does not reach PostgreSQL. May be empty.
    Relay relay;
  };

  // Blocks for one attempt to connect, migrate, replay spool files and load the
  // tenants. Fails for a malformed URL, a newer schema or an unusable spool
  // directory. An unreachable server is not an error.
  static absl::StatusOr<std::unique_ptr<Ledger>> Create(
      boost::asio::io_context& event_loop, const LedgerOptions& options,
      prometheus::Registry& metrics, Listener listener);

  virtual ~Ledger() = default;

  // Returns false while writes fail or stall, or the spool is full; answer new
  // requests with 503.
  virtual bool IsAvailable() const = 0;

  // Also returns false for a while after accepts have failed repeatedly, as on
  // a full disk. Only another accept shows the recovery, so it refuses none.
  virtual bool IsHealthy() const = 0;

  // Returns by how many seconds this machine's wall clock is ahead of
  // PostgreSQL's, or 0 while tenants() is null.
  virtual int64_t GetClockSkewSeconds() const = 0;

  // Returns true while a write is queued or in flight. A drain waits for it.
  virtual bool HasPendingWrites() const = 0;

  // Null until the first load. At most about 300 ms old while the ledger is
  // up, and kept during an outage.
  virtual std::shared_ptr<const TenantDirectory> tenants() const = 0;

  // Commits a running request. If the tenant has used its idempotency key, the
  // claim has no ownership and holds the earlier request with its payload.
  // After an error the request is not accepted: should the commit have
  // happened, the ledger deletes it when PostgreSQL is back.
  virtual void Accept(NewRequest request, Callback<Claim> callback) = 0;

  // Makes the Accept() of `request_id` fail, if its callback has yet to run.
  // The undo is in the spool when this returns.
  virtual void WithdrawAccept(const std::string& request_id) = 0;

  // The calls of Accept() that `make_calls` makes share one transaction, and so
  // do those of TakeOver(), and those of FindRequest().
  virtual void GroupCalls(absl::FunctionRef<void()> make_calls) = 0;

  // Makes a running or failed request run under a new epoch. The claim has no
  // ownership if the request is completed, cancelled, being cancelled or past
  // the resume window. Its record has tokens but no payload. Validate a resume
  // with FindRequest() first, because this ends the previous owner's stream.
  // NotFound covers other tenants' ids, here and below.
  virtual void TakeOver(TenantId tenant_id, const std::string& request_id,
                        Callback<Claim> callback) = 0;

  // The next three methods write to the spool before they return, so their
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

  // Raises the delivered position to the end of `tokens`, without an ownership.
  // A cancelled request stays unchanged.
  virtual void RaisePosition(const std::string& request_id,
                             std::span<const TokenId> tokens) = 0;

  // Like Checkpoint(), but also ends the request and bills it. `callback` may
  // be empty. The outcome is kCancelled instead of kFailed if a cancel was
  // requested. Aborted means that the ownership was superseded, so only the
  // position was raised. After Unavailable, the ledger keeps the settlement and
  // commits it when PostgreSQL is back.
  virtual void Settle(const Ownership& ownership,
                      std::span<const TokenId> delivered_tokens,
                      Settlement settlement, Callback<Outcome> callback) = 0;

  // Executes a call of another gateway's Listener::relay.
  virtual void ServeRelayedCall(wire::OwnerCall call,
                                Callback<wire::OwnerReply> callback) = 0;

  // Cancels a running or failed request, whichever gateway owns it, and returns
  // its record once it has ended. A live owner gets kCancelRequested and
  // settles; one that stays silent for 3 s is superseded, unless it may be
  // reconnecting after an outage. Superseded owners get 3 s to settle too. If
  // the owner has not settled within `lease_duration` plus `timeout`, the
  // record is kRunning with is_cancel_requested.
  virtual void Cancel(TenantId tenant_id, const std::string& request_id,
                      Callback<RequestRecord> callback) = 0;

  virtual void FindRequest(RequestQuery query,
                           Callback<RequestRecord> callback) = 0;

  // InvalidArgument for an unknown `after_id` or a `limit` out of range.
  virtual void ListRequests(RequestListQuery query,
                            Callback<RequestPage> callback) = 0;

  // Includes every committed settlement. The bounds are exact to the second
  // within the retention period; older ones are rounded down to 15 minutes.
  virtual void GetUsage(TenantId tenant_id, Period period,
                        Callback<PeriodUsage> callback) = 0;

  // Creates or updates a tenant; tenants() has the change when `callback` runs.
  // InvalidArgument as from ValidateTenantUpdate().
  virtual void PutTenant(TenantUpdate update,
                         Callback<PutTenantResult> callback) = 0;

  // Like PutTenant(), for DeleteTenant() of tenant_store.h.
  virtual void DeleteTenant(const std::string& name,
                            Callback<Tenant> callback) = 0;

  // Like PutTenant(), for keys. CreateApiKey() returns the new key, and
  // RevokeApiKey() returns whether the tenant had a key with that id.
  virtual void CreateApiKey(TenantId tenant_id, OtherKeys other_keys,
                            Callback<std::string> callback) = 0;
  virtual void RevokeApiKey(TenantId tenant_id, const std::string& key_id,
                            Callback<bool> callback) = 0;

  virtual void ListApiKeys(TenantId tenant_id, bool include_revoked,
                           Callback<std::vector<ApiKeyInfo>> callback) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_H_
