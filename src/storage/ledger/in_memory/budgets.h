#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_BUDGETS_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_BUDGETS_H_

#include <map>
#include <span>

#include "storage/ledger/in_memory/request_row.h"
#include "storage/ledger/in_memory/tenant_table.h"

namespace moeserve::in_memory {

// Returns the start of the UTC month of `unix_time`.
int64_t GetMonthStart(int64_t unix_time);

struct Spending {
  int64_t delivered_calls = 0;  // Billed or recorded.
  int64_t committed_calls = 0;  // Also reserved.
  int reservation_count = 0;
};

// A part of one delivery, for the current epoch of `row`.
struct GrantItem {
  RequestRow* row = nullptr;
  int required_token_count = 0;
  int max_token_count = 0;
};

// The monthly caps, as in functions/caps.sql and grant_allocation.sql, without
// allowances. Every figure is derived from the rows.
class Budgets {
 public:
  // The references must outlive the budgets.
  Budgets(TenantTable& tenants, const RequestTable& requests)
      : tenants_(tenants), requests_(requests) {}

  // Gives the owner an empty grant if it has none and its tenant has a cap.
  // Returns its grant.
  Grant OpenGrant(RequestRow& row) const;

  // Releases the part of the owner's grant that it has not used.
  void LowerGrant(RequestRow& row, const GrantRequest& request) const;

  // Raises the open grants of one delivery of one tenant, or none. Returns the
  // denial of those that stay below their `required_token_count`.
  GrantDenial RaiseGrants(std::span<const GrantItem> items);

  // Returns the month that pays for further calls of `row`.
  int64_t GetPostingMonth(const RequestRow& row) const;
  Spending SumSpending(TenantId tenant_id, int64_t month_start) const;
  void UpdateCaps();

 private:
  int64_t GetCap(const RequestRow& row) const {
    return tenants_.GetTenant(row.request.tenant_id).monthly_expert_calls;
  }

  TenantTable& tenants_;
  const RequestTable& requests_;
  // By tenant, the time before which months get no further calls.
  std::map<TenantId, int64_t> closing_times_;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_BUDGETS_H_
