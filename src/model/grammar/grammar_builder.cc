#include "model/grammar/grammar_builder.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/status_macros.h"
#include "fmt/format.h"
#include "model/grammar/decimal_state.h"
#include "model/grammar/grammar.h"
#include "model/grammar/scalar_states.h"

namespace moeserve {
namespace {

// With kMaxCompilationStepCount, this allows 40,000 nodes.
constexpr int kStepsPerGrammarNode = 100;
constexpr char kSmallSetMessage[] =
    R"(the keyword "uniqueItems" leaves fewer values than minItems)";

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
  *message_.add_nodes() = MakeNode(wire::GrammarNode::SPACE, kReturn);
  message_.set_version(kGrammarVersion);
  message_.set_closing_size(bounds.closing_size);
  message_.set_max_space_count(bounds.max_space_count);
  message_.set_is_minimal(bounds.is_minimal);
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

int GrammarBuilder::AddSpace(int next) {
  return AddNode(MakeNode(wire::GrammarNode::SPACE, next));
}

int GrammarBuilder::AddPunctuation(std::string literal, int next) {
  return AddLiterals({std::move(literal)}, AddSpace(next));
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
                   LimitElementCount(min_count, max_count), next);
}

int GrammarBuilder::LimitElementCount(int min_count, int max_count) const {
  return min_count +
         std::min(max_count - min_count, bounds_.max_extra_element_count);
}

int GrammarBuilder::AddNames(std::vector<std::string> names) {
  const int index = AddLiterals(std::move(names), kReturn);
  message_.mutable_nodes(index)->set_kind(wire::GrammarNode::NAMES);
  return AddLiterals({"\""}, index);
}

int GrammarBuilder::AddDecimal(wire::DecimalRange range) {
  wire::GrammarNode node = MakeNode(wire::GrammarNode::DECIMAL, kReturn);
  range.set_max_digit_count(bounds_.max_digit_count);
  range.set_max_exponent(bounds_.max_exponent);
  *node.mutable_range() = std::move(range);
  return AddNode(std::move(node));
}

int GrammarBuilder::AddArray(const std::vector<int>& prefix,
                             std::optional<int> item, int min_count,
                             int max_count) {
  const int prefix_size = prefix.size();
  const int end = AddLiterals({"]"}, kReturn);
  int next = end;
  if (item) {
    const int element = AddCall(*item, kSpaceAndReturn);
    const int later_element = AddPunctuation(",", element);
    next = AddElements(prefix_size > 0 ? later_element : element, later_element,
                       std::max(0, min_count - prefix_size),
                       max_count - prefix_size, end);
  }
  for (int index = prefix_size - 1; index >= 0; --index) {
    next = AddCall(prefix[index], AddSpace(next));
    if (index > 0) next = AddPunctuation(",", next);
    if (index >= min_count) next = AddChoice({next, end});
  }
  return AddPunctuation("[", next);
}

absl::StatusOr<int> GrammarBuilder::AddSet(int item, int min_count,
                                           int max_count) {
  using Kind = wire::GrammarNode;
  const wire::GrammarNode& node = message_.nodes(item);
  if (node.kind() == Kind::DECIMAL  ? !HasValueCount(node.range(), min_count)
      : node.kind() == Kind::NUMBER ? CountValues(node) < min_count
                                    : node.literals_size() < min_count) {
    return absl::InvalidArgumentError(kSmallSetMessage);
  }
  wire::GrammarNode set = MakeNode(Kind::SET, kReturn);
  set.add_children(item);
  set.set_minimum(min_count);
  set.set_maximum(LimitElementCount(min_count, max_count));
  return AddLiterals({"["}, AddNode(std::move(set)));
}

absl::StatusOr<int> GrammarBuilder::AddMembers(const MemberList& members) {
  const std::vector<MemberList::Declared>& declared = members.declared;
  wire::GrammarNode node = MakeNode(wire::GrammarNode::MEMBERS, kReturn);
  const auto add_value = [&](std::optional<int> value) {
    node.add_children(value && !members.is_array ? AddSpace(*value) : 0);
  };
  std::vector<int> order(declared.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](int index) { return declared[index].name; });
  int declared_count = 0;
  for (const int index : order) {
    if (declared[index].is_required)
      node.add_required_keys(node.literals_size());
    node.add_literals(std::string(declared[index].name));
    add_value(declared[index].value);
    declared_count += declared[index].value.has_value();
  }
  std::ranges::sort(*node.mutable_required_keys(), {},
                    [&](int key) { return order[key]; });
  int64_t undeclared_count = 0;
  for (const auto& [key, value] : members.undeclared) {
    node.add_children(key);
    add_value(value);
    if (members.min_count <= declared_count) continue;
    // The STRING nodes may overlap with each other.
    undeclared_count = std::max(
        undeclared_count, CountStrings(message_.nodes(key), members.min_count));
  }
  if (declared_count + undeclared_count < members.min_count) {
    return absl::InvalidArgumentError(
        members.is_array ? kSmallSetMessage
                         : R"(the keyword "minProperties" exceeds the )"
                           "properties that are allowed");
  }
  if (node.required_keys_size() > members.max_count) {
    return absl::InvalidArgumentError(
        R"(the keyword "required" has more names than "maxProperties")");
  }
  const int unbounded_count =
      members.is_array ? 0 : std::min(declared_count, members.max_count);
  node.set_minimum(members.min_count);
  node.set_maximum(LimitElementCount(
      std::max(members.min_count, unbounded_count), members.max_count));
  node.set_is_ordered(members.is_ordered);
  node.set_is_array(members.is_array);
  return AddLiterals({members.is_array ? "[" : "{"}, AddNode(std::move(node)));
}

