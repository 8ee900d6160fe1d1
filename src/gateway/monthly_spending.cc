#include "gateway/monthly_spending.h"

#include <algorithm>
#include <chrono>

namespace moeserve {
namespace {

constexpr Duration kUsageReadInterval = std::chrono::seconds(5);
// Leaves most of the ledger's queue of reports to the tenants' own queries.
constexpr int kMaxPendingUsageReads = 16;
// Twice the time within which the ledger reports that a cap is reached.
constexpr Duration kMaxCrossingAge = std::chrono::seconds(8);
// Each call of `on_cap_reached` visits all requests of the gateway.
constexpr Duration kMinStopInterval = std::chrono::seconds(1);

int64_t RoundDownToMonth(int64_t unix_time) {
  namespace chrono = std::chrono;
  const chrono::year_month_day date(chrono::floor<chrono::days>(
      chrono::system_clock::from_time_t(unix_time)));
  return chrono::system_clock::to_time_t(
      chrono::sys_days(date.year() / date.month() / 1));
}

// By the later of this gateway's clock and the ledger's.
int64_t GetMonthStartTime(const Ledger& ledger) {
  using std::chrono::system_clock;
  constexpr int64_t kSkewErrorSeconds = 2;
  return RoundDownToMonth(
      system_clock::to_time_t(system_clock::now()) +
      std::max<int64_t>(0, -ledger.GetClockSkewSeconds() - kSkewErrorSeconds));
}

}  // namespace

bool MonthlySpending::IsCapReached(const Tenant& tenant) {
  if (tenant.monthly_expert_calls == kUnlimited) {
    accounts_.erase(tenant.id);
    return false;
  }
  Account& account = accounts_[tenant.id];
  const int64_t month_start_time = GetMonthStartTime(ledger_);
  if (account.month_start_time != month_start_time) {
    const bool is_next_month =
        account.month_start_time == RoundDownToMonth(month_start_time - 1);
    account = {
        .month_start_time = month_start_time,
        .past_month = {.call_count = is_next_month ? account.call_count : 0}};
  }
  if (account.cap != tenant.monthly_expert_calls) account.last_body_id.clear();
  account.cap = tenant.monthly_expert_calls;
  if (tenant.is_cap_reached) return true;
  ReadUsageIfDue(tenant.id, account);
  return account.call_count >= account.cap;
}

void MonthlySpending::RefreshReachedCaps() {
  if (accounts_.empty()) return;
  if (!ledger_.IsAvailable()) last_outage_time_ = Clock::now();
  const auto tenants = ledger_.tenants();
  for (const Tenant& tenant : tenants->tenants()) {
    if (tenant.monthly_expert_calls > 0 && !tenant.is_cap_reached &&
        GetCallCount(tenant.id) >= tenant.monthly_expert_calls) {
      IsCapReached(tenant);  // Starts the read, or a new month.
    }
  }
}

int64_t MonthlySpending::GetCallCount(TenantId tenant_id) const {
  const auto entry = accounts_.find(tenant_id);
  return entry == accounts_.end() ? 0 : entry->second.call_count;
}

void MonthlySpending::SetUnconfirmedCalls(TenantId tenant_id,
                                          const std::string& request_id,
                                          int64_t call_count) {
  const auto entry = accounts_.find(tenant_id);
  if (entry == accounts_.end()) return;
  auto& call_counts = entry->second.unconfirmed_call_counts;
  if (call_counts.insert_or_assign(request_id, call_count).second)
    unconfirmed_requests_.emplace_back(tenant_id, request_id);
  if (std::ssize(unconfirmed_requests_) <= kMaxUnconfirmedRequestCount) return;
  const auto& [oldest_tenant_id, oldest_request_id] =
      unconfirmed_requests_.front();
  if (accounts_.contains(oldest_tenant_id))
    accounts_.at(oldest_tenant_id)
        .unconfirmed_call_counts.erase(oldest_request_id);
  unconfirmed_requests_.pop_front();
}

int64_t MonthlySpending::GetUnconfirmedCalls(
    TenantId tenant_id, const std::string& request_id) const {
  const auto entry = accounts_.find(tenant_id);
  if (entry == accounts_.end()) return 0;
  const auto& call_counts = entry->second.unconfirmed_call_counts;
  return call_counts.contains(request_id) ? call_counts.at(request_id) : 0;
}

void MonthlySpending::RecordBodyCheckpoint(TenantId tenant_id,
                                           std::string_view request_id,
                                           int64_t previous_call_count) {
  const auto entry = accounts_.find(tenant_id);
  if (entry == accounts_.end()) return;
  Account& account = entry->second;
  if (previous_call_count >= std::min(account.call_count, account.cap)) return;
  account.last_body_id = request_id;
  account.last_body_time = Clock::now();
}

bool MonthlySpending::MayHaveCrossedCap(TenantId tenant_id,
                                        std::string_view request_id) const {
  const auto entry = accounts_.find(tenant_id);
  return entry != accounts_.end() && entry->second.last_body_id == request_id &&
         Clock::now() - entry->second.last_body_time < kMaxCrossingAge;
}

Tenant MonthlySpending::ApplyCapState(Tenant tenant) const {
  const auto entry = accounts_.find(tenant.id);
  if (tenant.monthly_expert_calls != kUnlimited && entry != accounts_.end() &&
      entry->second.month_start_time == GetMonthStartTime(ledger_) &&
      entry->second.call_count >= tenant.monthly_expert_calls) {
    tenant.is_cap_reached = true;
  }
  return tenant;
}

void MonthlySpending::AddCalls(TenantId tenant_id, int64_t created_time,
                               int64_t call_delta) {
  const auto entry = accounts_.find(tenant_id);
  if (entry == accounts_.end()) return;
  Account& account = entry->second;
  PastMonth& past_month = account.past_month;
  const TimePoint now = Clock::now();
  if (created_time >= account.month_start_time) {
    account.last_delivery_time = now;
    ReadUsageIfDue(tenant_id, account);
    SetCallCount(account, account.call_count + call_delta);
  } else {
    past_month.last_delivery_time = now;
    ReadPastUsageIfDue(tenant_id, created_time);
    past_month.call_count += call_delta;
    past_month.recent_call_count += call_delta;
  }
  if (call_delta > 0 && now >= past_month.next_stop_time &&
      ShouldStopInOutage(tenant_id, created_time)) {
    past_month.next_stop_time = now + kMinStopInterval;
    on_cap_reached_();
  }
}

bool MonthlySpending::ShouldStopInOutage(TenantId tenant_id,
                                         int64_t created_time) const {
  const auto entry = accounts_.find(tenant_id);
  if (entry == accounts_.end()) return false;
  const Account& account = entry->second;
  const PastMonth& past_month = account.past_month;
  const bool is_cap_reached =
      past_month.is_closed
          ? account.call_count + past_month.recent_call_count >= account.cap
          : created_time < account.month_start_time &&
                past_month.call_count >= account.cap;
  return is_cap_reached && !ledger_.IsAvailable();
}

void MonthlySpending::ReadPastUsageIfDue(TenantId tenant_id,
                                         int64_t created_time) {
  if (!accounts_.contains(tenant_id)) return;
  Account& account = accounts_.at(tenant_id);
  const int64_t end_time = account.month_start_time;
  if (created_time >= end_time || account.past_month.is_closed ||
      !TryReserveRead(account.past_month.next_read_time)) {
    return;
  }
  ledger_.GetUsage(
      tenant_id, {RoundDownToMonth(end_time - 1), end_time},
      [this, tenant_id, end_time](const absl::StatusOr<PeriodUsage>& usage) {
        --pending_read_count_;
        const auto entry = accounts_.find(tenant_id);
        if (!usage.ok() || entry == accounts_.end() ||
            entry->second.month_start_time != end_time) {
          return;
        }
        PastMonth& month = entry->second.past_month;
        month.call_count = std::max(month.call_count, usage->expert_calls);
        // The ledger is up, and counts running requests against the cap too.
        month.is_closed =
            usage->is_final || month.call_count >= entry->second.cap;
      });
}

void MonthlySpending::AddRunningRequests(TenantId tenant_id,
                                         int request_delta) {
  running_request_counts_[tenant_id] += request_delta;
  if (running_request_counts_[tenant_id] > 0) return;
  running_request_counts_.erase(tenant_id);
  // A read in progress may precede the settlement.
  const auto entry = accounts_.find(tenant_id);
  if (entry != accounts_.end()) entry->second.last_delivery_time = Clock::now();
}

bool MonthlySpending::TryReserveRead(TimePoint& next_read_time) {
  const TimePoint now = Clock::now();
  if (now < next_read_time || pending_read_count_ == kMaxPendingUsageReads)
    return false;
  next_read_time = now + kUsageReadInterval;
  ++pending_read_count_;
  return true;
}

void MonthlySpending::ReadUsageIfDue(TenantId tenant_id, Account& account) {
  if (!TryReserveRead(account.next_read_time)) return;
  const TimePoint now = Clock::now();
  const int64_t start_time = account.month_start_time;
  ledger_.GetUsage(
      tenant_id, {.start_time = start_time},
      [this, tenant_id, start_time,
       now](const absl::StatusOr<PeriodUsage>& usage) {
        --pending_read_count_;
        const auto entry = accounts_.find(tenant_id);
        if (!usage.ok() || entry == accounts_.end() ||
            entry->second.month_start_time != start_time) {
          return;
        }
        // The usage omits running requests, and the settlements that an outage
        // has delayed. Older deliveries are left to the ledger's own count,
        // because a restore may have lowered the bill.
        Account& current = entry->second;
        const bool is_recent =
            running_request_counts_.contains(tenant_id) ||
            now - std::max(current.last_delivery_time, last_outage_time_) <
                kUsageReadInterval;
        if (!is_recent) current.unconfirmed_call_counts.clear();
        PastMonth& past_month = current.past_month;
        if (now - past_month.last_delivery_time >= kUsageReadInterval)
          past_month.recent_call_count = 0;
        const int64_t lost_call_count = std::max<int64_t>(
            0, current.ledger_call_count - usage->expert_calls);
        current.ledger_call_count = usage->expert_calls;
        SetCallCount(
            current,
            std::max(usage->expert_calls,
                     is_recent ? current.call_count - lost_call_count : 0));
      });
}

void MonthlySpending::SetCallCount(Account& account, int64_t call_count) {
  if (std::exchange(account.call_count, call_count) < account.cap &&
      call_count >= account.cap) {
    account.last_body_id.clear();
    on_cap_reached_();
  }
}

}  // namespace moeserve
