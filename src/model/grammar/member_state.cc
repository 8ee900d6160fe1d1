#include "model/grammar/member_state.h"

#include <algorithm>
#include <span>

#include "model/grammar/output_bounds.h"

namespace moeserve {

struct UsedKeys {
  // A list, so that adding a key copies no other.
  struct UndeclaredKey {
    UndeclaredKey(std::string text, std::shared_ptr<UndeclaredKey> previous)
        : text(std::move(text)), previous(std::move(previous)) {}
    // Recursion would overflow the stack for a long list.
    ~UndeclaredKey() {
      while (previous.use_count() == 1)
        previous = std::shared_ptr(previous->previous);
    }

    std::string text;
    std::shared_ptr<UndeclaredKey> previous;
  };

  int count = 0;
  int required_count = 0;
  std::vector<bool> has_declared_key;  // Empty if the keys are ordered.
  std::shared_ptr<UndeclaredKey> last_undeclared_key;
};

namespace {

constexpr CharacterRange kAllCharacters[] = {{0, kLastCharacter}};

// Searches the values of a STRING for one that is not excluded. It follows only
// prefixes of the excluded ones.
class CompletionSearch {
 public:
  CompletionSearch(const wire::GrammarNode& node,
                   const wire::CharacterAutomaton* automaton)
      : node_(node), automaton_(automaton) {}

  // Returns true if a string of `length` characters in the automaton's `state`
  // has a completion that is not among `suffixes`.
  bool HasCompletion(int state, int length,
                     const std::vector<std::string_view>& suffixes) const {
    return suffixes.empty() ||
           (length >= node_.minimum() &&
            (automaton_ == nullptr || automaton_->distances(state) == 0) &&
            std::ranges::count(suffixes, "") == 0) ||
           HasLongerCompletion(state, length, suffixes, kAllCharacters);
  }

  // The same for completions whose first character is in `ranges`.
  bool HasLongerCompletion(int state, int length,
                           const std::vector<std::string_view>& suffixes,
                           std::span<const CharacterRange> ranges) const {
    if (length >= node_.maximum()) return false;
    for (const auto [first, last] : ranges) {
      if (automaton_ == nullptr) {
        if (HasCompletionAfter({first, last}, 0, length, suffixes)) return true;
        continue;
      }
      for (int index = automaton_->offsets(state);
           index < automaton_->offsets(state + 1); ++index) {
        const int target = automaton_->targets(index);
        if (automaton_->distances(target) < node_.maximum() - length &&
            HasCompletionAfter(
                {std::max(first, automaton_->first_characters(index)),
                 std::min(last, automaton_->last_characters(index))},
                target, length, suffixes)) {
          return true;
        }
      }
    }
    return false;
  }

 private:
  bool HasCompletionAfter(CharacterRange range, int target, int length,
                          const std::vector<std::string_view>& suffixes) const {
    for (int character = range.first; character <= range.last; ++character) {
      std::string prefix;
      AppendCharacter(character, prefix);
      std::vector<std::string_view> next_suffixes;
      for (const std::string_view suffix : suffixes) {
        if (suffix.starts_with(prefix))
          next_suffixes.push_back(suffix.substr(prefix.size()));
      }
      if (HasCompletion(target, length + 1, next_suffixes)) return true;
    }
    return false;
  }

