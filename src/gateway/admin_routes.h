#ifndef MOESERVE_GATEWAY_ADMIN_ROUTES_H_
#define MOESERVE_GATEWAY_ADMIN_ROUTES_H_

#include "gateway/body_worker.h"
#include "gateway/router.h"

namespace moeserve {

// Adds the routes under /admin/tenants. The other arguments must outlive
// `router`.
void AddTenantAdminRoutes(Router& router, Ledger& ledger, BodyWorker& worker);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_ADMIN_ROUTES_H_
