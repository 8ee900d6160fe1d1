#ifndef MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_
#define MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/grammar.pb.h"
#include "model/grammar/output_bounds.h"
#include "model/grammar/regex_compiler.h"
#include "model/grammar/tool_call_syntax.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// The keys of an object, or the elements of an array of distinct strings.
struct MemberList {
  struct Declared {
    std::string_view name;
    std::optional<int> value;  // A node. Absent if the key must not occur.
    bool is_required = false;
  };
  struct Undeclared {
    int key = 0;  // From GrammarBuilder::AddString().
    int value = 0;
  };

  std::vector<Declared> declared;  // With distinct names.
  std::vector<Undeclared> undeclared;
  int min_count = 0;
  int max_count = OutputBounds::kUnbounded;
  bool is_ordered = false;  // Requires that no declared key is optional.
  bool is_array = false;
};

// Builds a wire::Grammar from its end to its start. Each Add method returns the
// index of a node that matches something and then continues at `next`.
class GrammarBuilder {
 public:
  static constexpr int kReturn = 0;
  static constexpr int kSpaceAndReturn = 1;

  explicit GrammarBuilder(const OutputBounds& bounds);

  int AddNode(wire::GrammarNode node);
  int AddChoice(const std::vector<int>& children);
  int AddLiterals(std::vector<std::string> literals, int next);
  int AddSpace(int next);
  // The literal may be followed by whitespace.
  int AddPunctuation(std::string literal, int next);
  int AddSymbols(const SymbolString& symbols, int next);

  // `callee`, `first` and `rest` must end in kReturn.
  int AddCall(int callee, int next);
  int AddRepeat(int first, int rest, int min_count, int max_count, int next);
  // As AddRepeat(), within the bounds of the model.
  int AddElements(int first, int rest, int min_count, int max_count, int next);

  // These add a JSON value within the bounds of the model. It and the nodes of
  // its parts end in kReturn.
  int AddNames(std::vector<std::string> names);
  int AddDecimal(wire::DecimalRange range);
  // `item`, if present, is for the elements after `prefix`.
  int AddArray(const std::vector<int>& prefix, std::optional<int> item,
               int min_count, int max_count);
  // `item` is the child of a SET node.
  absl::StatusOr<int> AddSet(int item, int min_count, int max_count);
  absl::StatusOr<int> AddMembers(const MemberList& members);

  // Adds a STRING node that ends in kReturn, or returns NotFound if `rule`
  // matches no string. Here and below, an error's message continues "the
  // pattern".
  absl::StatusOr<int> AddString(const StringRule& rule);
  absl::StatusOr<bool> MatchesRule(const StringRule& rule,
                                   std::string_view text);

  const OutputBounds& bounds() const { return bounds_; }
  wire::Grammar& message() { return message_; }
  WorkBudget& budget() { return budget_; }

 private:
  struct CachedAutomaton {
    wire::CharacterAutomaton automaton;
    int index = -1;  // In `message_`, once a node uses it.
  };

  absl::StatusOr<CachedAutomaton*> GetAutomaton(StringRule rule);
  // Returns at most the count of the values of a STRING node, and up to
  // `limit`.
  int64_t CountStrings(const wire::GrammarNode& node, int64_t limit);
  int LimitElementCount(int min_count, int max_count) const;

  const OutputBounds bounds_;
  wire::Grammar message_;
  WorkBudget budget_;
  std::map<StringRule, CachedAutomaton> automata_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_GRAMMAR_BUILDER_H_
