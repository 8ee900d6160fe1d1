#include "model/grammar/member_state.h"

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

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

  // Most objects of this type belong to a candidate token, and start no further
  // key. So the last key is only sorted in when one does.
  std::span<const std::string_view> GetSortedUndeclaredKeys() const {
    if (!last_undeclared_key) return {};
    if (!is_last_key_sorted) {
      auto keys = sorted_keys ? *sorted_keys : std::vector<std::string_view>();
      const std::string_view text = last_undeclared_key->text;
      keys.insert(std::ranges::lower_bound(keys, text), text);
      sorted_keys = std::make_shared<decltype(keys)>(std::move(keys));
      is_last_key_sorted = true;
    }
    return *sorted_keys;
  }

  int count = 0;
  int required_count = 0;
  std::vector<bool> has_declared_key;  // Empty if the keys are ordered.
  std::vector<bool> is_required_key;  // Empty if they are, or none is required.
  std::shared_ptr<UndeclaredKey> last_undeclared_key;
  mutable std::shared_ptr<const std::vector<std::string_view>> sorted_keys;
  mutable bool is_last_key_sorted = false;  // All earlier ones are.
};

namespace {

constexpr CharacterRange kAllCharacters[] = {{0, kLastCharacter}};

// Searches the values of a STRING for one that is not excluded. It visits each
// prefix of the excluded ones at most once, and does not recurse, since a key
// may be longer than the stack allows.
class CompletionSearch {
 public:
  CompletionSearch(const wire::GrammarNode& node,
                   const wire::CharacterAutomaton* automaton)
      : node_(node), automaton_(automaton) {}

  // `excluded` start like `string`.
  bool HasCompletion(const StringState& string, const KeyRange& excluded) {
    if (excluded.keys.empty()) return true;
    const Prefix root{string.automaton_state(), string.length(), excluded};
    if (string.is_between_characters()) {
      pending_.push_back(root);
    } else if (ExpandPrefix(root, string.decoder().GetCandidates(true))) {
      return true;
    }
    while (!pending_.empty()) {
      const Prefix prefix = pending_.back();
      pending_.pop_back();
      if (IsNewValue(prefix) || ExpandPrefix(prefix, kAllCharacters))
        return true;
    }
    return false;
  }

 private:
  struct Prefix {
    int state;          // Of the automaton.
    int length;         // In characters, from the start of the string.
    KeyRange excluded;  // Not empty.
  };

  bool IsNewValue(const Prefix& prefix) const {
    return prefix.length >= node_.minimum() &&
           (automaton_ == nullptr ||
            automaton_->distances(prefix.state) == 0) &&
           !prefix.excluded.IsPrefixAKey();
  }

  // Returns true if a character of `ranges` may follow `prefix` and continues
  // no excluded value. Otherwise adds the longer prefixes to `pending_`.
  bool ExpandPrefix(const Prefix& prefix,
                    std::span<const CharacterRange> ranges) {
    if (prefix.length >= node_.maximum()) return false;
    const size_t previous_count = pending_.size();
    for (const auto [first, last] : ranges) {
      if (automaton_ == nullptr) {
        if (ExpandTransition(prefix, {first, last}, 0)) return true;
        continue;
      }
      for (int index = automaton_->offsets(prefix.state);
           index < automaton_->offsets(prefix.state + 1); ++index) {
        const int target = automaton_->targets(index);
        if (automaton_->distances(target) < node_.maximum() - prefix.length &&
            ExpandTransition(
                prefix,
                {std::max(first, automaton_->first_characters(index)),
                 std::min(last, automaton_->last_characters(index))},
                target)) {
          return true;
        }
      }
    }
    // The prefix with the fewest excluded values is the likeliest to have room.
    std::ranges::sort(
        std::span(pending_).subspan(previous_count), std::greater(),
        [](const Prefix& longer) { return longer.excluded.keys.size(); });
    return false;
  }

  bool ExpandTransition(const Prefix& prefix, CharacterRange range,
                        int target) {
    for (int character = range.first; character <= range.last; ++character) {
      std::string bytes;
      AppendCharacter(character, bytes);
      const KeyRange excluded = prefix.excluded.Narrow(bytes);
      if (excluded.keys.empty()) return true;
      pending_.push_back({target, prefix.length + 1, excluded});
    }
    return false;
  }

  const wire::GrammarNode& node_;
  const wire::CharacterAutomaton* automaton_;
  std::vector<Prefix> pending_;
};

}  // namespace

MemberState::MemberState(const wire::Grammar& grammar,
                         const wire::GrammarNode& node,
                         std::shared_ptr<const UsedKeys> keys)
    : grammar_(&grammar),
      node_(&node),
      keys_(std::move(keys)),
      phase_(keys_ ? Phase::kAfterValue : Phase::kFirstKey) {
  if (keys_) return;
  const auto no_keys = std::make_shared<UsedKeys>();
  if (!node.is_ordered() && !node.required_keys().empty()) {
    no_keys->is_required_key.resize(node.literals_size());
    for (const int index : node.required_keys())
      no_keys->is_required_key[index] = true;
  }
  keys_ = no_keys;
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
    key.has_key_byte_ = false;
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

KeyRange MemberState::FindBlockingKeys() const {
  if (phase_ != Phase::kUndeclaredKey ||
      (!GetKeyNode().has_automaton() &&
       GetKeyNode().maximum() == OutputBounds::kUnbounded)) {
    return {};
  }
  return FindExcludedKeys();
}

const std::string* MemberState::FindNextRequiredKey() const {
  if (phase_ != Phase::kDeclaredKey || has_key_byte_ || node_->is_ordered())
    return nullptr;
  for (const int index : node_->required_keys()) {
    if (IsAvailableKey(index)) return &node_->literals(index);
  }
  return nullptr;
}

MemberState::Result MemberState::ConsumeDeclaredByte(int byte) {
  has_key_byte_ = true;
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
    return !std::ranges::binary_search(node_->literals(), text_) &&
                   !FindExcludedKeys().IsPrefixAKey()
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
    keys->is_last_key_sorted =
        false;  // FindExcludedKeys() has sorted the rest.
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
  return !keys_->is_required_key.empty() && keys_->is_required_key[index];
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

// A declared key is never the only completion: see AddUndeclaredString() in
// schema_compiler.cc.
KeyRange MemberState::FindExcludedKeys() const {
  return KeyRange{keys_->GetSortedUndeclaredKeys()}.Narrow(text_);
}

bool MemberState::CanCompleteUndeclaredKey() const {
  const wire::GrammarNode& key = GetKeyNode();
  // No object has a key for each character that could follow.
  if (!key.has_automaton() && string_.length() + 1 < key.maximum()) return true;
  return CompletionSearch(key, FindAutomaton(*grammar_, key))
      .HasCompletion(string_, FindExcludedKeys());
}

}  // namespace moeserve
