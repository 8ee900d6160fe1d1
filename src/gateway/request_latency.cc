#include "gateway/request_latency.h"

#include <algorithm>

#include "base/latency_limits.h"

namespace moeserve {

void RequestLatency::RecordToken(bool is_first, Duration delay) {
  has_token_ = true;
  RecordWait(is_first, delay);
  if (is_first) return;
  gap_sum_ += delay;
  ++gap_count_;
}

void RequestLatency::RecordWait(bool is_first, Duration delay) {
  Duration& maximum = is_first ? first_token_delay_ : max_gap_;
  maximum = std::max(maximum, delay);
}

std::optional<RequestVerdict> RequestLatency::GetVerdict(
    int prompt_token_count) const {
  if (first_token_limit_ > Duration::zero() &&
      first_token_delay_ >
          first_token_limit_ + GetLongPromptAllowance(prompt_token_count)) {
    return RequestVerdict::kLateFirstToken;
  }
  if (mean_gap_limit_ > Duration::zero() &&
      (gap_sum_ / std::max(gap_count_, 1) > mean_gap_limit_ ||
       max_gap_ > std::max(kMaxTokenGap, mean_gap_limit_))) {
    return RequestVerdict::kLateGaps;
  }
  if (!has_token_) return std::nullopt;
  return RequestVerdict::kGood;
}

}  // namespace moeserve
