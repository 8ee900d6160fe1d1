#ifndef MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_
#define MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// Formats what `echo` and `prompt_logprobs` add to the choices of one prompt.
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

  // Precedes the text of each choice. Empty without `echo`.
  const std::string& echoed_text() const { return echoed_text_; }

  // Appends the `logprobs` of output tokens. With `echo`, their offsets follow
  // the prompt, and if they `are_first` in their choice, so do they.
  void AppendLogprobs(std::span<const SampledToken> tokens,
                      std::span<const int> text_offsets, bool are_first,
                      std::string& output) const;

  // Appends a field with its leading comma, or nothing if it was not requested.
  void AppendPromptLogprobsField(std::string& output) const;

 private:
  std::span<const SampledToken> GetScoredTokens() const;

  const Tokenizer* tokenizer_;
  ResponseOptions options_;
  std::optional<int> top_logprob_count_;
  TokenId first_token_ = 0;  // Of the prompt.
  std::shared_ptr<const std::vector<SampledToken>> scored_tokens_;
  std::string echoed_text_;
  std::vector<int> echoed_offsets_;  // As in DecodedToken.
  int echoed_character_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_PROMPT_FORMATTER_H_
