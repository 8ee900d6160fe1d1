#include "model/text/tokenizer_testing.h"

#include "model/text/tokenizer_generator.h"

namespace moeserve {

const Tokenizer& GetTestTokenizer() {
  static const Tokenizer tokenizer =
      Tokenizer::Parse(GenerateTokenizerModel()).value();
  return tokenizer;
}

std::vector<TokenId> EncodeAsByteTokens(std::string_view bytes) {
  std::vector<TokenId> tokens;
  for (const char byte : bytes) {
    tokens.push_back(GetTestTokenizer().GetByteToken(byte));
  }
  return tokens;
}

}  // namespace moeserve
