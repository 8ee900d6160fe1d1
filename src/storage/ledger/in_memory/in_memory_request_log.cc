#include "storage/ledger/in_memory/in_memory_request_log.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <type_traits>
#include <utility>

namespace moeserve::in_memory {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(100);
constexpr Duration kRefreshInterval = std::chrono::milliseconds(200);
constexpr Duration kRenewalInterval = std::chrono::seconds(1);
constexpr Duration kMaintenanceInterval = std::chrono::seconds(2);

// Returns a Batcher's statement that calls `method` for each item.
template <typename Item, typename Output>
auto MakeStatement(Store& store,
                   absl::StatusOr<Output> (Store::*method)(const Item&)) {
  return [&store, method](std::span<const Item> items) {
    std::vector<absl::StatusOr<Output>> outputs;
    for (const Item& item : items) outputs.push_back((store.*method)(item));
    return outputs;
  };
}

absl::Status MakeUnimplementedError() {
  return absl::UnimplementedError("InMemoryRequestLog lacks this method");
}

}  // namespace

InMemoryRequestLog::InMemoryRequestLog(boost::asio::io_context& event_loop,
                                       Store& store, SpoolDirectory& spool,
                                       LedgerOptions options,
                                       Transport transport, Listener listener)
    : event_loop_(event_loop),
      store_(store),
      spool_(spool),
      options_(std::move(options)),
      listener_(std::move(listener)),
      lease_id_(store.leases().CreateLease()),
      client_(std::move(transport)),
      ownerships_(client_, store, options_, listener_.on_owner_notice),
      accepts_(client_, Channel::kClaims,
               std::bind_front(&Store::AcceptRequests, &store)),
      takeovers_(client_, Channel::kClaims,
                 MakeStatement(store, &Store::TakeOverRequest)),
      renewals_(client_, Channel::kProgress,
                std::bind_front(&Store::RenewGrants, &store)),
      lookups_(client_, Channel::kQueries,
               MakeStatement(store, &Store::FindRequest)),
      prefix_queries_(client_, Channel::kQueries,
                      MakeStatement(store, &Store::MatchPrompt)),
      tenants_(store.tenants().directory()),
      timer_(event_loop, kTickInterval, [this] { Tick(); }) {}

// A real spool has these records from the time of each call.
InMemoryRequestLog::~InMemoryRequestLog() {
  spool_.lease_ids.push_back(lease_id_);
  std::ranges::move(ownerships_.ListUncommittedProgress(),
                    std::back_inserter(spool_.progress));
  for (const OpenClaim& claim : open_claims_) {
    if (claim.is_withdrawn || claim.has_failed)
      spool_.undos.push_back(claim.undo);
  }
}

void InMemoryRequestLog::Post(std::function<void()> task) {
  tasks_.push_back(std::move(task));
  boost::asio::post(event_loop_, [this, lifetime = std::weak_ptr(lifetime_)] {
    if (lifetime.expired()) return;
    for (const auto& posted_task : std::exchange(tasks_, {})) posted_task();
  });
}

template <typename Value>
void InMemoryRequestLog::PostError(Callback<Value> callback,
                                   absl::Status error) {
  Post(std::bind_front(std::move(callback), std::move(error)));
}

bool InMemoryRequestLog::IsAvailable() const {
  return renewal_time_ &&
         Clock::now() < *renewal_time_ + kRenewalInterval + options_.timeout &&
         !ownerships_.has_write_failed() &&
         std::ranges::none_of(open_claims_, &OpenClaim::has_failed);
}

bool InMemoryRequestLog::IsCommitStalled() const {
  constexpr Duration kMaxRenewalAge = kRenewalInterval * 3 / 2;
  return !IsAvailable() || !renewal_time_ ||
         Clock::now() >= *renewal_time_ + kMaxRenewalAge;
}

bool InMemoryRequestLog::HasPendingWrites() const {
  return ownerships_.HasPendingWrites() || !open_claims_.empty();
}

template <typename Item>
void InMemoryRequestLog::AddClaim(Batcher<Item, Claim>& batcher, Item item,
                                  const std::string& request_id,
                                  Callback<Claim> callback) {
  if (!IsAvailable()) {
    return PostError(std::move(callback),
                     absl::UnavailableError("the ledger is unavailable"));
  }
  item.claim_id = {lease_id_, ++claim_count_};
  const auto open_claim = open_claims_.insert(
      open_claims_.end(), {.undo = {request_id, item.claim_id},
                           .is_accept = std::is_same_v<Item, AcceptItem>});
  batcher.Add(std::move(item),
              std::bind_front(&InMemoryRequestLog::FinishClaim, this,
                              open_claim, std::move(callback)));
}

void InMemoryRequestLog::FinishClaim(OpenClaimIterator open_claim,
                                     const Callback<Claim>& callback,
                                     absl::StatusOr<Claim> claim) {
  open_claim->has_failed = absl::IsUnavailable(claim.status());
  if (open_claim->has_failed || open_claim->is_withdrawn) {
    UndoClaim(open_claim);
    if (claim.ok()) claim = absl::CancelledError("the accept was withdrawn");
  } else {
    open_claims_.erase(open_claim);
    if (claim.ok() && claim->ownership)
      ownerships_.AddOwnership(*claim->ownership);
  }
  callback(std::move(claim));
}

