#ifndef MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
#define MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_

#include <span>
#include <string>

#include "model/sampler.h"
#include "model/text/tokenizer.h"

// Appends the `logprobs` object of a choice. Each number is the shortest
// decimal that converts back to the same float.

namespace moeserve {

// `text_offsets[i]` is the DecodedToken::text_offset of `tokens[i]`.
void AppendCompletionLogprobs(const Tokenizer& tokenizer,
                              std::span<const SampledToken> tokens,
                              std::span<const int> text_offsets,
                              std::string& output);

void AppendChatLogprobs(const Tokenizer& tokenizer,
                        std::span<const SampledToken> tokens,
                        std::string& output);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
