#include "gateway/response_cost.h"

#include <algorithm>
#include <optional>

namespace moeserve {
namespace {

constexpr Duration kTimePerEntry = std::chrono::nanoseconds(100);

int64_t CountLogprobs(std::optional<int> alternative_count) {
  return alternative_count ? 1 + *alternative_count : 0;
}

}  // namespace

void ResponseCost::AddPrompt(const GenerationRequest& request,
                             const ResponseOptions& options,
                             int64_t position_count, int64_t recorded_count) {
  const int64_t entries_per_token =
      1 + CountLogprobs(request.sampling.top_logprob_count);
  const int64_t entries_per_copy =
      std::ssize(request.prompt) *
      ((options.echo ? entries_per_token : 0) +
       (options.return_token_ids ? 1 : 0) +
       CountLogprobs(options.prompt_logprob_count));
  const int copy_count = options.is_chat ? 1 : request.choice_count;
  const int paid_copy_count = request.prompt_logprob_count ? 1 : 0;
  entry_count +=
      position_count * entries_per_token + copy_count * entries_per_copy;
  unpaid_entry_count +=
      std::min(position_count, recorded_count) * entries_per_token +
      (copy_count - paid_copy_count) * entries_per_copy;
}

Duration ResponseCost::EstimateUnpaidTime() const {
  return unpaid_entry_count * kTimePerEntry;
}

}  // namespace moeserve
