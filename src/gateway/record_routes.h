#ifndef MOESERVE_GATEWAY_RECORD_ROUTES_H_
#define MOESERVE_GATEWAY_RECORD_ROUTES_H_

#include "gateway/body_worker.h"
#include "gateway/router.h"

namespace moeserve {

// Adds a tenant's view of the ledger: /v1/usage, and the listing, lookup and
// cancellation under /v1/requests. The references must outlive `router`.
void AddRecordRoutes(Router& router, Ledger& ledger, BodyWorker& worker);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_RECORD_ROUTES_H_
