#ifndef MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
#define MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_

#include <span>
#include <string>

#include "model/sampler.h"
#include "model/text/tokenizer.h"

// Appends the `logprobs` object of a choice. Each number is the shortest
// decimal that converts back to the same float.

namespace moeserve {

// `text_offsets[i]` is the DecodedToken::text_offset of `tokens[i]`. With
// `starts_prompt`, the first token has null logprobs.
void AppendCompletionLogprobs(const Tokenizer& tokenizer,
                              std::span<const SampledToken> tokens,
                              std::span<const int> text_offsets,
                              bool starts_prompt, std::string& output);

// Appends vLLM's `prompt_logprobs`, with `alternative_count` for each of
// `tokens`, which follow the prompt's first token.
void AppendPromptLogprobs(const Tokenizer& tokenizer,
                          std::span<const SampledToken> tokens,
                          int alternative_count, std::string& output);

void AppendChatLogprobs(const Tokenizer& tokenizer,
                        std::span<const SampledToken> tokens,
                        std::string& output);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
