#ifndef MOESERVE_MODEL_GRAMMAR_MEMBER_STATE_H_
#define MOESERVE_MODEL_GRAMMAR_MEMBER_STATE_H_

#include <memory>
#include <string>
#include <utility>

#include "absl/functional/function_ref.h"
#include "model/grammar/key_range.h"
#include "model/grammar/scalar_states.h"

namespace moeserve {

struct UsedKeys;  // The keys of one object so far.

// The progress within a MEMBERS node, outside its values. It consumes a byte
// only if the key can still become one that the object lacks.
class MemberState {
 public:
  enum class Result {
    kRejected,
    kContinued,
    kKeyOpened,    // Continue with ForEachKeyState().
    kValueOpened,  // Match value_node(), and then a new state with keys().
    kClosed
  };

  // `keys` is null after the opening brace. `grammar` and `node` must outlive
  // the state.
  MemberState(const wire::Grammar& grammar, const wire::GrammarNode& node,
              std::shared_ptr<const UsedKeys> keys);

  // With `is_closing`, only required members start.
  Result ConsumeByte(int byte, bool is_closing);

  // Visits a state for the declared keys, and one for each STRING of others,
  // unless none of its keys may follow.
  void ForEachKeyState(absl::FunctionRef<void(const MemberState&)> visit) const;

  // Returns the STRING and its state within an undeclared key, or nulls.
  std::pair<const wire::GrammarNode*, const StringState*> FindUndeclaredKey()
      const;
  // Returns the automaton of that STRING, or -1.
  int GetAutomatonIndex() const;
  // Within an undeclared key, returns the used keys that start like it,
  // unless none can leave it without a completion.
  KeyRange FindBlockingKeys() const;

  // After a key's opening quote, returns the first required key in the order of
  // the schema that the object lacks, if others may precede it. Otherwise null.
  const std::string* FindNextRequiredKey() const;

  const std::shared_ptr<const UsedKeys>& keys() const { return keys_; }
  int value_node() const { return node_->children(child_index_); }

 private:
  enum class Phase : uint8_t {
    kFirstKey,
    kAfterValue,
    kAfterComma,
    kDeclaredKey,
    kUndeclaredKey,
    kAfterKey
  };

  Result ConsumeDeclaredByte(int byte);
  Result ConsumeUndeclaredByte(int byte);
  Result EndKey(int child_index);
  bool HasNextKey() const;
  int CountMissingKeys() const;
  bool CanAddOptionalKey() const;
  bool IsRequiredKey(int index) const;
  bool IsAvailableKey(int index) const;
  const wire::GrammarNode& GetKeyNode() const;
  KeyRange FindExcludedKeys() const;
  bool CanCompleteUndeclaredKey() const;

  const wire::Grammar* grammar_;
  const wire::GrammarNode* node_;
  std::shared_ptr<const UsedKeys> keys_;
  std::string text_;  // The complete characters of an undeclared key.
  StringState string_;
  NameState name_{0, 0};
  SpaceState space_;
  int child_index_ = 0;  // Of the current key's value.
  Phase phase_;
  bool has_key_byte_ = false;  // Of a declared key.
  bool is_closing_ = false;    // When the current member started.
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_MEMBER_STATE_H_
