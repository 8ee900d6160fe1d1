#include "model/sampler.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>

#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/kernels/arithmetic.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/portable_math.h"
#include "model/kernels/random.h"
#include "model/kernels/sampling.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

using testing::DoubleNear;
using testing::Pointwise;

constexpr float kInfinity = std::numeric_limits<float>::infinity();

std::vector<uint64_t> ComputeWeights(std::span<const float> logits,
                                     float max_logit, float temperature) {
  const float factor =
      std::min(kLog2E / temperature, std::numeric_limits<float>::max());
  std::vector<uint64_t> weights;
  for (const float logit : logits) {
    weights.push_back(
        std::lrint(scalar::ComputeExp2((logit - max_logit) * factor) *
                   kMaxSamplingWeight));
  }
  return weights;
}

uint64_t SumWeights(const std::vector<uint64_t>& weights) {
  return std::accumulate(weights.begin(), weights.end(), uint64_t{0});
}

// A plain transcription of docs/model.md.
SampledToken SampleBySorting(std::span<const float> logits,
                             const SamplingOptions& options,
                             int output_position) {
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

std::vector<double> MeasureFrequencies(const std::vector<float>& logits,
                                       const SamplingOptions& options) {
  constexpr int kSampleCount = 40000;
  const std::vector<TokenId> output(kSampleCount);
  std::vector<double> frequencies(logits.size());
  for (int position = 0; position < kSampleCount; ++position) {
    frequencies[SampleToken(logits, options, std::span(output).first(position))
                    .token] += 1.0 / kSampleCount;
  }
  return frequencies;
}

TEST(SamplerTest, MatchesSortingImplementation) {
  std::mt19937 generator(1);
  const auto choose = [&]<typename T>(std::initializer_list<T> values) {
    return values.begin()[generator() % values.size()];
  };
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<float> logits(choose({1, 5, 64, 1000, 8192}));
    std::normal_distribution<float> distribution(
        0, choose({0.01F, 1.0F, 3.0F, 30.0F}));
    const bool has_ties = choose({false, true});
    for (float& logit : logits)
      logit = has_ties ? std::round(distribution(generator))
                       : distribution(generator);
    const SamplingOptions options{
        .temperature = choose({0.0F, 1e-45F, 0.05F, 0.7F, 1.0F, 2.0F, 1e30F}),
        .top_p = choose({0.0F, 0.1F, 0.5F, 0.95F, 1.0F, 1.0F}),
        .top_k = choose({0, 0, 1, 2, 40, 999, 100000}),
        .seed = generator(),
        .top_logprob_count = choose({std::optional<int>(), {0}, {1}, {20}})};
    const SampledToken expected = SampleBySorting(logits, options, trial);
    ForEachInstructionSet([&] {
      EXPECT_EQ(SampleToken(logits, options, std::vector<TokenId>(trial)),
                expected)
          << "trial " << trial;
    });
  }
}

TEST(SamplerTest, FollowsSoftmaxDistribution) {
  const std::vector<float> logits = {std::log(2.0F), std::log(4.0F), -kInfinity,
                                     0, std::log(3.0F)};
  const auto is_near = [](const std::vector<double>& expected) {
    return Pointwise(DoubleNear(0.01), expected);
  };

  EXPECT_THAT(MeasureFrequencies(logits, {}), is_near({0.2, 0.4, 0, 0.1, 0.3}));
  EXPECT_THAT(MeasureFrequencies(logits, {.temperature = 0.5}),
              is_near({4 / 30.0, 16 / 30.0, 0, 1 / 30.0, 9 / 30.0}));
  EXPECT_THAT(MeasureFrequencies(logits, {.top_k = 2}),
              is_near({0, 4 / 7.0, 0, 0, 3 / 7.0}));
  EXPECT_THAT(MeasureFrequencies(logits, {.top_p = 0.75}),
              is_near({2 / 9.0, 4 / 9.0, 0, 0, 3 / 9.0}));
}

