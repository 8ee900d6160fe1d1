#ifndef MOESERVE_MODEL_GRAMMAR_SCALAR_STATES_H_
#define MOESERVE_MODEL_GRAMMAR_SCALAR_STATES_H_

#include <cstdint>

#include "model/grammar/characters.h"
#include "model/grammar/grammar.pb.h"

// The progress within a STRING or NUMBER node. A state consumes a byte only if
// the value can still be completed.

namespace moeserve {

// Returns the successor of `state`, or -1.
int FindTransition(const wire::CharacterAutomaton& automaton, int state,
                   int character);

class StringState {
 public:
  enum class Result { kRejected, kContinued, kClosed };

  // `automaton` is null if the node has none.
  Result ConsumeByte(const wire::GrammarNode& node,
                     const wire::CharacterAutomaton* automaton, int byte);

  bool is_between_characters() const { return mode_ == Mode::kBetween; }
  int automaton_state() const { return automaton_state_; }
  int length() const { return length_; }

 private:
  enum class Mode : uint8_t { kBetween, kUtf8, kEscape, kHex };

  // Returns false if `byte` is not valid JSON text here.
  bool DecodeByte(int byte);
  // Returns the code points that the current character may become.
  CharacterRange GetCandidates() const;

  int automaton_state_ = 0;
  int length_ = 0;  // Complete characters.
  int character_bits_ = 0;
  Mode mode_ = Mode::kBetween;
  uint8_t encoded_size_ = 0;  // In UTF-8.
  uint8_t missing_byte_count_ = 0;
};

class NumberState {
 public:
  bool ConsumeByte(const wire::GrammarNode& node, int byte);
  bool IsComplete(const wire::GrammarNode& node) const;

 private:
  bool CanComplete(const wire::GrammarNode& node) const;
  // Returns true if a value of the node has a magnitude in [first, last].
  bool HasValue(const wire::GrammarNode& node, __int128_t first,
                __int128_t last) const;

  int64_t digits_ = 0;
  int8_t fraction_digit_count_ = 0;
  bool is_negative_ = false;
  bool has_digit_ = false;
  bool has_point_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCALAR_STATES_H_
