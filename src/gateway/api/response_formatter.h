#ifndef MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_
#define MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/api/choice_decoder.h"
#include "gateway/api/error.h"
#include "gateway/api/prompt_formatter.h"
#include "gateway/api/response_fields.h"
#include "gateway/api/response_options.h"
#include "gateway/api/responses_api_formatter.h"
#include "model/generation_request.h"
#include "model/text/output_decoder.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// Returns the JSON object of a `usage` field.
std::string FormatUsage(const TokenUsage& usage);

// Formats the server-sent events of one request. Give it every output token in
// order, from position 0. An event depends only on the tokens up to its own, so
// a resumed stream has the same token events as the original. For chat, the
// first Append call also prepends a chunk with the role of each choice. Not
// thread-safe.
class StreamFormatter {
 public:
  // `tokenizer` must outlive the formatter; the other arguments need not.
  StreamFormatter(const Tokenizer& tokenizer, const GenerationRequest& request,
                  const ResponseOptions& options, const ResponseHeader& header);

  // Appends the event of the next position. Its finish_reason is always null.
  // Requires !is_finished(). Returns the size of the
  // prefix of `output` that has the token's text, as in FormattedBody.
  size_t AppendTokenEvent(const SampledToken& token, std::string& output);

  // Advances past a token that the client already has. Same requirement.
  void SkipToken(const SampledToken& token);

  // Appends a chunk with the finish_reason of each choice, the usage chunk if
  // requested, and [DONE]. Before a choice's last token, the reason is
  // "cancelled", the chunk has any withheld text, and the usage is sent even if
  // it was not requested.
  void AppendFinalEvents(const TokenUsage& usage, std::string& output);

  // Appends the event that ends the stream with `error`.
  void AppendErrorEvent(const ApiError& error, std::string& output);

  // The number of tokens so far, which is also the next position.
  int token_count() const { return decoder_.position_count(); }
  bool is_finished() const { return decoder_.order().is_finished(); }

 private:
  // Returns the result of AppendTokenEvent().
  size_t AppendDelta(int choice_index, const DecodedToken& decoded,
                     std::string& output) const;
  // Appends an event up to the end of the field `index`.
  void OpenChoice(int choice_index, std::string& output) const;
  void AppendRoleEventsOnce(std::string& output);
  // Returns an empty string after the first call.
  std::string TakePromptTokenIdsField();

  ChoiceDecoder decoder_;
  PromptFormatter prompt_formatter_;
  ResponseOptions options_;
  bool is_prompt_only_;
  bool may_call_tools_;
  std::string request_id_;
  uint64_t model_fingerprint_;
  std::string event_prefix_;
  std::string prompt_token_ids_field_;
  bool has_role_event_ = false;
  // Null unless `options_.is_responses_api`.
  std::unique_ptr<ResponsesApiFormatter> responses_formatter_;
};

// The choices of one prompt, one after another. If `tokens` ends before the
// stop condition of one, its finish_reason is "cancelled".
struct PromptOutput {
  const GenerationRequest* request = nullptr;
  std::span<const SampledToken> tokens;
};

struct FormattedBody {
  std::string json;
  // For each token of each choice, the size of the prefix of `json` that
  // delivers it: up to the last byte of its text. A token without text needs
  // the next byte, and none needs more than the text's closing quote. No other
  // data of a token precedes that quote. The names and arguments of tool calls
  // continue the text.
  std::vector<uint64_t> token_offsets;
};

// Returns the body of a non-streaming response. `usage` is the sum over
// `outputs`.
FormattedBody FormatResponseBody(const Tokenizer& tokenizer,
                                 const ResponseOptions& options,
                                 const ResponseHeader& header,
                                 std::span<const PromptOutput> outputs,
                                 const TokenUsage& usage);

// Returns one line of `moeserve reference`, without the newline: `token_ids`,
// `text`, any `tool_calls`, `finish_reason`, `expert_calls` and, if requested,
// `logprobs` and `prompt_logprobs` exactly as in a non-streaming response.
// `choice` has one choice.
std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const PromptOutput& choice,
                                  int64_t expert_calls);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_
