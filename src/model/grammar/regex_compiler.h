#ifndef MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_
#define MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_

#include <string>
#include <tuple>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/grammar.pb.h"
#include "model/grammar/output_bounds.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// The strings that contain a match of each of `patterns`, and of none of
// `excluded_patterns`.
struct StringRule {
  friend bool operator<(const StringRule& left, const StringRule& right) {
    return std::tie(left.patterns, left.excluded_patterns, left.min_length,
                    left.max_length) <
           std::tie(right.patterns, right.excluded_patterns, right.min_length,
                    right.max_length);
  }

  bool has_patterns() const {
    return !patterns.empty() || !excluded_patterns.empty();
  }

  std::vector<std::string> patterns;
  std::vector<std::string> excluded_patterns;
  int min_length = 0;
  int max_length = OutputBounds::kUnbounded;
};

// Returns the automaton of `rule` without its `max_length`, or NotFound if it
// matches no string. An error's message continues "the pattern".
absl::StatusOr<wire::CharacterAutomaton> CompilePatterns(const StringRule& rule,
                                                         WorkBudget& budget);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_
