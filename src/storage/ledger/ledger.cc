#include "storage/ledger/ledger.h"

#include <deque>
#include <type_traits>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "net/node/metrics.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/cancel_policy.h"
#include "storage/ledger/claim_undoer.h"
#include "storage/ledger/grant_renewer.h"
#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/orphan_sweeper.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/request_owner.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/resume_window_queue.h"
#include "storage/ledger/retention_store.h"
#include "storage/ledger/spool_adopter.h"
#include "storage/ledger/spool_replayer.h"
#include "storage/ledger/tenant_store.h"
#include "storage/ledger/tenant_watcher.h"
#include "storage/postgres/batcher.h"

namespace moeserve {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
constexpr Duration kMaintenanceInterval = std::chrono::seconds(2);
// An outage fails accepts once, since none is sent until their undo commits.
constexpr int kUnhealthyFailureCount = 3;
// Outlasts the 30 s of the alerts. It must end, because a load balancer sends
// no requests to an unhealthy gateway.
constexpr Duration kUnhealthyDuration = std::chrono::seconds(45);

template <typename Item>
using RequestBatcher = postgres::Batcher<Item, std::optional<Claim>>;
using ItemResult = absl::StatusOr<std::optional<Claim>>;

int64_t GenerateId() { return static_cast<int64_t>(GenerateRandomUint64()); }

absl::StatusOr<Claim> GetClaim(ItemResult result) {
  if (!result.ok()) return result.status();
  if (!result->has_value()) return absl::NotFoundError("no such request");
  RETURN_IF_ERROR(CheckClaimRefusal(**result));
  return **std::move(result);
}

absl::StatusOr<RequestRecord> GetRecord(ItemResult result) {
  ASSIGN_OR_RETURN(Claim claim, GetClaim(std::move(result)));
  return std::move(claim.record);
}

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

class PostgresLedger : public Ledger {
 public:
  // `tenants` is empty unless the lease `lease_id` was just renewed.
  PostgresLedger(boost::asio::io_context& event_loop,
                 const LedgerOptions& options, prometheus::Registry& metrics,
                 Listener listener, std::unique_ptr<LedgerConnector> connector,
                 LeaseId lease_id, const TenantWatcher::Snapshot& tenants,
                 std::unique_ptr<Spool> spool, SpoolReplayer replayer)
      : options_(options),
        connector_(std::move(connector)),
        spool_(std::move(spool)),
        replayer_(std::move(replayer)),
        available_gauge_(AddGauge(metrics, "ledger_available",
                                  "1 if the ledger accepts writes")),
        queue_gauge_(AddGauge(metrics, "ledger_queued_writes",
                              "Checkpoints and settlements not yet sent")),
        claim_histogram_(AddHistogram(
            metrics, "ledger_claim_duration_seconds",
            "Time to commit an accept or a takeover",
            {0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5})),
        owner_channel_(
            event_loop,
            connector_->GetWorkerOptions("progress", options.timeout),
            listener.relay),
        tenant_watcher_(event_loop, *connector_, options.timeout, tenants,
                        std::move(listener.on_tenants_changed), owner_channel_),
        owner_(owner_channel_, options, lease_id, *spool_,
               std::move(listener.on_owner_notice)),
        claim_worker_(event_loop,
                      connector_->GetWorkerOptions(GetClaimWorkerName(lease_id),
                                                   options.timeout)),
        query_worker_(event_loop,
                      connector_->GetWorkerOptions("queries", options.timeout)),
        report_worker_(event_loop, connector_->GetWorkerOptions(
                                       "reports", options.timeout)),
        maintenance_worker_(event_loop, GetMaintenanceOptions()),
        accepts_(claim_worker_, std::bind_front(AcceptRequests, lease_id)),
        takeovers_(claim_worker_, std::bind_front(TakeOverRequests, lease_id)),
        undoer_(claim_worker_, lease_id, *spool_, std::move(listener.relay)),
        cancels_(query_worker_, CancelRequests),
        lookups_(query_worker_, FindRequests),
        sweeper_(event_loop, maintenance_worker_, lease_id,
                 options.lease_duration / 2,
                 [this](const Ownership& ownership) {
                   return owner_.IsOwnedOrClaimed(ownership) ||
                          undoer_.HasUndo(ownership.request_id);
                 }),
        adopter_(maintenance_worker_, options.timeout, replayer_, lease_id,
                 *spool_),
        resume_windows_(query_worker_),
        timer_(event_loop, kTickInterval, [this] { Tick(); }) {
    if (tenants.tenants != nullptr) owner_channel_.RecordRenewal(Clock::now());
  }

  bool IsAvailable() const override {
    return !undoer_.HasFailedClaims() && owner_.IsHealthy(Clock::now());
  }

  bool IsHealthy() const override {
    return IsAvailable() &&
           (accept_failure_count_ < kUnhealthyFailureCount ||
            Clock::now() >= accept_failure_time_ + kUnhealthyDuration);
  }

