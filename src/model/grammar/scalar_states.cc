#include "model/grammar/scalar_states.h"

#include <algorithm>
#include <string_view>

#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

// Returns the first transition of `state` that does not end before `character`.
int FindFirstTransition(const wire::CharacterAutomaton& automaton, int state,
                        int character) {
  const int* lasts = automaton.last_characters().data();
  return std::lower_bound(lasts + automaton.offsets(state),
                          lasts + automaton.offsets(state + 1), character) -
         lasts;
}

// Returns true if a character of `range` leads from `state` to a state that is
// at most `max_distance` characters from an accepting one.
bool HasTransition(const wire::CharacterAutomaton& automaton, int state,
                   CharacterRange range, int64_t max_distance) {
  for (int index = FindFirstTransition(automaton, state, range.first);
       index < automaton.offsets(state + 1) &&
       automaton.first_characters(index) <= range.last;
       ++index) {
    if (automaton.distances(automaton.targets(index)) <= max_distance)
      return true;
  }
  return false;
}

__int128_t ComputePowerOfTen(int exponent) {
  __int128_t power = 1;
  for (; exponent > 0; --exponent) power *= 10;
  return power;
}

}  // namespace

int FindTransition(const wire::CharacterAutomaton& automaton, int state,
                   int character) {
  const int index = FindFirstTransition(automaton, state, character);
  return index < automaton.offsets(state + 1) &&
                 automaton.first_characters(index) <= character
             ? automaton.targets(index)
             : -1;
}

StringState::Result StringState::ConsumeByte(
    const wire::GrammarNode& node, const wire::CharacterAutomaton* automaton,
    int byte) {
  if (mode_ == Mode::kBetween && byte == '"') {
    const bool is_accepted =
        automaton == nullptr || automaton->distances(automaton_state_) == 0;
    return is_accepted && length_ >= node.minimum() ? Result::kClosed
                                                    : Result::kRejected;
  }
  if (length_ >= node.maximum() || !DecodeByte(byte)) return Result::kRejected;
  const CharacterRange range = GetCandidates();
  if (range.first > range.last ||
      (range.first >= kFirstSurrogate && range.last <= kLastSurrogate) ||
      (automaton != nullptr &&
       !HasTransition(*automaton, automaton_state_, range,
                      node.maximum() - length_ - 1))) {
    return Result::kRejected;
  }
  if (missing_byte_count_ > 0) return Result::kContinued;
  if (automaton != nullptr)
    automaton_state_ =
        FindTransition(*automaton, automaton_state_, range.first);
  mode_ = Mode::kBetween;
  ++length_;
  return automaton_state_ < 0 ? Result::kRejected : Result::kContinued;
}

bool StringState::DecodeByte(int byte) {
  switch (mode_) {
    case Mode::kBetween:
      if (byte == '\\') {
        mode_ = Mode::kEscape;
        character_bits_ = 0;
        missing_byte_count_ = 4;  // Those of \uXXXX.
        return true;
      }
      if (byte < ' ' || (byte >= 0x80 && byte < 0xc0) || byte >= 0xf8)
        return false;
      mode_ = Mode::kUtf8;
      encoded_size_ = 1 + (byte >= 0xc0) + (byte >= 0xe0) + (byte >= 0xf0);
      missing_byte_count_ = encoded_size_ - 1;
      character_bits_ = byte < 0x80 ? byte : byte & (0x7f >> encoded_size_);
      return true;
    case Mode::kUtf8:
      character_bits_ = character_bits_ << 6 | (byte & 0x3f);
      --missing_byte_count_;
      return (byte & 0xc0) == 0x80;
    case Mode::kEscape: {
      mode_ = Mode::kHex;
      if (byte == 'u') return true;
      const size_t index = std::string_view(R"("\/bfnrt)").find(byte);
      if (index == std::string_view::npos) return false;
      character_bits_ = U"\"\\/\b\f\n\r\t"[index];
      missing_byte_count_ = 0;
      return true;
    }
    case Mode::kHex:
      character_bits_ = character_bits_ * 16 + ParseHexDigit(byte);
      --missing_byte_count_;
      return ParseHexDigit(byte) >= 0;
  }
  return false;
}

CharacterRange StringState::GetCandidates() const {
  constexpr int kFirstCharacterBySize[] = {0, 0, 0x80, 0x800, 0x10000};
  const bool is_utf8 = mode_ == Mode::kUtf8;
  const int shift = missing_byte_count_ * (is_utf8 ? 6 : 4);
  return {std::max(character_bits_ << shift,
                   is_utf8 ? kFirstCharacterBySize[encoded_size_] : 0),
          std::min(((character_bits_ + 1) << shift) - 1, kLastCharacter)};
}

bool NumberState::ConsumeByte(const wire::GrammarNode& node, int byte) {
  if (byte == '-' && !has_digit_ && !is_negative_) {
    is_negative_ = true;
  } else if (byte == '.' && has_digit_ && !has_point_ && node.scale() > 0) {
    has_point_ = true;
  } else if (byte >= '0' && byte <= '9' && digits_ <= kMaxScaledNumber / 10 &&
             (has_point_ ? fraction_digit_count_ < node.scale()
                         : !has_digit_ || digits_ > 0)) {
    digits_ = digits_ * 10 + (byte - '0');
    has_digit_ = true;
    if (has_point_) ++fraction_digit_count_;
  } else {
    return false;
  }
  return CanComplete(node);
}

bool NumberState::CanComplete(const wire::GrammarNode& node) const {
  if (!has_digit_) return HasValue(node, 0, kMaxScaledNumber);
  // Each further digit before the point multiplies the unit.
  for (__int128_t unit =
           ComputePowerOfTen(node.scale() - fraction_digit_count_);
       digits_ * unit <= kMaxScaledNumber; unit *= 10) {
    if (HasValue(node, digits_ * unit, (digits_ + 1) * unit - 1)) return true;
    if (has_point_ || digits_ == 0) break;
  }
  return false;
}

bool NumberState::IsComplete(const wire::GrammarNode& node) const {
  const __int128_t magnitude =
      digits_ * ComputePowerOfTen(node.scale() - fraction_digit_count_);
  return has_digit_ && (!has_point_ || fraction_digit_count_ > 0) &&
         HasValue(node, magnitude, magnitude);
}

bool NumberState::HasValue(const wire::GrammarNode& node, __int128_t first,
                           __int128_t last) const {
  // There is no negative zero.
  first = std::max<__int128_t>(
      first,
      is_negative_ ? std::max<int64_t>(1, -node.maximum()) : node.minimum());
  last = std::min<__int128_t>(last,
                              is_negative_ ? -node.minimum() : node.maximum());
  return first <= last &&
         static_cast<int64_t>(last) / node.step() * node.step() >= first;
}

}  // namespace moeserve
