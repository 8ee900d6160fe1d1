#include "model/sampler.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <utility>

#include "base/mapped_memory.h"
#include "model/kernels/arithmetic.h"
#include "model/kernels/portable_math.h"
#include "model/kernels/random.h"
#include "model/kernels/sampling.h"
#include "model/kernels/scratch_array.h"

namespace moeserve {
namespace {

constexpr float kExcluded = -std::numeric_limits<float>::infinity();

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

// Copies `logits`, with -infinity for each token that is not allowed. A word of
// the mask costs a step for each bit that differs from its majority.
void CopyAllowedLogits(std::span<const float> logits,
                       std::span<const uint64_t> allowed_tokens,
                       float* output) {
  constexpr int kWordSize = 64;
  static_assert(kSamplingBlockSize % kWordSize == 0);
  for (size_t begin = 0; begin < logits.size(); begin += kWordSize) {
    const uint64_t word = allowed_tokens[begin / kWordSize];
    const bool is_sparse = std::popcount(word) < kWordSize / 2;
    if (is_sparse) {
      std::fill_n(output + begin, kWordSize, kExcluded);
    } else {
      std::copy_n(&logits[begin], kWordSize, output + begin);
    }
    for (uint64_t bits = is_sparse ? word : ~word; bits != 0;
         bits &= bits - 1) {
      const size_t token = begin + std::countr_zero(bits);
      output[token] = is_sparse ? logits[token] : kExcluded;
    }
  }
}

void ApplyRepetitionPenalty(const ExtendedSamplingOptions& options,
                            std::span<const TokenId> previous_tokens,
                            std::span<float> logits) {
  std::vector<bool> is_penalized(logits.size());
  for (const auto tokens : {std::span(options.prompt), previous_tokens}) {
    for (const TokenId token : tokens) {
      if (is_penalized[token]) continue;
      is_penalized[token] = true;
      float& logit = logits[token];
      logit = logit > 0 ? logit / options.repetition_penalty
                        : logit * options.repetition_penalty;
    }
  }
}

// Returns `logits` itself if nothing changes them.
std::span<const float> AdjustLogits(std::span<const float> logits,
                                    const SamplingOptions& options,
                                    std::span<const uint64_t> allowed_tokens,
                                    bool is_free_text,
                                    std::span<const TokenId> previous_tokens) {
  const LogitAdjustments& adjustments = options.adjustments;
  const ExtendedSamplingOptions& extended = options.extended;
  const bool must_continue =
      is_free_text && allowed_tokens.empty() &&
      std::ssize(previous_tokens) < extended.min_token_count;
  if (adjustments.empty() && allowed_tokens.empty() && !must_continue &&
      extended.repetition_penalty == 1) {
    return logits;
  }
  thread_local ScratchArray<float> scratch;
  const std::span adjusted(scratch.Reserve(logits.size()), logits.size());
  if (allowed_tokens.empty()) {
    std::ranges::copy(logits, adjusted.begin());
  } else {
    CopyAllowedLogits(logits, allowed_tokens, adjusted.data());
  }
  for (const TokenId token : extended.end_tokens) {
    if (must_continue && token >= 0 && token < adjusted.size())
      adjusted[token] = kExcluded;
  }
  for (const auto& [token, bias] : adjustments.biases) {
    if (token >= 0 && token < adjusted.size()) adjusted[token] += bias;
  }
  if (extended.repetition_penalty != 1)
    ApplyRepetitionPenalty(extended, previous_tokens, adjusted);
  if (adjustments.empty()) return adjusted;
  thread_local std::vector<int> counts;  // All zero between calls.
  counts.resize(logits.size());
  for (const TokenId token : previous_tokens) ++counts[token];
  for (const TokenId token : previous_tokens) {
    const auto count = static_cast<float>(std::exchange(counts[token], 0));
    if (count == 0) continue;
    adjusted[token] -=
        count * adjustments.frequency_penalty + adjustments.presence_penalty;
  }
  return adjusted;
}

// Here and below, `weights` is scratch memory.
TokenId DrawToken(std::span<const float> logits, TokenId first_token,
                  const SamplingOptions& options, int output_position,
                  std::span<uint32_t> weights) {
  uint64_t total = ComputeSamplingWeights(logits, logits[first_token],
                                          options.temperature, weights);
  if (options.extended.min_p > 0) {
    const auto min_weight = static_cast<uint32_t>(
        std::ceil(std::min(options.extended.min_p, 1.0F) * kMaxSamplingWeight));
    total = 0;
    for (uint32_t& weight : weights) {
      weight = weight < min_weight ? 0 : weight;
      total += weight;
    }
  }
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

void SetLogprobs(std::span<const float> logits, int vocabulary_size,
                 float max_logit, int top_logprob_count,
                 std::span<uint32_t> weights, SampledToken& result) {
  const auto total = static_cast<double>(
      ComputeSamplingWeights(logits, max_logit, 1, weights));
  const auto log_sum =
      static_cast<float>(ComputeLog(total / kMaxSamplingWeight));
  const auto get_logprob = [&](TokenId token) {
    return (logits[token] - max_logit) - log_sum;
  };
  result.logprob = get_logprob(result.token);
  for (const TokenId token :
       FindTopTokens(logits, top_logprob_count, weights)) {
    if (token < vocabulary_size)
      result.top_logprobs.push_back({token, get_logprob(token)});
  }
}

}  // namespace

SampledToken SampleToken(std::span<const float> logits,
                         const SamplingOptions& options,
                         std::span<const TokenId> previous_tokens) {
  const int vocabulary_size = logits.size();
  logits = PadLogits(logits);
  thread_local ScratchArray<uint32_t> scratch;
  const std::span weights(scratch.Reserve(logits.size()), logits.size());
  const TokenId first_token = FindMaxLogit(logits);
  const AllowedTokens allowed =
      options.filter ? options.filter(previous_tokens) : AllowedTokens();
  std::span<const float> adjusted_logits;  // Of the last draw.
  const auto select_token = [&](std::span<const uint64_t> mask) {
    adjusted_logits =
        AdjustLogits(logits, options, mask,
                     /*is_free_text=*/allowed.mask.empty(), previous_tokens);
    TokenId token = adjusted_logits.data() == logits.data()
                        ? first_token
                        : FindMaxLogit(adjusted_logits);
    if (options.temperature > 0) {
      token = DrawToken(adjusted_logits, token, options, previous_tokens.size(),
                        weights);
    }
    // Logits that are not finite can select a padding token.
    return std::min(token, vocabulary_size - 1);
  };
  const auto& [mask, get_second_mask] = allowed;
  SampledToken result{.token = get_second_mask ? select_token({})
                                               : select_token(mask)};
  if (get_second_mask) {
    const std::span<const uint64_t> second_mask =
        get_second_mask({result.token, adjusted_logits});
    if (!second_mask.empty()) result.token = select_token(second_mask);
  }
  if (options.top_logprob_count) {
    SetLogprobs(logits, vocabulary_size, logits[first_token],
                *options.top_logprob_count, weights, result);
  }
  return result;
}

SampledToken ScoreToken(std::span<const float> logits, TokenId token,
                        int top_logprob_count) {
  const float logit = logits[token];
  // Equal logits rank by their ids.
  SampledToken result{.token = token, .rank = 1};
  for (const float other : logits.first(token)) result.rank += other >= logit;
  for (const float other : logits.subspan(token)) result.rank += other > logit;
  const std::span<const float> padded = PadLogits(logits);
  thread_local ScratchArray<uint32_t> scratch;
  SetLogprobs(padded, logits.size(), padded[FindMaxLogit(padded)],
              top_logprob_count,
              {scratch.Reserve(padded.size()), padded.size()}, result);
  return result;
}

}  // namespace moeserve
