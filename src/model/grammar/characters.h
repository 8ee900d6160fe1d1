#ifndef MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_
#define MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace moeserve {

inline constexpr int kLastCharacter = 0x10ffff;
inline constexpr int kFirstSurrogate = 0xd800;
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

// Returns the code points of `text`, which must be valid UTF-8.
inline std::u32string DecodeCharacters(std::string_view text) {
  std::u32string characters;
  for (const unsigned char byte : text) {
    if (byte < 0x80) {
      characters.push_back(byte);
    } else if (byte >= 0xc0) {
      characters.push_back(byte & (byte < 0xe0 ? 0x1f : byte < 0xf0 ? 0xf : 7));
    } else {
      characters.back() = characters.back() << 6 | (byte & 0x3f);
    }
  }
  return characters;
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_CHARACTERS_H_
