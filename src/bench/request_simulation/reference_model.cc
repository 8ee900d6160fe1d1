#include "bench/request_simulation/reference_model.h"

#include <algorithm>
#include <random>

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

std::vector<TokenId> GenerateOutput(uint64_t seed, int prompt_token_count,
                                    int max_tokens) {
  static const std::vector<TokenId> words = ListAsciiWords();
  std::minstd_rand random(1 + seed * 4096 + prompt_token_count);
  std::vector<TokenId> output(max_tokens);
  for (TokenId& token : output) token = words[random() % words.size()];
  if (random() % 3 == 0) {
    output.resize(1 + random() % max_tokens);
    output.back() = kEosToken;
  }
  return output;
}

}  // namespace moeserve::request_simulation
