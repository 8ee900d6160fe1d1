#ifndef MOESERVE_MODEL_GENERATION_REQUEST_H_
#define MOESERVE_MODEL_GENERATION_REQUEST_H_

#include <cstdint>
#include <string>
#include <vector>

#include "model/config.h"
#include "model/sampler.h"

namespace moeserve {

// Everything that determines the output of one request.
struct GenerationRequest {
  std::vector<TokenId> prompt;  // Not empty.
  int max_tokens = 0;           // At least 1; fits the context with the prompt.
  SamplingOptions sampling;
  std::vector<std::string> stop_strings;
  bool ignore_eos = false;
};

enum class FinishReason { kNone, kStop, kLength };

// Returns the expert calls that contribute to `output_token_count` tokens after
// a prompt whose first `cached_token_count` tokens came from the prefix cache.
// The last layer's experts run only where a token is sampled.
constexpr int64_t CountExpertCalls(int layer_count, int64_t prompt_token_count,
                                   int64_t cached_token_count,
                                   int64_t output_token_count) {
  if (output_token_count == 0) return 0;
  return kExpertsPerToken *
         ((layer_count - 1) * (prompt_token_count - cached_token_count - 1) +
          layer_count * output_token_count);
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATION_REQUEST_H_
