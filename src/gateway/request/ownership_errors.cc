#include "gateway/request/ownership_errors.h"

#include "gateway/request_errors.h"

namespace moeserve {

// A retry would be billed as a second request, and SDKs that ignore
// x-should-retry repeat 408, 409, 429 and 5xx.
ApiError MakeSupersededPostError() {
  ApiError error = MakeSupersededError();
  error.http_status = 423;
  return error;
}

ApiError MakeUnfollowableError() {
  return MakeUnavailableError(
      MakeSupersededError().code,
      "another connection took the request over, and has not completed it");
}

ApiError MakeReplayQuotaError() {
  return {.http_status = 429,
          .message =
              "generating the request's logprobs again would exceed "
              "max_streams or expert_calls_per_second",
          .code = "rate_limit_exceeded",
          .retryable = true};
}

ApiError MakeRemovedRequestError() {
  return MakeUnavailableError(
      MakeLedgerUnavailableError().code,
      "the ledger no longer has the request, as after a restore");
}

ApiError MakeCancelledError(const std::string& request_id) {
  return FindResumeError(
             {.id = request_id, .status = RequestStatus::kCancelled},
             /*model_fingerprint=*/0)
      .value_or(ApiError());
}

ApiError MakeReusedKeyError(const std::string& request_id) {
  return {.http_status = 409,
          .message =
              "Idempotency-Key was already used with another request body, by "
              "request " +
              request_id,
          .code = "idempotency_key_reused",
          .param = "Idempotency-Key"};
}

}  // namespace moeserve
