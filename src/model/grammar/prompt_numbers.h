#ifndef MOESERVE_MODEL_GRAMMAR_PROMPT_NUMBERS_H_
#define MOESERVE_MODEL_GRAMMAR_PROMPT_NUMBERS_H_

#include <string>
#include <string_view>
#include <vector>

namespace moeserve {

// The magnitude of a number that a prompt spells with an exponent.
struct PromptNumber {
  friend bool operator==(const PromptNumber&, const PromptNumber&) = default;

  std::string significand;  // As in JSON, with at most 24 bytes.
  int exponent = 0;
};

// Returns the sorted and distinct numbers of `text` that are spelled like
// 2.5e-3, outside words, or like 2.5 x 10^-3.
std::vector<PromptNumber> FindPromptNumbers(std::string_view text);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_PROMPT_NUMBERS_H_
