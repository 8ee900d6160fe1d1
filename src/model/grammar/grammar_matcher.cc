#include "model/grammar/grammar_matcher.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>
#include <map>
#include <utility>

#include "absl/strings/ascii.h"

namespace moeserve {
namespace {

using NodeMessage = wire::GrammarNode;
using SetPointer = std::shared_ptr<const SetState>;

// Nested ambiguous anyOf multiplies branches. Those past these limits are
// dropped, which leaves fewer valid outputs and never an invalid one.
constexpr int kMaxBranchCost = 2 * kMaxAlternativeCount;
constexpr int kPatternBranchCost = 32;
constexpr int kMaxVisitCount = 8 * kMaxAlternativeCount;
// With more live frames, the output starts closing.
constexpr size_t kMaxFrameCount = 4096;
// After the masked point of an integer, a digit needs 3% of that point's
// probability. See journal/bugs/model/masked-point-scales-integer.md.
constexpr float kMaxDigitLogitDeficit = 3.5;
// After a masked comma in an object, it needs 7 times that of the best end.
constexpr float kMinDigitLogitMargin = 2;
constexpr std::string_view kNumberBytes = "0123456789.eE";
// As in 555-1234 and 4.5 x 10^3.
constexpr std::string_view kNumberInfixes[] = {
    "-", "_", "x", " x", "*", " *", "×", " ×", "·", " ·", "\\", " \\"};
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::string_view kRequiredEscapes[] = {R"(\")", R"(\\)", R"(\n)",
                                                 R"(\r)", R"(\t)"};

// Removes each token of `mask` that is in `candidates` and satisfies
// `predicate`.
void RemoveTokensIf(const TokenMask& candidates,
                    absl::FunctionRef<bool(TokenId)> predicate,
                    TokenMask& mask) {
  for (size_t word = 0; word < mask.size(); ++word) {
    for (uint64_t bits = candidates[word] & mask[word]; bits != 0;
         bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      if (predicate(word * 64 + bit)) mask[word] &= ~(uint64_t{1} << bit);
    }
  }
}

// Removes the tokens with bytes that satisfy `predicate`, unless no token would
// be left.
void RemoveTokensUnlessAll(
    const TokenIndex& index,
    absl::FunctionRef<bool(TokenId, std::string_view)> predicate,
    TokenMask& mask) {
  TokenMask rest = mask;
  RemoveTokensIf(
      mask,
      [&](TokenId token) {
        const std::string_view bytes = index.GetBytes(token);
        return !bytes.empty() && predicate(token, bytes);
      },
      rest);
  if (!std::ranges::all_of(rest, std::logical_not())) mask = std::move(rest);
}

bool HasTokenStartingWith(const TokenIndex& index, const TokenMask& mask,
                          std::string_view first_bytes) {
  TokenMask rest = mask;
  RemoveTokensIf(
      mask,
      [&](TokenId token) {
        return index.GetBytes(token).substr(0, 1).find_first_of(first_bytes) ==
               0;
      },
      rest);
  return rest != mask;
}

// Returns the largest logit of the tokens of `mask` that end a number.
float FindMaxEndLogit(const TokenIndex& index, const TokenMask& mask,
                      std::span<const float> logits) {
  float max_logit = -std::numeric_limits<float>::infinity();
  for (size_t word = 0; word < mask.size(); ++word) {
    for (uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) {
      const TokenId token = word * 64 + std::countr_zero(bits);
      if (index.GetBytes(token).find_first_of(kNumberBytes) != 0)
        max_logit = std::max(max_logit, logits[token]);
    }
  }
  return max_logit;
}

// Returns true if `state` is not accepting, and only characters that JSON
// escapes lead closer to one that is.
bool AdvancesOnlyByEscape(const wire::CharacterAutomaton& automaton,
                          int state) {
  const int distance = automaton.distances(state);
  for (int index = automaton.offsets(state);
       index < automaton.offsets(state + 1); ++index) {
    if (automaton.distances(automaton.targets(index)) >= distance) continue;
    const int first = std::max<int>(' ', automaton.first_characters(index));
    const int last = automaton.last_characters(index);
    if (first < last || (first == last && first != '"' && first != '\\'))
      return false;
  }
  return distance > 0;
}

// Adds each token with which a key of `range` continues.
void AddPrefixTokens(const TokenIndex& index, const KeyRange& range,
                     TokenMask& mask) {
  std::vector<KeyRange> ranges(index.max_token_size() + 1, range);
  index.all_tokens_by_byte().AddAcceptedTokens(mask, [&](int depth, int label) {
    const char byte = static_cast<char>(label);
    ranges[depth + 1] = ranges[depth].Narrow({&byte, 1});
    return !ranges[depth + 1].keys.empty();
  });
}

void UniteMasks(const TokenMask& source, TokenMask& target) {
  std::ranges::transform(source, target, target.begin(), std::bit_or());
}

}  // namespace

void GrammarMatcher::BranchSet::Clear() {
  branches.clear();
  cost = 0;
  last_automaton = -1;
}

void GrammarMatcher::BranchSet::AddBranch(Branch branch, int automaton) {
  if (cost >= kMaxBranchCost) return;
  branches.push_back(std::move(branch));
  const bool is_new_pattern =
      automaton >= 0 && std::exchange(last_automaton, automaton) != automaton;
  cost += is_new_pattern ? kPatternBranchCost : 1;
}

GrammarMatcher::GrammarMatcher(std::shared_ptr<const Grammar> grammar,
                               const TokenIndex& index)
    : GrammarMatcher(grammar, index, grammar->message().root()) {}

GrammarMatcher::GrammarMatcher(std::shared_ptr<const Grammar> grammar,
                               const TokenIndex& index, int root)
    : grammar_(std::move(grammar)),
      index_(index),
      marker_finder_(grammar_->message()),
      is_in_free_text_(grammar_->message().has_free_text()),
      is_undecided_(grammar_->message().has_content_root()) {
  StartAtNode(root);
}

void GrammarMatcher::StartAtNode(int root) {
  StartStep(current_);
  EnterNode(root, -1, 0, current_);
  current_.frame_count = frames_.size();
}

std::span<const uint64_t> GrammarMatcher::ComputeMask(
    std::span<const TokenId> output) {
  for (; token_count_ < output.size(); ++token_count_)
    ConsumeToken(output[token_count_]);
  if (is_in_free_text_) return {};

  thread_local TokenMask mask;
  mask.assign(index_.GetPlainTokens(0).size(), 0);
  if (std::ranges::any_of(current_.branches, [this](const Branch& branch) {
        const StringState* string = FindString(branch).second;
        return string != nullptr && string->is_between_characters();
      })) {
    AddTokensInString(mask);
  } else {
    AddTokensByByte(index_.all_tokens_by_byte(), current_, mask);
  }
  const auto add_control_token = [&](TokenId token) {
    if (token >= 0 && token < index_.vocabulary_size()) AddToMask(token, mask);
  };
  bool can_end = false;
  for (const Branch& branch : current_.branches) {
    can_end |= std::holds_alternative<EndState>(branch.state);
    if (std::holds_alternative<TokenState>(branch.state))
      add_control_token(GetNode(branch.node).token());
  }
  if (can_end || std::ranges::all_of(mask, std::logical_not()))
    add_control_token(grammar_->message().end_token());
  return mask;
}

AllowedTokens GrammarMatcher::ComputeAllowedTokens(
    std::span<const TokenId> output) {
  const std::span<const uint64_t> mask = ComputeMask(output);
  const bool is_in_marker = is_in_free_text_ &&
                            grammar_->message().version() > 0 &&
                            !marker_finder_.match().empty();
  const bool allows_filler = grammar_->message().version() > 0 &&
                             !grammar_->message().is_minimal() &&
                             !is_in_free_text_;
  if (!is_undecided_ && !is_in_marker && !allows_filler) return {mask};
  first_mask_.assign(mask.begin(), mask.end());
  return {first_mask_,
          std::bind_front(&GrammarMatcher::ComputeSecondMask, this)};
}

std::span<const uint64_t> GrammarMatcher::ComputeSecondMask(
    const FirstDraw& draw) {
  const TokenId token = draw.token;
  if (!is_in_free_text_ && token < index_.vocabulary_size() &&
      (first_mask_[token / 64] >> token % 64 & 1) != 0) {
    return {};
  }
  if (!is_in_free_text_ && !is_undecided_) {
    second_mask_ = first_mask_;
    RemoveFillerTokens(draw, second_mask_);
    return second_mask_;
  }
  const std::string rest = marker_finder_.CorrectOpening(GetDrawnBytes(draw));
  if (!rest.empty()) {
    second_mask_.assign(index_.GetPlainTokens(0).size(), 0);
    const std::string_view keys[] = {rest};
    AddPrefixTokens(index_, {keys}, second_mask_);
    return second_mask_;
  }
  if (!is_undecided_) return {};
  GrammarMatcher content(grammar_, index_, grammar_->message().content_root());
  const std::span<const uint64_t> content_mask = content.ComputeMask({});
  second_mask_.assign(content_mask.begin(), content_mask.end());
  const auto continues_marker = [this](TokenId candidate) {
    TextMarkerFinder finder = marker_finder_;
    finder.ConsumeBytes(index_.GetBytes(candidate));
    return !finder.match().empty();
  };
  if (token_count_ > 0)
    RemoveTokensIf(second_mask_, continues_marker, second_mask_);
  content.RemoveFillerTokens(draw, second_mask_);
  return second_mask_;
}

// A model whose own token is masked prefers tokens that postpone the decision,
// and would repeat them up to their bound.
void GrammarMatcher::RemoveFillerTokens(const FirstDraw& draw,
                                        TokenMask& mask) {
  if (RestrictNumberTokens(draw, mask)) return;
  bool is_in_enum = false;
  bool is_in_string = false;
  bool needs_escape = false;
  for (const Branch& branch : current_.branches) {
    is_in_enum |= std::holds_alternative<NameState>(branch.state);
    if (const auto [node, string] = FindString(branch); string != nullptr) {
      if (!node->has_automaton()) return;
      is_in_string = true;
      needs_escape |=
          AdvancesOnlyByEscape(*FindAutomaton(grammar_->message(), *node),
                               string->automaton_state());
    }
  }
  is_in_string |= is_in_enum;
  SelectNextRequiredKeys(mask);
  // A vocabulary may join a space to each start of a value except a digit.
  const bool keeps_space = GetDrawnBytes(draw).starts_with(' ') &&
                           HasTokenStartingWith(index_, mask, kDigits);
  needs_escape |=
      is_in_enum &&
      std::ranges::any_of(kRequiredEscapes, [this](std::string_view escape) {
        return AcceptsBytes(escape);
      });
  RemoveTokensUnlessAll(
      index_,
      [&](TokenId /*token*/, std::string_view bytes) {
        return (!is_in_string && !(keeps_space && bytes == " ") &&
                bytes.find_first_not_of(kWhitespace) ==
                    std::string_view::npos) ||
               bytes.find(needs_escape ? "\\u" : "\\") !=
                   std::string_view::npos;
      },
      mask);
}

// A masked token ends a number, unless it is a separator or starts a power of
// ten. Whitespace ends a number too, so it postpones nothing.
bool GrammarMatcher::RestrictNumberTokens(const FirstDraw& draw,
                                          TokenMask& mask) const {
  bool is_in_number = false;
  bool is_in_integer_part = false;
  bool is_in_significand = false;
  for (const Branch& branch : current_.branches) {
    const auto* set = std::get_if<SetPointer>(&branch.state);
    const DecimalState* decimal =
        set != nullptr ? &(*set)->decimal()
                       : std::get_if<DecimalState>(&branch.state);
    if (decimal == nullptr) continue;
    const NodeMessage& node =
        set != nullptr ? (*set)->item() : GetNode(branch.node);
    is_in_number |=
        decimal->is_in_significand() || decimal->IsComplete(node.range());
    is_in_significand |= decimal->is_in_significand();
    is_in_integer_part |= decimal->is_in_integer_part();
  }
  // A set keeps its element during the whitespace after it.
  if (!is_in_number || !HasTokenStartingWith(index_, mask, kNumberBytes))
    return false;
  const std::string_view masked_bytes = GetDrawnBytes(draw);
  if (is_in_significand && std::ranges::count(kNumberInfixes, masked_bytes) > 0)
    return true;
  float min_digit_logit = std::numeric_limits<float>::infinity();
  if (is_in_integer_part && masked_bytes.starts_with('.')) {
    // A point ends the integer part, as in 21.5, unless the model also
    // considers writing all digits, as for 8.1 billion.
    min_digit_logit = draw.logits[draw.token] - kMaxDigitLogitDeficit;
  } else if (is_in_integer_part && masked_bytes == "," &&
             !HasTokenStartingWith(index_, mask, "]")) {
    // Outside an array, a comma may separate thousands. In an object it may
    // also start a further key, so the digit must be clearly preferred.
    min_digit_logit = FindMaxEndLogit(index_, mask, draw.logits);
    if (HasTokenStartingWith(index_, mask, "}"))
      min_digit_logit += kMinDigitLogitMargin;
  }
  for (const std::string_view first_bytes : {"eE", "0", ".123456789"}) {
    RemoveTokensUnlessAll(
        index_,
        [&](TokenId token, std::string_view bytes) {
          return first_bytes.find(bytes[0]) != std::string_view::npos &&
                 !(absl::ascii_isdigit(bytes[0]) &&
                   draw.logits[token] >= min_digit_logit);
        },
        mask);
  }
  return true;
}

// A model that wants a key outside the schema has no preference among its keys,
// and the schema's order may put a reasoning before its answer.
void GrammarMatcher::SelectNextRequiredKeys(TokenMask& mask) const {
  TokenMask key_tokens;
  for (const Branch& branch : current_.branches) {
    const auto* member = std::get_if<MemberState>(&branch.state);
    const std::string* key =
        member != nullptr ? member->FindNextRequiredKey() : nullptr;
    if (key == nullptr) return;
    const std::string_view keys[] = {*key};
    key_tokens.resize(mask.size());
    AddPrefixTokens(index_, {keys}, key_tokens);
  }
  std::ranges::transform(key_tokens, mask, key_tokens.begin(), std::bit_and());
  if (!std::ranges::all_of(key_tokens, std::logical_not()))
    mask = std::move(key_tokens);
}

bool GrammarMatcher::AcceptsBytes(std::string_view bytes) {
  BranchSet from = current_;
  BranchSet to;
  for (const unsigned char byte : bytes) {
    ConsumeSymbol(from, byte, to);
    std::swap(from, to);
  }
  return !from.branches.empty();
}

std::pair<const NodeMessage*, const StringState*> GrammarMatcher::FindString(
    const Branch& branch) const {
  if (const auto* set = std::get_if<SetPointer>(&branch.state))
    return {&(*set)->item(),
            (*set)->FindUnrestrictedString(index_.max_token_size())};
  if (const auto* member = std::get_if<MemberState>(&branch.state))
    return member->FindUndeclaredKey();
  return {&GetNode(branch.node), std::get_if<StringState>(&branch.state)};
}

void GrammarMatcher::ConsumeToken(TokenId token) {
  std::string_view bytes = index_.GetBytes(token);
  const wire::Grammar& message = grammar_->message();
  if (is_in_free_text_ && !(message.has_tool_call_marker() &&
                            token == message.tool_call_marker())) {
    if (!marker_finder_.ConsumeBytes(bytes)) return;
    bytes = marker_finder_.match();
  }
  is_in_free_text_ = false;
  if (is_undecided_) {
    const bool has_partial_marker = !marker_finder_.match().empty();
    is_undecided_ =
        !marker_finder_.ConsumeBytes(bytes) && !marker_finder_.match().empty();
    if (has_partial_marker && marker_finder_.match().empty())
      StartAtNode(message.content_root());
  }
  thread_local BranchSet next;
  const auto consume_symbol = [&](Symbol symbol) {
    ConsumeSymbol(current_, symbol, next);
    current_ = next;
    ++symbol_count_;
  };
  if (bytes.empty()) consume_symbol(ConvertToSymbol(token));
  for (const unsigned char byte : bytes) consume_symbol(byte);
  RemoveUnusedFrames();
  const int closing_size = message.closing_size();
  is_closing_ |= (closing_size > 0 && symbol_count_ >= closing_size) ||
                 frames_.size() > kMaxFrameCount;
}

// A frame follows its parent.
void GrammarMatcher::RemoveUnusedFrames() {
  constexpr int kUnused = -1;
  std::vector<int> new_indices(frames_.size(), kUnused);
  for (const Branch& branch : current_.branches) {
    for (int index = branch.frame; index >= 0 && new_indices[index] == kUnused;
         index = frames_[index].parent) {
      new_indices[index] = 0;
    }
  }
  const auto translate = [&](int& index) {
    if (index >= 0) index = new_indices[index];
  };
  int count = 0;
  for (size_t index = 0; index < frames_.size(); ++index) {
    if (new_indices[index] == kUnused) continue;
    new_indices[index] = count;
    frames_[count] = frames_[index];
    translate(frames_[count++].parent);
  }
  for (Branch& branch : current_.branches) translate(branch.frame);
  frames_.resize(count);
  current_.frame_count = count;
}

void GrammarMatcher::StartStep(BranchSet& to) {
  to.Clear();
  ++step_;
  visit_count_ = 0;
}

void GrammarMatcher::ConsumeSymbol(const BranchSet& from, Symbol symbol,
                                   BranchSet& to) {
  StartStep(to);
  frames_.resize(from.frame_count);  // Drops those of other continuations.
  const wire::Grammar& message = grammar_->message();
  for (Branch branch : from.branches) {
    const NodeMessage& node = GetNode(branch.node);
    const auto leave_node = [&] {
      EnterNode(node.next(), branch.frame, 0, to);
    };
    if (symbol >= kFirstControlSymbol) {
      if (std::holds_alternative<TokenState>(branch.state) &&
          symbol == ConvertToSymbol(node.token())) {
        leave_node();
      }
    } else if (std::holds_alternative<LiteralState>(branch.state)) {
      ConsumeLiteralByte(branch, symbol, to);
    } else if (std::holds_alternative<MemberState>(branch.state)) {
      ConsumeMemberByte(std::move(branch), symbol, to);
    } else if (std::holds_alternative<SingleSpaceState>(branch.state)) {
      if (symbol == ' ') leave_node();
    } else if (auto* space = std::get_if<SpaceState>(&branch.state)) {
      if (!space->ConsumeByte(message, symbol)) continue;
      leave_node();
      to.AddBranch(branch);
    } else if (auto* name = std::get_if<NameState>(&branch.state)) {
      const auto result =
          name->ConsumeByte(message, node, symbol, [](int) { return true; });
      if (result == StringState::Result::kClosed) leave_node();
      if (result == StringState::Result::kContinued) to.AddBranch(branch);
    } else if (auto* decimal = std::get_if<DecimalState>(&branch.state)) {
      if (!decimal->ConsumeByte(node.range(), symbol)) continue;
      if (decimal->IsComplete(node.range())) leave_node();
      to.AddBranch(branch);
    } else if (auto* string = std::get_if<StringState>(&branch.state)) {
      const auto result =
          string->ConsumeByte(node, FindAutomaton(message, node), symbol);
      if (result == StringState::Result::kClosed) leave_node();
      if (result == StringState::Result::kContinued)
        to.AddBranch(branch, node.has_automaton() ? node.automaton() : -1);
    } else if (auto* number = std::get_if<NumberState>(&branch.state)) {
      if (!number->ConsumeByte(node, symbol)) continue;
      if (number->IsComplete(node)) leave_node();
      to.AddBranch(branch);
    } else if (auto* pointer = std::get_if<SetPointer>(&branch.state)) {
      SetState set = **pointer;
      const auto result = set.ConsumeByte(symbol, is_closing_);
      if (result == SetState::Result::kClosed) leave_node();
      if (result != SetState::Result::kContinued) continue;
      *pointer = std::make_shared<SetState>(std::move(set));
      // It costs as much as a pattern of its own.
      to.AddBranch(branch, message.automata_size() + branch.node);
    }
  }
  to.frame_count = frames_.size();
}

void GrammarMatcher::ConsumeLiteralByte(Branch branch, int byte,
                                        BranchSet& to) {
  const NodeMessage& node = GetNode(branch.node);
  auto& [begin, end, size] = std::get<LiteralState>(branch.state);
  const auto literals = node.literals().begin();
  const auto get_byte = [offset = size](const std::string& literal) -> int {
    return static_cast<unsigned char>(literal[offset]);
  };
  begin = std::ranges::lower_bound(literals + begin, literals + end, byte, {},
                                   get_byte) -
          literals;
  if (begin == end || get_byte(literals[begin]) != byte) return;
  end = std::ranges::upper_bound(literals + begin, literals + end, byte, {},
                                 get_byte) -
        literals;
  if (literals[begin].size() == ++size) {
    ++begin;
    EnterNode(node.next(), branch.frame, 0, to);
    if (node.allows_space())
      to.AddBranch({branch.node, branch.frame, SingleSpaceState()});
  }
  if (begin < end) to.AddBranch(branch);
}

void GrammarMatcher::ConsumeMemberByte(Branch branch, int byte, BranchSet& to) {
  MemberState& member = std::get<MemberState>(branch.state);
  switch (member.ConsumeByte(byte, is_closing_)) {
    case MemberState::Result::kRejected:
      return;
    case MemberState::Result::kContinued: {
      const int automaton = member.GetAutomatonIndex();
      return to.AddBranch(std::move(branch), automaton);
    }
    case MemberState::Result::kKeyOpened:
      return member.ForEachKeyState([&](const MemberState& key) {
        to.AddBranch({branch.node, branch.frame, key}, key.GetAutomatonIndex());
      });
    case MemberState::Result::kValueOpened:
      frames_.push_back({branch.node, 0, branch.frame, member.keys()});
      return EnterNode(member.value_node(), frames_.size() - 1, 0, to);
    case MemberState::Result::kClosed:
      return EnterNode(GetNode(branch.node).next(), branch.frame, 0, to);
  }
}

void GrammarMatcher::EnterNode(int index, int frame, int call_count,
                               BranchSet& to,
                               std::shared_ptr<const UsedKeys> keys) {
  if (to.cost >= kMaxBranchCost || ++visit_count_ > kMaxVisitCount) return;
  const NodeMessage& node = GetNode(index);
  switch (node.kind()) {
    case NodeMessage::RETURN:
      if (frame < 0) return to.AddBranch({index, frame, EndState()});
      // Branches that end the same value together continue as one.
      if (std::exchange(frames_[frame].return_step, step_) == step_) return;
      return EnterNode(frames_[frame].node, frames_[frame].parent,
                       frames_[frame].call_count, to, frames_[frame].keys);
    case NodeMessage::CHOICE:
      for (const int child : node.children()) {
        if (!is_closing_ || grammar_->GetClosingCost(child) <=
                                grammar_->GetClosingCost(index)) {
          EnterNode(child, frame, 0, to);
        }
      }
      return;
    case NodeMessage::REPEAT:
      if (call_count >= node.minimum()) EnterNode(node.next(), frame, 0, to);
      if (call_count < (is_closing_ ? node.minimum() : node.maximum())) {
        frames_.push_back({index, call_count + 1, frame});
        EnterNode(node.children(call_count > 0), frames_.size() - 1, 0, to);
      }
      return;
    case NodeMessage::LITERALS:
      return to.AddBranch(
          {index, frame, LiteralState{.end = node.literals_size()}});
    case NodeMessage::SPACE:
      EnterNode(node.next(), frame, 0, to);
      return to.AddBranch({index, frame, SpaceState()});
    case NodeMessage::NAMES:
      return to.AddBranch({index, frame, NameState(0, node.literals_size())});
    case NodeMessage::DECIMAL:
      return to.AddBranch({index, frame, DecimalState()});
    case NodeMessage::MEMBERS:
      return to.AddBranch(
          {index, frame,
           MemberState(grammar_->message(), node, std::move(keys))});
    case NodeMessage::TOKEN:
      return to.AddBranch({index, frame, TokenState()});
    case NodeMessage::SET:
      return to.AddBranch(
          {index, frame,
           std::make_shared<SetState>(grammar_->message(), node)});
    case NodeMessage::STRING:
      return to.AddBranch({index, frame, StringState()},
                          node.has_automaton() ? node.automaton() : -1);
    default:
      return to.AddBranch({index, frame, NumberState()});
  }
}

void GrammarMatcher::AddTokensByByte(const TokenTrie& trie,
                                     const BranchSet& from, TokenMask& mask) {
  thread_local std::vector<BranchSet> scratch;
  scratch.resize(std::max<size_t>(scratch.size(), index_.max_token_size() + 1));
  const std::span sets(scratch);
  sets[0] = from;
  trie.AddAcceptedTokens(mask, [&](int depth, int byte) {
    ConsumeSymbol(sets[depth], byte, sets[depth + 1]);
    return !sets[depth + 1].branches.empty();
  });
}

// Every branch is inside a string, which a plain token does not leave.
void GrammarMatcher::AddTokensInString(TokenMask& mask) {
  BranchSet literals{.frame_count = current_.frame_count};
  std::map<std::pair<const wire::CharacterAutomaton*, int>, int64_t>
      max_lengths;
  for (const Branch& branch : current_.branches) {
    const auto [node, string] = FindString(branch);
    if (string == nullptr) {
      literals.AddBranch(branch);
      continue;
    }
    int64_t& max_length = max_lengths[{
        FindAutomaton(grammar_->message(), *node), string->automaton_state()}];
    max_length = std::max(max_length, node->maximum() - string->length());
  }
  if (!literals.branches.empty()) {
    AddTokensByByte(index_.all_tokens_by_byte(), literals, mask);
    std::ranges::transform(mask, index_.GetPlainTokens(index_.max_token_size()),
                           mask.begin(), std::bit_and());
  }
  for (const auto& [position, max_length] : max_lengths)
    AddPlainTokens(position.first, position.second, max_length, mask);
  RemoveTokensOfUsedKeys(mask);
  AddTokensByByte(index_.other_tokens_by_byte(), current_, mask);
}

// A plain token that follows a used key may leave no way to a new one.
void GrammarMatcher::RemoveTokensOfUsedKeys(TokenMask& mask) {
  TokenMask candidates;
  std::span<const std::string_view> previous_keys;
  for (const Branch& branch : current_.branches) {
    const auto* member = std::get_if<MemberState>(&branch.state);
    if (member == nullptr) continue;
    const KeyRange range = member->FindBlockingKeys();
    // The branches of an anyOf usually have the same keys.
    if (range.keys.empty() || std::ranges::equal(range.keys, previous_keys))
      continue;
    previous_keys = range.keys;
    candidates.resize(mask.size());
    AddPrefixTokens(index_, range, candidates);
  }
  if (candidates.empty()) return;
  BranchSet from;
  BranchSet to;
  const auto is_rejected = [&](TokenId token) {
    return std::ranges::all_of(current_.branches, [&](const Branch& branch) {
      from.branches = {branch};
      from.frame_count = current_.frame_count;
      for (const unsigned char byte : index_.GetBytes(token)) {
        ConsumeSymbol(from, byte, to);
        std::swap(from, to);
      }
      return from.branches.empty();
    });
  };
  RemoveTokensIf(candidates, is_rejected, mask);
}

void GrammarMatcher::AddPlainTokens(const wire::CharacterAutomaton* automaton,
                                    int state, int64_t max_length,
                                    TokenMask& mask) {
  if (automaton == nullptr)
    return UniteMasks(index_.GetPlainTokens(max_length), mask);
  // A higher limit excludes no token, so a loop of the pattern repeats its key.
  const std::tuple key(
      automaton, state,
      std::min<int64_t>(max_length,
                        index_.max_token_size() + automaton->distances_size()));
  if (std::exchange(pattern_key_, key) == key)
    return UniteMasks(pattern_mask_, mask);
  pattern_mask_.assign(mask.size(), 0);
  std::vector<int> states(index_.max_token_size() + 1, state);
  index_.plain_tokens_by_character().AddAcceptedTokens(
      pattern_mask_, [&](int depth, int character) {
        const int next = FindTransition(*automaton, states[depth], character);
        states[depth + 1] = next;
        return next >= 0 && automaton->distances(next) < max_length - depth;
      });
  UniteMasks(pattern_mask_, mask);
}

}  // namespace moeserve