  int64_t GetClockSkewSeconds() const override {
    return tenant_watcher_.GetClockSkewSeconds();
  }

  bool HasPendingWrites() const override {
    return owner_.HasPendingWrites() || !undoer_.IsIdle() ||
           !accepts_.IsIdle() || !takeovers_.IsIdle();
  }

  std::shared_ptr<const TenantDirectory> tenants() const override {
    return tenant_watcher_.tenants();
  }

  void Accept(NewRequest request, Callback<Claim> callback) override {
    RequestReference reference{request.tenant_id, request.id, GenerateId()};
    AddClaim(accepts_,
             AcceptItem{std::move(request), reference.claim_id,
                        options_.max_tenant_payload_bytes},
             reference, std::move(callback));
  }

  void WithdrawAccept(const std::string& request_id) override {
    const auto accept = open_accepts_.find(request_id);
    if (accept != open_accepts_.end()) undoer_.RecordUndo(accept->second);
  }

  void GroupCalls(absl::FunctionRef<void()> make_calls) override {
    renewer_.GroupCalls([&] {
      accepts_.AddGroup(
          [&] { takeovers_.AddGroup([&] { lookups_.AddGroup(make_calls); }); });
    });
  }

  void TakeOver(TenantId tenant_id, const std::string& request_id,
                const std::string& key_id, Callback<Claim> callback) override {
    const RequestReference reference{tenant_id, request_id, GenerateId(),
                                     key_id};
    AddClaim(takeovers_, reference, reference, std::move(callback));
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
    return !IsAvailable() || owner_channel_.IsInDoubt();
  }

  SpoolChangeLog& spool_change_log() override { return spool_->change_log(); }

  bool AdoptSpoolRecords(std::string_view bytes) override {
    return adopter_.AdoptRecords(bytes);
  }

  void RestartResumeWindow(const RequestQuery& query,
                           Duration retry_delay) override {
    resume_windows_.AddRequest(query, retry_delay);
  }

  void ServeRelayedCall(wire::OwnerCall call,
                        Callback<wire::OwnerReply> callback) override {
    owner_channel_.ServeRelayedCall(std::move(call), std::move(callback));
  }

  void Cancel(TenantId tenant_id, const std::string& request_id,
              Callback<RequestRecord> callback) override {
    const TimePoint now = Clock::now();
    const RequestReference reference{tenant_id, request_id};
    cancels_.Add(
        {reference, /*can_supersede=*/false}, [=, this](ItemResult result) {
          const absl::StatusOr<RequestRecord> record =
              GetRecord(std::move(result));
          if (!record.ok() || !record->is_cancel_requested)
            return callback(record);
          auto& waiters = cancel_waiters_[reference.id];
          waiters.push_back(
              {now + options_.lease_duration + options_.timeout, callback});
          if (waiters.size() == 1)
            ContinueCancel(reference, CancelPolicy(now), record);
        });
  }