int64_t GrammarBuilder::CountStrings(const wire::GrammarNode& node,
                                     int64_t limit) {
  const wire::CharacterAutomaton* automaton = FindAutomaton(message_, node);
  if (automaton == nullptr) return node.maximum() > 0 ? limit : 1;
  // The count of the strings of `length` characters that lead to each state.
  std::map<int, int64_t> counts = {{0, 1}};
  int64_t total = 0;
  for (int64_t length = 0; length <= node.maximum() && total < limit &&
                           !counts.empty() && budget_.SpendSteps(0).ok();
       ++length) {
    for (const auto& [state, count] : std::exchange(counts, {})) {
      if (automaton->distances(state) == 0) total += count;
      for (int index = automaton->offsets(state);
           index < automaton->offsets(state + 1); ++index) {
        budget_.SpendSteps(4).IgnoreError();
        const int64_t width = automaton->last_characters(index) -
                              automaton->first_characters(index) + 1;
        int64_t& next_count = counts[automaton->targets(index)];
        next_count = std::min(limit, next_count + count * width);
      }
    }
  }
  return std::min(total, limit);
}

absl::StatusOr<GrammarBuilder::CachedAutomaton*> GrammarBuilder::GetAutomaton(
    StringRule rule) {
  rule.max_length = OutputBounds::kUnbounded;
  if (const auto entry = automata_.find(rule); entry != automata_.end())
    return &entry->second;
  ASSIGN_OR_RETURN(auto automaton, CompilePatterns(rule, budget_));
  return &(automata_[std::move(rule)] = {std::move(automaton)});
}

absl::StatusOr<int> GrammarBuilder::AddString(const StringRule& rule) {
  wire::GrammarNode node = MakeNode(wire::GrammarNode::STRING, kReturn);
  int min_length = rule.min_length;
  if (rule.has_patterns()) {
    ASSIGN_OR_RETURN(CachedAutomaton * cached, GetAutomaton(rule));
    min_length = cached->automaton.distances(0);
    if (min_length > rule.max_length)
      return absl::NotFoundError("matches no string within maxLength");
    if (cached->index < 0) {
      cached->index = message_.automata_size();
      *message_.add_automata() = cached->automaton;
    }
    node.set_automaton(cached->index);
  }
  node.set_minimum(min_length);
  node.set_maximum(min_length + std::min(rule.max_length - min_length,
                                         bounds_.max_extra_character_count));
  node.set_allows_surrogate_pairs(true);
  return AddNode(std::move(node));
}

absl::StatusOr<bool> GrammarBuilder::MatchesRule(const StringRule& rule,
                                                 std::string_view text) {
  wire::GrammarNode node;
  node.set_minimum(rule.min_length);
  node.set_maximum(rule.max_length);
  if (!rule.has_patterns()) return MatchesString(node, nullptr, text);
  ASSIGN_OR_RETURN(const CachedAutomaton* cached, GetAutomaton(rule));
  return MatchesString(node, &cached->automaton, text);
}

}  // namespace moeserve
