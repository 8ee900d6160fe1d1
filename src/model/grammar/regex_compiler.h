#ifndef MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_
#define MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_

#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "model/grammar/grammar.pb.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// Returns the automaton of the strings of at least `min_length` characters that
// contain a match of each of `patterns`. An error's message continues "the
// pattern".
absl::StatusOr<wire::CharacterAutomaton> CompilePatterns(
    std::span<const std::string> patterns, int min_length, WorkBudget& budget);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_REGEX_COMPILER_H_
