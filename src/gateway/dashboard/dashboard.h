#ifndef MOESERVE_GATEWAY_DASHBOARD_DASHBOARD_H_
#define MOESERVE_GATEWAY_DASHBOARD_DASHBOARD_H_

#include <map>
#include <string>

#include "net/http/exchange.h"

namespace moeserve {

// Returns the response to a GET of each path of the dashboard, which starts at
// /dashboard. They hold no data and need no key: the page asks for the admin
// key and reads GET /admin/summary with it.
std::map<std::string, HttpResponse> MakeDashboardResponses();

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_DASHBOARD_DASHBOARD_H_
