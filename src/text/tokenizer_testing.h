#ifndef MOESERVE_TEXT_TOKENIZER_TESTING_H_
#define MOESERVE_TEXT_TOKENIZER_TESTING_H_

#include <string_view>
#include <vector>

#include "text/tokenizer.h"

namespace moeserve {

// Returns the generated tokenizer, which is built once per process.
const Tokenizer& GetTestTokenizer();

// Returns the TokenKind::kByte token of each byte of `bytes`.
std::vector<TokenId> EncodeAsByteTokens(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_TEXT_TOKENIZER_TESTING_H_
