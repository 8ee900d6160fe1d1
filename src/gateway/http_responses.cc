#include "gateway/http_responses.h"

#include <algorithm>
#include <random>
#include <utility>

#include "base/crypto.h"

namespace moeserve {
namespace {

constexpr char kRetryDelayHeader[] = "retry-after-ms";
constexpr Duration kMaxQuotaJitter = std::chrono::milliseconds(250);
constexpr Duration kMaxOverloadJitter = std::chrono::milliseconds(3500);

Duration DrawJitter(Duration maximum) {
  thread_local std::minstd_rand generator(GenerateRandomUint64());
  return Duration(std::uniform_int_distribution<Duration::rep>(
      1, maximum.count())(generator));
}

}  // namespace

HttpResponse MakeErrorResponse(const ApiError& error, HttpHeaders headers,
                               Duration min_retry_delay) {
  if (error.retryable) {
    using std::chrono::ceil;
    const Duration delay = std::min(
        kMaxRetryDelay, min_retry_delay + DrawJitter(error.http_status == 429
                                                         ? kMaxQuotaJitter
                                                         : kMaxOverloadJitter));
    headers.emplace_back(
        "Retry-After",
        std::to_string(ceil<std::chrono::seconds>(delay).count()));
    headers.emplace_back(
        kRetryDelayHeader,
        std::to_string(ceil<std::chrono::milliseconds>(delay).count()));
  }
  // Without this header, SDKs repeat a request after every 409 and 5xx.
  if (!error.retryable || error.may_continue_elsewhere) {
    headers.emplace_back("x-should-retry", "false");
  }
  if (error.http_status == 401)
    headers.emplace_back("WWW-Authenticate", "Bearer");
  return {.status = error.http_status,
          .headers = std::move(headers),
          .body = FormatErrorBody(error)};
}

std::optional<Duration> FindRetryDelay(const HttpResponse& response) {
  for (const auto& [name, value] : response.headers) {
    if (name == kRetryDelayHeader)
      return std::chrono::milliseconds(std::stoll(value));
  }
  return std::nullopt;
}

HttpResponse MakeJsonResponse(absl::StatusOr<std::string> body) {
  if (!body.ok()) return MakeErrorResponse(ToApiError(body.status()));
  return {.body = *std::move(body)};
}

}  // namespace moeserve
