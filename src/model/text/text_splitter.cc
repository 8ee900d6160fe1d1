#include "model/text/text_splitter.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "fmt/format.h"

namespace moeserve {

absl::StatusOr<TextSplitter> TextSplitter::Compile(const std::string& pattern) {
  // PCRE2's \s also matches U+180E, unlike that of Hugging Face's tokenizers.
  const std::string translated =
      absl::StrReplaceAll(pattern, {{R"(\\)", R"(\\)"},
                                    {R"(\s)", R"(\p{White_Space})"},
                                    {R"(\S)", R"(\P{White_Space})"}});
  int error = 0;
  PCRE2_SIZE offset = 0;
  pcre2_code* const code = pcre2_compile(
      reinterpret_cast<PCRE2_SPTR>(translated.data()), translated.size(),
      PCRE2_UTF | PCRE2_UCP | PCRE2_NEVER_BACKSLASH_C, &error, &offset,
      nullptr);
  if (code == nullptr) {
    std::array<PCRE2_UCHAR, 256> message{};
    pcre2_get_error_message(error, message.data(), message.size());
    return absl::InvalidArgumentError(
        fmt::format("the pattern {:.200} is invalid: {}", pattern,
                    reinterpret_cast<const char*>(message.data())));
  }
  pcre2_jit_compile(code,
                    PCRE2_JIT_COMPLETE);  // An error leaves the interpreter.
  TextSplitter splitter;
  splitter.code_.reset(code, pcre2_code_free);
  return splitter;
}

std::string TextSplitter::Escape(std::string_view text) {
  std::string pattern;
  for (const char byte : text) {
    if (absl::ascii_ispunct(byte)) pattern += '\\';
    pattern += byte;
  }
  return pattern;
}

void TextSplitter::Split(std::string_view text, Visitor visit) const {
  thread_local const std::unique_ptr<pcre2_match_data,
                                     decltype(&pcre2_match_data_free)>
      match(pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
  size_t offset = 0;
  while (offset < text.size() &&
         pcre2_match(static_cast<const pcre2_code*>(code_.get()),
                     reinterpret_cast<PCRE2_SPTR>(text.data()), text.size(),
                     offset, PCRE2_NO_UTF_CHECK | PCRE2_NOTEMPTY, match.get(),
                     nullptr) >= 0) {
    // `visit` may use `match` again.
    const size_t begin = pcre2_get_ovector_pointer(match.get())[0];
    const size_t end = pcre2_get_ovector_pointer(match.get())[1];
    if (begin > offset) visit(text.substr(offset, begin - offset), false);
    visit(text.substr(begin, end - begin), true);
    offset = end;
  }
  if (offset < text.size()) visit(text.substr(offset), false);
}

}  // namespace moeserve
