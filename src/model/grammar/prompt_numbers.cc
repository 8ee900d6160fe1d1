#include "model/grammar/prompt_numbers.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "absl/strings/ascii.h"

namespace moeserve {
namespace {

constexpr size_t kMaxSignificandSize = 24;
constexpr size_t kMaxExponentDigitCount = 4;

bool ConsumeAnyPrefix(std::string_view& text,
                      std::initializer_list<std::string_view> prefixes) {
  for (const std::string_view prefix : prefixes) {
    if (!text.starts_with(prefix)) continue;
    text.remove_prefix(prefix.size());
    return true;
  }
  return false;
}

size_t CountLeadingDigits(std::string_view text) {
  return std::ranges::find_if_not(text, absl::ascii_isdigit) - text.begin();
}

// Parses the text that follows a significand.
std::optional<int> ParseExponent(std::string_view text) {
  if (!ConsumeAnyPrefix(text, {"e", "E"})) {
    ConsumeAnyPrefix(text, {" "});
    if (!ConsumeAnyPrefix(text, {"x", "*", "×", "·"}) ||
        !ConsumeAnyPrefix(text, {"10^", " 10^"})) {
      return std::nullopt;
    }
  }
  const bool is_negative = ConsumeAnyPrefix(text, {"-", "−"});
  if (!is_negative) ConsumeAnyPrefix(text, {"+"});
  const size_t size = CountLeadingDigits(text);
  if (size == 0 || size > kMaxExponentDigitCount ||
      (size < text.size() && absl::ascii_isalpha(text[size]))) {
    return std::nullopt;
  }
  const int magnitude = std::stoi(std::string(text.substr(0, size)));
  return is_negative ? -magnitude : magnitude;
}

}  // namespace

std::vector<PromptNumber> FindPromptNumbers(std::string_view text) {
  std::vector<PromptNumber> numbers;
  for (size_t start = 0; start < text.size(); ++start) {
    if (!absl::ascii_isdigit(text[start]) ||
        (start > 0 &&
         (absl::ascii_isalnum(text[start - 1]) || text[start - 1] == '.'))) {
      continue;
    }
    const std::string_view rest = text.substr(start);
    size_t size = CountLeadingDigits(rest);
    if (size > 1 && rest[0] == '0') continue;
    if (rest.substr(size).starts_with('.'))
      size += 1 + CountLeadingDigits(rest.substr(size + 1));
    if (size > kMaxSignificandSize || rest[size - 1] == '.') continue;
    if (const std::optional<int> exponent = ParseExponent(rest.substr(size)))
      numbers.push_back({std::string(rest.substr(0, size)), *exponent});
  }
  std::ranges::sort(numbers, {}, [](const PromptNumber& number) {
    return std::tie(number.significand, number.exponent);
  });
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

}  // namespace moeserve
