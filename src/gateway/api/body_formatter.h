#ifndef MOESERVE_GATEWAY_API_BODY_FORMATTER_H_
#define MOESERVE_GATEWAY_API_BODY_FORMATTER_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/api/decoded_choice.h"
#include "gateway/api/lazy_text.h"
#include "gateway/api/prompt_formatter.h"
#include "gateway/api/response_fields.h"
#include "gateway/api/response_options.h"

namespace moeserve {

// The choices of one prompt, one after another. If the tokens end before the
// stop condition of one, its finish_reason is "cancelled".
struct PromptOutput {
  const GenerationRequest* request = nullptr;
  int token_count = 0;
  TokenGetter get_token;
};

// Formats a response without `stream` in pieces. It holds the text of one
// choice at a time, and no formatted logprobs.
//
// Each token of each choice has an offset, whose prefix delivers it: up to the
// last byte of its text. A token without text needs the next byte, and none
// needs more than the text's closing quote. No other data of a token precedes
// that quote. The names and arguments of tool calls continue the text.
class BodyFormatter {
 public:
  // A piece starts no further choice once it has decoded this many tokens.
  static constexpr int64_t kMaxDecodedTokensPerPiece = 4096;

  // `usage` is the sum over `outputs`. `tokenizer`, `header` and the requests
  // must outlive the formatter.
  BodyFormatter(const Tokenizer& tokenizer, const ResponseOptions& options,
                const ResponseHeader& header, std::vector<PromptOutput> outputs,
                const TokenUsage& usage);
  BodyFormatter(const BodyFormatter&) = delete;
  BodyFormatter& operator=(const BodyFormatter&) = delete;

  // Replaces `piece` with the next 1 to `max_size` bytes. Requires
  // !is_finished().
  void ReadPiece(size_t max_size, ResponsePiece& piece);

  // Makes the next piece the first. Requires is_finished().
  void Rewind() { section_index_ = 0; }

  bool is_finished() const {
    return section_index_ > choice_count_ && section_.is_read();
  }
  // The formatted text that it holds.
  size_t section_size() const { return section_.text_size(); }
  // So far, with each echo of a prompt.
  int64_t decoded_token_count() const { return decoded_token_count_; }

 private:
  // Each choice is a section, and so is the end of the body.
  void FormatNextSection();
  void FormatResponsesBody();
  void FormatChoice(int index);
  void FormatEnd();

  const Tokenizer& tokenizer_;
  const ResponseOptions options_;
  const ResponseHeader& header_;
  const std::vector<PromptOutput> outputs_;
  const TokenUsage usage_;
  const int choice_count_;  // Of all prompts.
  int section_index_ = 0;   // Of the next one.
  int position_ = 0;        // Of the next choice in its prompt's output.
  int64_t decoded_token_count_ = 0;
  std::optional<PromptFormatter> prompt_;
  DecodedChoice choice_;
  LazyText section_;  // Refers to `prompt_` and `choice_`.
};

// Returns one line of `moeserve reference`, without the newline: `token_ids`,
// `text`, any `tool_calls`, `finish_reason`, `expert_calls` and, if requested,
// `logprobs` and `prompt_logprobs` exactly as in a non-streaming response.
// `tokens` are those of one choice.
std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const GenerationRequest& request,
                                  std::span<const SampledToken> tokens,
                                  int64_t expert_calls);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_BODY_FORMATTER_H_
