#include "gateway/quota/quota_tracker.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// Keep conversions to integers and durations in range at any rate.
constexpr double kMaxBalance = 1e18;
constexpr double kMaxRefillSeconds = 1e6;

// More refusals than a client with retries and backoff causes.
constexpr int kFloodRefusalsPerAdmission = 10;
constexpr int kMinFloodScore = 50;
constexpr int kMaxFloodScore = 100;
constexpr Duration kFloodTimeout = std::chrono::seconds(5);

}  // namespace

void QuotaTracker::SetLimits(int64_t tenant_id, const QuotaLimits& limits,
                             TimePoint now) {
  Account& account = accounts_[tenant_id];
  if (limits.expert_calls_per_second !=
      account.limits.expert_calls_per_second) {
    account.balance = kMaxBalance;  // The next Charge() caps it.
    account.refill_time = now;
  }
  account.limits = limits;
}

void QuotaTracker::Charge(Account& account, int64_t call_count,
                          TimePoint now) const {
  if (!account.limits.expert_calls_per_second) return;
  const double rate = *account.limits.expert_calls_per_second;
  const double capacity = std::min(rate * burst_seconds_, kMaxBalance);
  const double refill = rate * ToSeconds(now - account.refill_time);
  account.refill_time = now;
  account.balance = std::min(
      capacity, std::min(capacity, account.balance + refill) - call_count);
}

bool QuotaTracker::ExceedsShare(const UnsyncedUse& use, int64_t addition,
                                int64_t remaining) const {
  const int64_t total = use.GetTotal();
  return gateway_count_ > 1 && total > 0 &&
         total + addition > (total + remaining) / gateway_count_;
}

QuotaState QuotaTracker::GetState(int64_t tenant_id, int stream_count,
                                  TimePoint now) {
  Account& account = accounts_[tenant_id];
  QuotaState state;
  if (const auto max_streams = account.limits.max_streams) {
    state.remaining_streams =
        std::max<int64_t>(0, *max_streams - account.local_stream_count -
                                 account.remote_stream_count);
    if (state.remaining_streams < stream_count) {
      state.excess = QuotaState::Excess::kStreams;
    }
    state.needs_sync = ExceedsShare(account.unsynced_streams, stream_count,
                                    state.remaining_streams);
  }
  if (const auto rate = account.limits.expert_calls_per_second) {
    Charge(account, 0, now);
    state.remaining_expert_calls = std::max(0.0, account.balance);
    if (account.balance <= 0) {
      state.excess = QuotaState::Excess::kExpertCalls;
      state.refill_delay = FromSeconds(
          *rate > 0 ? std::min(-account.balance / *rate, kMaxRefillSeconds)
                    : kMaxRefillSeconds);
    }
    state.needs_sync |=
        ExceedsShare(account.unsynced_calls, 1, state.remaining_expert_calls);
  }
  state.needs_sync &= state.excess == QuotaState::Excess::kNone;
  return state;
}

void QuotaTracker::AddUsage(int64_t tenant_id, int stream_delta,
                            int64_t expert_call_delta, TimePoint now) {
  Account& account = accounts_[tenant_id];
  account.local_stream_count += stream_delta;
  account.unreported_call_count += expert_call_delta;
  if (stream_delta > 0) {
    account.flood_score =
        std::max(0, account.flood_score - kFloodRefusalsPerAdmission);
  }
  account.unsynced_streams.Add(stream_delta);
  account.unsynced_calls.Add(expert_call_delta);
  Charge(account, expert_call_delta, now);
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
    reports.push_back({tenant_id, account.local_stream_count,
                       std::exchange(account.unreported_call_count, 0)});
  }
  return reports;
}

std::vector<QuotaReport> QuotaTracker::ListStreamCounts() const {
  std::vector<QuotaReport> reports;
  for (const auto& [tenant_id, account] : accounts_) {
    if (account.local_stream_count == 0) continue;
    reports.push_back({tenant_id, account.local_stream_count, 0});
  }
  return reports;
}

void QuotaTracker::ApplyReport(PeerId peer, const QuotaReport& report,
                               TimePoint now) {
  Account& account = accounts_[report.tenant_id];
  account.remote_stream_count +=
      report.stream_count -
      std::exchange(peer_stream_counts_[peer][report.tenant_id],
                    report.stream_count);
  Charge(account, report.expert_call_delta, now);
}

void QuotaTracker::RemovePeer(PeerId peer) {
  for (const auto& [tenant_id, stream_count] : peer_stream_counts_[peer]) {
    accounts_[tenant_id].remote_stream_count -= stream_count;
  }
  peer_stream_counts_.erase(peer);
}

void QuotaTracker::WaitForSync(std::function<void()> callback) {
  sync_callbacks_.push_back(std::move(callback));
  if (on_sync_needed_) on_sync_needed_();
}

void QuotaTracker::StartSync() {
  for (auto& [tenant_id, account] : accounts_) {
    account.unsynced_streams.StartSync();
    account.unsynced_calls.StartSync();
  }
}

void QuotaTracker::FinishSync() {
  for (auto& [tenant_id, account] : accounts_) {
    account.unsynced_streams.before_sync = 0;
    account.unsynced_calls.before_sync = 0;
  }
  for (const auto& callback : std::exchange(sync_callbacks_, {})) callback();
}

}  // namespace moeserve
