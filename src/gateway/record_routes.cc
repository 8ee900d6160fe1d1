#include "gateway/record_routes.h"

#include <boost/json.hpp>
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
// The size of a ledger worker's queue. One tenant alone gets a quarter of it.
constexpr int kMaxPendingCalls = 1024;
constexpr double kFreeCallMultiple = 1.0 / 3;
constexpr size_t kEstimatedRecordSize = 256;  // As JSON, in bytes.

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

absl::Status HandleList(BodyWorker& worker, Ledger& ledger,
                        const HttpCall& call) {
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
  ledger.ListRequests(
      std::move(query), [&worker, call](absl::StatusOr<RequestPage> page) {
        if (!page.ok())
          return call.SendError(ConvertLedgerError(page.status()));
        const size_t size = page->requests.size() * kEstimatedRecordSize;
        worker.SendResponse(
            call, size, std::bind_front(MakePageResponse, *std::move(page)));
      });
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

void AddRecordRoutes(Router& router, Ledger& ledger, BodyWorker& worker) {
  const auto pending_calls = std::make_shared<TenantShares>(kFreeCallMultiple);
  const auto add_route = [&](const char* method, const char* pattern,
                             auto handler) {
    router.AddRoute(
        method, pattern, Router::Access::kTenant,
        [&ledger, pending_calls, handler](HttpCall& call) {
          const TenantId tenant_id = call.tenant.id;
          if (!pending_calls->CanAcquire(tenant_id, kMaxPendingCalls)) {
            return absl::ResourceExhaustedError(absl::StrCat(
                "the tenant has its share of the gateway's limit of ",
                kMaxPendingCalls, " usage and request queries in progress"));
          }
          // The count falls when the last holder releases the exchange.
          pending_calls->Acquire(tenant_id, 1);
          call.exchange = std::shared_ptr<HttpExchange>(
              call.exchange.get(),
              [exchange = call.exchange, pending_calls, tenant_id](
                  HttpExchange*) { pending_calls->Release(tenant_id, 1); });
          return handler(ledger, call);
        });
  };
  add_route("GET", "/v1/usage", HandleUsage);
  add_route("GET", "/v1/requests",
            std::bind_front(HandleList, std::ref(worker)));
  add_route("GET", "/v1/requests/*", HandleLookup);
  add_route("POST", "/v1/requests/*/cancel", HandleCancel);
}

}  // namespace moeserve
