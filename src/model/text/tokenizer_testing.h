#ifndef MOESERVE_MODEL_TEXT_TOKENIZER_TESTING_H_
#define MOESERVE_MODEL_TEXT_TOKENIZER_TESTING_H_

#include <string_view>
#include <vector>

#include "model/text/tokenizer.h"

namespace moeserve {

// Returns the generated tokenizer, which is built once per process.
const Tokenizer& GetTestTokenizer();

// Returns the TokenKind::kByte token of each byte of `bytes`.
std::vector<TokenId> EncodeAsByteTokens(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOKENIZER_TESTING_H_