void InMemoryRequestLog::UndoClaim(OpenClaimIterator open_claim) {
  client_.Call<bool>(
      Channel::kClaims,
      [&store = store_, undo = open_claim->undo] {
        store.ReleaseClaim(undo);
        return true;
      },
      [this, open_claim](const absl::StatusOr<bool>& result) {
        if (result.ok()) {
          open_claims_.erase(open_claim);
        } else {
          retries_.emplace_back([this, open_claim] { UndoClaim(open_claim); });
        }
      });
}

void InMemoryRequestLog::Accept(NewRequest request, Callback<Claim> callback) {
  const std::string request_id = request.id;
  AddClaim(accepts_, {std::move(request)}, request_id, std::move(callback));
}

void InMemoryRequestLog::WithdrawAccept(const std::string& request_id) {
  for (OpenClaim& claim : open_claims_) {
    if (claim.is_accept && claim.undo.request_id == request_id)
      claim.is_withdrawn = true;
  }
}

void InMemoryRequestLog::GroupCalls(absl::FunctionRef<void()> make_calls) {
  const auto set_corked = [this](bool is_corked) {
    is_group_open_ = is_corked;
    renewals_.SetCorked(is_corked);
    lookups_.SetCorked(is_corked);
    takeovers_.SetCorked(is_corked);
    accepts_.SetCorked(is_corked);
  };
  ++delivery_count_;
  set_corked(true);
  make_calls();
  set_corked(false);
}

void InMemoryRequestLog::TakeOver(TenantId tenant_id,
                                  const std::string& request_id,
                                  const std::string& key_id,
                                  Callback<Claim> callback) {
  AddClaim(takeovers_, {tenant_id, request_id, key_id}, request_id,
           std::move(callback));
}

void InMemoryRequestLog::RenewGrant(const Ownership& ownership,
                                    GrantRequest request,
                                    Callback<Grant> callback) {
  if (!is_group_open_) ++delivery_count_;
  renewals_.Add({ownership, request, delivery_count_}, std::move(callback));
}

void InMemoryRequestLog::Checkpoint(const Ownership& ownership,
                                    std::span<const TokenId> tokens,
                                    std::function<void()> on_commit) {
  ownerships_.Checkpoint(ownership, tokens, std::move(on_commit));
}

void InMemoryRequestLog::Settle(const Ownership& ownership,
                                std::span<const TokenId> tokens,
                                Settlement settlement,
                                Callback<Outcome> callback) {
  ownerships_.Settle(ownership, tokens, std::move(settlement),
                     std::move(callback));
}

void InMemoryRequestLog::Cancel(TenantId tenant_id,
                                const std::string& request_id,
                                Callback<RequestRecord> callback) {
  ContinueCancel(tenant_id, request_id, CancelPolicy(Clock::now()),
                 Clock::now() + options_.lease_duration + options_.timeout,
                 std::move(callback));
}

void InMemoryRequestLog::ContinueCancel(TenantId tenant_id,
                                        const std::string& request_id,
                                        CancelPolicy policy, TimePoint deadline,
                                        Callback<RequestRecord> callback) {
  using Result = absl::StatusOr<RequestRecord>;
  client_.Call<Result>(
      Channel::kQueries,
      std::bind_front(&Store::CancelRequest, &store_, tenant_id, request_id,
                      policy.CanSupersede()),
      [=, this, callback = std::move(callback)](
          const absl::StatusOr<Result>& result) mutable {
        if (!result.ok()) return callback(result.status());
        if (!result->ok() || !(*result)->is_cancel_requested ||
            policy.IsOverdue() || Clock::now() >= deadline) {
          return callback(*result);
        }
        policy.RecordReply(Clock::now());
        retries_.emplace_back([=, this] {
          ContinueCancel(tenant_id, request_id, policy, deadline, callback);
        });
      });
}

void InMemoryRequestLog::FindRequest(RequestQuery query,
                                     Callback<RequestRecord> callback) {
  lookups_.Add(std::move(query), std::move(callback));
}

void InMemoryRequestLog::MatchPrompt(
    PrefixQuery query, Callback<std::vector<PrefixMatch>> callback) {
  prefix_queries_.Add(std::move(query), std::move(callback));
}

void InMemoryRequestLog::GetUsage(TenantId tenant_id, Period period,
                                  Callback<PeriodUsage> callback) {
  client_.Call<PeriodUsage>(
      Channel::kQueries,
      std::bind_front(&Store::GetUsage, &store_, tenant_id, period),
      std::move(callback));
}

template <typename Value>
void InMemoryRequestLog::WriteTenants(std::function<Value(Store&)> transaction,
                                      Callback<Value> callback) {
  client_.Call<Value>(
      Channel::kTenants,
      std::bind_front(std::move(transaction), std::ref(store_)),
      [this, callback = std::move(callback)](absl::StatusOr<Value> result) {
        WaitForCurrentTenants(
            [callback, result = std::move(result)](
                const absl::Status& /*status*/) { callback(result); });
      });
}

