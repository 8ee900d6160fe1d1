#ifndef MOESERVE_MODEL_SAMPLER_H_
#define MOESERVE_MODEL_SAMPLER_H_

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/config.h"

namespace moeserve {

struct SamplingOptions {
  float temperature = 1;  // 0 selects the largest logit.
  float top_p = 1;
  int top_k = 0;  // 0 keeps all tokens.
  uint64_t seed = 0;
  // If set, report the sampled token's logprob and this many alternatives.
  std::optional<int> top_logprob_count;
};

struct TokenLogprob {
  friend bool operator==(const TokenLogprob&, const TokenLogprob&) = default;

  TokenId token = 0;
  float logprob = 0;
};

// Logprobs are those of the raw logits, before temperature and truncation.
struct SampledToken {
  friend bool operator==(const SampledToken&, const SampledToken&) = default;

  TokenId token = 0;
  float logprob = 0;                       // 0 unless requested.
  std::vector<TokenLogprob> top_logprobs;  // Most likely first.
};

// Samples the token at the zero-based `output_position`. A pure function of its
// arguments. Thread-safe.
SampledToken SampleToken(std::span<const float> logits,
                         const SamplingOptions& options, int output_position);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_SAMPLER_H_
