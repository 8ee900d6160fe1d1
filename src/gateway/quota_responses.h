#ifndef MOESERVE_GATEWAY_QUOTA_RESPONSES_H_
#define MOESERVE_GATEWAY_QUOTA_RESPONSES_H_

#include "gateway/api/error.h"
#include "gateway/quota/quota_tracker.h"
#include "net/http/exchange.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

QuotaLimits GetQuotaLimits(const Tenant& tenant);

// Returns the x-ratelimit-* headers of the tenant's finite limits.
HttpHeaders MakeQuotaHeaders(const Tenant& tenant, const QuotaState& state,
                             int calls_per_token);

// Returns the 429 response for `state.excess`.
HttpResponse MakeQuotaRefusal(const Tenant& tenant, const QuotaState& state,
                              int calls_per_token);

// Returns the error of that response.
ApiError MakeQuotaError(const Tenant& tenant, const QuotaState& state);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_RESPONSES_H_