TEST(SamplerTest, ReportsLogprobsOfRawLogits) {
  const std::vector<float> logits = {5, 5 + std::log(3.0F), 5};

  const SampledToken sampled = SampleToken(
      logits, {.temperature = 0.1F, .top_k = 1, .top_logprob_count = 2}, {});

  EXPECT_EQ(sampled.token, 1);
  EXPECT_NEAR(sampled.logprob, std::log(0.6), 1e-6);
  ASSERT_EQ(sampled.top_logprobs.size(), 2);
  EXPECT_EQ(sampled.top_logprobs[1].token, 0);
  EXPECT_NEAR(sampled.top_logprobs[1].logprob, std::log(0.2), 1e-6);
}

TEST(SamplerTest, AdjustsTheTokenButNotItsLogprob) {
  const std::vector<float> logits = {3, 1.5, 0};
  const auto sample_token = [&](const LogitAdjustments& adjustments,
                                const std::vector<TokenId>& output) {
    return SampleToken(
        logits,
        {.temperature = 0, .top_logprob_count = 3, .adjustments = adjustments},
        output);
  };

  EXPECT_EQ(sample_token({.frequency_penalty = 1}, {0}).token, 0);
  EXPECT_EQ(sample_token({.frequency_penalty = 1}, {0, 0}).token, 1);
  EXPECT_EQ(sample_token({.presence_penalty = 1}, {0, 0}).token, 0);
  EXPECT_EQ(sample_token({.presence_penalty = 2}, {0}).token, 1);
  const SampledToken biased =
      sample_token({.biases = {{-1, 9}, {2, 4}, {3, 9}, {1000000, 9}}}, {});
  EXPECT_EQ(biased.token, 2);
  EXPECT_EQ(biased.logprob, sample_token({}, {}).top_logprobs[2].logprob);
}

TEST(SamplerTest, UnmaskedTokenDecidesWhetherTheFallbackApplies) {
  const auto sample_token = [](const std::vector<float>& logits) {
    static constexpr uint64_t kMask[kSamplingBlockSize / 64] = {0b100};
    const auto get_second_mask = [](const FirstDraw& draw) {
      return draw.token == 1 ? std::span<const uint64_t>() : kMask;
    };
    const auto filter = [&](auto) {
      return AllowedTokens{{}, get_second_mask};
    };
    return SampleToken(logits, {.temperature = 0, .filter = filter}, {}).token;
  };

  EXPECT_EQ(sample_token({2, 3, 1}), 1);
  EXPECT_EQ(sample_token({3, 2, 1}), 2);
}

TEST(SamplerTest, MinTokenCountSuppressesNothingInAnUnmaskedFirstDraw) {
  static constexpr uint64_t kMask[kSamplingBlockSize / 64] = {0b111};
  SamplingOptions options{.temperature = 0};
  options.extended.min_token_count = 5;
  options.extended.end_tokens = {1};
  const std::vector<float> logits = {2, 3, 1};
  EXPECT_EQ(SampleToken(logits, options, {}).token, 0);

  options.filter = [](auto) {
    return AllowedTokens{
        kMask, [](const FirstDraw&) { return std::span<const uint64_t>(); }};
  };

  EXPECT_EQ(SampleToken(logits, options, {}).token, 1);
}

TEST(SamplerTest, ReturnsTokenInRangeForLogitsThatAreNotFinite) {
  for (const float value : {kInfinity, -kInfinity, std::nanf("")}) {
    for (const int stride : {1, 3}) {
      std::vector<float> logits(100, 1);
      for (size_t i = 0; i < logits.size(); i += stride) logits[i] = value;
      ForEachInstructionSet([&] {
        EXPECT_THAT(
            SampleToken(logits,
                        {.top_p = 0.9F, .top_k = 7, .top_logprob_count = 3}, {})
                .token,
            testing::AllOf(testing::Ge(0), testing::Lt(100)));
      });
    }
  }
}

}  // namespace
}  // namespace moeserve
