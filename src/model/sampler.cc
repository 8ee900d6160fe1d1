#include "model/sampler.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "kernels/arithmetic.h"
#include "kernels/portable_math.h"
#include "kernels/random.h"

namespace moeserve {
namespace {

std::vector<uint64_t> ComputeWeights(std::span<const float> logits,
                                     float max_logit, float temperature) {
  const float factor =
      std::min(kLog2E / temperature, std::numeric_limits<float>::max());
  std::vector<uint64_t> weights;
  for (const float logit : logits) {
    weights.push_back(std::lrint(ComputeExp2((logit - max_logit) * factor) *
                                 kMaxSamplingWeight));
  }
  return weights;
}

uint64_t SumWeights(const std::vector<uint64_t>& weights) {
  return std::accumulate(weights.begin(), weights.end(), uint64_t{0});
}

}  // namespace

SampledToken SampleToken(std::span<const float> logits,
                         const SamplingOptions& options, int output_position) {
  std::vector<TokenId> ranking(logits.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::stable_sort(ranking.begin(), ranking.end(),
                   [&](TokenId a, TokenId b) { return logits[a] > logits[b]; });
  const float max_logit = logits[ranking[0]];
  SampledToken result{.token = ranking[0]};
  if (options.temperature > 0) {
    std::vector<uint64_t> weights =
        ComputeWeights(logits, max_logit, options.temperature);
    for (size_t rank = options.top_k; rank > 0 && rank < ranking.size();
         ++rank) {
      weights[ranking[rank]] = 0;
    }
    const double required =
        std::max(1.0, std::ceil(double{options.top_p} * SumWeights(weights)));
    uint64_t total = 0;
    for (const TokenId token : ranking) {
      if (total >= required) weights[token] = 0;
      total += weights[token];
    }
    uint64_t target = GetRandomBits(options.seed, output_position) % total;
    for (result.token = 0; target >= weights[result.token]; ++result.token) {
      target -= weights[result.token];
    }
  }
  if (options.top_logprob_count) {
    const auto log_sum = static_cast<float>(ComputeLog(
        static_cast<double>(SumWeights(ComputeWeights(logits, max_logit, 1))) /
        kMaxSamplingWeight));
    result.logprob = (logits[result.token] - max_logit) - log_sum;
    ranking.resize(
        std::min<size_t>(ranking.size(), *options.top_logprob_count));
    for (const TokenId token : ranking) {
      result.top_logprobs.push_back(
          {token, (logits[token] - max_logit) - log_sum});
    }
  }
  return result;
}

}  // namespace moeserve
