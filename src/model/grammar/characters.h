#ifndef MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_
#define MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace moeserve {

inline constexpr int kLastCharacter = 0x10ffff;
inline constexpr int kFirstSurrogate = 0xd800;
inline constexpr int kFirstLowSurrogate = 0xdc00;
inline constexpr int kLastSurrogate = 0xdfff;

// Code points from `first` to `last`, inclusive.
struct CharacterRange {
  int first = 0;
  int last = 0;
};

// Returns the value of a hexadecimal digit, or -1.
constexpr int ParseHexDigit(int character) {
  if (character >= '0' && character <= '9') return character - '0';
  character |= 0x20;
  return character >= 'a' && character <= 'f' ? character - 'a' + 10 : -1;
}

// Returns the first code point of `text` and its size. `text` must be valid
// UTF-8, and not empty.
inline std::pair<int, size_t> DecodeFirstCharacter(std::string_view text) {
  const unsigned char first = text[0];
  if (first < 0x80) return {first, 1};
  const size_t size = 2 + (first >= 0xe0) + (first >= 0xf0);
  int character = first & (0x7f >> size);
  for (const char byte : text.substr(1, size - 1))
    character = character << 6 | (byte & 0x3f);
  return {character, std::min(size, text.size())};
}

// Returns the code points of `text`, which must be valid UTF-8.
inline std::u32string DecodeCharacters(std::string_view text) {
  std::u32string characters;
  while (!text.empty()) {
    const auto [character, size] = DecodeFirstCharacter(text);
    characters.push_back(character);
    text.remove_prefix(size);
  }
  return characters;
}

// Appends the UTF-8 of `character`.
inline void AppendCharacter(int character, std::string& text) {
  int count = (character >= 0x80) + (character >= 0x800) + (character > 0xffff);
  text.push_back((count > 0 ? 0xff80 >> count : 0) | character >> 6 * count);
  while (count-- > 0) text.push_back(0x80 | (character >> 6 * count & 0x3f));
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_
