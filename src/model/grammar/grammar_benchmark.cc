#include <random>

#include "benchmark/benchmark.h"
#include "fmt/format.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

constexpr char kRecordSchema[] = R"({"properties": {
    "name": {"type": "string"}, "age": {"type": "integer", "maximum": 120},
    "tags": {"items": {"enum": ["red", "green"]}}, "note": {"type": "string"}},
    "required": ["name", "age", "tags", "note"]})";

// Times the mask of one token of random outputs, by the vocabulary's size.
void ComputeMask(benchmark::State& state, const char* schema) {
  const TokenIndex index(MakeTestVocabulary(state.range(0)));
  const auto grammar = CompileTestSchema(schema, kSeededOutputBounds).value();
  std::mt19937 random;
  std::vector<std::vector<TokenId>> outputs(8);
  int64_t token_count = 0;
  for (std::vector<TokenId>& output : outputs) {
    GrammarMatcher matcher(grammar, index);
    for (TokenId token = 0; token != kTestEndToken; ++token_count) {
      const auto mask = matcher.ComputeMask(output);
      do {
        token = random() % index.vocabulary_size();
      } while (!IsTokenAllowed(mask, token));
      output.push_back(token);
    }
  }
  while (state.KeepRunningBatch(token_count)) {
    for (const std::vector<TokenId>& output : outputs) {
      GrammarMatcher matcher(grammar, index);
      for (size_t size = 0; size < output.size(); ++size)
        benchmark::DoNotOptimize(matcher.ComputeMask({output.data(), size}));
    }
  }
}
BENCHMARK_CAPTURE(ComputeMask, record, kRecordSchema)->Arg(8000)->Arg(152'000);
BENCHMARK_CAPTURE(ComputeMask, any_object, R"({"type": "object"})")
    ->Arg(8000)
    ->Arg(152'000);
BENCHMARK_CAPTURE(ComputeMask, pattern, R"({"pattern": "^[a-z ]{20,}$"})")
    ->Arg(8000)
    ->Arg(152'000);

// As for a trained model, whose strings have no bound.
void ComputeMaskInPatternLoop(benchmark::State& state) {
  const TokenIndex index(MakeTestVocabulary(152'000));
  GrammarMatcher matcher(
      CompileTestSchema(R"({"pattern": "^[a-z ]+$"})").value(), index);
  std::vector<TokenId> output = {'"'};
  for ([[maybe_unused]] auto iteration : state) {
    output.push_back('a');
    benchmark::DoNotOptimize(matcher.ComputeMask(output));
  }
}
BENCHMARK(ComputeMaskInPatternLoop);

// Times the masks of a further key, by the number of branches and of used keys.
void ComputeMasksOfPatternKey(benchmark::State& state) {
  const TokenIndex index(MakeTestVocabulary(8000));
  std::vector<std::string> branches(state.range(0));
  for (int count = 0; std::string & branch : branches) {
    branch = fmt::format(
        R"({{"propertyNames": {{"pattern": "^[a-z]+$"}}, "maxProperties": {}}})",
        100'000 + count++);
  }
  std::mt19937 random;
  std::string text = "{\"";
  for (int count = 0; count < state.range(1); ++count) {
    for (int size = 0; size < 8; ++size) text += 'a' + random() % 26;
    text += "\":1,\"";
  }
  std::vector<TokenId> output(text.begin(), text.end());
  GrammarMatcher prepared(
      CompileTestSchema(
          fmt::format(R"({{"anyOf": [{}]}})", fmt::join(branches, ",")))
          .value(),
      index);
  prepared.ComputeMask(output);
  output.insert(output.end(), {'a', 'b', 'c'});
  for ([[maybe_unused]] auto iteration : state) {
    GrammarMatcher matcher = prepared;
    for (size_t size = text.size(); size <= output.size(); ++size)
      benchmark::DoNotOptimize(matcher.ComputeMask({output.data(), size}));
  }
}
BENCHMARK(ComputeMasksOfPatternKey)->ArgsProduct({{1, 250}, {40, 400, 2000}});

std::string MakeWideSchema(int count) {
  std::string properties;
  std::string names;
  for (int index = 0; index < count; ++index) {
    properties += fmt::format(R"("property_{}": {{"type": "string"}},)", index);
    names += fmt::format(R"("property_{}",)", index);
  }
  return fmt::format(
      R"({{"properties": {{{} "z": {{}}}}, "required": [{} "z"]}})", properties,
      names);
}

void CompileSchema(benchmark::State& state, const std::string& schema) {
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(CompileTestSchema(schema));
}
BENCHMARK_CAPTURE(CompileSchema, record, kRecordSchema);
BENCHMARK_CAPTURE(CompileSchema, email, R"({"format": "email"})");
BENCHMARK_CAPTURE(CompileSchema, 5000_properties, MakeWideSchema(5000));
BENCHMARK_CAPTURE(CompileSchema, too_many_states, R"({"pattern": "a.{20}$"})");
BENCHMARK_CAPTURE(CompileSchema, too_many_steps,
                  R"({"pattern": "(.?){999}a{999}"})");

void BuildTokenIndex(benchmark::State& state) {
  const std::vector<std::string> tokens = MakeTestVocabulary(state.range(0));
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(TokenIndex(tokens));
}
BENCHMARK(BuildTokenIndex)->Arg(8000)->Arg(152'000);

}  // namespace
}  // namespace moeserve
