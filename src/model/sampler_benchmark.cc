#include <random>
#include <vector>

#include "benchmark/benchmark.h"
#include "model/sampler.h"

namespace moeserve {
namespace {

void BenchmarkSampler(benchmark::State& state, const SamplingOptions& options) {
  constexpr size_t kVocabularySize = 8192;
  // Overlapping rows vary the input and stay in cache.
  constexpr size_t kRowCount = 4096;
  std::mt19937 generator(1);
  std::normal_distribution<float> distribution(0, 3);
  std::vector<float> logits(kVocabularySize + 16 * kRowCount);
  for (float& logit : logits) logit = distribution(generator);
  std::vector<TokenId> output(1024);
  for (TokenId& token : output) token = generator() % kVocabularySize;
  for (int i = 0; state.KeepRunning(); ++i) {
    benchmark::DoNotOptimize(SampleToken(
        std::span(logits).subspan(i % kRowCount * 16, kVocabularySize), options,
        std::span(output).first(i % output.size())));
  }
}

BENCHMARK_CAPTURE(BenchmarkSampler, greedy, {.temperature = 0});
BENCHMARK_CAPTURE(BenchmarkSampler, temperature, {.temperature = 0.7F});
BENCHMARK_CAPTURE(BenchmarkSampler, top_p, {.top_p = 0.95F});
BENCHMARK_CAPTURE(BenchmarkSampler, top_k, {.top_k = 40});
BENCHMARK_CAPTURE(BenchmarkSampler, penalty,
                  {.adjustments = {.frequency_penalty = 1}});
BENCHMARK_CAPTURE(BenchmarkSampler, logprob, {.top_logprob_count = 0});
BENCHMARK_CAPTURE(BenchmarkSampler, top_logprobs, {.top_logprob_count = 20});

}  // namespace
}  // namespace moeserve
