#ifndef MOESERVE_GATEWAY_REQUEST_LATENCY_H_
#define MOESERVE_GATEWAY_REQUEST_LATENCY_H_

#include <optional>

#include "base/clock.h"

namespace moeserve {

enum class RequestVerdict { kGood, kLateFirstToken, kLateGaps, kFailed };

// Compares the token times of one request with its orchestrator's limits.
class RequestLatency {
 public:
  // A limit of zero is unknown, and is not applied.
  void SetLimits(Duration first_token_limit, Duration mean_gap_limit) {
    first_token_limit_ = first_token_limit;
    mean_gap_limit_ = mean_gap_limit;
  }

  Duration mean_gap_limit() const { return mean_gap_limit_; }

  // `delay` counts from the arrival or from the previous token.
  void RecordToken(bool is_first, Duration delay);
  // The same for a token that has not arrived. It is no part of the mean gap.
  void RecordWait(bool is_first, Duration delay);

  // Returns nothing for a request without a token that has exceeded no limit.
  std::optional<RequestVerdict> GetVerdict(int prompt_token_count) const;

 private:
  Duration first_token_limit_{};
  Duration mean_gap_limit_{};
  bool has_token_ = false;
  Duration first_token_delay_{};
  Duration max_gap_{};
  Duration gap_sum_{};
  int gap_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_LATENCY_H_
