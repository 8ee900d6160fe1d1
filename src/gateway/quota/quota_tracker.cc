#include "gateway/quota/quota_tracker.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace moeserve {
namespace {

// Keep conversions to integers and durations in range at any rate.
constexpr double kMaxBalance = 1e18;
constexpr double kMaxRefillSeconds = 1e6;

// Calls beyond the quota become debt, so a gateway reports at once only a use
// of this fraction of the balance, however small its share is.
constexpr int kMaxUrgentBalanceDivisor = 8;

// More refusals than a client with retries and backoff causes.
constexpr int kFloodRefusalsPerAdmission = 10;
constexpr int kMinFloodScore = 50;
constexpr int kMaxFloodScore = 100;
constexpr Duration kFloodTimeout = std::chrono::seconds(5);

// Each holds its request's body.
constexpr size_t kMaxSlotWaiterCount = 64;

// A refused resume keeps its reservation for its retry hint, which is at most
// the first of these, and for the second more.
constexpr Duration kMaxResumeRetryDelay = std::chrono::seconds(60);
constexpr Duration kResumeRetryMargin = std::chrono::seconds(3);

}  // namespace

void QuotaTracker::SetGateways(int gateway_count, int heard_count,
                               std::vector<PeerId> silent_peers) {
  gateway_count_ = gateway_count;
  heard_count_ = heard_count;
  silent_peers_ = std::move(silent_peers);
}

void QuotaTracker::SetLimits(int64_t tenant_id, const QuotaLimits& limits,
                             TimePoint now) {
  Account& account = accounts_[tenant_id];
  if (limits.expert_calls_per_second !=
      account.limits.expert_calls_per_second) {
    // The next Charge() caps them.
    account.balance = account.heard_balance = kMaxBalance;
    account.refill_time = now;
    if (account.resumes.ReleaseBalance(/*should_release_all=*/true))
      ScheduleReport(tenant_id, account);
  }
  account.limits = limits;
}

double QuotaTracker::GetCapacity(double rate) const {
  return std::min(rate * burst_seconds_, kMaxBalance);
}

void QuotaTracker::Charge(Account& account, int64_t call_count,
                          TimePoint now) const {
  if (!account.limits.expert_calls_per_second) return;
  const double rate = *account.limits.expert_calls_per_second;
  const double capacity = GetCapacity(rate);
  const double refill = rate * ToSeconds(now - account.refill_time);
  account.refill_time = now;
  const auto charge_bucket = [&](double balance, double fraction) {
    const double size = capacity * fraction;
    return std::min(size,
                    std::min(size, balance + refill * fraction) - call_count);
  };
  account.balance = charge_bucket(account.balance, 1);
  account.heard_balance =
      heard_count_ == gateway_count_
          ? account.balance
          : charge_bucket(account.heard_balance, GetHeardFraction());
}

// A refund can fill the bucket long before a refused resume is repeated.
void QuotaTracker::ReleaseBalanceIfFull(int64_t tenant_id, Account& account,
                                        TimePoint now) {
  const auto rate = account.limits.expert_calls_per_second;
  if (!rate || !account.resumes.has_local_resumes()) return;
  Charge(account, 0, now);
  if (account.balance >= GetCapacity(*rate) &&
      account.resumes.ReleaseBalance(/*should_release_all=*/false)) {
    ScheduleReport(tenant_id, account);
  }
}

bool QuotaTracker::ExceedsShare(const UnsyncedUse& use, int64_t addition,
                                int64_t remaining) const {
  const int64_t total = use.GetTotal();
  return heard_count_ > 1 && total > 0 &&
         total + addition > (total + remaining) / heard_count_;
}

int64_t QuotaTracker::CountRemainingStreams(int64_t tenant_id,
                                            const Account& account,
                                            int64_t limit) const {
  const int64_t stream_count =
      account.local_stream_count + account.remote_stream_count;
  // The known streams of a silent peer are a part of its share.
  int64_t silent_stream_count = 0;
  for (const PeerId peer : silent_peers_) {
    const auto uses = peer_uses_.find(peer);
    if (uses != peer_uses_.end() && uses->second.contains(tenant_id))
      silent_stream_count += uses->second.at(tenant_id).stream_count;
  }
  const auto unheard_share = static_cast<int64_t>(
      1.0 * limit * (gateway_count_ - heard_count_) / gateway_count_);
  return std::max<int64_t>(
      0, limit - stream_count -
             std::max<int64_t>(0, unheard_share - silent_stream_count));
}

