#include "gateway/record_routes.h"

#include <boost/json.hpp>
#include <functional>

#include "base/status_macros.h"
#include "gateway/ledger_callback.h"
#include "gateway/pending_call_limit.h"
#include "gateway/request_listing.h"

namespace moeserve {
namespace {

namespace json = boost::json;

// The sizes of the ledger's queues.
constexpr int kMaxPendingReports = 1024;
constexpr int kMaxPendingLookups = 16384;

HttpResponse MakeRecordResponse(const RequestRecord& record) {
  return {.body = json::serialize(DescribeRecord(record))};
}

HttpResponse MakeUsageResponse(const PeriodUsage& usage) {
  return {.body = json::serialize(json::object{
              {"object", "usage"},
              {"requests", usage.requests},
              {"prompt_tokens", usage.prompt_tokens},
              {"cached_tokens", usage.cached_tokens},
              {"completion_tokens", usage.completion_tokens},
              {"expert_calls", usage.expert_calls},
              {"adjustment_expert_calls", usage.adjustment_expert_calls},
              {"period_status", usage.GetStatusName()}})};
}

absl::Status HandleUsage(Ledger& ledger, const HttpCall& call) {
  RETURN_IF_ERROR(call.RejectOtherParameters({"start_time", "end_time"}));
  ASSIGN_OR_RETURN(const Period period, ParsePeriod(call.target));
  ledger.GetUsage(call.tenant.id, period,
                  MakeLedgerCallback(call, MakeUsageResponse));
  return absl::OkStatus();
}

absl::Status HandleList(BodyWorker& worker, Ledger& ledger,
                        const HttpCall& call) {
  // No key_id: a rare key scans all of the tenant's unarchived requests.
  RETURN_IF_ERROR(call.RejectOtherParameters(
      {"start_time", "end_time", "after", "limit", "format"}));
  return SendRequestListing(worker, ledger, call.tenant.id, call);
}

absl::Status HandleLookup(Ledger& ledger, const HttpCall& call) {
  ledger.FindRequest({.tenant_id = call.tenant.id,
                      .id = call.path_arguments[0],
                      .include_tokens = false},
                     MakeLedgerCallback(call, MakeRecordResponse));
  return absl::OkStatus();
}

absl::Status HandleCancel(Ledger& ledger, const HttpCall& call) {
  ledger.Cancel(call.tenant.id, call.path_arguments[0],
                MakeLedgerCallback(call, MakeRecordResponse));
  return absl::OkStatus();
}

}  // namespace

void AddRecordRoutes(Router& router, Ledger& ledger, BodyWorker& worker) {
  const PendingCallLimit reports(kMaxPendingReports,
                                 "usage queries and listings");
  const PendingCallLimit lookups(kMaxPendingLookups, "request lookups");
  constexpr auto kAccess = Router::Access::kTenant;
  router.AddRoute(
      "GET", "/v1/usage", kAccess,
      reports.LimitHandler(std::bind_front(HandleUsage, std::ref(ledger))));
  router.AddRoute("GET", "/v1/requests", kAccess,
                  reports.LimitHandler(std::bind_front(
                      HandleList, std::ref(worker), std::ref(ledger))));
  router.AddRoute(
      "GET", "/v1/requests/*", kAccess,
      lookups.LimitHandler(std::bind_front(HandleLookup, std::ref(ledger))));
  // A refused cancel would leave the request running, and its bill rising.
  router.AddRoute("POST", "/v1/requests/*/cancel", kAccess,
                  std::bind_front(HandleCancel, std::ref(ledger)));
}

}  // namespace moeserve
