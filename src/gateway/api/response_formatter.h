#ifndef MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_
#define MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_

#include <cstdint>
#include <memory>
#include <string>

#include "gateway/api/choice_decoder.h"
#include "gateway/api/error.h"
#include "gateway/api/lazy_text.h"
#include "gateway/api/prompt_formatter.h"
#include "gateway/api/response_fields.h"
#include "gateway/api/response_options.h"
#include "gateway/api/responses_api_formatter.h"
#include "model/generation_request.h"
#include "model/text/output_decoder.h"
#include "model/text/tokenizer.h"

namespace moeserve {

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
  // Requires !is_finished(). Returns the size of the prefix of `event.text()`
  // that has the token's text, as in BodyFormatter. Read all of `event` before
  // the next token.
  size_t AppendTokenEvent(SampledToken token, LazyText& event);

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
                     bool starts_choice, LazyText& event) const;
  // Appends an event up to the end of the field `index`.
  void OpenChoice(int choice_index, std::string& output) const;
  void AppendRoleEventsOnce(LazyText& events);
  void AppendPromptTokenIdsOnce(LazyText& output);

  ChoiceDecoder decoder_;
  PromptFormatter prompt_formatter_;
  ResponseOptions options_;
  bool is_prompt_only_;
  bool may_call_tools_;
  std::string request_id_;
  uint64_t model_fingerprint_;
  std::string event_prefix_;
  // Of the last event, which may refer to them.
  SampledToken token_;
  int text_offset_ = 0;
  bool has_prompt_token_ids_ = false;
  bool has_role_event_ = false;
  // Null unless `options_.is_responses_api`.
  std::unique_ptr<ResponsesApiFormatter> responses_formatter_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSE_FORMATTER_H_
