#ifndef MOESERVE_GATEWAY_API_ERROR_H_
#define MOESERVE_GATEWAY_API_ERROR_H_

#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/parameter_error.h"

namespace moeserve {

// Messages quote at most this many bytes of a value that a client sent.
inline constexpr size_t kMaxQuotedValueSize = 80;

// The one error code that is also its own `type`, as at OpenAI.
inline constexpr char kInsufficientQuota[] = "insufficient_quota";

// An error as clients see it. OpenAI's `type` follows from `http_status`.
struct ApiError {
  int http_status = 500;
  std::string message;
  std::string code;   // Such as "rate_limit_exceeded"; null if empty.
  std::string param;  // Null if empty.
  bool retryable = false;
  // Another connection may complete the request, so repeating it without an
  // idempotency key could be billed twice.
  bool may_continue_elsewhere = false;
};

// Returns the status of ToApiError() with HTTP status 404.
absl::Status MakeModelNotFoundError(std::string_view requested_name,
                                    std::string_view served_name);

// Maps InvalidArgument and OutOfRange to 400, Unauthenticated to 401,
// PermissionDenied to 403, NotFound to 404, AlreadyExists and
// FailedPrecondition to 409, ResourceExhausted to 429, Unavailable, Aborted and
// DeadlineExceeded to 503, and the rest to 500. 429 and 5xx are retryable.
ApiError ToApiError(const absl::Status& status);

// Returns {"message", "type", "param", "code", "retryable"} as JSON.
std::string FormatErrorObject(const ApiError& error);

// Returns {"error": FormatErrorObject(error)}, the body of an HTTP error.
std::string FormatErrorBody(const ApiError& error);

// Appends the server-sent event that ends a stream with `error`.
void AppendErrorEvent(const ApiError& error, std::string& output);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_ERROR_H_
