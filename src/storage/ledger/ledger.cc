#include "storage/ledger/ledger.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "net/node/metrics.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/claim_writer.h"
#include "storage/ledger/grant_renewer.h"
#include "storage/ledger/ledger_maintainer.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/request_canceller.h"
#include "storage/ledger/resume_window_queue.h"
#include "storage/ledger/retention_store.h"
#include "storage/ledger/tenant_store.h"
#include "storage/ledger/tenant_watcher.h"

namespace moeserve {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
// A commit costs PostgreSQL far more than an item, so all gateways together
// start one batch of accepts in this interval, until the next bound.
constexpr Duration kLedgerCommitInterval = std::chrono::milliseconds(2);
constexpr Duration kMaxCommitInterval = std::chrono::milliseconds(80);
// One lookup can compare 256 outputs, and other tenants' accepts wait for it.
constexpr Duration kPrefixStatementDuration = std::chrono::milliseconds(20);

// Makes the calls of `relay`, which may be empty, name the pinned ledger.
Ledger::Relay AddLedgerIds(Ledger::Relay relay,
                           const LedgerConnector& connector) {
  if (!relay) return nullptr;
  return [relay = std::move(relay), &connector](
             wire::OwnerCall call, LedgerCallback<wire::OwnerReply> callback) {
    for (const int64_t id : connector.GetPinnedIds()) call.add_ledger_ids(id);
    relay(call, std::move(callback));
  };
}

absl::StatusOr<Ledger::PeerLeases> ReadPeerLeases(
    postgres::Connection& connection) {
  ASSIGN_OR_RETURN(
      const postgres::Result result,
      connection.ExecuteLocalRead("SELECT * FROM list_peer_leases()", {}));
  Ledger::PeerLeases leases;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    postgres::RowReader row = result.GetRow(index);
    const std::string address = row.ReadString();
    leases[address] = row.ReadBool();
  }
  return leases;
}

class PostgresLedger : public Ledger {
 public:
  // `tenants` is empty unless the lease `lease_id` was just renewed.
  PostgresLedger(boost::asio::io_context& event_loop,
                 const LedgerOptions& options, prometheus::Registry& metrics,
                 Listener listener, std::unique_ptr<LedgerConnector> connector,
                 LeaseId lease_id, const TenantWatcher::Snapshot& tenants,
                 std::unique_ptr<Spool> spool, SpoolReplayer replayer)
      : connector_(std::move(connector)),
        spool_(std::move(spool)),
        available_gauge_(AddGauge(metrics, "ledger_available",
                                  "1 if the ledger accepts writes")),
        queue_gauge_(AddGauge(metrics, "ledger_queued_writes",
                              "Checkpoints and settlements not yet sent")),
        owner_channel_(event_loop, *connector_, lease_id, options.timeout,
                       listener.relay),
        tenant_watcher_(event_loop, *connector_, options.timeout, tenants,
                        std::move(listener.on_tenants_changed), owner_channel_),
        owner_(owner_channel_, options, lease_id, *spool_,
               std::move(listener.on_owner_notice)),
        claims_(event_loop, *connector_, options, metrics, lease_id, *spool_,
                owner_, std::move(listener.relay)),
        query_worker_(event_loop,
                      connector_->GetWorkerOptions("queries", options.timeout)),
        report_worker_(event_loop, connector_->GetWorkerOptions(
                                       "reports", options.timeout)),
        canceller_(query_worker_, options.lease_duration + options.timeout),
        lookups_(query_worker_, FindRequests),
        prefix_queries_(query_worker_,
                        [](auto& connection, auto queries) {
                          return MatchPrompts(connection, queries,
                                              kPrefixStatementDuration);
                        }),
        maintainer_(event_loop, *connector_, options, lease_id, *spool_,
                    std::move(replayer), owner_,
                    [this](const Ownership& ownership) {
                      return owner_.IsOwnedOrClaimed(ownership) ||
                             claims_.HasUndo(ownership.request_id);
                    }),
        resume_windows_(query_worker_),
        timer_(event_loop, kTickInterval, [this] { Tick(); }) {
    if (tenants.tenants != nullptr) owner_channel_.RecordRenewal(Clock::now());
  }

  bool IsAvailable() const override { return claims_.IsAvailable(); }
  bool IsHealthy() const override { return claims_.IsHealthy(); }

  int64_t GetClockSkewSeconds() const override {
    return tenant_watcher_.GetClockSkewSeconds();
  }

  bool HasPendingWrites() const override {
    return owner_.HasPendingWrites() || !claims_.IsIdle();
  }

  std::shared_ptr<const TenantDirectory> tenants() const override {
    return tenant_watcher_.tenants();
  }

  void Accept(NewRequest request, Callback<Claim> callback) override {
    claims_.Accept(std::move(request), std::move(callback));
  }

  void WithdrawAccept(const std::string& request_id) override {
    claims_.WithdrawAccept(request_id);
  }

  void GroupCalls(absl::FunctionRef<void()> make_calls) override {
    renewer_.GroupCalls(
        [&] { claims_.GroupCalls([&] { lookups_.AddGroup(make_calls); }); });
  }

