#ifndef MOESERVE_MODEL_GRAMMAR_SCALAR_STATES_H_
#define MOESERVE_MODEL_GRAMMAR_SCALAR_STATES_H_

#include <array>
#include <cstdint>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "model/grammar/characters.h"
#include "model/grammar/grammar.pb.h"

// The progress within a SPACE, STRING, NAMES or NUMBER node. A state consumes a
// byte only if the value can still be completed.

namespace moeserve {

// Returns the successor of `state`, or -1.
int FindTransition(const wire::CharacterAutomaton& automaton, int state,
                   int character);

// Returns null if `node` is no STRING with an automaton.
const wire::CharacterAutomaton* FindAutomaton(const wire::Grammar& grammar,
                                              const wire::GrammarNode& node);

// Returns true if the STRING `node` matches the value `text`.
bool MatchesString(const wire::GrammarNode& node,
                   const wire::CharacterAutomaton* automaton,
                   std::string_view text);

// A run of whitespace.
class SpaceState {
 public:
  bool ConsumeByte(const wire::Grammar& grammar, int byte);

 private:
  int16_t byte_count_ = 0;
  int16_t line_feed_count_ = 0;
};

// Decodes the characters of a JSON string.
class CharacterDecoder {
 public:
  // Returns false if `byte` is not valid JSON text here.
  bool ConsumeByte(int byte, bool allows_surrogate_pairs);
  // Returns the code points that the current character may become. A range is
  // empty if `first` exceeds `last`.
  std::array<CharacterRange, 2> GetCandidates(
      bool allows_surrogate_pairs) const;

  bool is_between_characters() const { return mode_ == Mode::kBetween; }
  bool is_escaped() const { return encoded_size_ == 0; }
  // The last character, if it is complete.
  int character() const { return character_bits_; }

 private:
  enum class Mode : uint8_t {
    kBetween,
    kUtf8,
    kEscape,
    kHex,
    kAfterHighSurrogate
  };

  bool DecodeByte(int byte);

  int character_bits_ = 0;
  uint16_t high_surrogate_ = 0;  // Until its pair is complete.
  Mode mode_ = Mode::kBetween;
  uint8_t encoded_size_ = 0;  // In UTF-8; 0 for an escape.
  uint8_t missing_byte_count_ = 0;
};

class StringState {
 public:
  enum class Result { kRejected, kContinued, kClosed };

  // `automaton` is null if the node has none.
  Result ConsumeByte(const wire::GrammarNode& node,
                     const wire::CharacterAutomaton* automaton, int byte);

  bool is_between_characters() const {
    return decoder_.is_between_characters();
  }
  const CharacterDecoder& decoder() const { return decoder_; }
  int automaton_state() const { return automaton_state_; }
  int length() const { return length_; }

 private:
  CharacterDecoder decoder_;
  int automaton_state_ = 0;
  int length_ = 0;  // Complete characters.
};

// A string whose value is one of the `literals` of a node.
class NameState {
 public:
  // Only the literals from `begin` to `end` match.
  NameState(int begin, int end) : begin_(begin), end_(end) {}

  // Only a literal whose index satisfies `is_available` matches.
  StringState::Result ConsumeByte(const wire::Grammar& grammar,
                                  const wire::GrammarNode& node, int byte,
                                  absl::FunctionRef<bool(int)> is_available);

  int literal_index() const { return begin_; }  // Once the string is closed.

 private:
  CharacterDecoder decoder_;
  // These literals start with the `size_` bytes of the complete characters.
  int begin_;
  int end_;
  int size_ = 0;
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
