#ifndef MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_
#define MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/api/lazy_text.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// Formats what `echo`, `prompt_logprobs` and `return_token_ids` add to the
// choices of one prompt. An output refers to the formatter and to the spans
// until it is read.
class PromptFormatter {
 public:
  // `tokenizer` must outlive the formatter; the other arguments need not.
  PromptFormatter(const Tokenizer& tokenizer, const GenerationRequest& request,
                  const ResponseOptions& options);

  // Keeps the prompt's logprobs if `token` has them: position 0 does or, after
  // a resume, the first token of a later choice.
  void ReadPromptLogprobs(const SampledToken& token) {
    if (token.prompt_logprobs) scored_tokens_ = token.prompt_logprobs;
  }

  // Appends the escaped text that precedes that of each choice, if any.
  void AppendEchoedText(LazyText& output) const;
  bool has_echoed_text() const { return has_echoed_text_; }

  // Appends the `logprobs` of output tokens. With `echo`, their offsets follow
  // the prompt, and if they `are_first` in their choice, so do they.
  void AppendLogprobs(std::span<const SampledToken> tokens,
                      std::span<const int> text_offsets, bool are_first,
                      LazyText& output) const;

  // These append a field with its leading comma, or nothing if it was not
  // requested.
  void AppendPromptLogprobsField(LazyText& output) const;
  void AppendTokenIdsField(LazyText& output) const;

 private:
  std::span<const SampledToken> GetScoredTokens() const;

  const Tokenizer* tokenizer_;
  ResponseOptions options_;
  std::optional<int> top_logprob_count_;
  std::vector<TokenId> token_ids_;  // Only for `echo` or `return_token_ids`.
  SampledToken first_token_;        // Of the prompt.
  std::shared_ptr<const std::vector<SampledToken>> scored_tokens_;
  bool has_echoed_text_ = false;
  std::vector<int> echoed_offsets_;  // As in DecodedToken; only for logprobs.
  int echoed_character_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_
