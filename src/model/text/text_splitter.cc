#include "model/text/text_splitter.h"

#include <oniguruma.h>

#include <array>
#include <mutex>

#include "absl/strings/ascii.h"
#include "fmt/format.h"

namespace moeserve {

absl::StatusOr<TextSplitter> TextSplitter::Compile(const std::string& pattern) {
  // Oniguruma initializes its global tables without a lock.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  OnigEncoding encoding = ONIG_ENCODING_UTF8;
  onig_initialize(&encoding, 1);
  const auto* begin = reinterpret_cast<const OnigUChar*>(pattern.data());
  OnigRegex code = nullptr;
  OnigErrorInfo error_info{};
  const int error =
      onig_new(&code, begin, begin + pattern.size(), ONIG_OPTION_NONE, encoding,
               ONIG_SYNTAX_ONIGURUMA, &error_info);
  if (error != ONIG_NORMAL) {
    std::array<OnigUChar, ONIG_MAX_ERROR_MESSAGE_LEN> message{};
    onig_error_code_to_str(message.data(), error, &error_info);
    return absl::InvalidArgumentError(
        fmt::format("the pattern {:.200} is invalid: {}", pattern,
                    reinterpret_cast<const char*>(message.data())));
  }
  TextSplitter splitter;
  splitter.code_.reset(code, onig_free);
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
  constexpr auto kFreeRegion = [](OnigRegion* region) {
    onig_region_free(region, /*free_self=*/1);
  };
  thread_local const std::unique_ptr<OnigRegion, decltype(kFreeRegion)> match(
      onig_region_new());
  const auto* const bytes = reinterpret_cast<const OnigUChar*>(text.data());
  const auto* const text_end = bytes + text.size();
  size_t visited_size = 0;
  size_t offset = 0;
  while (offset < text.size() &&
         onig_search(static_cast<OnigRegex>(code_.get()), bytes, text_end,
                     bytes + offset, text_end, match.get(),
                     ONIG_OPTION_NONE) >= 0) {
    // `visit` may use `match` again.
    const size_t begin = match->beg[0];
    const size_t end = match->end[0];
    if (begin > visited_size)
      visit(text.substr(visited_size, begin - visited_size), false);
    if (end > begin) visit(text.substr(begin, end - begin), true);
    visited_size = end;
    offset = end > offset
                 ? end
                 : offset + ONIG_ENCODING_UTF8->mbc_enc_len(bytes + offset);
  }
  if (visited_size < text.size()) visit(text.substr(visited_size), false);
}

}  // namespace moeserve