void InMemoryRequestLog::PutTenant(TenantUpdate update,
                                   Callback<PutTenantResult> callback) {
  WriteTenants<PutTenantResult>(
      [update](Store& store) { return store.PutTenant(update); },
      std::move(callback));
}

void InMemoryRequestLog::CreateApiKey(TenantId tenant_id, OtherKeys other_keys,
                                      Callback<std::string> callback) {
  WriteTenants<std::string>(
      [=](Store& store) {
        return store.tenants().CreateApiKey(tenant_id, other_keys);
      },
      std::move(callback));
}

void InMemoryRequestLog::RevokeApiKey(TenantId tenant_id,
                                      const std::string& key_id,
                                      Callback<bool> callback) {
  WriteTenants<bool>(
      [=](Store& store) {
        return store.tenants().RevokeApiKey(tenant_id, key_id);
      },
      std::move(callback));
}

void InMemoryRequestLog::ListPeerLeases(Callback<PeerLeases> callback) {
  PostError(std::move(callback), MakeUnimplementedError());
}

void InMemoryRequestLog::ServeRelayedCall(wire::OwnerCall /*call*/,
                                          Callback<wire::OwnerReply> callback) {
  PostError(std::move(callback), MakeUnimplementedError());
}

void InMemoryRequestLog::ListRequests(RequestListQuery /*query*/,
                                      Callback<RequestPage> callback) {
  PostError(std::move(callback), MakeUnimplementedError());
}

void InMemoryRequestLog::DeleteTenant(const std::string& /*name*/,
                                      Callback<Tenant> callback) {
  PostError(std::move(callback), MakeUnimplementedError());
}

void InMemoryRequestLog::ListApiKeys(
    TenantId /*tenant_id*/, bool /*include_revoked*/,
    Callback<std::vector<ApiKeyInfo>> callback) {
  PostError(std::move(callback), MakeUnimplementedError());
}

void InMemoryRequestLog::WaitForCurrentTenants(
    std::function<void(absl::Status)> callback) {
  using Directory = std::shared_ptr<const TenantDirectory>;
  client_.Call<Directory>(
      Channel::kTenants,
      [&store = store_] { return store.tenants().directory(); },
      [this, callback = std::move(callback)](
          const absl::StatusOr<Directory>& directory) {
        if (directory.ok() &&
            std::exchange(tenants_, *directory) != *directory &&
            listener_.on_tenants_changed) {
          listener_.on_tenants_changed();
        }
        callback(directory.status());
      });
}

void InMemoryRequestLog::PollNotices() {
  const TimePoint now = Clock::now();
  const bool should_renew =
      !renewal_time_ ||
      now >= *renewal_time_ +
                 std::min(kRenewalInterval, options_.lease_duration / 4);
  if (!should_renew && ownerships_.empty()) return;
  poll_time_ = TimePoint::max();
  client_.Call<std::vector<Notice>>(
      Channel::kProgress,
      [&leases = store_.leases(), lease_id = lease_id_,
       start_index = read_notice_count_, should_renew] {
        if (should_renew) leases.Renew(lease_id);
        return leases.ReadNotices(lease_id, start_index);
      },
      [this, now,
       should_renew](const absl::StatusOr<std::vector<Notice>>& notices) {
        poll_time_ = TimePoint();
        if (!notices.ok()) return renewal_time_.reset();
        if (should_renew) renewal_time_ = now;
        read_notice_count_ += notices->size();
        std::ranges::copy(*notices, std::back_inserter(unhandled_notices_));
        // A notice can overtake the result of its claim.
        std::erase_if(unhandled_notices_, [this](const Notice& notice) {
          return ownerships_.HandleNotice(notice) || open_claims_.empty();
        });
      });
}

void InMemoryRequestLog::RunMaintenance() {
  maintenance_time_ = TimePoint::max();
  client_.Call<bool>(
      Channel::kQueries,
      [&store = store_, spool = spool_, duration = options_.lease_duration] {
        for (const Undo& undo : spool.undos) store.ReleaseClaim(undo);
        for (const Progress& record : spool.progress)
          store.ReplayProgress(record);
        for (const LeaseId lease_id : spool.lease_ids)
          store.leases().MarkReplayed(lease_id);
        store.RunMaintenance(duration);
        return true;
      },
      [this](const absl::StatusOr<bool>& result) {
        maintenance_time_ = Clock::now() + kMaintenanceInterval;
        if (result.ok()) spool_ = {};
      });
}

void InMemoryRequestLog::Tick() {
  const TimePoint now = Clock::now();
  for (const auto& retry : std::exchange(retries_, {})) retry();
  if (now >= maintenance_time_) RunMaintenance();
  if (now >= poll_time_) PollNotices();
  if (now >= refresh_time_) {
    refresh_time_ = TimePoint::max();
    WaitForCurrentTenants([this, now](const absl::Status& /*status*/) {
      refresh_time_ = now + kRefreshInterval;
    });
  }
  ownerships_.Tick();
}

}  // namespace moeserve::in_memory