  void FindRequest(RequestQuery query,
                   Callback<RequestRecord> callback) override {
    lookups_.Add(std::move(query),
                 [callback = std::move(callback)](ItemResult result) {
                   callback(GetRecord(std::move(result)));
                 });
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
    report_worker_.Submit<PeriodUsage>(
        [tenant_id, period](auto& connection) {
          return ReadUsage(connection, tenant_id, period);
        },
        std::move(callback), tenant_id);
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
  struct CancelWaiter {
    TimePoint deadline;
    Callback<RequestRecord> callback;
  };

  // A restore ends all connections, and may bring back requests whose spool
  // records the ledger did not recognize.
  postgres::Worker::Options GetMaintenanceOptions() {
    auto options =
        connector_->GetWorkerOptions("maintenance", 2 * options_.timeout);
    options.prepare_connection = [this, prepare = options.prepare_connection](
                                     postgres::Connection& connection) {
      replayer_.ForgetReplayedFiles();
      return prepare(connection);
    };
    return options;
  }

  template <typename Item>
  void AddClaim(RequestBatcher<Item>& batcher, Item item,
                const RequestReference& reference, Callback<Claim> callback) {
    if (!IsAvailable()) {
      claim_worker_.Post(
          std::bind_front(std::move(callback),
                          absl::UnavailableError("the ledger is unavailable")));
      return;
    }
    owner_.BeginClaim(reference.id);
    if (std::is_same_v<Item, AcceptItem>)
      open_accepts_[reference.id] = reference;
    batcher.Add(
        std::move(item), [this, reference, start_time = Clock::now(),
                          callback = std::move(callback)](ItemResult result) {
          claim_histogram_.Observe(ToSeconds(Clock::now() - start_time));
          if (std::is_same_v<Item, AcceptItem>) {
            open_accepts_.erase(reference.id);
            RecordAcceptResult(result.status());
          }
          if (!result.ok()) undoer_.RecordUndo(reference);
          if (undoer_.StartUndo(reference, /*has_failed=*/!result.ok()) &&
              result.ok()) {
            result = absl::CancelledError("the accept was withdrawn");
          }
          absl::StatusOr<Claim> claim = GetClaim(std::move(result));
          owner_.EndClaim(reference.id, claim.ok() ? &*claim : nullptr);
          callback(std::move(claim));
        });
  }

  void RecordAcceptResult(const absl::Status& status) {
    if (status.ok()) {
      accept_failure_count_ = 0;
    } else if (postgres::IsStatementError(status) &&
               !undoer_.HasFailedClaims()) {
      ++accept_failure_count_;
      accept_failure_time_ = Clock::now();
    }
  }

  // All cancels of a request share one poll, so that repeats fill no queue.
  void ContinueCancel(const RequestReference& reference, CancelPolicy policy,
                      const absl::StatusOr<RequestRecord>& record) {
    const TimePoint now = Clock::now();
    policy.RecordReply(now);
    const bool is_pending = record.ok() && record->is_cancel_requested;
    auto& waiters = cancel_waiters_.at(reference.id);
    while (!waiters.empty() &&
           (!is_pending || now >= waiters.front().deadline)) {
      waiters.front().callback(record);
      waiters.pop_front();
    }
    if (waiters.empty()) {
      cancel_waiters_.erase(reference.id);
      return;
    }
    retries_.emplace_back([=, this] {
      cancels_.Add(
          {reference, policy.CanSupersede()}, [=, this](ItemResult result) {
            ContinueCancel(reference, policy, GetRecord(std::move(result)));
          });
    });
  }

  // Moves them to a file of their own, so that they fill no spool slots.
  void SaveUnknownRecords() {
    if (owner_.unknown_records().empty()) return;
    maintenance_worker_.Submit<size_t>(
        [this, records = owner_.unknown_records()](
            auto& /*connection*/) -> absl::StatusOr<size_t> {
          RETURN_IF_ERROR(replayer_.AddFile(records));
          return records.size();
        },
        [this](const absl::StatusOr<size_t>& record_count) {
          owner_.ReleaseUnknownRecords(record_count.value_or(0));
        });
  }

  void Maintain() {
    maintenance_time_ = TimePoint::max();
    SaveUnknownRecords();
    maintenance_worker_.Submit<bool>(
        [this](auto& connection) -> absl::StatusOr<bool> {
          RETURN_IF_ERROR(replayer_.ReplayFiles(&connection));
          return RunMaintenance(connection, options_);
        },
        [this](const absl::StatusOr<bool>& has_more_work) {
          maintenance_time_ = Clock::now();
          if (!has_more_work.value_or(false)) {
            maintenance_time_ += kMaintenanceInterval;
          }
        });
  }

  void Tick() {
    const TimePoint now = Clock::now();
    for (const auto& retry : std::exchange(retries_, {})) retry();
    if (now >= maintenance_time_) Maintain();
    available_gauge_.Set(IsHealthy() ? 1 : 0);
    queue_gauge_.Set(owner_.GetQueueSize());
    undoer_.Tick(now);
    adopter_.ReplayRecords();
    resume_windows_.Tick(now);
    owner_channel_.Advance(now);
    owner_.Tick(now);
  }

  const LedgerOptions options_;
  const std::unique_ptr<LedgerConnector> connector_;
  const std::unique_ptr<Spool> spool_;
  SpoolReplayer replayer_;  // Used by the thread of `maintenance_worker_`.
  prometheus::Gauge& available_gauge_;
  prometheus::Gauge& queue_gauge_;
  prometheus::Histogram& claim_histogram_;
  OwnerChannel owner_channel_;
  TenantWatcher tenant_watcher_;
  RequestOwner owner_;
  GrantRenewer renewer_{owner_channel_};
  postgres::Worker claim_worker_;
  postgres::Worker query_worker_;
  postgres::Worker report_worker_;  // Keeps slow reads from delaying resumes.
  postgres::Worker maintenance_worker_;
  RequestBatcher<AcceptItem> accepts_;
  RequestBatcher<RequestReference> takeovers_;
  ClaimUndoer undoer_;
  RequestBatcher<CancelItem> cancels_;
  RequestBatcher<RequestQuery> lookups_;
  OrphanSweeper sweeper_;
  SpoolAdopter adopter_;
  ResumeWindowQueue resume_windows_;
  absl::flat_hash_map<std::string, RequestReference> open_accepts_;  // By id.
  // By request id. None is empty.
  absl::flat_hash_map<std::string, std::deque<CancelWaiter>> cancel_waiters_;
  std::vector<std::function<void()>> retries_;  // Run at the next tick.
  TimePoint maintenance_time_;
  int64_t accept_failure_count_ = 0;  // Since the last success.
  TimePoint accept_failure_time_;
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
  RETURN_IF_ERROR(ExecuteOwnerCall(connection, renewal).status());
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
  const LeaseId lease_id = GenerateId();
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
