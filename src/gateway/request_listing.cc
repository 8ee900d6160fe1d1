#include "gateway/request_listing.h"

#include <boost/json.hpp>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/json/report.h"
#include "base/status_macros.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/shared_fields.h"
#include "gateway/request_content.h"
#include "gateway/request_errors.h"

namespace moeserve {

namespace json = boost::json;

namespace {

constexpr int64_t kMaxUnixTime = 253402300799;  // The end of the year 9999.
constexpr size_t kEstimatedRecordSize = 256;    // As JSON, in bytes.

HttpResponse MakeJsonPage(const RequestPage& page) {
  json::array data;
  for (const RequestRecord& record : page.requests) {
    json::object item = DescribeRecord(record);
    item["key_id"] = nullptr;
    if (!record.key_id.empty()) item["key_id"] = record.key_id;
    data.push_back(std::move(item));
  }
  json::object body{{"object", "list"},
                    {"data", std::move(data)},
                    {"last_id", nullptr},
                    {"has_more", page.has_more}};
  if (!page.requests.empty()) body["last_id"] = page.requests.back().id;
  if (page.deleted_before) {
    body["deleted_before"] = *page.deleted_before;
    body["warning"] = page.FormatRetentionWarning();
  }
  return {.body = json::serialize(body)};
}

HttpResponse MakeCsvPage(const RequestPage& page) {
  HttpResponse response{.content_type = "text/csv; charset=utf-8"};
  response.body = FormatCsvHeader(BuildRequestRow({}));
  for (const RequestRecord& record : page.requests)
    response.body += FormatCsvRow(BuildRequestRow(record));
  response.headers.emplace_back("x-has-more", page.has_more ? "true" : "false");
  if (page.deleted_before)
    response.headers.emplace_back("x-warning", page.FormatRetentionWarning());
  return response;
}

}  // namespace

json::object DescribeRecord(const RequestRecord& record) {
  json::value error;
  if (record.status == RequestStatus::kFailed)
    error = json::parse(FormatErrorObject(ConvertRequestError(record.error)));
  return {{"id", record.id},
          {"object", "request"},
          {"created", record.created_time},
          {"status", GetStatusName(record.status)},
          {"seed", record.seed},
          {"usage", json::parse(FormatUsage(ConvertUsage(record.usage)))},
          {"usage_is_final", record.is_usage_final},
          {"error", std::move(error)}};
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

absl::Status SendRequestListing(BodyWorker& worker, Ledger& ledger,
                                TenantId tenant_id, const HttpCall& call) {
  RequestListQuery query{.tenant_id = tenant_id,
                         .after_id = call.target.GetParameter("after"),
                         .key_id = call.target.GetParameter("key_id")};
  ASSIGN_OR_RETURN(query.period, ParsePeriod(call.target));
  ASSIGN_OR_RETURN(
      const std::optional<int64_t> limit,
      ParseIntegerParameter("limit", call.target.GetParameter("limit"), 1,
                            RequestListQuery::kMaxLimit));
  query.limit = limit.value_or(query.limit);
  const std::string format =
      absl::AsciiStrToLower(call.target.GetParameter("format"));
  if (!format.empty() && format != "json" && format != "csv")
    return MakeValueError("format", "json or csv", json::string(format));
  const auto make_page = format == "csv" ? MakeCsvPage : MakeJsonPage;
  ledger.ListRequests(std::move(query), [&worker, call, make_page](
                                            absl::StatusOr<RequestPage> page) {
    if (!page.ok()) return call.SendError(ConvertLedgerError(page.status()));
    const size_t size = page->requests.size() * kEstimatedRecordSize;
    worker.SendResponse(call, size,
                        std::bind_front(make_page, *std::move(page)));
  });
  return absl::OkStatus();
}

}  // namespace moeserve
