#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_H_

#include <prometheus/registry.h>

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "storage/ledger/owner.pb.h"
#include "storage/ledger/request_log.h"
#include "storage/ledger/request_record_reader.h"
#include "storage/ledger/retention_policy.h"
#include "storage/ledger/spool_change_log.h"
#include "storage/ledger/tenant_admin.h"

namespace moeserve {

// The retention values are a gateway's flags; see get_expiry_delay() in
// functions/retention.sql.
struct LedgerOptions : RetentionPolicy {
  // A libpq connection string or URI. It may list several hosts; the client
  // selects the one that accepts writes.
  std::string url;
  // Holds the deliveries that are known but not yet committed. Gateways may
  // share it. Empty means GetDefaultSpoolDirectory().
  std::filesystem::path spool_directory;
  // Limits the ownerships whose settlement is not committed. 256 bytes each.
  size_t spool_slot_count = 131072;
  // Every callback runs within about this time, even if PostgreSQL is frozen.
  // Calls wait that long for the server, or twice as long for a failover while
  // another host answers. They fail at once in a longer outage.
  Duration timeout = std::chrono::seconds(5);
  // The same for Settle(), which retries and so outlasts a failover. Unless its
  // status is kCompleted, it waits for at most 10 s.
  Duration settlement_timeout = std::chrono::seconds(60);
  // The requests of an owner that is silent for this long become kFailed.
  Duration lease_duration = std::chrono::seconds(12);
  // Accept() fails with ResourceExhausted while the tenant's stored payloads
  // have this size.
  size_t max_tenant_payload_bytes = size_t{8} << 30;
  // The same while they have the size that all tenants leave of this one,
  size_t max_total_payload_bytes = size_t{64} << 30;
  // and once this many of its requests of the UTC day have ended.
  int64_t max_tenant_daily_requests = 100'000'000;
};

// A gateway's client of the ledger in PostgreSQL. Use it only on `event_loop`;
// a process with several loops creates one for each.
class Ledger : public RequestLog,
               public RequestRecordReader,
               public TenantAdmin {
 public:
  template <typename Value>
  using Callback = LedgerCallback<Value>;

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

  // Returns false once writes have failed or stalled for the timeout, or while
  // the spool is full; answer new requests with 503.
  virtual bool IsAvailable() const = 0;

  // Also returns false while the lease's renewal is 2 s late, and for a while
  // after accepts have failed repeatedly, as on a full disk. Only another
  // accept shows the recovery, so it refuses none.
  virtual bool IsHealthy() const = 0;

  // Returns by how many seconds this machine's wall clock is ahead of
  // PostgreSQL's, or 0 while tenants() is null.
  virtual int64_t GetClockSkewSeconds() const = 0;

  // Returns true while a write is queued or in flight. A drain waits for it.
  virtual bool HasPendingWrites() const = 0;

  // Returns true while spool records may wait for their commit without a bound.
  virtual bool IsCommitStalled() const = 0;
  virtual SpoolChangeLog& spool_change_log() = 0;
  // As SpoolAdopter::AdoptRecords(). The ledger commits them when it can.
  virtual bool AdoptSpoolRecords(std::string_view bytes) = 0;

  // Makes the resume window of a request start after `retry_delay` at the
  // earliest. An idempotency key stands for all prompts of its array. Takes
  // effect within 0.6 s, or up to 5 s in a burst; a flood's excess is dropped.
  virtual void RestartResumeWindow(const RequestQuery& query,
                                   Duration retry_delay) = 0;

  // By peer address: whether a gateway there holds a lease, and so can admit
  // requests. It lacks gateways of 0.8.0, and leases that ended an hour ago.
  using PeerLeases = std::map<std::string, bool>;
  virtual void SetPeerAddress(std::string address) = 0;  // Call it once.
  virtual void ListPeerLeases(Callback<PeerLeases> callback) = 0;

  // Executes a call of another gateway's Listener::relay.
  virtual void ServeRelayedCall(wire::OwnerCall call,
                                Callback<wire::OwnerReply> callback) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_H_