  void TakeOver(TenantId tenant_id, const std::string& request_id,
                const std::string& key_id, Callback<Claim> callback) override {
    claims_.TakeOver(
        {.tenant_id = tenant_id, .id = request_id, .key_id = key_id},
        std::move(callback));
  }

  void RenewGrant(const Ownership& ownership, GrantRequest request,
                  Callback<Grant> callback) override {
    renewer_.RenewGrant(ownership, request, std::move(callback));
  }

  void Checkpoint(const Ownership& ownership,
                  std::span<const TokenId> delivered_tokens,
                  std::function<void()> on_commit) override {
    owner_.Checkpoint(ownership, delivered_tokens, std::move(on_commit));
  }

  void Settle(const Ownership& ownership,
              std::span<const TokenId> delivered_tokens, Settlement settlement,
              Callback<Outcome> callback) override {
    owner_.Settle(ownership, delivered_tokens, settlement, std::move(callback));
  }

  bool IsCommitStalled() const override {
    return !IsAvailable() || owner_channel_.IsInDoubt() ||
           owner_.HasLockedRequests(Clock::now());
  }

  SpoolChangeLog& spool_change_log() override { return spool_->change_log(); }

  bool AdoptSpoolRecords(std::string_view bytes) override {
    return maintainer_.AdoptRecords(bytes);
  }

  void RestartResumeWindow(const RequestQuery& query,
                           Duration retry_delay) override {
    resume_windows_.AddRequest(query, retry_delay);
  }

  void SetPeerAddress(std::string address) override {
    owner_.set_peer_address(std::move(address));
  }

  void ListPeerLeases(Callback<PeerLeases> callback) override {
    query_worker_.Submit<PeerLeases>(ReadPeerLeases, std::move(callback));
  }

  void ServeRelayedCall(wire::OwnerCall call,
                        Callback<wire::OwnerReply> callback) override {
    owner_channel_.ServeRelayedCall(std::move(call), std::move(callback));
  }

  void Cancel(TenantId tenant_id, const std::string& request_id,
              Callback<RequestRecord> callback) override {
    canceller_.Cancel({tenant_id, request_id}, callback);
  }

  void FindRequest(RequestQuery query,
                   Callback<RequestRecord> callback) override {
    const TenantId tenant_id = query.tenant_id;
    lookups_.Add(
        {std::move(query), lookups_.has_group_item()},
        [callback = std::move(callback)](ItemResult result) {
          callback(UnwrapRecord(std::move(result)));
        },
        tenant_id);
  }

  void MatchPrompt(PrefixQuery query,
                   Callback<std::vector<PrefixMatch>> callback) override {
    const TenantId tenant_id = query.tenant_id;
    // The accepts that follow have already waited for a batch.
    prefix_queries_.Add(
        std::move(query),
        [this, callback = std::move(callback)](auto matches) {
          claims_.ShortenAcceptInterval();
          callback(std::move(matches));
        },
        tenant_id);
  }

  void ListRequests(RequestListQuery query,
                    Callback<RequestPage> callback) override {
    report_worker_.Submit<RequestPage>(
        [query](auto& connection) {
          return ReadRequestPage(connection, query);
        },
        std::move(callback), query.tenant_id);
  }

  void GetUsage(TenantId tenant_id, Period period,
                Callback<PeriodUsage> callback) override {
    usage_queries_.Add(
        {tenant_id, period},
        [callback = std::move(callback)](const auto& usage) {
          callback(usage.ok() ? *usage : usage.status());
        },
        tenant_id);
  }

  void WaitForCurrentTenants(
      std::function<void(absl::Status)> callback) override {
    tenant_watcher_.WaitForCurrentTenants(std::move(callback));
  }

  void PutTenant(TenantUpdate update,
                 Callback<PutTenantResult> callback) override {
    tenant_watcher_.Write<PutTenantResult>(
        [update = std::move(update), api_key = GenerateApiKey()](
            auto& connection) -> absl::StatusOr<PutTenantResult> {
          RETURN_IF_ERROR(CheckTenantState(connection, update));
          return WriteTenant(connection, update, api_key);
        },
        std::move(callback));
  }

  void DeleteTenant(const std::string& name,
                    Callback<Tenant> callback) override {
    tenant_watcher_.Write<Tenant>(
        [name](auto& connection) {
          return moeserve::DeleteTenant(connection, name);
        },
        std::move(callback));
  }

  void CreateApiKey(TenantId tenant_id, OtherKeys other_keys,
                    Callback<std::string> callback) override {
    tenant_watcher_.Write<std::string>(
        [=, api_key = GenerateApiKey()](
            auto& connection) -> absl::StatusOr<std::string> {
          RETURN_IF_ERROR(
              AddApiKey(connection, tenant_id, api_key, other_keys));
          return api_key;
        },
        std::move(callback));
  }

  void RevokeApiKey(TenantId tenant_id, const std::string& key_id,
                    Callback<bool> callback) override {
    tenant_watcher_.Write<bool>(
        [=](auto& connection) {
          return moeserve::RevokeApiKey(connection, tenant_id, key_id);
        },
        std::move(callback));
  }

