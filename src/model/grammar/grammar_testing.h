#ifndef MOESERVE_MODEL_GRAMMAR_GRAMMAR_TESTING_H_
#define MOESERVE_MODEL_GRAMMAR_GRAMMAR_TESTING_H_

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "model/grammar/grammar_matcher.h"
#include "model/grammar/output_bounds.h"

namespace moeserve {

// Tokens 0 to 255 are bytes, and these two are control tokens.
inline constexpr TokenId kTestEndToken = 256;
inline constexpr TokenId kTestMarkerToken = 257;

// Returns those tokens, followed by `count` random ones: mostly words, and
// also JSON punctuation, escapes and parts of characters.
std::vector<std::string> MakeTestVocabulary(int count);

absl::StatusOr<std::shared_ptr<const Grammar>> CompileTestSchema(
    std::string_view schema, const OutputBounds& bounds = {},
    bool is_strict = true);

// Returns true if the masks allow each byte of `text`, and then the end.
bool MatchesText(const std::shared_ptr<const Grammar>& grammar,
                 std::string_view text);

bool IsTokenAllowed(std::span<const uint64_t> mask, TokenId token);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_GRAMMAR_TESTING_H_
