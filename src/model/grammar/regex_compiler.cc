#include "model/grammar/regex_compiler.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "model/grammar/regex_parser.h"

namespace moeserve {
namespace {

using RegexKind = RegexNode::Kind;

constexpr int kMaxAutomatonStateCount = 4096;
constexpr int kStepsPerNfaState = 32;

RegexNode MatchAnyText(int min_length) {
  const RegexNode character{.kind = RegexKind::kCharacter,
                            .ranges = {{0, kFirstSurrogate - 1},
                                       {kLastSurrogate + 1, kLastCharacter}}};
  return {
      RegexKind::kRepeat, {character}, {}, min_length, RegexNode::kUnbounded};
}

bool IsLookahead(const RegexNode& node) {
  return node.kind == RegexKind::kLookahead ||
         node.kind == RegexKind::kNegativeLookahead;
}

// A nondeterministic automaton with a component for each condition on a string.
class PatternNfa {
 public:
  struct State {
    RegexKind kind;  // kChoice consumes nothing. A lookahead ends a component.
    std::vector<int> successors;
    const std::vector<CharacterRange>* ranges = nullptr;
  };

  explicit PatternNfa(WorkBudget& budget) : budget_(budget) {}

  // Returns the initial state of a component, which must match at the start or,
  // if it is a negative lookahead, must not. `lookahead` must outlive this.
  absl::StatusOr<int> AddComponent(const RegexNode& lookahead) {
    if (lookahead.kind == RegexKind::kLookahead) ++required_count_;
    ASSIGN_OR_RETURN(const int rest,
                     AddNode(any_text_, AddState({lookahead.kind})));
    return AddNode(lookahead.children[0], rest);
  }

  const State& GetState(int index) const { return states_[index]; }

  // Returns the sorted states that `states` reach without a character, other
  // than those that pass through.
  absl::StatusOr<std::vector<int>> ComputeClosure(std::vector<int> states,
                                                  bool is_start, bool is_end) {
    visit_marks_.resize(states_.size());
    ++visit_mark_;
    std::vector<int> closure;
    int step_count = 8;
    for (; !states.empty(); ++step_count) {
      const int index = states.back();
      states.pop_back();
      if (std::exchange(visit_marks_[index], visit_mark_) == visit_mark_)
        continue;
      const State& state = states_[index];
      if (state.kind == RegexKind::kChoice ||
          (state.kind == RegexKind::kStart && is_start) ||
          (state.kind == RegexKind::kEnd && is_end)) {
        states.insert(states.end(), state.successors.begin(),
                      state.successors.end());
      } else if (state.kind != RegexKind::kStart) {
        closure.push_back(index);
      }
    }
    RETURN_IF_ERROR(budget_.SpendSteps(step_count));
    std::ranges::sort(closure);
    return closure;
  }

  absl::StatusOr<bool> IsAccepting(const std::vector<int>& states,
                                   bool is_start) {
    ASSIGN_OR_RETURN(const auto closure,
                     ComputeClosure(states, is_start, true));
    const auto count_states = [&](RegexKind kind) {
      return std::ranges::count(closure, kind,
                                [&](int index) { return states_[index].kind; });
    };
    return count_states(RegexKind::kLookahead) == required_count_ &&
           count_states(RegexKind::kNegativeLookahead) == 0;
  }

 private:
  int AddState(State state) {
    states_.push_back(std::move(state));
    return states_.size() - 1;
  }

  absl::StatusOr<int> AddNode(const RegexNode& node, int next) {
    RETURN_IF_ERROR(budget_.SpendSteps(kStepsPerNfaState));
    if (IsLookahead(node)) {
      return absl::InvalidArgumentError(
          "has a lookahead, which is supported only right after a leading ^");
    }
    if (node.kind == RegexKind::kRepeat) return AddRepeat(node, next);
    if (node.kind == RegexKind::kSequence) {
      for (int index = std::ssize(node.children) - 1; index >= 0; --index) {
        ASSIGN_OR_RETURN(next, AddNode(node.children[index], next));
      }
      return next;
    }
    if (node.kind != RegexKind::kChoice) {
      return AddState({node.kind, {next}, &node.ranges});
    }
    std::vector<int> successors;
    for (const RegexNode& child : node.children) {
      ASSIGN_OR_RETURN(successors.emplace_back(), AddNode(child, next));
    }
    return AddState({RegexKind::kChoice, std::move(successors)});
  }

