#ifndef MOESERVE_GATEWAY_MONTHLY_SPENDING_H_
#define MOESERVE_GATEWAY_MONTHLY_SPENDING_H_

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// A lower bound of each capped tenant's bill for this UTC month: the usage that
// was read from the ledger, plus this gateway's later deliveries. It enforces a
// cap before Tenant::is_cap_reached arrives, and during a ledger outage.
class MonthlySpending {
 public:
  // The most streams of a gateway, so that all requests of an outage fit.
  static constexpr int kMaxUnconfirmedRequestCount = 65536;

  // `ledger` must not call back after this object is destroyed.
  explicit MonthlySpending(Ledger& ledger) : ledger_(ledger) {}

  // `on_cap_reached` runs when a tenant's bound reaches its cap or
  // ShouldStopInOutage() becomes true, possibly inside AddCalls().
  void set_on_cap_reached(std::function<void()> on_cap_reached) {
    on_cap_reached_ = std::move(on_cap_reached);
  }

  // Also starts to count for a tenant that has a cap.
  bool IsCapReached(const Tenant& tenant);

  // Reads the usage of tenants that only this gateway holds at their cap, as
  // after a restore. Call it periodically.
  void RefreshReachedCaps();

  // Returns `tenant` with the cap state that this gateway enforces.
  Tenant ApplyCapState(Tenant tenant) const;

  // Adds billable calls of a request that was created at `created_time`, in
  // Unix seconds. A negative `call_delta` withdraws them.
  void AddCalls(TenantId tenant_id, int64_t created_time, int64_t call_delta);

  // Reads the previous month's usage if `created_time` precedes this month.
  void ReadPastUsageIfDue(TenantId tenant_id, int64_t created_time);

  // Returns true if the ledger is unavailable, and the calls of past months'
  // requests may have reached the cap that applies to a request of
  // `created_time`. It is an estimate, so the error must be retryable.
  bool ShouldStopInOutage(TenantId tenant_id, int64_t created_time) const;

  // Counts the requests in progress that have added calls. The ledger's usage
  // omits them.
  void AddRunningRequests(TenantId tenant_id, int request_delta);

  // The calls that the bound has of a request whose settlement was not
  // confirmed. They are forgotten when the ledger's usage replaces the bound,
  // or after kMaxUnconfirmedRequestCount later requests.
  void SetUnconfirmedCalls(TenantId tenant_id, const std::string& request_id,
                           int64_t call_count);
  int64_t GetUnconfirmedCalls(TenantId tenant_id,
                              const std::string& request_id) const;

  // Returns the tenant's bound, or 0 if it is not counted.
  int64_t GetCallCount(TenantId tenant_id) const;

  // Call it after a checkpoint of the non-streamed response `request_id`.
  // `previous_call_count` is GetCallCount() before that checkpoint.
  void RecordBodyCheckpoint(TenantId tenant_id, std::string_view request_id,
                            int64_t previous_call_count);

  // Call it when the cap is reached. Returns true if `request_id` is the last
  // body that added calls below the cap, and did so recently. That is exact if
  // the bound has reached the cap, and an estimate if only the ledger has.
  bool MayHaveCrossedCap(TenantId tenant_id, std::string_view request_id) const;

 private:
  // Only ShouldStopInOutage() depends on it.
  struct PastMonth {
    int64_t call_count = 0;  // Its usage, plus this gateway's deliveries.
    // Those deliveries, until the usage of this month can contain them.
    int64_t recent_call_count = 0;
    bool is_closed = false;  // Final or capped, so this month gets its calls.
    TimePoint last_delivery_time;
    TimePoint next_read_time;
    TimePoint next_stop_time;
  };

  struct Account {
    int64_t month_start_time = 0;
    PastMonth past_month;
    int64_t cap = 0;
    int64_t ledger_call_count = 0;  // At the last read.
    int64_t call_count = 0;
    TimePoint next_read_time;
    TimePoint last_delivery_time;
    // Empty once anything else has reached the cap, or the cap has changed.
    std::string last_body_id;
    TimePoint last_body_time;
    absl::flat_hash_map<std::string, int64_t> unconfirmed_call_counts;
  };

  // If it returns true, the read must decrement `pending_read_count_`.
  bool TryReserveRead(TimePoint& next_read_time);
  void ReadUsageIfDue(TenantId tenant_id, Account& account);
  void SetCallCount(Account& account, int64_t call_count);

  Ledger& ledger_;
  std::function<void()> on_cap_reached_;
  absl::flat_hash_map<TenantId, Account> accounts_;
  absl::flat_hash_map<TenantId, int> running_request_counts_;  // None is 0.
  // Keys that were added to `unconfirmed_call_counts`, oldest first.
  std::deque<std::pair<TenantId, std::string>> unconfirmed_requests_;
  TimePoint last_outage_time_;  // When the ledger was last seen unavailable.
  int pending_read_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_MONTHLY_SPENDING_H_
