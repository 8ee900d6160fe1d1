#include "gateway/router.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "base/catch_exceptions.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "gateway/api/field_reader.h"
#include "gateway/http_responses.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

// Of the requests that wait for the check of an unknown key.
constexpr size_t kMaxWaitingByteCount = size_t{64} << 20;
constexpr size_t kWaitingCallOverhead = 4096;

// Returns `text` as a short ASCII string for an error message.
std::string EscapeText(const std::string& text) {
  return absl::CHexEscape(text.substr(0, kMaxQuotedValueSize));
}

std::string QuoteText(const std::string& text) {
  return '"' + EscapeText(text) + '"';
}

std::string GetBearerKey(const HttpRequest& request) {
  constexpr absl::string_view kScheme = "Bearer ";
  const std::string value(request.GetHeader("authorization"));
  if (!absl::StartsWithIgnoreCase(value, kScheme)) return "";
  return std::string(absl::StripAsciiWhitespace(value.substr(kScheme.size())));
}

ApiError MakeKeyError(const std::string& key, const char* description) {
  return {401,
          key.empty()
              ? fmt::format("send the {} as `Authorization: Bearer KEY`",
                            description)
              : fmt::format("the {} is invalid or revoked", description),
          "invalid_api_key"};
}

std::optional<HttpResponse> RejectContentEncoding(const HttpRequest& request) {
  const std::string encoding(request.GetHeader("content-encoding"));
  if (request.body.empty() || encoding.empty() ||
      absl::EqualsIgnoreCase(encoding, "identity")) {
    return std::nullopt;
  }
  return MakeErrorResponse(
      {415,
       "the request body must not be compressed; got Content-Encoding " +
           QuoteText(encoding),
       "unsupported_content_encoding", "Content-Encoding"},
      {{"Accept-Encoding", "identity"}});
}

// An operator may expect a field to narrow a deletion or a listing.
absl::Status RejectUnreadAdminFields(const HttpCall& call) {
  if (call.request.method != "GET" && call.request.method != "DELETE")
    return absl::OkStatus();
  ASSIGN_OR_RETURN(const boost::json::object body, call.ParseOptionalBody());
  return RejectOtherFields(body, {});
}

}  // namespace

void HttpCall::SendError(const ApiError& error) const {
  exchange->SendResponse(MakeErrorResponse(error));
}

absl::Status HttpCall::RejectOtherParameters(
    const std::vector<std::string>& names) const {
  for (const auto& [name, value] : target.parameters) {
    if (std::ranges::count(names, name) > 0) continue;
    return MakeParameterError(
        EscapeText(name),
        names.empty()
            ? "this endpoint takes no query parameter; got " + QuoteText(name)
            : fmt::format("a query parameter must be one of {}; got {}",
                          absl::StrJoin(names, ", "), QuoteText(name)),
        "unsupported_parameter");
  }
  return absl::OkStatus();
}

absl::StatusOr<boost::json::object> HttpCall::ParseOptionalBody() const {
  if (request.body.empty()) return boost::json::object();
  return ParseJsonBody(request.body);
}

absl::StatusOr<std::optional<int64_t>> ParseIntegerParameter(
    const std::string& name, const std::string& text, int64_t minimum,
    int64_t maximum) {
  if (text.empty()) return std::nullopt;
  int64_t value = 0;
  if (absl::SimpleAtoi(text, &value) && value >= minimum && value <= maximum) {
    return value;
  }
  return MakeParameterError(
      name, fmt::format("{} must be an integer in [{}, {}]; got {}", name,
                        minimum, maximum, QuoteText(text)));
}

void Router::AddRoute(std::string method, std::string pattern, Access access,
                      Handler handler) {
  routes_.push_back(
      {std::move(method), std::move(pattern), access, std::move(handler)});
}

