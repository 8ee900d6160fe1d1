#include "gateway/api/response_formatter.h"

#include <utility>

#include "gateway/api/decoded_choice.h"
#include "gateway/api/json_text.h"
#include "gateway/api/shared_fields.h"
#include "model/grammar/grammar.h"

namespace moeserve {

StreamFormatter::StreamFormatter(const Tokenizer& tokenizer,
                                 const GenerationRequest& request,
                                 const ResponseOptions& options,
                                 const ResponseHeader& header)
    : decoder_(tokenizer, request, options),
      prompt_formatter_(tokenizer, request, options),
      options_(options),
      is_prompt_only_(request.is_prompt_only),
      may_call_tools_(request.grammar && request.grammar->has_tool_calls()),
      request_id_(header.id),
      model_fingerprint_(header.model_fingerprint),
      event_prefix_("data: " +
                    FormatResponsePrefix(header, options.is_chat
                                                     ? "chat.completion.chunk"
                                                     : "text_completion")) {
  if (options.is_responses_api) {
    responses_formatter_ =
        std::make_unique<ResponsesApiFormatter>(request, options, header);
  }
}

size_t StreamFormatter::AppendTokenEvent(SampledToken token, LazyText& event) {
  std::string& output = event.text();
  const int position = token_count();
  const int choice_index = decoder_.order().next_choice();
  const bool starts_choice =
      decoder_.decoders()[choice_index].token_count() == 0;
  const DecodedToken decoded = decoder_.DecodeToken(token.token);
  if (responses_formatter_) {
    return responses_formatter_->AppendTokenEvent(token.token, decoded, output);
  }

  prompt_formatter_.ReadPromptLogprobs(token);
  const size_t count = is_prompt_only_ ? 0 : 1;
  token_ = std::move(token);
  text_offset_ = decoded.text_offset;
  AppendRoleEventsOnce(event);
  OpenChoice(choice_index, output);
  AppendPromptTokenIdsOnce(event);
  const size_t text_end =
      AppendDelta(choice_index, decoded, starts_choice, event);
  output += R"(,"logprobs":)";
  prompt_formatter_.AppendLogprobs({&token_, count}, {&text_offset_, count},
                                   starts_choice, event);
  output += R"(,"finish_reason":null)";
  if (options_.return_token_ids) {
    output += R"(,"token_ids":)";
    AppendJsonTokenIds({&token_.token, count}, event);
  }
  if (starts_choice && !options_.is_chat)
    prompt_formatter_.AppendPromptLogprobsField(event);
  output += "}]";
  if (position == 0 && options_.is_chat)
    prompt_formatter_.AppendPromptLogprobsField(event);
  if (options_.include_usage) output += R"(,"usage":null)";
  output += R"(,"position":)";
  AppendJsonInteger(position, output);
  output += "}\n\n";
  return text_end;
}

void StreamFormatter::OpenChoice(int choice_index, std::string& output) const {
  output += event_prefix_;
  output += R"([{"index":)";
  AppendJsonInteger(choice_index, output);
}

size_t StreamFormatter::AppendDelta(int choice_index,
                                    const DecodedToken& decoded,
                                    bool starts_choice, LazyText& event) const {
  std::string& output = event.text();
  if (!decoded.tool_call_deltas.empty()) {
    output += R"(,"delta":{"tool_calls":)";
    AppendJsonList(decoded.tool_call_deltas, output,
                   [&](const ToolCallDelta& delta) {
                     AppendToolCall(MakeChoiceId(request_id_, choice_index),
                                    delta, /*is_delta=*/true, output);
                   });
    return output.append("}").size();
  }
  // Clients take even an empty `content` for the start of a message.
  if (may_call_tools_ && decoded.text.empty())
    return output.append(R"(,"delta":{})").size();
  output += options_.is_chat ? R"(,"delta":{"content":)" : R"(,"text":)";
  output += '"';
  const bool has_echo = starts_choice && prompt_formatter_.has_echoed_text();
  if (has_echo) prompt_formatter_.AppendEchoedText(event);
  AppendEscapedText(decoded.text, output);
  output += '"';
  const size_t text_end =
      output.size() - (has_echo || !decoded.text.empty() ? 1 : 0);
  if (options_.is_chat) output += '}';
  return text_end;
}

void StreamFormatter::SkipToken(const SampledToken& token) {
  has_prompt_token_ids_ = true;
  prompt_formatter_.ReadPromptLogprobs(token);
  const DecodedToken decoded = decoder_.DecodeToken(token.token);
  if (responses_formatter_)
    responses_formatter_->SkipToken(token.token, decoded);
}

void StreamFormatter::AppendErrorEvent(const ApiError& error,
                                       std::string& output) {
  if (responses_formatter_) {
    return responses_formatter_->AppendErrorEvent(error, output);
  }
  moeserve::AppendErrorEvent(error, output);
}

void StreamFormatter::AppendFinalEvents(const TokenUsage& usage,
                                        std::string& output) {
  if (responses_formatter_) {
    return responses_formatter_->AppendFinalEvents(decoder_.decoders().front(),
                                                   usage, output);
  }
  LazyText role_events;
  AppendRoleEventsOnce(role_events);
  output += role_events.ReadAll();
  // Clients read it from the last chunks, so token events are spared its bytes.
  const std::string fingerprint_field =
      FormatFingerprintField(model_fingerprint_);
  const char* const chunk_end =
      options_.include_usage ? ",\"usage\":null}\n\n" : "}\n\n";
  int choice_index = 0;
  for (const OutputDecoder& decoder : decoder_.decoders()) {
    if (choice_index > 0) output += chunk_end;
    OpenChoice(choice_index++, output);
    const std::string& text = decoder.withheld_text();
    output += options_.is_chat ? R"(,"delta":{)" : ",";
    if (!options_.is_chat || !text.empty()) {
      output += options_.is_chat ? R"("content":)" : R"("text":)";
      AppendJsonString(text, output);
    }
    if (options_.is_chat) output += '}';
    output += R"(,"logprobs":null)";
    output += FormatFinishReasonField(decoder.finish_reason(),
                                      decoder.has_tool_calls());
    output += "}]" + fingerprint_field;
  }
  if (options_.include_usage)
    output += chunk_end + event_prefix_ + "[]" + fingerprint_field;
  if (options_.include_usage || !is_finished()) {
    output += R"(,"usage":)" + FormatUsage(usage);
  }
  output += "}\n\ndata: [DONE]\n\n";
}

// The Node SDK requires a role in every chat stream, and duplicates the
// logprobs of the first chunk.
void StreamFormatter::AppendRoleEventsOnce(LazyText& events) {
  if (!options_.is_chat || std::exchange(has_role_event_, true)) return;
  std::string& output = events.text();
  for (int index = 0; index < std::ssize(decoder_.decoders()); ++index) {
    OpenChoice(index, output);
    output += R"(,"delta":{"role":"assistant","content":)";
    output += may_call_tools_ ? "null" : R"("")";
    output += R"(},"logprobs":null,"finish_reason":null}])";
    // As in vLLM: at the top level for chat, in the choice for completions.
    AppendPromptTokenIdsOnce(events);
    if (options_.include_usage) output += R"(,"usage":null)";
    output += "}\n\n";
  }
}

void StreamFormatter::AppendPromptTokenIdsOnce(LazyText& output) {
  if (!std::exchange(has_prompt_token_ids_, true))
    prompt_formatter_.AppendTokenIdsField(output);
}

}  // namespace moeserve
