#ifndef MOESERVE_BENCH_BILLING_CHECK_H_
#define MOESERVE_BENCH_BILLING_CHECK_H_

#include <string>
#include <vector>

#include "bench/request_record.h"
#include "model/billing_rates.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

// Records a violation if `record.usage` breaks the billing formula or disagrees
// with what the client sent and read.
void CheckUsage(BillingRates rates, RequestRecord& record);

// Asks the servers for the usage of accepted requests that ended without one,
// waiting until `deadline` for each to leave the `running` state, and for the
// late settlement of a bill that is not final and lacks its gateway's report.
// Each such bill is printed with its delay, and is a violation unless
// `allows_late_bills`.
absl::Status FetchMissingUsage(const Deployment& deployment,
                               std::vector<RequestRecord>& records,
                               TimePoint deadline, bool allows_late_bills);

// Returns the /v1/usage totals of the tenants 0 to `tenant_count` - 1. Repeats
// failed requests until `deadline`.
absl::StatusOr<std::vector<Usage>> FetchTenantUsage(
    const Deployment& deployment, int tenant_count, TimePoint deadline);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_BILLING_CHECK_H_
