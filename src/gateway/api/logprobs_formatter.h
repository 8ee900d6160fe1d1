#ifndef MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
#define MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_

#include <span>

#include "gateway/api/lazy_text.h"
#include "model/sampler.h"
#include "model/text/tokenizer.h"

// Appends the `logprobs` object of a choice. Each number is the shortest
// decimal that converts back to the same float. The tokenizer and the spans
// must stay valid until `output` is read.

namespace moeserve {

// The tokens of a completion's `logprobs`, in order. Offsets are as in
// DecodedToken.
struct CompletionTokens {
  const SampledToken* first_prompt_token = nullptr;  // It has null logprobs.
  std::span<const SampledToken> scored_prompt_tokens;
  std::span<const int> prompt_offsets;
  std::span<const SampledToken> output_tokens;
  std::span<const int> output_offsets;
  int output_start_offset = 0;  // Is added to each of `output_offsets`.
};

// Each token has at most `alternative_count` alternatives.
void AppendCompletionLogprobs(const Tokenizer& tokenizer,
                              const CompletionTokens& tokens,
                              int alternative_count, LazyText& output);

// Appends vLLM's `prompt_logprobs`, with `alternative_count` for each of
// `tokens`, which follow the prompt's first token.
void AppendPromptLogprobs(const Tokenizer& tokenizer,
                          std::span<const SampledToken> tokens,
                          int alternative_count, LazyText& output);

void AppendChatLogprobs(const Tokenizer& tokenizer,
                        std::span<const SampledToken> tokens, LazyText& output);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_LOGPROBS_FORMATTER_H_
