#include "model/sampler.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/mapped_memory.h"
#include "model/kernels/arithmetic.h"
#include "model/kernels/portable_math.h"
#include "model/kernels/random.h"
#include "model/kernels/sampling.h"
#include "model/kernels/scratch_array.h"

namespace moeserve {
namespace {

// Returns `logits` extended to whole blocks by tokens that rank last.
std::span<const float> PadLogits(std::span<const float> logits) {
  const size_t size = RoundUp(logits.size(), kSamplingBlockSize);
  if (size == logits.size()) return logits;
  thread_local ScratchArray<float> scratch;
  const std::span padded(scratch.Reserve(size), size);
  std::fill(std::ranges::copy(logits, padded.begin()).out, padded.end(),
            -std::numeric_limits<float>::infinity());
  return padded;
}

// Here and below, `weights` is scratch memory.
TokenId DrawToken(std::span<const float> logits, TokenId first_token,
                  const SamplingOptions& options, int output_position,
                  std::span<uint32_t> weights) {
  uint64_t total = ComputeSamplingWeights(logits, logits[first_token],
                                          options.temperature, weights);
  if (options.top_k > 0 && options.top_k < logits.size())
    total = KeepTopCount(logits, options.top_k, weights);
  if (options.top_p < 1) {
    total = KeepTopWeight(
        logits, std::max(1.0, std::ceil(double{options.top_p} * total)),
        weights);
  }
  if (total == 0) return first_token;  // Only with logits that are not finite.
  return FindCumulativeWeight(
      weights, GetRandomBits(options.seed, output_position) % total);
}

// Returns the first `count` tokens of the ranking.
std::vector<TokenId> FindTopTokens(std::span<const float> logits, int count,
                                   std::span<uint32_t> weights) {
  std::vector<TokenId> tokens;
  if (count == 0) return tokens;
  std::ranges::fill(weights, 1);
  KeepTopCount(logits, count, weights);
  for (size_t next = 0; next < weights.size() && tokens.size() < count;) {
    next += FindCumulativeWeight(weights.subspan(next), 0);
    if (weights[next] != 0) tokens.push_back(next);
    ++next;
  }
  std::ranges::stable_sort(
      tokens, [&](TokenId a, TokenId b) { return logits[a] > logits[b]; });
  return tokens;
}

}  // namespace

SampledToken SampleToken(std::span<const float> logits,
                         const SamplingOptions& options, int output_position) {
  const int vocabulary_size = logits.size();
  logits = PadLogits(logits);
  thread_local ScratchArray<uint32_t> scratch;
  const std::span weights(scratch.Reserve(logits.size()), logits.size());
  const TokenId first_token = FindMaxLogit(logits);
  SampledToken result{.token = first_token};
  if (options.temperature > 0) {
    result.token =
        DrawToken(logits, first_token, options, output_position, weights);
  }
  // Logits that are not finite can select a padding token.
  result.token = std::min(result.token, vocabulary_size - 1);
  if (!options.top_logprob_count) return result;

  const float max_logit = logits[first_token];
  const auto total = static_cast<double>(
      ComputeSamplingWeights(logits, max_logit, 1, weights));
  const auto log_sum =
      static_cast<float>(ComputeLog(total / kMaxSamplingWeight));
  const auto get_logprob = [&](TokenId token) {
    return (logits[token] - max_logit) - log_sum;
  };
  result.logprob = get_logprob(result.token);
  for (const TokenId token :
       FindTopTokens(logits, *options.top_logprob_count, weights)) {
    if (token < vocabulary_size)
      result.top_logprobs.push_back({token, get_logprob(token)});
  }
  return result;
}

}  // namespace moeserve
