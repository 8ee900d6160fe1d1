#ifndef MOESERVE_MODEL_SAMPLER_H_
#define MOESERVE_MODEL_SAMPLER_H_

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "model/config.h"

namespace moeserve {

inline constexpr float kMaxPenalty = 2;
inline constexpr float kMaxLogitBias = 100;

// Changes to the logits before a token is drawn; see docs/model.md.
struct LogitAdjustments {
  bool empty() const {
    return frequency_penalty == 0 && presence_penalty == 0 && biases.empty();
  }

  float frequency_penalty = 0;
  float presence_penalty = 0;
  // Sorted by distinct ids. Those outside the vocabulary are ignored.
  std::vector<std::pair<TokenId, float>> biases;
};

// The options that an orchestrator of 0.7.0 lacks; see docs/model.md.
struct ExtendedSamplingOptions {
  friend bool operator==(const ExtendedSamplingOptions&,
                         const ExtendedSamplingOptions&) = default;

  float min_p = 0;
  float repetition_penalty = 1;
  std::vector<TokenId> prompt;  // Empty unless there is such a penalty.
  // Without a grammar's mask, no token among the first `min_token_count` is one
  // of `end_tokens`.
  int min_token_count = 0;
  std::vector<TokenId> end_tokens;
};

// A token that was drawn without a mask.
struct FirstDraw {
  TokenId token = 0;
  std::span<const float> logits;  // After the adjustments.
};

struct AllowedTokens {
  // A bit for each token, set if it is allowed. Empty if all are.
  std::span<const uint64_t> mask;
  // If set, a token is first drawn from all tokens, whatever `mask` allows.
  // This returns an empty span to keep it, or the mask of a second draw.
  std::function<std::span<const uint64_t>(const FirstDraw&)> get_second_mask;
};

// Returns the tokens that may follow `output`. It serves one output, on one
// thread at a time.
using TokenFilter =
    std::function<AllowedTokens(std::span<const TokenId> output)>;

struct SamplingOptions {
  float temperature = 1;  // 0 selects the largest logit.
  float top_p = 1;
  int top_k = 0;  // 0 keeps all tokens.
  uint64_t seed = 0;
  // If set, report the sampled token's logprob and this many alternatives.
  std::optional<int> top_logprob_count;
  LogitAdjustments adjustments;
  ExtendedSamplingOptions extended;
  // Optional. Whoever samples makes it from GenerationRequest::grammar.
  TokenFilter filter;
};

struct TokenLogprob {
  friend bool operator==(const TokenLogprob&, const TokenLogprob&) = default;

  TokenId token = 0;
  float logprob = 0;
};

// Logprobs are those of the raw logits, before adjustments, temperature and
// truncation.
struct SampledToken {
  friend bool operator==(const SampledToken&, const SampledToken&) = default;

  TokenId token = 0;
  float logprob = 0;                       // 0 unless requested.
  std::vector<TokenLogprob> top_logprobs;  // Most likely first.
  int rank = 0;  // From 1, and only from ScoreToken().
  // With the first output token, if requested: the prompt after its first
  // token.
  std::shared_ptr<const std::vector<SampledToken>> prompt_logprobs;
};

// Samples the token that follows `previous_tokens`, the output so far. A pure
// function of its arguments. Thread-safe.
SampledToken SampleToken(std::span<const float> logits,
                         const SamplingOptions& options,
                         std::span<const TokenId> previous_tokens);

// Returns the logprobs that SampleToken() would report with `token`, and its
// rank. Thread-safe.
SampledToken ScoreToken(std::span<const float> logits, TokenId token,
                        int top_logprob_count);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_SAMPLER_H_
