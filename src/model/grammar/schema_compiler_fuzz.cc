#include <cstdlib>
#include <random>

#include "absl/strings/match.h"
#include "boost/json.hpp"
#include "model/grammar/grammar_matcher.h"
#include "model/grammar/output_grammar.h"

namespace moeserve {
namespace {

constexpr TokenId kEndToken = 256;

// Returns a random output, or nothing if it does not end soon.
std::optional<std::string> GenerateText(std::shared_ptr<const Grammar> grammar,
                                        size_t seed) {
  static const TokenIndex index = [] {
    std::vector<std::string> tokens(kEndToken + 1);
    for (int byte = 0; byte < kEndToken; ++byte) tokens[byte].push_back(byte);
    tokens.insert(tokens.end(),
                  {"\":", "\",\"", "[[", "é", "ab", "\\\"", "0}"});
    return TokenIndex(std::move(tokens));
  }();
  std::minstd_rand random(seed);
  GrammarMatcher matcher(std::move(grammar), index);
  std::string text;
  for (std::vector<TokenId> output; output.size() < 100;) {
    const std::span<const uint64_t> mask = matcher.ComputeMask(output);
    std::vector<TokenId> allowed;
    for (TokenId token = 0; token < std::ssize(mask) * 64; ++token) {
      if ((mask[token / 64] >> token % 64 & 1) != 0) allowed.push_back(token);
    }
    if (allowed.empty()) break;
    output.push_back(allowed[random() % allowed.size()]);
    if (output.back() == kEndToken) return text;
    text += index.GetBytes(output.back());
  }
  return std::nullopt;
}

// The input is a schema or a serialized grammar. A dead end of the matcher
// shows as a text that is not JSON; parse() throws then.
void CheckInput(const std::string& input) {
  wire::Grammar message;
  if (message.ParseFromString(input)) {
    if (const auto grammar = Grammar::Create(message); grammar.ok())
      GenerateText(*grammar, input.size());
  }
  boost::json::error_code error;
  const boost::json::value schema = boost::json::parse(input, error);
  if (error) return;
  const auto grammar =
      CompileOutputGrammar({.content = SchemaParameter{"schema", &schema}},
                           {.end_token = kEndToken, .bounds = {4, 2, 16}});
  if (!grammar.ok()) {
    if (absl::StrContains(grammar.status().message(), "malformed grammar"))
      std::abort();
    return;
  }
  boost::json::parse_options options;
  options.max_depth = 256;
  if (const auto text = GenerateText(*grammar, input.size()))
    boost::json::parse(*text, {}, options);
}

}  // namespace
}  // namespace moeserve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  moeserve::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
