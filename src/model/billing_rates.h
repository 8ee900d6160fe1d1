#ifndef MOESERVE_MODEL_BILLING_RATES_H_
#define MOESERVE_MODEL_BILLING_RATES_H_

#include <cstdint>

#include "model/config.h"

namespace moeserve {

// The expert calls that one position of a model makes.
struct BillingRates {
  bool operator==(const BillingRates&) const = default;

  // Returns the calls that contribute to `output_token_count` tokens after a
  // prompt whose first `cached_token_count` tokens came from the prefix cache.
  // The prompt's last position belongs to the token that it samples.
  constexpr int64_t CountCalls(int64_t prompt_token_count,
                               int64_t cached_token_count,
                               int64_t output_token_count) const {
    if (output_token_count == 0) return 0;
    return calls_per_prompt_token *
               (prompt_token_count - cached_token_count - 1) +
           calls_per_output_token * output_token_count;
  }

  // A position that costs nothing only delivers the prompt, and is no token.
  constexpr int64_t CountCompletionTokens(int64_t position_count) const {
    return calls_per_output_token > 0 ? position_count : 0;
  }

  int calls_per_prompt_token = 0;
  int calls_per_output_token = 0;
};

// The last layer's experts run only where a token is sampled.
inline BillingRates GetBillingRates(const ModelConfig& config) {
  return {config.experts_per_token * (config.layer_count - 1),
          config.experts_per_token * config.layer_count};
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_BILLING_RATES_H_