QuotaState QuotaTracker::GetState(int64_t tenant_id, int stream_count,
                                  TimePoint now,
                                  std::optional<RequestHash> resume_hash) {
  Account& account = accounts_[tenant_id];
  if (!resume_hash) ReleaseBalanceIfFull(tenant_id, account, now);
  QuotaState state;
  if (const auto max_streams = account.limits.max_streams) {
    int64_t limit = *max_streams;
    if (!resume_hash) {
      limit -= account.resumes.reserved_slot_count();
    } else if (account.resumes.HasSlot(*resume_hash)) {
      // Its takeover frees that slot, whose connection may be lost.
      limit += std::min(limit, std::numeric_limits<int64_t>::max() - limit);
    }
    state.remaining_streams = CountRemainingStreams(tenant_id, account, limit);
    if (state.remaining_streams < stream_count) {
      state.excess = QuotaState::Excess::kStreams;
    }
    state.needs_sync = ExceedsShare(account.unsynced_streams, stream_count,
                                    state.remaining_streams);
  }
  if (const auto rate = account.limits.expert_calls_per_second) {
    Charge(account, 0, now);
    state.remaining_expert_calls = std::max(0.0, account.heard_balance);
    const double balance = account.heard_balance +
                           (resume_hash && *rate > 0
                                ? account.resumes.CountUnusedCalls(*resume_hash)
                                : 0);
    if (balance <= 0) {
      state.excess = QuotaState::Excess::kExpertCalls;
      state.refill_delay = FromSeconds(
          *rate > 0 ? std::min(-balance / (*rate * GetHeardFraction()),
                               kMaxRefillSeconds)
                    : kMaxRefillSeconds);
    } else if (!resume_hash && account.resumes.is_balance_reserved()) {
      state.excess = QuotaState::Excess::kExpertCalls;
      state.refill_delay = std::chrono::seconds(1);
    }
    state.needs_sync |=
        ExceedsShare(account.unsynced_calls, 1, state.remaining_expert_calls);
  }
  state.needs_sync &= state.excess == QuotaState::Excess::kNone;
  return state;
}

int QuotaTracker::LimitStreamCount(int64_t tenant_id, int stream_count) {
  const int64_t limit = accounts_[tenant_id].limits.max_streams.value_or(0);
  return limit > 0 ? std::min<int64_t>(stream_count, limit) : stream_count;
}

bool QuotaTracker::IsOverStreamLimit(int64_t tenant_id) {
  const Account& account = accounts_[tenant_id];
  return account.limits.max_streams &&
         account.local_stream_count + account.remote_stream_count >
             *account.limits.max_streams;
}

bool QuotaTracker::ReserveForResume(int64_t tenant_id, RequestHash hash,
                                    TimePoint now, int stream_count) {
  const QuotaState state = GetState(tenant_id, stream_count, now, hash);
  if (state.excess == QuotaState::Excess::kNone) return false;
  const bool is_rate_limited = state.excess == QuotaState::Excess::kExpertCalls;
  Account& account = accounts_[tenant_id];
  const bool is_new = account.resumes.AddResume(
      hash, stream_count, is_rate_limited,
      now + std::min(state.refill_delay, kMaxResumeRetryDelay) +
          kResumeRetryMargin);
  resuming_tenants_.insert(tenant_id);
  ScheduleReport(tenant_id, account);
  return is_new && gateway_count_ > 1;
}

void QuotaTracker::RecordResumeAdmission(int64_t tenant_id, RequestHash hash) {
  Account& account = accounts_[tenant_id];
  if (account.resumes.RecordAdmission(hash)) ScheduleReport(tenant_id, account);
}

void QuotaTracker::ExpireResumes(TimePoint now) {
  absl::erase_if(resuming_tenants_, [&](int64_t tenant_id) {
    Account& account = accounts_[tenant_id];
    ReleaseBalanceIfFull(tenant_id, account, now);
    if (account.resumes.RemoveExpiredResumes(now))
      ScheduleReport(tenant_id, account);
    return !account.resumes.has_local_resumes();
  });
}

