#include "gateway/record_routes.h"

#include <boost/json.hpp>
#include <map>
#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"
#include "gateway/ledger_callback.h"
#include "gateway/request_content.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int64_t kMaxUnixTime = 253402300799;  // The end of the year 9999.
// Keeps one tenant's reads from filling the ledger's queues.
constexpr int kMaxPendingCallsPerTenant = 256;

json::object DescribeRecord(const RequestRecord& record) {
  json::value error;
  if (record.status == RequestStatus::kFailed) {
    error = json::parse(FormatErrorObject(
        MakeUnavailableError(record.error.code, record.error.message)));
  }
  return {{"id", record.id},
          {"object", "request"},
          {"created", record.created_time},
          {"status", GetStatusName(record.status)},
          {"seed", record.seed},
          {"usage", json::parse(FormatUsage(ConvertUsage(record.usage)))},
          {"error", std::move(error)}};
}

HttpResponse MakeRecordResponse(const RequestRecord& record) {
  return {.body = json::serialize(DescribeRecord(record))};
}

HttpResponse MakePageResponse(const RequestPage& page) {
  json::array data;
  for (const RequestRecord& record : page.requests) {
    data.push_back(DescribeRecord(record));
  }
  json::value last_id;
  if (!page.requests.empty()) last_id = page.requests.back().id;
  return {.body = json::serialize(json::object{{"object", "list"},
                                               {"data", std::move(data)},
                                               {"last_id", std::move(last_id)},
                                               {"has_more", page.has_more}})};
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

absl::StatusOr<Period> ParsePeriod(const RequestTarget& target) {
  const auto parse_time = [&target](const std::string& name) {
    return ParseIntegerParameter(name, target.GetParameter(name), 0,
                                 kMaxUnixTime);
  };
  Period period;
  ASSIGN_OR_RETURN(period.start_time, parse_time("start_time"));
  ASSIGN_OR_RETURN(period.end_time, parse_time("end_time"));
  if (period.end_time && period.start_time > period.end_time) {
    return MakeParameterError(
        "start_time",
        absl::StrCat("start_time must be at most end_time = ", *period.end_time,
                     "; got ", *period.start_time));
  }
  return period;
}

absl::Status HandleUsage(Ledger& ledger, const HttpCall& call) {
  RETURN_IF_ERROR(call.RejectOtherParameters({"start_time", "end_time"}));
  ASSIGN_OR_RETURN(const Period period, ParsePeriod(call.target));
  ledger.GetUsage(call.tenant.id, period,
                  MakeLedgerCallback(call, MakeUsageResponse));
  return absl::OkStatus();
}

absl::Status HandleList(Ledger& ledger, const HttpCall& call) {
  RETURN_IF_ERROR(
      call.RejectOtherParameters({"start_time", "end_time", "after", "limit"}));
  RequestListQuery query{.tenant_id = call.tenant.id,
                         .after_id = call.target.GetParameter("after")};
  ASSIGN_OR_RETURN(query.period, ParsePeriod(call.target));
  ASSIGN_OR_RETURN(
      const std::optional<int64_t> limit,
      ParseIntegerParameter("limit", call.target.GetParameter("limit"), 1,
                            RequestListQuery::kMaxLimit));
  query.limit = limit.value_or(query.limit);
  ledger.ListRequests(std::move(query),
                      MakeLedgerCallback(call, MakePageResponse));
  return absl::OkStatus();
}

absl::Status HandleLookup(Ledger& ledger, const HttpCall& call) {
  ledger.FindRequest(
      {.tenant_id = call.tenant.id, .id = call.path_arguments[0]},
      MakeLedgerCallback(call, MakeRecordResponse));
  return absl::OkStatus();
}

absl::Status HandleCancel(Ledger& ledger, const HttpCall& call) {
  ledger.Cancel(call.tenant.id, call.path_arguments[0],
                MakeLedgerCallback(call, MakeRecordResponse));
  return absl::OkStatus();
}

}  // namespace

void AddRecordRoutes(Router& router, Ledger& ledger) {
  const auto pending_counts = std::make_shared<std::map<TenantId, int>>();
  const auto add_route =
      [&](const char* method, const char* pattern,
          absl::Status (*handler)(Ledger&, const HttpCall&)) {
        router.AddRoute(
            method, pattern, Router::Access::kTenant,
            [&ledger, pending_counts, handler](HttpCall& call) {
              int& pending_count = (*pending_counts)[call.tenant.id];
              if (pending_count >= kMaxPendingCallsPerTenant) {
                return absl::ResourceExhaustedError(absl::StrCat(
                    "a tenant may have at most ", kMaxPendingCallsPerTenant,
                    " usage and request queries in progress"));
              }
              // The count falls when the last holder releases the exchange.
              ++pending_count;
              call.exchange = std::shared_ptr<HttpExchange>(
                  call.exchange.get(),
                  [exchange = call.exchange, pending_counts,
                   &pending_count](HttpExchange*) { --pending_count; });
              return handler(ledger, call);
            });
      };
  add_route("GET", "/v1/usage", HandleUsage);
  add_route("GET", "/v1/requests", HandleList);
  add_route("GET", "/v1/requests/*", HandleLookup);
  add_route("POST", "/v1/requests/*/cancel", HandleCancel);
}

}  // namespace moeserve