  void ListApiKeys(TenantId tenant_id, bool include_revoked,
                   Callback<std::vector<ApiKeyInfo>> callback) override {
    report_worker_.Submit<std::vector<ApiKeyInfo>>(
        [=](auto& connection) {
          return ReadApiKeys(connection, tenant_id, include_revoked);
        },
        std::move(callback));
  }

 private:
  void Tick() {
    const TimePoint now = Clock::now();
    const int gateway_count = tenant_watcher_.GetGatewayCount();
    const Duration commit_interval =
        std::min(kMaxCommitInterval, kLedgerCommitInterval * gateway_count);
    claims_.set_commit_interval(commit_interval);
    // A stream may stall for a grant, while an accept overlaps its prefill.
    renewer_.set_commit_interval(commit_interval / 2);
    // At most kTickInterval, for which a due checkpoint waits in any case.
    owner_.set_commit_interval(commit_interval * 5 / 4);
    prefix_queries_.set_interval(commit_interval * 5 / 4);
    canceller_.Tick();
    maintainer_.Tick(now, gateway_count);
    available_gauge_.Set(IsHealthy() ? 1 : 0);
    queue_gauge_.Set(owner_.GetQueueSize());
    claims_.Tick(now);
    resume_windows_.Tick(now);
    owner_channel_.Advance(now);
    owner_.Tick(now);
  }

  const std::unique_ptr<LedgerConnector> connector_;
  const std::unique_ptr<Spool> spool_;
  prometheus::Gauge& available_gauge_;
  prometheus::Gauge& queue_gauge_;
  OwnerChannel owner_channel_;
  TenantWatcher tenant_watcher_;
  RequestOwner owner_;
  GrantRenewer renewer_{owner_channel_};
  ClaimWriter claims_;
  postgres::Worker query_worker_;
  postgres::Worker report_worker_;  // Keeps slow reads from delaying resumes.
  RequestCanceller canceller_;
  RequestBatcher<LookupItem> lookups_;
  postgres::Batcher<UsageQuery, absl::StatusOr<PeriodUsage>> usage_queries_{
      report_worker_, ReadUsageBatch};
  postgres::Batcher<PrefixQuery, std::vector<PrefixMatch>> prefix_queries_;
  LedgerMaintainer maintainer_;
  ResumeWindowQueue resume_windows_;
  PeriodicTimer timer_;
};

absl::StatusOr<TenantWatcher::Snapshot> StartLease(LedgerConnector& connector,
                                                   const LedgerOptions& options,
                                                   LeaseId lease_id,
                                                   SpoolReplayer& replayer) {
  ASSIGN_OR_RETURN(postgres::Connection connection, connector.Open());
  connection.RequireReplicatedReads();
  RETURN_IF_ERROR(replayer.ReplayFiles(&connection));
  connection.set_deadline(Clock::now() + options.timeout);
  RETURN_IF_ERROR(CheckRetentionFlags(connection, options));
  const wire::OwnerCall renewal =
      MakeNoticePoll(lease_id, {}, /*should_renew_lease=*/true);
  RowLockFilter lock_filter;
  RETURN_IF_ERROR(ExecuteOwnerCall(connection, lock_filter, renewal).status());
  return TenantWatcher::ReadSnapshot(connection, {});
}

absl::Status MakeSpoolError(const absl::Status& cause) {
  return absl::FailedPreconditionError(
      absl::StrCat("--spool-dir must be a writable directory with free space: ",
                   cause.message()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<Ledger>> Ledger::Create(
    boost::asio::io_context& event_loop, const LedgerOptions& options,
    prometheus::Registry& metrics, Listener listener) {
  const auto spool_directory = options.spool_directory.empty()
                                   ? GetDefaultSpoolDirectory()
                                   : options.spool_directory;
  if (!spool_directory.ok()) return MakeSpoolError(spool_directory.status());
  SpoolReplayer replayer(*spool_directory, 2 * options.timeout);
  const auto lease_id = static_cast<LeaseId>(GenerateRandomUint64());
  auto connector = std::make_unique<LedgerConnector>(options.url);
  listener.relay = AddLedgerIds(std::move(listener.relay), *connector);
  const auto tenants = StartLease(*connector, options, lease_id, replayer);
  if (!tenants.ok()) {
    if (!absl::IsUnavailable(tenants.status())) return tenants.status();
    // Compaction keeps restarts during an outage from filling the disk.
    RETURN_IF_ERROR(replayer.ReplayFiles(/*connection=*/nullptr));
  }
  auto spool =
      Spool::Create(*spool_directory, options.spool_slot_count, lease_id);
  if (!spool.ok()) return MakeSpoolError(spool.status());
  return std::make_unique<PostgresLedger>(
      event_loop, options, metrics, std::move(listener), std::move(connector),
      lease_id, tenants.value_or(TenantWatcher::Snapshot()), *std::move(spool),
      std::move(replayer));
}

}  // namespace moeserve
