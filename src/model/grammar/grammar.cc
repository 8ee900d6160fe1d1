#include "model/grammar/grammar.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "fmt/format.h"
#include "model/grammar/lru_cache.h"

namespace moeserve {
namespace {

using Node = wire::GrammarNode;

constexpr size_t kParsedGrammarCacheSize = size_t{64} << 20;
constexpr int64_t kInfiniteCost = int64_t{1} << 31;
// A pass resolves one level of mutual recursion.
constexpr int kMaxCostPassCount = 64;

bool IsValidAutomaton(const wire::CharacterAutomaton& automaton) {
  const int state_count = automaton.distances_size();
  const int transition_count = automaton.targets_size();
  const auto& offsets = automaton.offsets();
  return state_count > 0 && offsets.size() == state_count + 1 &&
         offsets[0] == 0 && offsets[state_count] == transition_count &&
         std::is_sorted(offsets.begin(), offsets.end()) &&
         automaton.first_characters_size() == transition_count &&
         automaton.last_characters_size() == transition_count &&
         std::ranges::all_of(automaton.distances(),
                             [](int distance) { return distance >= 0; }) &&
         std::ranges::all_of(automaton.targets(), [&](int target) {
           return target >= 0 && target < state_count;
         });
}

bool IsValidRange(const wire::DecimalRange& range) {
  constexpr int kMaxExponent = 10'000;
  const auto is_exponent = [](int exponent) {
    return exponent >= -kMaxExponent && exponent <= kMaxExponent;
  };
  return is_exponent(range.minimum().exponent()) &&
         is_exponent(range.maximum().exponent()) &&
         is_exponent(range.step().exponent()) &&
         is_exponent(range.max_exponent()) &&
         (!range.has_step() || range.step().significand() > 0);
}

bool AreValidMembers(const Node& node, const wire::Grammar& grammar) {
  const int key_count = node.literals_size();
  const int child_count = node.children_size();
  if (child_count < key_count || (child_count - key_count) % 2 != 0)
    return false;
  for (int index = key_count; index < child_count; index += 2) {
    if (grammar.nodes(node.children(index)).kind() != Node::STRING)
      return false;
  }
  return std::ranges::all_of(node.required_keys(), [&](int index) {
    return index >= 0 && index < key_count;
  });
}

bool IsValidNode(const Node& node, const wire::Grammar& grammar) {
  const auto is_node = [&](int index) {
    return index >= 0 && index < grammar.nodes_size();
  };
  if (!is_node(node.next()) || !std::ranges::all_of(node.children(), is_node) ||
      node.minimum() > node.maximum()) {
    return false;
  }
  const bool has_counts = node.minimum() >= 0 && node.maximum() < kInfiniteCost;
  const auto& literals = node.literals();
  const bool is_sorted =
      std::adjacent_find(literals.begin(), literals.end(),
                         std::greater_equal<>()) == literals.end();
  switch (node.kind()) {
    case Node::RETURN:
    case Node::SPACE:
      return true;
    case Node::NAMES:
      return !literals.empty() && is_sorted;
    case Node::DECIMAL:
      return IsValidRange(node.range());
    case Node::MEMBERS:
      return has_counts && is_sorted && AreValidMembers(node, grammar);
    case Node::CHOICE:
      return node.children_size() > 0;
    case Node::REPEAT:
      return has_counts && node.children_size() == (node.maximum() > 1 ? 2 : 1);
    case Node::LITERALS:
      return !literals.empty() && !literals[0].empty() && is_sorted;
    case Node::SET: {
      if (!has_counts || node.children_size() != 1) return false;
      const Node& item = grammar.nodes(node.children(0));
      return item.kind() == Node::LITERALS || item.kind() == Node::STRING ||
             (item.kind() == Node::NUMBER && item.scale() == 0) ||
             (item.kind() == Node::DECIMAL && item.range().is_canonical());
    }
    case Node::TOKEN:
      return node.token() >= 0;
    case Node::STRING:
      return has_counts && (!node.has_automaton() ||
                            (node.automaton() >= 0 &&
                             node.automaton() < grammar.automata_size()));
    case Node::NUMBER:
      return node.step() > 0 && node.scale() >= 0 &&
             node.scale() <= kMaxNumberScale &&
             node.minimum() >= -kMaxScaledNumber &&
             node.maximum() <= kMaxScaledNumber;
    default:
      return false;
  }
}

// Counts the nodes that can consume the next symbol at `index`, before any
// RETURN. `counts` memoizes them; 0 is unknown, and -1 in progress.
absl::StatusOr<int> CountAlternatives(const wire::Grammar& grammar, int index,
                                      int depth, std::vector<int>& counts) {
  if (counts[index] > 0) return counts[index];
  if (counts[index] < 0) {
    return absl::InvalidArgumentError(
        "has a $ref that refers to itself outside an object or array");
  }
  const Node& node = grammar.nodes(index);
  std::vector<int> successors(node.children().begin(), node.children().end());
  if (node.kind() == Node::REPEAT) {
    successors.resize(1);
    if (node.minimum() == 0) successors.push_back(node.next());
  } else if (node.kind() == Node::SPACE) {
    successors = {node.next()};
  } else if (node.kind() != Node::CHOICE) {
    return counts[index] = 1;
  }
  counts[index] = -1;
  int count = 0;
  for (const int successor : successors) {
    if (depth > kMaxAlternativeCount) break;
    ASSIGN_OR_RETURN(const int successor_count,
                     CountAlternatives(grammar, successor, depth + 1, counts));
    count += successor_count;
  }
  if (count == 0 || count > kMaxAlternativeCount) {
    return absl::InvalidArgumentError(fmt::format(
        "exceeds the limit of {} alternatives at one position (branches of "
        "anyOf)",
        kMaxAlternativeCount));
  }
  return counts[index] = count;
}

int64_t ComputeMembersCost(const Node& node,
                           const std::vector<int64_t>& costs) {
  if (node.is_array()) return 1 + node.minimum();
  int64_t cost = 1;
  for (const int index : node.required_keys())
    cost += std::ssize(node.literals(index)) + costs[node.children(index)];
  const int64_t other_count = node.minimum() - node.required_keys_size();
  if (other_count <= 0) return cost;
  int64_t min_value_cost = kInfiniteCost;
  for (int index = 0; index < node.children_size(); ++index) {
    const int child = node.children(index);
    const int offset = index - node.literals_size();
    if (offset < 0 ? child != 0 : offset % 2 == 1)
      min_value_cost = std::min(min_value_cost, costs[child]);
  }
  return cost + other_count * min_value_cost;
}

int64_t ComputeClosingCost(const Node& node,
                           const std::vector<int64_t>& costs) {
  int64_t cost = kInfiniteCost;
  switch (node.kind()) {
    case Node::RETURN:
      return 0;
    case Node::CHOICE:
      for (const int child : node.children())
        cost = std::min(cost, costs[child]);
      return cost;
    case Node::REPEAT:
      cost = node.minimum() * costs[node.children(0)];
      break;
    case Node::SPACE:
      cost = 0;
      break;
    case Node::MEMBERS:
      cost = ComputeMembersCost(node, costs);
      break;
    case Node::NAMES:
    case Node::LITERALS:
      for (const std::string& literal : node.literals())
        cost = std::min(cost, std::ssize(literal));
      break;
    default:
      cost = 1;
  }
  return std::min(cost + costs[node.next()], kInfiniteCost);
}

}  // namespace

absl::StatusOr<std::shared_ptr<const Grammar>> Grammar::Create(
    wire::Grammar message, std::vector<std::string> ignored_keywords) {
  const auto grammar = std::make_shared<Grammar>();
  grammar->bytes_ = message.SerializeAsString();
  if (grammar->bytes_.size() > kMaxGrammarSize) {
    return absl::InvalidArgumentError(
        fmt::format("exceeds the limit of {} bytes when compiled; got {}",
                    kMaxGrammarSize, grammar->bytes_.size()));
  }
  const int node_count = message.nodes_size();
  if (message.version() > kGrammarVersion || message.content_root() < 0 ||
      message.content_root() >= node_count ||
      message.text_marker_size() > message.tool_call_opening().size() ||
      message.root() < 0 || message.root() >= node_count ||
      !std::ranges::all_of(message.automata(), IsValidAutomaton) ||
      !std::ranges::all_of(message.nodes(), [&](const Node& node) {
        return IsValidNode(node, message);
      })) {
    return absl::InvalidArgumentError("has a malformed grammar");
  }
  std::vector<int> counts(node_count);
  for (int index = 0; index < node_count; ++index) {
    RETURN_IF_ERROR(CountAlternatives(message, index, 0, counts).status());
  }
  std::vector<int64_t>& costs = grammar->closing_costs_;
  costs.assign(node_count, kInfiniteCost);
  bool has_changed = true;
  for (int pass = 0; has_changed && pass < kMaxCostPassCount; ++pass) {
    has_changed = false;
    for (int index = 0; index < node_count; ++index) {
      const int64_t cost = ComputeClosingCost(message.nodes(index), costs);
      has_changed |= std::exchange(costs[index], cost) != cost;
    }
  }
  if (std::ranges::max(costs) == kInfiniteCost) {
    return absl::InvalidArgumentError(
        "has no finite value: a $ref requires itself, or minItems is too high");
  }
  grammar->message_ = std::move(message);
  grammar->ignored_keywords_ = std::move(ignored_keywords);
  return grammar;
}

absl::StatusOr<std::shared_ptr<const Grammar>> Grammar::Parse(
    const std::string& bytes) {
  static auto& cache = *new LruCache<Grammar>(kParsedGrammarCacheSize);
  if (auto grammar = cache.FindValue(bytes)) return grammar;
  wire::Grammar message;
  if (!message.ParseFromString(bytes)) {
    return absl::InvalidArgumentError("has a malformed grammar");
  }
  ASSIGN_OR_RETURN(auto grammar, Create(std::move(message)));
  cache.AddValue(bytes, grammar, grammar->EstimateMemorySize());
  return grammar;
}

size_t Grammar::EstimateMemorySize() const {
  return message_.SpaceUsedLong() + bytes_.size() +
         closing_costs_.size() * sizeof(int64_t);
}

}  // namespace moeserve
