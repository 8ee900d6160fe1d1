#ifndef MOESERVE_BASE_LATENCY_LIMITS_H_
#define MOESERVE_BASE_LATENCY_LIMITS_H_

#include <algorithm>

#include "base/clock.h"

namespace moeserve {

// The limit on any single gap between two tokens of a stream.
inline constexpr Duration kMaxTokenGap = std::chrono::milliseconds(500);

// The prompt tokens that --first-token-limit covers.
inline constexpr int kPromptTokensWithinLimit = 1000;

// Returns what a prompt adds to --first-token-limit: 1 ms per further token.
constexpr Duration GetLongPromptAllowance(int prompt_token_count) {
  return std::chrono::milliseconds(
      std::max(0, prompt_token_count - kPromptTokensWithinLimit));
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_LATENCY_LIMITS_H_