  absl::StatusOr<int> AddRepeat(const RegexNode& node, int next) {
    const RegexNode& child = node.children[0];
    int start = next;
    if (node.max_count == RegexNode::kUnbounded) {
      start = AddState({RegexKind::kChoice, {next}});
      ASSIGN_OR_RETURN(const int body, AddNode(child, start));
      states_[start].successors.push_back(body);
    }
    for (int count = node.min_count; count < node.max_count; ++count) {
      ASSIGN_OR_RETURN(const int body, AddNode(child, start));
      start = AddState({RegexKind::kChoice, {body, next}});
    }
    for (int count = 0; count < node.min_count; ++count) {
      ASSIGN_OR_RETURN(start, AddNode(child, start));
    }
    return start;
  }

  WorkBudget& budget_;
  std::vector<State> states_;
  const RegexNode any_text_ = MatchAnyText(0);
  int required_count_ = 0;
  std::vector<int> visit_marks_;
  int visit_mark_ = 0;
};

struct DfaState {
  bool is_accepting = false;
  std::vector<std::pair<CharacterRange, int>> transitions;
};

// Divides the characters into ranges, and returns the successors of each.
absl::StatusOr<std::vector<std::pair<CharacterRange, std::vector<int>>>>
ListSuccessors(const PatternNfa& nfa, const std::vector<int>& states,
               WorkBudget& budget) {
  std::vector<int> bounds;
  for (const int index : states) {
    const PatternNfa::State& state = nfa.GetState(index);
    if (state.kind != RegexKind::kCharacter) continue;
    RETURN_IF_ERROR(budget.SpendSteps(2 * state.ranges->size()));
    for (const auto& [first, last] : *state.ranges)
      bounds.insert(bounds.end(), {first, last + 1});
  }
  std::ranges::sort(bounds);
  bounds.erase(std::unique(bounds.begin(), bounds.end()), bounds.end());
  std::vector<std::pair<CharacterRange, std::vector<int>>> successors;
  for (size_t index = 1; index < bounds.size(); ++index)
    successors.push_back({{bounds[index - 1], bounds[index] - 1}, {}});
  for (const int index : states) {
    const PatternNfa::State& state = nfa.GetState(index);
    if (state.kind != RegexKind::kCharacter) continue;
    RETURN_IF_ERROR(budget.SpendSteps(bounds.size() / 4));
    for (const auto& [first, last] : *state.ranges) {
      for (auto bound = std::ranges::lower_bound(bounds, first); *bound <= last;
           ++bound) {
        successors[bound - bounds.begin()].second.push_back(
            state.successors[0]);
      }
    }
  }
  return successors;
}

// The subset construction.
absl::StatusOr<std::vector<DfaState>> BuildDfa(PatternNfa& nfa,
                                               std::vector<int> initial_states,
                                               WorkBudget& budget) {
  ASSIGN_OR_RETURN(initial_states,
                   nfa.ComputeClosure(std::move(initial_states), true, false));
  // No transition returns to the initial state, in which alone ^ matches.
  std::map<std::vector<int>, int> indices;
  std::vector<const std::vector<int>*> subsets = {&initial_states};
  std::vector<DfaState> dfa;
  while (dfa.size() < subsets.size()) {
    if (subsets.size() > kMaxAutomatonStateCount) {
      return absl::InvalidArgumentError(fmt::format(
          "exceeds the limit of {} automaton states", kMaxAutomatonStateCount));
    }
    const std::vector<int>& subset = *subsets[dfa.size()];
    DfaState& state = dfa.emplace_back();
    ASSIGN_OR_RETURN(state.is_accepting,
                     nfa.IsAccepting(subset, dfa.size() == 1));
    ASSIGN_OR_RETURN(auto successors, ListSuccessors(nfa, subset, budget));
    for (auto& [range, states] : successors) {
      if (states.empty()) continue;
      ASSIGN_OR_RETURN(states,
                       nfa.ComputeClosure(std::move(states), false, false));
      const auto [entry, is_new] =
          indices.emplace(std::move(states), subsets.size());
      if (is_new) subsets.push_back(&entry->first);
      auto& transitions = state.transitions;
      if (!transitions.empty() && transitions.back().second == entry->second &&
          transitions.back().first.last + 1 == range.first) {
        transitions.back().first.last = range.last;
      } else {
        transitions.emplace_back(range, entry->second);
      }
    }
  }
  return dfa;
}

// Returns the distance of each state from an accepting one, or -1.
std::vector<int> ComputeDistances(const std::vector<DfaState>& dfa) {
  std::vector<std::vector<int>> predecessors(dfa.size());
  std::vector<int> distances(dfa.size(), -1);
  std::vector<int> queue;
  for (int index = 0; index < std::ssize(dfa); ++index) {
    for (const auto& [range, target] : dfa[index].transitions)
      predecessors[target].push_back(index);
    if (!dfa[index].is_accepting) continue;
    distances[index] = 0;
    queue.push_back(index);
  }
  for (size_t next = 0; next < queue.size(); ++next) {
    for (const int predecessor : predecessors[queue[next]]) {
      if (distances[predecessor] >= 0) continue;
      distances[predecessor] = distances[queue[next]] + 1;
      queue.push_back(predecessor);
    }
  }
  return distances;
}

absl::StatusOr<wire::CharacterAutomaton> RemoveDeadStates(
    const std::vector<DfaState>& dfa) {
  const std::vector<int> distances = ComputeDistances(dfa);
  if (distances[0] < 0) return absl::NotFoundError("matches no string");
  wire::CharacterAutomaton automaton;
  std::vector<int> new_indices;
  for (const int distance : distances) {
    new_indices.push_back(automaton.distances_size());
    if (distance >= 0) automaton.add_distances(distance);
  }
  automaton.add_offsets(0);
  for (size_t index = 0; index < dfa.size(); ++index) {
    if (distances[index] < 0) continue;
    for (const auto& [range, target] : dfa[index].transitions) {
      if (distances[target] < 0) continue;
      automaton.add_first_characters(range.first);
      automaton.add_last_characters(range.last);
      automaton.add_targets(new_indices[target]);
    }
    automaton.add_offsets(automaton.targets_size());
  }
  return automaton;
}

// Moves the lookaheads of `^(?=a)(?!b)c` to `components`, and adds the rest.
void SplitIntoComponents(RegexNode choice, std::vector<RegexNode>& components) {
  std::vector<RegexNode>& nodes = choice.children[0].children;
  while (choice.children.size() == 1 && nodes.size() > 1 &&
         nodes[0].kind == RegexKind::kStart && IsLookahead(nodes[1])) {
    components.push_back(std::move(nodes[1]));
    nodes.erase(nodes.begin() + 1);
  }
  const RegexNode search{RegexKind::kSequence,
                         {MatchAnyText(0), std::move(choice)}};
  components.push_back({RegexKind::kLookahead, {search}});
}

}  // namespace

absl::StatusOr<wire::CharacterAutomaton> CompilePatterns(const StringRule& rule,
                                                         WorkBudget& budget) {
  std::vector<RegexNode> regexes = {
      {RegexKind::kLookahead, {MatchAnyText(rule.min_length)}}};
  const auto add_pattern = [&](const std::string& pattern) -> absl::Status {
    ASSIGN_OR_RETURN(RegexNode regex, ParseRegex(pattern));
    SplitIntoComponents(std::move(regex), regexes);
    return budget.SpendSteps(kStepsPerNfaState * pattern.size());
  };
  for (const std::string& pattern : rule.patterns)
    RETURN_IF_ERROR(add_pattern(pattern));
  for (const std::string& pattern : rule.excluded_patterns) {
    const size_t index = regexes.size();
    RETURN_IF_ERROR(add_pattern(pattern));
    if (regexes.size() > index + 1) {
      return absl::InvalidArgumentError(
          "has a lookahead, which is not supported if other keys are allowed");
    }
    regexes.back().kind = RegexKind::kNegativeLookahead;
  }
  PatternNfa nfa(budget);
  std::vector<int> initial_states;
  for (const RegexNode& regex : regexes) {
    ASSIGN_OR_RETURN(initial_states.emplace_back(), nfa.AddComponent(regex));
  }
  ASSIGN_OR_RETURN(const auto dfa,
                   BuildDfa(nfa, std::move(initial_states), budget));
  return RemoveDeadStates(dfa);
}

}  // namespace moeserve
