#ifndef MOESERVE_BASE_LATENCY_LIMITS_H_
#define MOESERVE_BASE_LATENCY_LIMITS_H_

#include <algorithm>

#include "base/clock.h"

namespace moeserve {

// The limit on any single gap between two tokens of a stream.
inline constexpr Duration kMaxTokenGap = std::chrono::milliseconds(500);

// Returns what a prompt adds to --first-token-limit: 1 ms per token past 1,000.
constexpr Duration GetLongPromptAllowance(int prompt_token_count) {
  return std::chrono::milliseconds(std::max(0, prompt_token_count - 1000));
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_LATENCY_LIMITS_H_