void QuotaTracker::AddOwnedSlots(int64_t tenant_id, RequestHash hash,
                                 int slot_delta) {
  Account& account = accounts_[tenant_id];
  if (account.resumes.AddOwnedSlots(hash, slot_delta))
    ScheduleReport(tenant_id, account);
}

void QuotaTracker::AddUnusedCalls(int64_t tenant_id,
                                  std::optional<RequestHash> owned_hash,
                                  int64_t call_delta) {
  Account& account = accounts_[tenant_id];
  account.unused_call_count += call_delta;
  if (owned_hash) account.resumes.AddUnusedCalls(*owned_hash, call_delta);
  changed_tenants_.insert(tenant_id);
}

void QuotaTracker::AddUsage(int64_t tenant_id, int stream_delta,
                            int64_t expert_call_delta, TimePoint now) {
  Account& account = accounts_[tenant_id];
  Charge(account, 0, now);
  const bool was_near_limit = IsNearLimit(account);
  account.local_stream_count += stream_delta;
  account.unreported_call_count += expert_call_delta;
  if (stream_delta > 0) {
    account.flood_score =
        std::max(0, account.flood_score - kFloodRefusalsPerAdmission);
  }
  account.unsynced_streams.Add(stream_delta);
  account.unsynced_calls.Add(expert_call_delta);
  changed_tenants_.insert(tenant_id);
  Charge(account, expert_call_delta, now);
  if (was_near_limit || IsNearLimit(account))
    ScheduleReport(tenant_id, account);
}

bool QuotaTracker::IsNearLimit(const Account& account) const {
  const auto& [max_streams, rate] = account.limits;
  const int64_t stream_count = account.local_stream_count +
                               account.remote_stream_count +
                               account.resumes.reserved_slot_count();
  return (max_streams && (*max_streams - stream_count) / gateway_count_ <=
                             account.unsynced_streams.GetTotal()) ||
         (rate && account.heard_balance /
                          std::min(gateway_count_, kMaxUrgentBalanceDivisor) <=
                      account.unsynced_calls.GetTotal());
}

void QuotaTracker::ScheduleReport(int64_t tenant_id, const Account& account) {
  changed_tenants_.insert(tenant_id);
  if (on_urgent_report_ &&
      (account.limits.max_streams || account.limits.expert_calls_per_second)) {
    on_urgent_report_();
  }
}

void QuotaTracker::RecordRefusal(int64_t tenant_id, TimePoint now) {
  Account& account = accounts_[tenant_id];
  if (now - account.refusal_time > kFloodTimeout) account.flood_score = 0;
  account.flood_score = std::min(account.flood_score + 1, kMaxFloodScore);
  account.refusal_time = now;
}

bool QuotaTracker::IsFlooding(int64_t tenant_id, TimePoint now) {
  const Account& account = accounts_[tenant_id];
  return account.flood_score >= kMinFloodScore &&
         now - account.refusal_time <= kFloodTimeout;
}

std::vector<QuotaReport> QuotaTracker::TakeReports() {
  std::vector<QuotaReport> reports;
  for (const int64_t tenant_id : std::exchange(changed_tenants_, {})) {
    Account& account = accounts_[tenant_id];
    account.reported_unused_call_count = account.unused_call_count;
    reports.push_back({tenant_id, account.local_stream_count,
                       std::exchange(account.unreported_call_count, 0),
                       account.unused_call_count,
                       account.resumes.TakeReport()});
  }
  return reports;
}

std::vector<QuotaReport> QuotaTracker::ListStreamCounts() const {
  std::vector<QuotaReport> reports;
  for (const auto& [tenant_id, account] : accounts_) {
    if (account.local_stream_count == 0) continue;
    reports.push_back({tenant_id, account.local_stream_count, 0,
                       account.reported_unused_call_count,
                       account.resumes.MakeReport()});
  }
  return reports;
}

std::map<int64_t, double> QuotaTracker::ListBalances(TimePoint now) {
  absl::flat_hash_map<int64_t, int64_t> remote_unused_counts;
  for (const auto& [peer, uses] : peer_uses_) {
    for (const auto& [tenant_id, use] : uses) {
      remote_unused_counts[tenant_id] +=
          use.unused_call_count - use.uncharged_call_count;
    }
  }
  std::map<int64_t, double> balances;
  for (auto& [tenant_id, account] : accounts_) {
    const auto rate = account.limits.expert_calls_per_second;
    if (!rate) continue;
    Charge(account, 0, now);
    // The next report charges the unreported calls.
    const double balance = account.balance + account.unreported_call_count +
                           account.reported_unused_call_count +
                           remote_unused_counts[tenant_id];
    if (balance < GetCapacity(*rate)) balances[tenant_id] = balance;
  }
  return balances;
}

