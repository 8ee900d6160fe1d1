#ifndef MOESERVE_GATEWAY_MONTHLY_SPENDING_H_
#define MOESERVE_GATEWAY_MONTHLY_SPENDING_H_

#include <cstdint>
#include <functional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// A lower bound of each capped tenant's bill for this UTC month: the usage that
// was read from the ledger, plus this gateway's later deliveries. It enforces a
// cap before Tenant::is_cap_reached arrives, and during a ledger outage.
class MonthlySpending {
 public:
  // `ledger` must not call back after this object is destroyed.
  explicit MonthlySpending(Ledger& ledger) : ledger_(ledger) {}

  // `on_cap_reached` runs when a tenant's bound reaches its cap, possibly
  // inside AddCalls().
  void set_on_cap_reached(std::function<void()> on_cap_reached) {
    on_cap_reached_ = std::move(on_cap_reached);
  }

  // Also starts to count for a tenant that has a cap.
  bool IsCapReached(const Tenant& tenant);

  // Returns `tenant` with the cap state that this gateway enforces.
  Tenant ApplyCapState(Tenant tenant) const;

  // Adds billable calls of a request that was created at `created_time`, in
  // Unix seconds. A negative `call_delta` withdraws them.
  void AddCalls(TenantId tenant_id, int64_t created_time, int64_t call_delta);

  // Counts the requests in progress that have added calls. The ledger's usage
  // omits them.
  void AddRunningRequests(TenantId tenant_id, int request_delta);

  // Rises whenever a tenant's bound reaches its cap, unless ClaimCrossing() has
  // already attributed that.
  int64_t crossing_count() const { return crossing_count_; }

  // Requires that the cap is reached. Returns true, once, if this gateway has
  // not seen which delivery crossed it, as when the ledger reported it first.
  bool ClaimCrossing(TenantId tenant_id);

 private:
  struct Account {
    int64_t month_start_time = 0;
    bool is_crossing_attributed = false;
    int64_t cap = 0;
    int64_t call_count = 0;
    TimePoint next_read_time;
    TimePoint last_delivery_time;
  };

  void ReadUsageIfDue(TenantId tenant_id, Account& account);
  void SetCallCount(Account& account, int64_t call_count);

  Ledger& ledger_;
  std::function<void()> on_cap_reached_;
  absl::flat_hash_map<TenantId, Account> accounts_;
  absl::flat_hash_map<TenantId, int> running_request_counts_;  // None is 0.
  int pending_read_count_ = 0;
  int64_t crossing_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_MONTHLY_SPENDING_H_
