#include "model/text/utf8_decoder.h"

#include <cstddef>

namespace moeserve {
namespace {

constexpr std::string_view kReplacementCharacter = "\xef\xbf\xbd";

// Returns 0 if no character starts with `lead_byte`.
size_t GetCharacterSize(unsigned char lead_byte) {
  if (lead_byte < 0x80) return 1;
  if (lead_byte < 0xc2) return 0;
  if (lead_byte < 0xe0) return 2;
  if (lead_byte < 0xf0) return 3;
  return lead_byte < 0xf5 ? 4 : 0;
}

// The second byte excludes overlong forms, surrogates and code points above
// U+10FFFF.
bool IsValidContinuation(std::string_view prefix, unsigned char byte) {
  if (!IsContinuationByte(byte)) return false;
  if (prefix == "\xe0") return byte >= 0xa0;
  if (prefix == "\xed") return byte < 0xa0;
  if (prefix == "\xf0") return byte >= 0x90;
  if (prefix == "\xf4") return byte < 0x90;
  return true;
}

}  // namespace

void Utf8Decoder::Append(std::string_view bytes, std::string& output) {
  for (const char byte : bytes) {
    if (ContinuesCharacter(byte)) {
      incomplete_character_ += byte;
      if (incomplete_character_.size() ==
          GetCharacterSize(incomplete_character_[0])) {
        output += incomplete_character_;
        incomplete_character_.clear();
      }
      continue;
    }
    Flush(output);
    ++character_count_;
    const size_t character_size = GetCharacterSize(byte);
    if (character_size == 0) {
      output += kReplacementCharacter;
    } else if (character_size == 1) {
      output += byte;
    } else {
      incomplete_character_ = byte;
    }
  }
}

void Utf8Decoder::Flush(std::string& output) {
  if (incomplete_character_.empty()) return;
  output += kReplacementCharacter;
  incomplete_character_.clear();
}

int Utf8Decoder::GetCharacterIndex(std::string_view next_bytes) const {
  const bool is_inside_character = next_bytes.empty()
                                       ? !incomplete_character_.empty()
                                       : ContinuesCharacter(next_bytes[0]);
  return character_count_ - (is_inside_character ? 1 : 0);
}

bool Utf8Decoder::ContinuesCharacter(char byte) const {
  return !incomplete_character_.empty() &&
         IsValidContinuation(incomplete_character_, byte);
}

std::string ReplaceInvalidUtf8(std::string_view bytes) {
  std::string text;
  Utf8Decoder decoder;
  decoder.Append(bytes, text);
  decoder.Flush(text);
  return text;
}

}  // namespace moeserve
