#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_IN_MEMORY_REQUEST_LOG_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_IN_MEMORY_REQUEST_LOG_H_

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/rpc/periodic_timer.h"
#include "storage/ledger/cancel_policy.h"
#include "storage/ledger/in_memory/ownership_table.h"

namespace moeserve::in_memory {

// The uncommitted writes of the gateways that have exited on one disk.
struct SpoolDirectory {
  bool empty() const { return lease_ids.empty(); }

  std::vector<LeaseId> lease_ids;
  std::vector<Progress> progress;
  std::vector<Undo> undos;
};

// One gateway's client of a Store, for simulations. It follows Clock and uses
// no thread. Destroying it is a crash. contract_test.cc compares it with the
// client of PostgreSQL. Listings, deletions and the relay return Unimplemented.
class InMemoryRequestLog final : public Ledger {
 public:
  // `store` must outlive the transactions. `spool` serves one log at a time. Of
  // `options`, only the timeouts and the lease duration apply.
  InMemoryRequestLog(boost::asio::io_context& event_loop, Store& store,
                     SpoolDirectory& spool, LedgerOptions options,
                     Transport transport, Listener listener);
  ~InMemoryRequestLog() override;

  // Returns true while an ownership is not settled, or that is not committed.
  bool HasOwnerships() const { return !ownerships_.empty(); }
  bool HasOpenClaims() const { return !open_claims_.empty(); }
  LeaseId lease_id() const { return lease_id_; }

  bool IsAvailable() const override;
  bool IsHealthy() const override { return IsAvailable(); }
  int64_t GetClockSkewSeconds() const override { return 0; }
  bool HasPendingWrites() const override;
  bool IsCommitStalled() const override;
  // Its spool has no replica, and its requests never expire.
  SpoolChangeLog& spool_change_log() override { return spool_change_log_; }
  bool AdoptSpoolRecords(std::string_view /*bytes*/) override { return false; }
  void RestartResumeWindow(const RequestQuery& /*query*/,
                           Duration /*retry_delay*/) override {}
  void SetPeerAddress(std::string /*address*/) override {}
  void ListPeerLeases(Callback<PeerLeases> callback) override;
  void ServeRelayedCall(wire::OwnerCall call,
                        Callback<wire::OwnerReply> callback) override;

  void Accept(NewRequest request, Callback<Claim> callback) override;
  void WithdrawAccept(const std::string& request_id) override;
  void GroupCalls(absl::FunctionRef<void()> make_calls) override;
  void TakeOver(TenantId tenant_id, const std::string& request_id,
                const std::string& key_id, Callback<Claim> callback) override;
  void RenewGrant(const Ownership& ownership, GrantRequest request,
                  Callback<Grant> callback) override;
  void Checkpoint(const Ownership& ownership, std::span<const TokenId> tokens,
                  std::function<void()> on_commit) override;
  void Settle(const Ownership& ownership, std::span<const TokenId> tokens,
              Settlement settlement, Callback<Outcome> callback) override;
  void Cancel(TenantId tenant_id, const std::string& request_id,
              Callback<RequestRecord> callback) override;

  void FindRequest(RequestQuery query,
                   Callback<RequestRecord> callback) override;
  void MatchPrompt(PrefixQuery query,
                   Callback<std::vector<PrefixMatch>> callback) override;
  void ListRequests(RequestListQuery query,
                    Callback<RequestPage> callback) override;
  void GetUsage(TenantId tenant_id, Period period,
                Callback<PeriodUsage> callback) override;

  std::shared_ptr<const TenantDirectory> tenants() const override {
    return tenants_;
  }
  void WaitForCurrentTenants(
      std::function<void(absl::Status)> callback) override;
  void PutTenant(TenantUpdate update,
                 Callback<PutTenantResult> callback) override;
  void DeleteTenant(const std::string& name,
                    Callback<Tenant> callback) override;
  void CreateApiKey(TenantId tenant_id, OtherKeys other_keys,
                    Callback<std::string> callback) override;
  void RevokeApiKey(TenantId tenant_id, const std::string& key_id,
                    Callback<bool> callback) override;
  void ListApiKeys(TenantId tenant_id, bool include_revoked,
                   Callback<std::vector<ApiKeyInfo>> callback) override;

 private:
  // A claim from its call until it has succeeded or is undone.
  struct OpenClaim {
    Undo undo;
    bool is_accept = false;
    bool is_withdrawn = false;
    bool has_failed = false;
  };
  using OpenClaimIterator = std::list<OpenClaim>::iterator;

  // Runs `task` on the event loop, unless the log is destroyed first.
  void Post(std::function<void()> task);
  template <typename Value>
  void PostError(Callback<Value> callback, absl::Status error);
  template <typename Item>
  void AddClaim(Batcher<Item, Claim>& batcher, Item item,
                const std::string& request_id, Callback<Claim> callback);
  void FinishClaim(OpenClaimIterator open_claim,
                   const Callback<Claim>& callback,
                   absl::StatusOr<Claim> claim);
  void UndoClaim(OpenClaimIterator open_claim);
  void ContinueCancel(TenantId tenant_id, const std::string& request_id,
                      CancelPolicy policy, TimePoint deadline,
                      Callback<RequestRecord> callback);
  // Runs `transaction`, and updates tenants() before `callback`.
  template <typename Value>
  void WriteTenants(std::function<Value(Store&)> transaction,
                    Callback<Value> callback);
  void PollNotices();
  void RunMaintenance();
  void Tick();

  boost::asio::io_context& event_loop_;
  Store& store_;
  SpoolDirectory& spool_;
  SpoolChangeLog spool_change_log_;
  const LedgerOptions options_;
  const Listener listener_;
  const LeaseId lease_id_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  Client client_;
  OwnershipTable ownerships_;
  Batcher<AcceptItem, Claim> accepts_;
  Batcher<TakeoverItem, Claim> takeovers_;
  Batcher<RenewalItem, Grant> renewals_;
  Batcher<RequestQuery, RequestRecord> lookups_;
  Batcher<PrefixQuery, std::vector<PrefixMatch>> prefix_queries_;
  std::list<OpenClaim> open_claims_;
  int64_t claim_count_ = 0;
  int64_t delivery_count_ = 0;
  bool is_group_open_ = false;
  std::vector<Notice> unhandled_notices_;
  size_t read_notice_count_ = 0;
  std::vector<std::function<void()>> tasks_;    // Of Post().
  std::vector<std::function<void()>> retries_;  // Run at the next tick.
  std::shared_ptr<const TenantDirectory> tenants_;
  // The start of the last renewal of the lease. Absent after a failed poll.
  std::optional<TimePoint> renewal_time_ = Clock::now();
  // The next time of each periodic call, or the maximum while it is in flight.
  TimePoint poll_time_;
  TimePoint refresh_time_;
  TimePoint maintenance_time_;
  PeriodicTimer timer_;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_IN_MEMORY_REQUEST_LOG_H_