void QuotaTracker::AdoptBalance(int64_t tenant_id, double balance,
                                TimePoint now) {
  Account& account = accounts_[tenant_id];
  Charge(account, 0, now);
  account.balance = std::min(account.balance, balance);
  account.heard_balance =
      std::min(account.heard_balance, balance * GetHeardFraction());
}

void QuotaTracker::ApplyReport(PeerId peer, const QuotaReport& report,
                               TimePoint now) {
  Account& account = accounts_[report.tenant_id];
  const auto [entry, is_first] = peer_uses_[peer].try_emplace(report.tenant_id);
  PeerUse& use = entry->second;
  if (is_first) {
    use.uncharged_call_count = std::max<int64_t>(
        0, report.unused_call_count - report.expert_call_delta);
  }
  account.remote_stream_count += report.stream_count - use.stream_count;
  // Uncharged calls that leave the reservation were either used, and are
  // charged now, or released, and cancel their refund in `expert_call_delta`.
  const int64_t due_call_count =
      std::max<int64_t>(0, use.uncharged_call_count - report.unused_call_count);
  Charge(account, report.expert_call_delta + due_call_count, now);
  use = {report.stream_count, report.unused_call_count,
         use.uncharged_call_count - due_call_count};
  if (account.resumes.ApplyReport(peer, report.resumes) ||
      (changed_tenants_.contains(report.tenant_id) && IsNearLimit(account))) {
    ScheduleReport(report.tenant_id, account);
  }
}

void QuotaTracker::RemovePeer(PeerId peer) {
  for (const auto& [tenant_id, use] : peer_uses_[peer]) {
    Account& account = accounts_[tenant_id];
    account.remote_stream_count -= use.stream_count;
    // The next Charge() caps it.
    account.balance += use.unused_call_count - use.uncharged_call_count;
    if (account.resumes.ApplyReport(peer, {}))
      changed_tenants_.insert(tenant_id);
  }
  peer_uses_.erase(peer);
}

void QuotaTracker::WaitForSync(std::function<void()> callback) {
  sync_callbacks_.push_back(std::move(callback));
  if (on_sync_needed_) on_sync_needed_();
}

bool QuotaTracker::MayPeersFreeSlots(int64_t tenant_id, int stream_count,
                                     TimePoint now) {
  return accounts_[tenant_id].remote_stream_count > 0 &&
         GetState(tenant_id, stream_count, now).excess ==
             QuotaState::Excess::kStreams &&
         !IsFlooding(tenant_id, now) &&
         slot_waiters_.size() < kMaxSlotWaiterCount;
}

void QuotaTracker::WaitForPeerSlots(int64_t tenant_id,
                                    std::function<void()> callback) {
  slot_waiters_.emplace_back(tenant_id, std::move(callback));
  if (on_sync_needed_) on_sync_needed_();
}

std::vector<int64_t> QuotaTracker::PromoteSlotWaiters() {
  absl::flat_hash_set<int64_t> tenant_ids;
  for (auto& [tenant_id, callback] : std::exchange(slot_waiters_, {})) {
    tenant_ids.insert(tenant_id);
    sync_callbacks_.push_back(std::move(callback));
  }
  std::vector<int64_t> sorted_ids(tenant_ids.begin(), tenant_ids.end());
  std::ranges::sort(sorted_ids);
  return sorted_ids;
}

bool QuotaTracker::StartSync() {
  bool has_unsynced_use = false;
  for (auto& [tenant_id, account] : accounts_) {
    account.unsynced_streams.StartSync();
    account.unsynced_calls.StartSync();
    has_unsynced_use |= account.unsynced_streams.before_sync > 0 ||
                        account.unsynced_calls.before_sync > 0;
  }
  return has_unsynced_use;
}

void QuotaTracker::FinishSync() {
  for (auto& [tenant_id, account] : accounts_) {
    account.unsynced_streams.before_sync = 0;
    account.unsynced_calls.before_sync = 0;
  }
  for (const auto& callback : std::exchange(sync_callbacks_, {})) callback();
}

}  // namespace moeserve
