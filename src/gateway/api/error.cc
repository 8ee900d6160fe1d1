#include "gateway/api/error.h"

#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/text/utf8_decoder.h"

namespace moeserve {
namespace {

int GetHttpStatus(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kOutOfRange:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kAlreadyExists:
    case absl::StatusCode::kFailedPrecondition:
      return 409;
    case absl::StatusCode::kResourceExhausted:
      return 429;
    case absl::StatusCode::kUnavailable:
    case absl::StatusCode::kAborted:
    case absl::StatusCode::kDeadlineExceeded:
      return 503;
    default:
      return 500;
  }
}

const char* GetErrorType(const ApiError& error) {
  if (error.code == kInsufficientQuota) return kInsufficientQuota;
  const int http_status = error.http_status;
  if (http_status == 401) return "authentication_error";
  if (http_status == 403) return "permission_error";
  if (http_status == 429) return "rate_limit_error";
  return http_status < 500 ? "invalid_request_error" : "server_error";
}

// Errors may quote a truncated value, or raw bytes of a URL or header.
boost::json::value ToStringOrNull(std::string_view text) {
  if (text.empty()) return nullptr;
  return boost::json::string(ReplaceInvalidUtf8(text));
}

}  // namespace

absl::Status MakeModelNotFoundError(std::string_view requested_name,
                                    std::string_view served_name) {
  return AttachErrorDetails(
      absl::NotFoundError(fmt::format(
          R"(model "{}" does not exist; the served model is "{}")",
          requested_name.substr(0, kMaxQuotedValueSize), served_name)),
      "model", "model_not_found");
}

ApiError ToApiError(const absl::Status& status) {
  const int http_status = GetHttpStatus(status.code());
  return {.http_status = http_status,
          .message = std::string(status.message()),
          .code = GetErrorCode(status),
          .param = GetErrorParameter(status),
          .retryable = http_status == 429 || http_status >= 500};
}

std::string FormatErrorObject(const ApiError& error) {
  return boost::json::serialize(
      boost::json::object{{"message", ReplaceInvalidUtf8(error.message)},
                          {"type", GetErrorType(error)},
                          {"param", ToStringOrNull(error.param)},
                          {"code", ToStringOrNull(error.code)},
                          {"retryable", error.retryable}});
}

std::string FormatErrorBody(const ApiError& error) {
  return R"({"error":)" + FormatErrorObject(error) + "}";
}

void AppendErrorEvent(const ApiError& error, std::string& output) {
  output += "data: " + FormatErrorBody(error) + "\n\n";
}

}  // namespace moeserve
