#include "gateway/body_budget.h"

#include <fmt/format.h>

#include <algorithm>

namespace moeserve {
namespace {

// For a token of four bytes: its text, and an entry of each kind of logprobs.
constexpr int64_t kTokenTextSize = 4;
constexpr int64_t kCompletionLogprobSize = 17;
constexpr int64_t kChatLogprobSize = 62;
constexpr int64_t kPromptLogprobSize = 61;

constexpr int64_t kMaxUnreservedBodySize = 64 << 10;
// Bodies of up to 4 MiB, by default, may use twice that beyond the budget. So
// one large body never makes them wait.
constexpr int64_t kSmallBodyDivisor = 60;

}  // namespace

int64_t EstimateBodySize(const GenerationRequest& request,
                         const ResponseOptions& options,
                         int64_t position_count) {
  int64_t token_size = kTokenTextSize;
  if (const std::optional<int> count = request.sampling.top_logprob_count) {
    token_size += (*count + 1) *
                  (options.is_chat ? kChatLogprobSize : kCompletionLogprobSize);
  }
  int64_t prompt_token_size = options.echo ? token_size : 0;
  if (options.prompt_logprob_count) {
    prompt_token_size +=
        std::max(1, *options.prompt_logprob_count) * kPromptLogprobSize;
  }
  const int prompt_copy_count = options.is_chat ? 1 : request.choice_count;
  return position_count * token_size +
         prompt_copy_count * std::ssize(request.prompt) * prompt_token_size;
}

int64_t CountCertainPositions(const GenerationRequest& request) {
  const bool may_stop = !request.ignore_eos || request.grammar ||
                        !request.stop_strings.empty() ||
                        !request.stop_tokens.empty();
  return may_stop ? request.choice_count : request.GetMaxPositionCount();
}

bool BodyBudget::Reservation::TryReserve(int64_t byte_count) {
  Release();
  const int64_t max_count = budget_.max_byte_count_;
  const int64_t small_count = max_count / kSmallBodyDivisor;
  if (byte_count <= std::min(small_count, kMaxUnreservedBodySize)) return true;
  byte_count = std::min(byte_count, max_count);  // An estimate may be too high.
  const int64_t capacity =
      max_count + (byte_count <= small_count ? 2 * small_count : 0);
  TenantShares& shares = budget_.shares_;
  if (!shares.CanAcquire(tenant_id_, capacity) ||
      shares.total_amount() + byte_count > capacity) {
    return false;
  }
  byte_count_ = byte_count;
  shares.Acquire(tenant_id_, byte_count);
  return true;
}

std::optional<ApiError> BodyBudget::FindSizeError(int64_t byte_count) const {
  if (byte_count <= max_byte_count_) return std::nullopt;
  return ApiError{
      .http_status = 400,
      .message = fmt::format(
          "a response without stream must be at most {} bytes; this one would "
          "have about {}. Set stream, or reduce n, the logprobs or the prompts",
          max_byte_count_, byte_count),
      .code = "response_too_large",
      .param = "stream"};
}

}  // namespace moeserve
