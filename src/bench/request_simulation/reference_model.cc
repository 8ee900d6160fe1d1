#include "bench/request_simulation/reference_model.h"

#include <algorithm>
#include <random>
#include <utility>

#include "gateway/api/request_parser.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::request_simulation {
namespace {

std::vector<TokenId> ListAsciiWords() {
  const auto is_plain = [](char character) {
    return character == ' ' || (character >= 'a' && character <= 'z');
  };
  std::vector<TokenId> words;
  for (TokenId token = 0; token < kGeneratedVocabularySize; ++token) {
    if (GetTokenizer().GetKind(token) == TokenKind::kWord &&
        std::ranges::all_of(GetTokenizer().GetBytes(token), is_plain)) {
      words.push_back(token);
    }
  }
  return words;
}

// Takes the first allowed token from a random id on.
std::vector<TokenId> GenerateConstrainedOutput(const GenerationRequest& request,
                                               std::minstd_rand& random) {
  const TokenFilter filter = GetTokenizer().MakeFilter(request.grammar);
  const auto is_ascii = [](unsigned char byte) { return byte < 0x80; };
  std::vector<TokenId> output;
  while (std::ssize(output) < request.max_tokens &&
         (output.empty() || output.back() != kEosToken)) {
    const std::span<const uint64_t> mask = filter(output).mask;
    TokenId token = random() % kGeneratedVocabularySize;
    while ((mask[token / 64] >> token % 64 & 1) == 0 ||
           !std::ranges::all_of(GetTokenizer().GetBytes(token), is_ascii)) {
      token = (token + 1) % kGeneratedVocabularySize;
    }
    output.push_back(token);
  }
  return output;
}

// Returns the choice of each position, and the index of its token in the
// choice.
std::vector<std::pair<int, int>> ListPositions(
    const std::vector<std::vector<TokenId>>& outputs, bool is_stream) {
  std::vector<std::pair<int, int>> positions;
  for (int choice = 0; choice < std::ssize(outputs); ++choice) {
    for (int index = 0; index < std::ssize(outputs[choice]); ++index)
      positions.emplace_back(choice, index);
  }
  if (is_stream)
    std::ranges::stable_sort(positions, {}, &std::pair<int, int>::second);
  return positions;
}

}  // namespace

const ModelConfig& GetModelConfig() {
  static const ModelConfig config{.name = "moe",
                                  .layer_count = 24,
                                  .vocabulary_size = kGeneratedVocabularySize,
                                  .context_length = 4096,
                                  .bos_token = kBosToken,
                                  .eos_token = kEosToken,
                                  .fingerprint = 1};
  return config;
}

const Tokenizer& GetTokenizer() {
  static const Tokenizer tokenizer =
      Tokenizer::Parse(GenerateTokenizerModel()).value();
  return tokenizer;
}

std::shared_ptr<const Grammar> CompileSchema(const GrammarSource& get_grammar) {
  return ParseGenerationRequest(
             fmt::format(R"({{"prompt":[1],{}}})", kSchemaField),
             RequestKind::kCompletions, GetModelConfig(), GetTokenizer(),
             /*find_answer=*/nullptr, get_grammar)
      .value()
      .generations.front()
      .grammar;
}

std::vector<TokenId> GenerateOutput(const GenerationRequest& request) {
  static const std::vector<TokenId> words = ListAsciiWords();
  if (request.is_prompt_only) return {kPromptToken};
  std::minstd_rand random(1 + request.sampling.seed * 4096 +
                          request.prompt.size());
  if (request.grammar) return GenerateConstrainedOutput(request, random);
  std::vector<TokenId> output(request.max_tokens);
  for (TokenId& token : output) token = words[random() % words.size()];
  if (random() % 3 == 0) {
    output.resize(1 + random() % request.max_tokens);
    output.back() = kEosToken;
  }
  return output;
}

ExpectedOutput MakeExpectedOutput(const RequestPlan& plan, int seed,
                                  int prompt_index) {
  static const std::shared_ptr<const Grammar> grammar = CompileSchema();
  const int prompt_length = plan.first_prompt_token_count + prompt_index;
  const bool has_output = plan.max_tokens > 0;
  GenerationRequest request{
      .prompt = std::vector<TokenId>(prompt_length, kPromptToken),
      .max_tokens = plan.max_tokens,
      .grammar = plan.has_schema ? grammar : nullptr,
      .is_prompt_only = !has_output};
  std::vector<std::vector<TokenId>> outputs;
  for (int choice = 0; choice < plan.choice_count; ++choice) {
    request.sampling.seed = seed + choice;
    outputs.push_back(GenerateOutput(request));
  }
  ExpectedOutput expected;
  expected.choices.resize(plan.choice_count);
  for (const auto& [choice, index] : ListPositions(outputs, plan.is_stream)) {
    const TokenId token = expected.tokens.emplace_back(outputs[choice][index]);
    std::vector<TokenId> shown_tokens;
    if (plan.has_echo && index == 0) shown_tokens = request.prompt;
    if (has_output) shown_tokens.push_back(token);
    expected.positions.push_back(
        {choice, GetTokenizer().Decode(shown_tokens),
         plan.has_logprobs ? static_cast<int>(shown_tokens.size()) : 0});
    expected.choices[choice] = {static_cast<int>(expected.tokens.size()),
                                token == kEosToken ? "stop" : "length"};
  }
  const bool is_scored =
      plan.has_echo && plan.has_logprobs && prompt_length > 1;
  expected.rates = {is_scored ? 96 : 92 * has_output, 96 * has_output};
  return expected;
}

}  // namespace moeserve::request_simulation
