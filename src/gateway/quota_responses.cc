#include "gateway/quota_responses.h"

#include <fmt/format.h>

#include <string>

#include "gateway/http_responses.h"
#include "model/config.h"

namespace moeserve {
namespace {

// The end of another stream cannot be predicted.
constexpr Duration kStreamRetryDelay = std::chrono::milliseconds(750);

}  // namespace

QuotaLimits GetQuotaLimits(const Tenant& tenant) {
  QuotaLimits limits;
  if (tenant.max_streams != kUnlimited) limits.max_streams = tenant.max_streams;
  if (tenant.expert_calls_per_second != kUnlimited) {
    limits.expert_calls_per_second = tenant.expert_calls_per_second;
  }
  return limits;
}

HttpHeaders MakeQuotaHeaders(const Tenant& tenant, const QuotaState& state,
                             int calls_per_token) {
  HttpHeaders headers;
  const auto add_headers = [&headers](const std::string& unit, int64_t limit,
                                      int64_t remaining) {
    headers.emplace_back("x-ratelimit-limit-" + unit, std::to_string(limit));
    headers.emplace_back("x-ratelimit-remaining-" + unit,
                         std::to_string(remaining));
  };
  if (tenant.max_streams != kUnlimited) {
    add_headers("requests", tenant.max_streams, state.remaining_streams);
  }
  if (tenant.expert_calls_per_second != kUnlimited) {
    add_headers("expert-calls", tenant.expert_calls_per_second,
                state.remaining_expert_calls);
    add_headers("tokens", tenant.expert_calls_per_second / calls_per_token,
                state.remaining_expert_calls / calls_per_token);
  }
  return headers;
}

ApiError MakeQuotaError(const Tenant& tenant, const QuotaState& state) {
  const bool is_stream_excess = state.excess == QuotaState::Excess::kStreams;
  return {.http_status = 429,
          .message = fmt::format(
              "tenant {} has reached its quota: {} is {}", tenant.name,
              is_stream_excess ? "max_streams" : "expert_calls_per_second",
              is_stream_excess ? tenant.max_streams
                               : tenant.expert_calls_per_second),
          .code = "rate_limit_exceeded",
          .retryable = true};
}

HttpResponse MakeQuotaRefusal(const Tenant& tenant, const QuotaState& state,
                              int calls_per_token) {
  return MakeErrorResponse(MakeQuotaError(tenant, state),
                           MakeQuotaHeaders(tenant, state, calls_per_token),
                           state.excess == QuotaState::Excess::kStreams
                               ? kStreamRetryDelay
                               : state.refill_delay);
}

}  // namespace moeserve
