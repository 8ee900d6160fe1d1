#ifndef MOESERVE_MODEL_GRAMMAR_SET_STATE_H_
#define MOESERVE_MODEL_GRAMMAR_SET_STATE_H_

#include <memory>
#include <set>
#include <string>

#include "model/grammar/decimal_state.h"
#include "model/grammar/scalar_states.h"

namespace moeserve {

// The progress within a SET node. Each value has one spelling, so equal values
// have equal text. It consumes a byte only if the element can still become one
// that the array lacks.
class SetState {
 public:
  using Result = StringState::Result;

  // `grammar` and `node` must outlive the state.
  SetState(const wire::Grammar& grammar, const wire::GrammarNode& node);

  // With `is_closing`, only required elements start.
  Result ConsumeByte(int byte, bool is_closing);

  // Returns the open string, if uniqueness excludes none of its continuations
  // of up to `length` characters without a quote or an escape.
  const StringState* FindUnrestrictedString(int length) const;

  const wire::GrammarNode& item() const { return *item_; }
  const DecimalState& decimal() const { return element_.decimal; }

 private:
  // The progress within one element.
  struct Element {
    StringState string;
    NumberState number;
    DecimalState decimal;
    int escape_size = 0;  // The bytes of an incomplete escape.
    bool is_closed = false;
  };

  // `text` already ends with the byte. Returns false if no element starts so.
  bool ConsumeLastByte(const std::string& text, Element& element) const;
  bool IsNewElement(const std::string& text, const Element& element) const;
  bool StartsEarlierElement(const std::string& text) const;
  // `text` is unchanged on return.
  bool CanComplete(std::string& text, const Element& element) const;

  const wire::Grammar* grammar_;
  const wire::GrammarNode* node_;
  const wire::GrammarNode* item_;
  const wire::CharacterAutomaton* automaton_;  // Null if the item has none.
  std::shared_ptr<const std::set<std::string>> earlier_elements_;
  std::string text_;  // Of the current element.
  Element element_;
  bool follows_comma_ = false;
  SpaceState space_;
  bool has_trailing_space_ = false;  // After the current element.
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SET_STATE_H_
