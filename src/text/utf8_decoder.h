#ifndef MOESERVE_TEXT_UTF8_DECODER_H_
#define MOESERVE_TEXT_UTF8_DECODER_H_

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

 private:
  std::string incomplete_character_;
};

// Returns `bytes` with each invalid sequence replaced by U+FFFD.
std::string ReplaceInvalidUtf8(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_TEXT_UTF8_DECODER_H_
