#include <limits>

#include "benchmark/benchmark.h"
#include "gateway/api/response_formatter.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

void BenchmarkTokenEvent(benchmark::State& state) {
  const Tokenizer& tokenizer = GetTestTokenizer();
  StreamFormatter formatter(
      tokenizer,
      {.max_tokens = std::numeric_limits<int>::max(), .ignore_eos = true},
      {.include_usage = true, .return_token_ids = true},
      {"cmpl-0123456789abcdef0123456789abcdef", 1800000000, "moe-standard"});
  LazyText output;
  TokenId token = 0;
  for ([[maybe_unused]] auto iteration : state) {
    output.Clear();
    token = (token + 37) % tokenizer.vocabulary_size();
    formatter.AppendTokenEvent({token}, output);
    benchmark::DoNotOptimize(output);
  }
}
BENCHMARK(BenchmarkTokenEvent);

void BenchmarkEncodePrompt(benchmark::State& state) {
  std::string text;
  while (text.size() < 3000) {
    text += "Several residents argued that the money would be better spent. ";
  }
  const Tokenizer& tokenizer = GetTestTokenizer();
  size_t token_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    token_count = tokenizer.Encode(text).size();
  }
  state.counters["bytes"] = text.size();
  state.counters["tokens"] = token_count;
}
BENCHMARK(BenchmarkEncodePrompt);

}  // namespace
}  // namespace moeserve