  const wire::GrammarNode& node_;
  const wire::CharacterAutomaton* automaton_;
};

}  // namespace

MemberState::MemberState(const wire::Grammar& grammar,
                         const wire::GrammarNode& node,
                         std::shared_ptr<const UsedKeys> keys)
    : grammar_(&grammar),
      node_(&node),
      keys_(std::move(keys)),
      phase_(keys_ ? Phase::kAfterValue : Phase::kFirstKey) {
  if (!keys_) keys_ = std::make_shared<UsedKeys>();
}

MemberState::Result MemberState::ConsumeByte(int byte, bool is_closing) {
  if (phase_ == Phase::kDeclaredKey) return ConsumeDeclaredByte(byte);
  if (phase_ == Phase::kUndeclaredKey) return ConsumeUndeclaredByte(byte);
  if (space_.ConsumeByte(*grammar_, byte)) return Result::kContinued;
  space_ = {};
  if (phase_ == Phase::kAfterKey)
    return byte == ':' ? Result::kValueOpened : Result::kRejected;
  if (phase_ != Phase::kAfterComma) {
    is_closing_ = is_closing;
    if (byte == (node_->is_array() ? ']' : '}')) {
      return CountMissingKeys() == 0 && keys_->count >= node_->minimum()
                 ? Result::kClosed
                 : Result::kRejected;
    }
  }
  if (phase_ != Phase::kAfterValue)
    return byte == '"' ? Result::kKeyOpened : Result::kRejected;
  phase_ = Phase::kAfterComma;
  return byte == ',' && HasNextKey() ? Result::kContinued : Result::kRejected;
}

void MemberState::ForEachKeyState(
    absl::FunctionRef<void(const MemberState&)> visit) const {
  MemberState key = *this;
  const bool is_complete = CountMissingKeys() == 0;
  int begin = 0;
  int end = node_->literals_size();
  if (node_->is_ordered()) {
    begin = is_complete ? end : node_->required_keys(keys_->required_count);
    end = std::min(end, begin + 1);
  }
  while (begin < end && !IsAvailableKey(begin)) ++begin;
  if (begin < end) {
    key.phase_ = Phase::kDeclaredKey;
    key.name_ = NameState(begin, end);
    visit(key);
  }
  if (!is_complete || !CanAddOptionalKey()) return;
  key.phase_ = Phase::kUndeclaredKey;
  key.string_ = {};
  for (key.child_index_ = node_->literals_size() + 1;
       key.child_index_ < node_->children_size(); key.child_index_ += 2) {
    if (key.CanCompleteUndeclaredKey()) visit(key);
  }
}

std::pair<const wire::GrammarNode*, const StringState*>
MemberState::FindUndeclaredKey() const {
  if (phase_ != Phase::kUndeclaredKey) return {};
  return {&GetKeyNode(), &string_};
}

int MemberState::GetAutomatonIndex() const {
  return phase_ == Phase::kUndeclaredKey && GetKeyNode().has_automaton()
             ? GetKeyNode().automaton()
             : -1;
}

std::vector<std::string_view> MemberState::ListBlockingSuffixes() const {
  if (phase_ != Phase::kUndeclaredKey ||
      (!GetKeyNode().has_automaton() &&
       GetKeyNode().maximum() == OutputBounds::kUnbounded)) {
    return {};
  }
  return ListExcludedSuffixes();
}

MemberState::Result MemberState::ConsumeDeclaredByte(int byte) {
  const auto result =
      name_.ConsumeByte(*grammar_, *node_, byte,
                        [this](int index) { return IsAvailableKey(index); });
  if (result == StringState::Result::kClosed)
    return EndKey(name_.literal_index());
  return result == StringState::Result::kContinued ? Result::kContinued
                                                   : Result::kRejected;
}

MemberState::Result MemberState::ConsumeUndeclaredByte(int byte) {
  const wire::GrammarNode& key = GetKeyNode();
  const auto result =
      string_.ConsumeByte(key, FindAutomaton(*grammar_, key), byte);
  if (result == StringState::Result::kRejected) return Result::kRejected;
  if (result == StringState::Result::kClosed) {
    return std::ranges::count(ListExcludedSuffixes(), "") == 0
               ? EndKey(child_index_)
               : Result::kRejected;
  }
  if (string_.is_between_characters())
    AppendCharacter(string_.decoder().character(), text_);
  return CanCompleteUndeclaredKey() ? Result::kContinued : Result::kRejected;
}

MemberState::Result MemberState::EndKey(int child_index) {
  const auto keys = std::make_shared<UsedKeys>(*keys_);
  ++keys->count;
  if (phase_ == Phase::kUndeclaredKey) {
    keys->last_undeclared_key = std::make_shared<UsedKeys::UndeclaredKey>(
        std::exchange(text_, {}), std::move(keys->last_undeclared_key));
  } else if (node_->is_ordered()) {
    ++keys->required_count;
  } else {
    keys->required_count += IsRequiredKey(child_index);
    keys->has_declared_key.resize(node_->literals_size());
    keys->has_declared_key[child_index] = true;
  }
  keys_ = keys;
  child_index_ = child_index;
  phase_ = node_->is_array() ? Phase::kAfterValue : Phase::kAfterKey;
  return Result::kContinued;
}

bool MemberState::HasNextKey() const {
  bool has_key = false;
  ForEachKeyState([&](const MemberState&) { has_key = true; });
  return has_key;
}

int MemberState::CountMissingKeys() const {
  return node_->required_keys_size() - keys_->required_count;
}

bool MemberState::CanAddOptionalKey() const {
  return keys_->count + CountMissingKeys() <
         (is_closing_ ? node_->minimum() : node_->maximum());
}

bool MemberState::IsRequiredKey(int index) const {
  return std::ranges::binary_search(node_->required_keys(), index);
}

bool MemberState::IsAvailableKey(int index) const {
  if (node_->is_ordered()) return true;  // The state has no other key.
  const std::vector<bool>& has_key = keys_->has_declared_key;
  return (has_key.empty() || !has_key[index]) &&
         (node_->is_array() || node_->children(index) != 0) &&
         (CanAddOptionalKey() || IsRequiredKey(index));
}

const wire::GrammarNode& MemberState::GetKeyNode() const {
  return grammar_->nodes(node_->children(child_index_ - 1));
}

std::vector<std::string_view> MemberState::ListExcludedSuffixes() const {
  std::vector<std::string_view> suffixes;
  const auto& names = node_->literals();
  for (auto name = std::ranges::lower_bound(names, text_);
       name != names.end() && name->starts_with(text_); ++name) {
    suffixes.push_back(std::string_view(*name).substr(text_.size()));
  }
  for (const auto* key = keys_->last_undeclared_key.get(); key != nullptr;
       key = key->previous.get()) {
    if (key->text.starts_with(text_))
      suffixes.push_back(std::string_view(key->text).substr(text_.size()));
  }
  return suffixes;
}

bool MemberState::CanCompleteUndeclaredKey() const {
  const wire::GrammarNode& key = GetKeyNode();
  // No object has a key for each character that could follow.
  if (!key.has_automaton() && string_.length() + 1 < key.maximum()) return true;
  const CompletionSearch search(key, FindAutomaton(*grammar_, key));
  const int state = string_.automaton_state();
  return string_.is_between_characters()
             ? search.HasCompletion(state, string_.length(),
                                    ListExcludedSuffixes())
             : search.HasLongerCompletion(
                   state, string_.length(), ListExcludedSuffixes(),
                   string_.decoder().GetCandidates(true));
}

}  // namespace moeserve