void Router::Dispatch(HttpRequest request,
                      std::shared_ptr<HttpExchange> exchange) {
  HttpCall call{.request = std::move(request), .exchange = std::move(exchange)};
  absl::StatusOr<RequestTarget> target = CatchExceptions(
      [&] { return RequestTarget::Parse(call.request.target); });
  if (!target.ok()) return call.SendError(ToApiError(target.status()));
  call.target = *std::move(target);

  std::vector<std::string> allowed_methods;
  for (const Route& route : routes_) {
    auto path_arguments = call.target.Match(route.pattern);
    if (!path_arguments) continue;
    if (route.method != call.request.method) {
      allowed_methods.push_back(route.method);
      continue;
    }
    call.path_arguments = *std::move(path_arguments);
    if (route.access == Access::kTenant && MayHaveNewKey(call))
      return RunRouteWithCurrentKeys(route, std::move(call));
    return RunRoute(route, call);
  }
  if (allowed_methods.empty()) {
    return call.SendError(
        {404,
         "unknown path " +
             QuoteText("/" + absl::StrJoin(call.target.segments, "/")),
         "not_found"});
  }
  const std::string allowed = absl::StrJoin(allowed_methods, ", ");
  call.exchange->SendResponse(
      MakeErrorResponse({405,
                         fmt::format("method must be {}; got {}", allowed,
                                     QuoteText(call.request.method)),
                         "method_not_allowed"},
                        {{"Allow", allowed}}));
}

bool Router::MayHaveNewKey(const HttpCall& call) const {
  const std::string key = GetBearerKey(call.request);
  const auto tenants = ledger_.tenants();
  return tenants && HasApiKeyFormat(key) && !tenants->FindByApiKey(key);
}

void Router::RunRouteWithCurrentKeys(const Route& route, HttpCall call) {
  const size_t byte_count = call.request.body.size() + kWaitingCallOverhead;
  if (waiting_byte_count_ >= kMaxWaitingByteCount) {
    return call.SendError(MakeUnavailableError(
        "overloaded", "too many requests with unknown API keys are waiting"));
  }
  waiting_byte_count_ += byte_count;
  ledger_.WaitForCurrentTenants(
      [this, &route, byte_count,
       call = std::move(call)](const absl::Status& status) mutable {
        waiting_byte_count_ -= byte_count;
        if (!status.ok()) return call.SendError(MakeLedgerUnavailableError());
        // The key may belong to a lost ledger that is yet to be restored.
        if (ledger_.tenants()->tenants().empty()) {
          return call.SendError(MakeUnavailableError(
              MakeLedgerUnavailableError().code, "the ledger has no tenants"));
        }
        RunRoute(route, call);
      });
}

void Router::RunRoute(const Route& route, HttpCall& call) const {
  if (const auto error = Authorize(route.access, call)) {
    return call.SendError(*error);
  }
  if (const auto response = RejectContentEncoding(call.request)) {
    call.exchange->SendResponse(*response);
    return;
  }
  absl::Status status;
  if (route.access == Access::kAdmin) status = RejectUnreadAdminFields(call);
  if (status.ok()) status = route.handler(call);
  if (!status.ok()) call.SendError(ToApiError(status));
}

std::optional<ApiError> Router::Authorize(Access access, HttpCall& call) const {
  if (access == Access::kPublic) return std::nullopt;
  const std::string key = GetBearerKey(call.request);
  if (access == Access::kAdmin) {
    if (AreSecretsEqual(key, admin_key_)) return std::nullopt;
    return MakeKeyError(key, "admin key");
  }
  const std::shared_ptr<const TenantDirectory> tenants = ledger_.tenants();
  if (!tenants) return MakeLedgerUnavailableError();
  if (key.empty()) return MakeKeyError(key, "API key");
  call.key_hash = ComputeSha256(key);
  const Tenant* tenant = tenants->FindByKeyHash(call.key_hash);
  if (auto error = FindAccessError(*tenants, call.key_hash)) {
    if (tenant != nullptr && on_denial_) on_denial_(*tenant);
    return error;
  }
  call.tenant = *tenant;
  return std::nullopt;
}

}  // namespace moeserve
