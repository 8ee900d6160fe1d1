#ifndef MOESERVE_MODEL_TEXT_UTF8_DECODER_H_
#define MOESERVE_MODEL_TEXT_UTF8_DECODER_H_

#include <string>
#include <string_view>

namespace moeserve {

constexpr bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

// Turns a byte stream into valid UTF-8. Each maximal invalid subsequence
// becomes U+FFFD, wherever the stream is split.
class Utf8Decoder {
 public:
  // Appends the characters that `bytes` completes to `output`.
  void Append(std::string_view bytes, std::string& output);

  // Appends U+FFFD to `output` if a character is incomplete.
  void Flush(std::string& output);

  // Returns the index in the whole output of the character that would hold the
  // first byte of `next_bytes`. Empty `next_bytes` do not end a character.
  int GetCharacterIndex(std::string_view next_bytes) const;

  size_t incomplete_byte_count() const { return incomplete_character_.size(); }

 private:
  bool ContinuesCharacter(char byte) const;

  std::string incomplete_character_;
  int character_count_ = 0;  // Includes the incomplete character.
};

// Returns `bytes` with each invalid sequence replaced by U+FFFD.
std::string ReplaceInvalidUtf8(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_UTF8_DECODER_H_
