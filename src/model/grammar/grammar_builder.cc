#include "model/grammar/grammar_builder.h"

#include <algorithm>

#include "base/status_macros.h"
#include "fmt/format.h"
#include "model/grammar/regex_compiler.h"

namespace moeserve {
namespace {

// With kMaxCompilationStepCount, this allows 40,000 nodes.
constexpr int kStepsPerGrammarNode = 100;
// Bounds the search of SetState for a string that differs from the earlier
// ones.
constexpr int kMaxSetPatternLength = 64;

wire::GrammarNode MakeNode(wire::GrammarNode::Kind kind, int next) {
  wire::GrammarNode node;
  node.set_kind(kind);
  node.set_next(next);
  return node;
}

// Counts the multiples of the step within the range of a NUMBER node.
int64_t CountValues(const wire::GrammarNode& node) {
  const auto divide_rounding_down = [step = node.step()](int64_t value) {
    return value / step - (value % step < 0);
  };
  return divide_rounding_down(node.maximum()) -
         divide_rounding_down(node.minimum() - 1);
}

}  // namespace

GrammarBuilder::GrammarBuilder(const OutputBounds& bounds) : bounds_(bounds) {
  message_.add_nodes();
  message_.set_closing_size(bounds.closing_size);
}

int GrammarBuilder::AddNode(wire::GrammarNode node) {
  // The next schema to be compiled reports an excess.
  budget_.SpendSteps(kStepsPerGrammarNode + node.ByteSizeLong()).IgnoreError();
  *message_.add_nodes() = std::move(node);
  return message_.nodes_size() - 1;
}

int GrammarBuilder::AddChoice(const std::vector<int>& children) {
  if (children.size() == 1) return children[0];
  wire::GrammarNode node = MakeNode(wire::GrammarNode::CHOICE, kReturn);
  node.mutable_children()->Add(children.begin(), children.end());
  return AddNode(std::move(node));
}

int GrammarBuilder::AddLiterals(std::vector<std::string> literals, int next) {
  std::ranges::sort(literals);
  literals.erase(std::unique(literals.begin(), literals.end()), literals.end());
  wire::GrammarNode node = MakeNode(wire::GrammarNode::LITERALS, next);
  for (std::string& literal : literals) node.add_literals(std::move(literal));
  return AddNode(std::move(node));
}

int GrammarBuilder::AddPunctuation(std::string literal, int next) {
  const int index = AddLiterals({std::move(literal)}, next);
  message_.mutable_nodes(index)->set_allows_space(true);
  return index;
}

int GrammarBuilder::AddSymbols(const SymbolString& symbols, int next) {
  for (auto end = symbols.end(); end != symbols.begin();) {
    auto begin = end;
    while (begin != symbols.begin() && begin[-1] < kFirstControlSymbol) --begin;
    if (begin != end) {
      next = AddLiterals({std::string(begin, end)}, next);
    } else {
      wire::GrammarNode node = MakeNode(wire::GrammarNode::TOKEN, next);
      node.set_token(*--begin - kFirstControlSymbol);
      next = AddNode(std::move(node));
    }
    end = begin;
  }
  return next;
}

int GrammarBuilder::AddCall(int callee, int next) {
  return AddRepeat(callee, callee, 1, 1, next);
}

int GrammarBuilder::AddRepeat(int first, int rest, int min_count, int max_count,
                              int next) {
  wire::GrammarNode node = MakeNode(wire::GrammarNode::REPEAT, next);
  node.add_children(first);
  if (max_count > 1) node.add_children(rest);
  node.set_minimum(min_count);
  node.set_maximum(max_count);
  return AddNode(std::move(node));
}

int GrammarBuilder::AddElements(int first, int rest, int min_count,
                                int max_count, int next) {
  return AddRepeat(first, rest, min_count,
                   min_count + std::min(max_count - min_count,
                                        bounds_.max_extra_element_count),
                   next);
}

absl::StatusOr<int> GrammarBuilder::AddSet(int item, int min_count,
                                           int max_count) {
  using Kind = wire::GrammarNode;
  const bool is_string =
      message_.nodes(item).kind() == Kind::LITERALS &&
      message_.nodes(message_.nodes(item).next()).kind() == Kind::STRING;
  if (is_string) item = message_.nodes(item).next();
  const wire::GrammarNode& node = message_.nodes(item);
  int64_t value_count = 0;
  if (is_string) {
    if (node.has_automaton() &&
        (min_count > 1 ||
         std::ranges::max(message_.automata(node.automaton()).distances()) >
             kMaxSetPatternLength)) {
      return absl::InvalidArgumentError(
          fmt::format("is supported with a pattern or format only if minItems "
                      "is at most 1, "
                      "and at most {} characters complete any string",
                      kMaxSetPatternLength));
    }
    value_count = node.maximum() > 0 ? OutputBounds::kUnbounded : 1;
  } else if (node.kind() == Kind::LITERALS && node.next() == kReturn) {
    value_count = node.literals_size();
  } else if (node.kind() == Kind::NUMBER && node.scale() == 0) {
    value_count = CountValues(node);
  } else {
    return absl::InvalidArgumentError(
        "is supported only for items that are an enum, strings or integers");
  }
  if (value_count < min_count)
    return absl::InvalidArgumentError("leaves fewer values than minItems");
  const int index = AddElements(item, item, min_count, max_count, kReturn);
  wire::GrammarNode& set = *message_.mutable_nodes(index);
  set.set_kind(Kind::SET);
  set.mutable_children()->Truncate(1);
  return AddLiterals({"["}, index);
}

absl::StatusOr<int> GrammarBuilder::AddString(
    const std::vector<std::string>& patterns, int min_length, int max_length) {
  wire::GrammarNode node = MakeNode(wire::GrammarNode::STRING, kReturn);
  if (!patterns.empty()) {
    const auto [entry, is_new] = automaton_indices_.try_emplace(
        {patterns, min_length}, message_.automata_size());
    if (is_new) {
      ASSIGN_OR_RETURN(*message_.add_automata(),
                       CompilePatterns(patterns, min_length, budget_));
    }
    node.set_automaton(entry->second);
    min_length = message_.automata(entry->second).distances(0);
    if (min_length > max_length) {
      return absl::InvalidArgumentError("matches no string within maxLength");
    }
  }
  node.set_minimum(min_length);
  node.set_maximum(min_length + std::min(max_length - min_length,
                                         bounds_.max_extra_character_count));
  return AddLiterals({"\""}, AddNode(std::move(node)));
}

}  // namespace moeserve
