#include "model/grammar/scalar_states.h"

#include <algorithm>
#include <string_view>
#include <utility>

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

constexpr int kMaxLineFeedCount = 2;  // In one run of whitespace.
constexpr CharacterRange kNoCharacters = {1, 0};

int CombineSurrogates(int high, int low) {
  return 0x10000 + ((high - kFirstSurrogate) << 10) + low - kFirstLowSurrogate;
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

const wire::CharacterAutomaton* FindAutomaton(const wire::Grammar& grammar,
                                              const wire::GrammarNode& node) {
  return node.kind() == wire::GrammarNode::STRING && node.has_automaton()
             ? &grammar.automata(node.automaton())
             : nullptr;
}

bool MatchesString(const wire::GrammarNode& node,
                   const wire::CharacterAutomaton* automaton,
                   std::string_view text) {
  const std::u32string characters = DecodeCharacters(text);
  if (std::ssize(characters) < node.minimum() ||
      std::ssize(characters) > node.maximum()) {
    return false;
  }
  if (automaton == nullptr) return true;
  int state = 0;
  for (const char32_t character : characters) {
    state = FindTransition(*automaton, state, character);
    if (state < 0) return false;
  }
  return automaton->distances(state) == 0;
}

bool SpaceState::ConsumeByte(const wire::Grammar& grammar, int byte) {
  const bool is_control = byte == '\n' || byte == '\t' || byte == '\r';
  if ((byte != ' ' && (!is_control || grammar.is_minimal())) ||
      byte_count_ >= grammar.max_space_count() ||
      (byte == '\n' && line_feed_count_ == kMaxLineFeedCount)) {
    return false;
  }
  ++byte_count_;
  if (byte == '\n') ++line_feed_count_;
  return true;
}

bool CharacterDecoder::ConsumeByte(int byte, bool allows_surrogate_pairs) {
  if (!DecodeByte(byte)) return false;
  const auto [range, pair_range] = GetCandidates(allows_surrogate_pairs);
  if (range.first > range.last && pair_range.first > pair_range.last)
    return false;
  if (missing_byte_count_ > 0) return true;
  if (range.first > range.last) {
    high_surrogate_ = std::exchange(character_bits_, 0);
    missing_byte_count_ = 4;
    mode_ = Mode::kAfterHighSurrogate;
  } else {
    character_bits_ = range.first;
    high_surrogate_ = 0;
    mode_ = Mode::kBetween;
  }
  return true;
}

bool CharacterDecoder::DecodeByte(int byte) {
  switch (mode_) {
    case Mode::kBetween:
      if (byte == '\\') {
        mode_ = Mode::kEscape;
        character_bits_ = 0;
        encoded_size_ = 0;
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
    case Mode::kAfterHighSurrogate:
      mode_ = Mode::kEscape;
      return byte == '\\';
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

std::array<CharacterRange, 2> CharacterDecoder::GetCandidates(
    bool allows_surrogate_pairs) const {
  constexpr int kFirstCharacterBySize[] = {0, 0, 0x80, 0x800, 0x10000};
  const int shift = missing_byte_count_ * (is_escaped() ? 4 : 6);
  const int first =
      std::max(character_bits_ << shift, kFirstCharacterBySize[encoded_size_]);
  const int last =
      std::min(((character_bits_ + 1) << shift) - 1, kLastCharacter);
  std::array ranges = {CharacterRange{first, last}, kNoCharacters};
  if (high_surrogate_ != 0) {
    ranges[0] = {
        CombineSurrogates(high_surrogate_, std::max(first, kFirstLowSurrogate)),
        CombineSurrogates(high_surrogate_, std::min(last, kLastSurrogate))};
    return ranges;
  }
  if (first >= kFirstSurrogate && last <= kLastSurrogate)
    ranges[0] = kNoCharacters;
  if (allows_surrogate_pairs && is_escaped() && last >= kFirstSurrogate &&
      first < kFirstLowSurrogate) {
    ranges[1] = {
        CombineSurrogates(std::max(first, kFirstSurrogate), kFirstLowSurrogate),
        CombineSurrogates(std::min(last, kFirstLowSurrogate - 1),
                          kLastSurrogate)};
  }
  return ranges;
}

StringState::Result StringState::ConsumeByte(
    const wire::GrammarNode& node, const wire::CharacterAutomaton* automaton,
    int byte) {
  if (is_between_characters() && byte == '"') {
    const bool is_accepted =
        automaton == nullptr || automaton->distances(automaton_state_) == 0;
    return is_accepted && length_ >= node.minimum() ? Result::kClosed
                                                    : Result::kRejected;
  }
  const bool allows_pairs = node.allows_surrogate_pairs();
  if (length_ >= node.maximum() || !decoder_.ConsumeByte(byte, allows_pairs))
    return Result::kRejected;
  const auto has_transition = [&](CharacterRange range) {
    return range.first <= range.last &&
           HasTransition(*automaton, automaton_state_, range,
                         node.maximum() - length_ - 1);
  };
  if (automaton != nullptr &&
      std::ranges::none_of(decoder_.GetCandidates(allows_pairs),
                           has_transition)) {
    return Result::kRejected;
  }
  if (!is_between_characters()) return Result::kContinued;
  if (automaton != nullptr) {
    automaton_state_ =
        FindTransition(*automaton, automaton_state_, decoder_.character());
  }
  ++length_;
  return automaton_state_ < 0 ? Result::kRejected : Result::kContinued;
}

StringState::Result NameState::ConsumeByte(
    const wire::Grammar& grammar, const wire::GrammarNode& node, int byte,
    absl::FunctionRef<bool(int)> is_available) {
  using Result = StringState::Result;
  if (decoder_.is_between_characters() && byte == '"') {
    return node.literals(begin_).size() == size_ && is_available(begin_)
               ? Result::kClosed
               : Result::kRejected;
  }
  if (!decoder_.ConsumeByte(byte, /*allows_surrogate_pairs=*/true))
    return Result::kRejected;
  const auto get_next_character = [this](std::string_view literal) {
    return literal.size() <= size_
               ? -1
               : DecodeFirstCharacter(literal.substr(size_)).first;
  };
  const bool requires_escape = grammar.is_minimal() && decoder_.is_escaped();
  const auto literals = node.literals().begin();
  for (const auto [first, last] : decoder_.GetCandidates(true)) {
    for (int index =
             std::ranges::lower_bound(literals + begin_, literals + end_, first,
                                      {}, get_next_character) -
             literals;
         index < end_; ++index) {
      const int character = get_next_character(literals[index]);
      if (character > last) break;
      if (!is_available(index) || (requires_escape && character >= ' ' &&
                                   character != '"' && character != '\\')) {
        continue;
      }
      if (!decoder_.is_between_characters()) return Result::kContinued;
      begin_ = index;
      end_ = std::ranges::upper_bound(literals + begin_, literals + end_,
                                      character, {}, get_next_character) -
             literals;
      size_ +=
          DecodeFirstCharacter(std::string_view(literals[index]).substr(size_))
              .second;
      return Result::kContinued;
    }
  }
  return Result::kRejected;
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
