#include "model/grammar/grammar_testing.h"

#include <random>

#include "boost/json.hpp"
#include "model/grammar/output_grammar.h"

namespace moeserve {

std::vector<std::string> MakeTestVocabulary(int count) {
  constexpr const char* kFragments[] = {
      "\"",   "\":",  "\",",  ",",    " ",  "{", "}", "[", "]",
      "\\",   "\\u",  "\n",   "0",    "12", ".", "-", "é", "語",
      "\xe8", "\xaa", "null", "true", "a",  "b", ":", "@"};
  std::vector<std::string> tokens(kTestMarkerToken + 1);
  for (int byte = 0; byte < 256; ++byte) tokens[byte].push_back(byte);
  std::mt19937 random;
  for (int index = 0; index < count; ++index) {
    std::string& token = tokens.emplace_back();
    const bool is_word = index >= 3000;
    if (is_word && random() % 2 == 0) token.push_back(' ');
    for (int size = 2 + random() % (is_word ? 8 : 2); size > 0; --size) {
      token += is_word ? std::string(1, 'a' + random() % 26)
                       : kFragments[random() % std::size(kFragments)];
    }
  }
  return tokens;
}

absl::StatusOr<std::shared_ptr<const Grammar>> CompileTestSchema(
    std::string_view schema, const OutputBounds& bounds, bool is_strict) {
  const boost::json::value value = boost::json::parse(schema);
  return CompileOutputGrammar(
      {.content = SchemaParameter{"schema", &value, is_strict}},
      {.end_token = kTestEndToken, .bounds = bounds});
}

bool MatchesText(const std::shared_ptr<const Grammar>& grammar,
                 std::string_view text) {
  static const TokenIndex index(MakeTestVocabulary(0));
  GrammarMatcher matcher(grammar, index);
  std::vector<TokenId> tokens;
  for (const unsigned char byte : text) {
    if (!IsTokenAllowed(matcher.ComputeMask(tokens), byte)) return false;
    tokens.push_back(byte);
  }
  return IsTokenAllowed(matcher.ComputeMask(tokens), kTestEndToken);
}

bool IsTokenAllowed(std::span<const uint64_t> mask, TokenId token) {
  return mask.empty() || (mask[token / 64] >> token % 64 & 1) != 0;
}

}  // namespace moeserve
