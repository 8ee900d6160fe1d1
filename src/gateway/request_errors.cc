#include "gateway/request_errors.h"

#include <fmt/format.h>

#include <utility>

namespace moeserve {
namespace {

constexpr char kInvalidApiKey[] = "invalid_api_key";
constexpr char kRateLimitExceeded[] = "rate_limit_exceeded";
constexpr char kTenantSuspended[] = "tenant_suspended";

ApiError MakeResumeError(const std::string& request_id, int http_status,
                         const char* code, const char* reason) {
  return {http_status,
          fmt::format("request {} cannot be resumed: {}", request_id, reason),
          code};
}

}  // namespace

ApiError ConvertRequestError(const RequestError& error) {
  if (error.code == kInvalidApiKey) return {401, error.message, error.code};
  if (error.code == kTenantSuspended) return {403, error.message, error.code};
  if (error.code == kInsufficientQuota) return {429, error.message, error.code};
  if (error.code == kRateLimitExceeded)
    return {429, error.message, error.code, /*param=*/"", /*retryable=*/true};
  return MakeUnavailableError(error.code, error.message);
}

ApiError MakeUnavailableError(std::string code, std::string message) {
  return {.http_status = 503,
          .message = std::move(message),
          .code = std::move(code),
          .retryable = true};
}

ApiError MakeDisconnectError() {
  return MakeUnavailableError("client_disconnected",
                              "the client disconnected or stopped reading");
}

ApiError MakeSupersededError() {
  ApiError error = MakeUnavailableError(
      "request_superseded",
      "the request was resumed or cancelled on another connection");
  error.may_continue_elsewhere = true;
  return error;
}

bool IsServiceFault(const ApiError& error) {
  return error.http_status >= 500 && error.code != MakeDisconnectError().code &&
         error.code != MakeSupersededError().code;
}

ApiError MakeLedgerUnavailableError() {
  return MakeUnavailableError("ledger_unavailable",
                              "the ledger is unavailable");
}

ApiError MakeParserQueueError() {
  return MakeUnavailableError(
      "overloaded", "too many request bodies are waiting to be parsed");
}

ApiError MakeParserTimeError(const Tenant& tenant) {
  return {.http_status = 429,
          .message =
              fmt::format("tenant {} has reached its limit of CPU time for "
                          "tokenization, listings, logit_bias, stop, cached "
                          "prompt tokens, echoes, rereads and refused requests",
                          tenant.name),
          .code = kRateLimitExceeded,
          .retryable = true};
}

ApiError MakeGrantError(GrantDenial denial, const Tenant& tenant) {
  // `tenant` may be older than the cap that the ledger has applied.
  const std::string cap = tenant.monthly_expert_calls == kUnlimited
                              ? ""
                              : fmt::format(": monthly_expert_calls is {}",
                                            tenant.monthly_expert_calls);
  if (denial == GrantDenial::kCapReached) {
    return ConvertRequestError(
        {kInsufficientQuota,
         fmt::format("tenant {} has reached its cap for this UTC month{}",
                     tenant.name, cap)});
  }
  return {.http_status = 429,
          .message = fmt::format("other requests of tenant {} have reserved "
                                 "the rest of its cap for this UTC month{}",
                                 tenant.name, cap),
          .code = kRateLimitExceeded,
          .retryable = true};
}

ApiError ConvertLedgerError(const absl::Status& status) {
  if (absl::IsAborted(status)) return MakeSupersededError();
  const std::string message(status.message());
  if (absl::IsUnauthenticated(status))
    return ConvertRequestError({kInvalidApiKey, message});
  if (absl::IsPermissionDenied(status))
    return ConvertRequestError({kTenantSuspended, message});
  if (!absl::IsUnavailable(status)) return ToApiError(status);
  return MakeLedgerUnavailableError();
}

ApiError MakePastEndError(int start_position, int token_count) {
  return ToApiError(MakeParameterError(
      "starting_after", fmt::format("starting_after must be at most {}; got {}",
                                    token_count - 1, start_position - 1)));
}

ApiError MakeExpiredError(const std::string& request_id) {
  return MakeResumeError(request_id, 410, "resume_window_expired",
                         "its resume window has passed");
}

std::optional<ApiError> FindResumeError(const RequestRecord& record,
                                        uint64_t model_fingerprint) {
  if (record.status == RequestStatus::kCancelled ||
      (record.is_cancel_requested &&
       record.status != RequestStatus::kCompleted)) {
    return MakeResumeError(record.id, 409, kRequestCancelled,
                           "it was cancelled");
  }
  if (!record.has_content) return MakeExpiredError(record.id);
  if (record.model_fingerprint != model_fingerprint) {
    return MakeResumeError(record.id, 409, "model_changed",
                           "it ran on another model");
  }
  return std::nullopt;
}

std::optional<ApiError> FindAccessError(const TenantDirectory& tenants,
                                        const std::string& key_hash) {
  const Tenant* tenant = tenants.FindByKeyHash(key_hash);
  if (tenant == nullptr) {
    return ConvertRequestError(
        {kInvalidApiKey, "the API key is invalid or revoked"});
  }
  if (!tenant->is_suspended) return std::nullopt;
  return ConvertRequestError(
      {kTenantSuspended, "tenant " + tenant->name + " is suspended"});
}

std::optional<ApiError> FindGenerationAccessError(
    const TenantDirectory& tenants, const std::string& key_hash) {
  if (auto error = FindAccessError(tenants, key_hash)) return error;
  const Tenant& tenant = *tenants.FindByKeyHash(key_hash);
  if (!tenant.is_cap_reached) return std::nullopt;
  return MakeGrantError(GrantDenial::kCapReached, tenant);
}

}  // namespace moeserve
