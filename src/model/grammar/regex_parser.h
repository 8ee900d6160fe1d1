#ifndef MOESERVE_MODEL_GRAMMAR_REGEX_PARSER_H_
#define MOESERVE_MODEL_GRAMMAR_REGEX_PARSER_H_

#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/characters.h"

namespace moeserve {

// The syntax tree of a regular expression.
struct RegexNode {
  enum class Kind {
    kSequence,
    kChoice,
    kRepeat,
    kCharacter,
    kStart,
    kEnd,
    kLookahead,
    kNegativeLookahead
  };
  static constexpr int kUnbounded = -1;

  Kind kind = Kind::kSequence;
  std::vector<RegexNode> children;
  std::vector<CharacterRange> ranges;  // Ascending, without surrogates.
  int min_count = 0;
  int max_count = 0;
};

// Parses an ECMAScript pattern, which must be valid UTF-8, without lookbehind,
// backreferences, word boundaries and Unicode properties. An error's message
// continues "the pattern".
absl::StatusOr<RegexNode> ParseRegex(std::string_view pattern);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_REGEX_PARSER_H_
