#ifndef MOESERVE_GATEWAY_HTTP_RESPONSES_H_
#define MOESERVE_GATEWAY_HTTP_RESPONSES_H_

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "gateway/api/error.h"
#include "net/http/exchange.h"

namespace moeserve {

// SDKs ignore longer hints.
inline constexpr Duration kMaxRetryDelay = std::chrono::seconds(60);

// A retryable error gets a retry hint: `min_retry_delay` plus a random part, so
// that clients that were refused together do not return together.
HttpResponse MakeErrorResponse(
    const ApiError& error, HttpHeaders headers = {},
    Duration min_retry_delay = std::chrono::milliseconds(500));

// Returns 200 with the JSON in `body`, or the response to its error.
HttpResponse MakeJsonResponse(absl::StatusOr<std::string> body);

// Returns the retry hint that MakeErrorResponse() has set, if any.
std::optional<Duration> FindRetryDelay(const HttpResponse& response);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_HTTP_RESPONSES_H_
