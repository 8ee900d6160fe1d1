#include "storage/ledger/in_memory/budgets.h"

#include <algorithm>
#include <chrono>

namespace moeserve::in_memory {
namespace {

// A grant gets the free calls, divided by this plus the number of reservations.
constexpr int kMinShareCount = 8;
constexpr int kMaxShareCount = kMinShareCount + 64;

int64_t GetCurrentMonthStart() { return GetMonthStart(GetUnixTime()); }

}  // namespace

int64_t GetMonthStart(int64_t unix_time) {
  namespace chrono = std::chrono;
  const chrono::year_month_day date(chrono::floor<chrono::days>(
      chrono::sys_seconds(chrono::seconds(unix_time))));
  return chrono::sys_seconds(chrono::sys_days(date.year() / date.month() / 1))
      .time_since_epoch()
      .count();
}

Grant Budgets::OpenGrant(RequestRow& row) const {
  if (GetCap(row) == kUnlimited) return {};
  return {row.grants.try_emplace(row.epoch, GrantRow{row.claim_id})
              .first->second.token_count};
}

void Budgets::LowerGrant(RequestRow& row, const GrantRequest& request) const {
  int token_count =
      std::max(request.sent_token_count, row.CountRecordedTokens());
  // The request's other owners have already reserved their positions.
  for (const auto& [epoch, other] : row.grants) {
    if (epoch == row.epoch || !other.cap || other.cap > GetCap(row)) continue;
    token_count = std::max(
        token_count, std::min(other.token_count, request.max_token_count));
  }
  GrantRow& grant = row.grants.at(row.epoch);
  grant.token_count = token_count;
  grant.cap = GetCap(row);
}

GrantDenial Budgets::RaiseGrants(std::span<const GrantItem> items) {
  const TenantId tenant_id = items.front().row->request.tenant_id;
  const int64_t cap = GetCap(*items.front().row);
  const int64_t month_start = GetCurrentMonthStart();
  const Spending spending = SumSpending(tenant_id, month_start);
  const auto get_denial = [&] {
    return SumSpending(tenant_id, month_start).delivered_calls >= cap
               ? GrantDenial::kCapReached
               : GrantDenial::kCapReserved;
  };
  int64_t free_calls = cap - spending.committed_calls;
  if (free_calls <= 0) {
    // A past month's request would otherwise wait for its own calls.
    for (const GrantItem& item : items) {
      if (item.row->request.created_time < month_start)
        closing_times_[tenant_id] = month_start;
    }
    return get_denial();
  }
  int share_count = kMinShareCount + spending.reservation_count;
  for (const auto& [row, required_count, max_count] : items) {
    GrantRow& grant = row->grants.at(row->epoch);
    const int64_t old_calls = row->CountCalls(grant.token_count);
    const int64_t share = std::max<int64_t>(free_calls, 0) /
                          std::min(share_count, kMaxShareCount);
    share_count += grant.token_count == 0;
    grant.token_count = std::max(grant.token_count, required_count);
    while (grant.token_count < max_count &&
           row->CountCalls(grant.token_count + 1) <= old_calls + share) {
      ++grant.token_count;
    }
    grant.cap = cap;
    free_calls -= row->CountCalls(grant.token_count) - old_calls;
    // The current month has reserved them too, and pays if theirs cannot.
    const int64_t row_month = GetMonthStart(row->request.created_time);
    if (row_month < month_start &&
        SumSpending(tenant_id, row_month).committed_calls > cap) {
      closing_times_[tenant_id] = month_start;
    }
  }
  return get_denial();
}

int64_t Budgets::GetPostingMonth(const RequestRow& row) const {
  const auto closing_time = closing_times_.find(row.request.tenant_id);
  return closing_time != closing_times_.end() &&
                 row.request.created_time < closing_time->second
             ? GetCurrentMonthStart()
             : GetMonthStart(row.request.created_time);
}

Spending Budgets::SumSpending(TenantId tenant_id, int64_t month_start) const {
  Spending spending;
  for (const RequestRow& row : requests_) {
    if (row.request.tenant_id != tenant_id) continue;
    if (const auto posted = row.posted_calls.find(month_start);
        posted != row.posted_calls.end()) {
      spending.delivered_calls += posted->second;
      spending.committed_calls += posted->second;
    }
    if (row.grants.empty() || row.status == RequestStatus::kCompleted) continue;
    int granted_count = row.CountRecordedTokens();
    for (const auto& [epoch, grant] : row.grants)
      granted_count = std::max(granted_count, grant.token_count);
    const int64_t billed_calls =
        row.CountCalls(row.billed_token_count.value_or(0));
    const int64_t reserved_calls = row.CountCalls(granted_count) - billed_calls;
    const bool is_in_month = GetPostingMonth(row) == month_start;
    if (is_in_month) {
      spending.delivered_calls +=
          row.CountCalls(row.CountRecordedTokens()) - billed_calls;
    }
    if (is_in_month || month_start == GetCurrentMonthStart())
      spending.committed_calls += reserved_calls;
    spending.reservation_count += reserved_calls > 0;
  }
  return spending;
}

void Budgets::UpdateCaps() {
  const int64_t month_start = GetCurrentMonthStart();
  const auto directory = tenants_.directory();
  for (const Tenant& tenant : directory->tenants()) {
    const auto is_cap_reached = [&](int64_t start_time) {
      return tenant.monthly_expert_calls != kUnlimited &&
             SumSpending(tenant.id, start_time).delivered_calls >=
                 tenant.monthly_expert_calls;
    };
    if (is_cap_reached(GetMonthStart(month_start - 1)))
      closing_times_[tenant.id] = month_start;
    tenants_.SetCapReached(tenant.id, is_cap_reached(month_start));
  }
}

}  // namespace moeserve::in_memory
