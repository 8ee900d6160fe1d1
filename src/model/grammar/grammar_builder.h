#ifndef MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_
#define MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/grammar.pb.h"
#include "model/grammar/output_bounds.h"
#include "model/grammar/tool_call_syntax.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// Builds a wire::Grammar from its end to its start. Each Add method returns the
// index of a node that matches something and then continues at `next`.
class GrammarBuilder {
 public:
  static constexpr int kReturn = 0;

  explicit GrammarBuilder(const OutputBounds& bounds);

  int AddNode(wire::GrammarNode node);
  int AddChoice(const std::vector<int>& children);
  int AddLiterals(std::vector<std::string> literals, int next);
  // The literal may be followed by a space.
  int AddPunctuation(std::string literal, int next);
  int AddSymbols(const SymbolString& symbols, int next);

  // `callee`, `first` and `rest` must end in kReturn.
  int AddCall(int callee, int next);
  int AddRepeat(int first, int rest, int min_count, int max_count, int next);
  // As AddRepeat(), within the bounds of the model.
  int AddElements(int first, int rest, int min_count, int max_count, int next);

  // Adds a JSON array of distinct values of `item`, which ends in kReturn,
  // within the bounds of the model. An error's message continues "the keyword".
  absl::StatusOr<int> AddSet(int item, int min_count, int max_count);

  // Adds a JSON string that contains a match of each of `patterns`, and ends in
  // kReturn. An error's message continues "the pattern".
  absl::StatusOr<int> AddString(const std::vector<std::string>& patterns,
                                int min_length, int max_length);

  wire::Grammar& message() { return message_; }
  WorkBudget& budget() { return budget_; }

 private:
  const OutputBounds bounds_;
  wire::Grammar message_;
  WorkBudget budget_;
  std::map<std::pair<std::vector<std::string>, int>, int> automaton_indices_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_
