#include "gateway/api/response_formatter.h"

#include <utility>

#include "fmt/format.h"
#include "gateway/api/decoded_choice.h"
#include "gateway/api/json_text.h"
#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

const char* FormatFinishReasonField(FinishReason reason, bool has_tool_calls) {
  switch (reason) {
    case FinishReason::kStop:
      return has_tool_calls ? R"(,"finish_reason":"tool_calls")"
                            : R"(,"finish_reason":"stop")";
    case FinishReason::kLength:
      return R"(,"finish_reason":"length")";
    default:
      return R"(,"finish_reason":"cancelled")";
  }
}

// Returns an open object, up to the value of `choices`.
std::string FormatResponsePrefix(const ResponseHeader& header,
                                 std::string_view object_type) {
  std::string prefix = R"({"id":)";
  AppendJsonString(header.id, prefix);
  prefix += fmt::format(R"(,"object":"{}","created":{},"model":)", object_type,
                        header.created);
  AppendJsonString(header.model, prefix);
  return prefix + R"(,"choices":)";
}

// Returns a field with its leading comma, or nothing without a fingerprint.
std::string FormatFingerprintField(uint64_t fingerprint) {
  if (fingerprint == 0) return "";
  return fmt::format(R"(,"system_fingerprint":"fp_{:016x}")", fingerprint);
}

// Returns a field with its leading comma, or nothing if it was not requested.
std::string FormatPromptTokenIdsField(const ResponseOptions& options,
                                      const GenerationRequest& request) {
  if (!options.return_token_ids) return "";
  std::string field = R"(,"prompt_token_ids":)";
  AppendJsonTokenIds(request.prompt, field);
  return field;
}

// Appends an element of `tool_calls`, without `index` unless `is_delta`.
void AppendToolCall(std::string_view choice_id, const ToolCallDelta& call,
                    bool is_delta, std::string& output) {
  output += is_delta ? fmt::format(R"({{"index":{},)", call.index) : "{";
  if (call.name.empty()) {
    output += R"("function":{)";
  } else {
    output += fmt::format(R"("id":"{}","type":"function","function":{{"name":)",
                          MakeToolCallId(choice_id, call.index));
    AppendJsonString(call.name, output);
    output += ',';
  }
  output += R"("arguments":)";
  AppendJsonString(call.arguments, output);
  output += "}}";
}

// Returns a field with its leading comma, or nothing without calls.
std::string FormatToolCallsField(std::string_view choice_id,
                                 std::span<const ToolCall> calls) {
  if (calls.empty()) return "";
  std::string field = R"(,"tool_calls":)";
  int index = 0;
  AppendJsonList(calls, field, [&](const ToolCall& call) {
    AppendToolCall(choice_id, {index++, call.name, call.arguments},
                   /*is_delta=*/false, field);
  });
  return field;
}

// Appends the first choice of `tokens`. Returns its number of positions.
size_t AppendChoice(const Tokenizer& tokenizer, const ResponseOptions& options,
                    const GenerationRequest& request,
                    const PromptFormatter& prompt, std::string_view choice_id,
                    std::span<const SampledToken> tokens, int index,
                    FormattedBody& body) {
  std::string& output = body.json;
  const DecodedChoice decoded =
      DecodeChoice(tokenizer, request, tokens, prompt.echoed_text());
  const size_t start_offset = output.size();
  output += R"({"index":)";
  AppendJsonInteger(index, output);
  output += options.is_chat ? R"(,"message":{"role":"assistant","content":)"
                            : R"(,"text":)";
  if (decoded.has_content()) {
    AppendJsonString(decoded.text, output);
  } else {
    output += "null";
  }
  output += FormatToolCallsField(choice_id, decoded.tool_calls);
  AppendTokenOffsets(decoded, output, start_offset,
                     options.is_chat ? "content" : "text", body.token_offsets);
  if (options.is_chat) output += R"(,"refusal":null})";
  output += R"(,"logprobs":)";
  prompt.AppendLogprobs(tokens.first(decoded.token_ids.size()),
                        decoded.text_offsets, /*are_first=*/!tokens.empty(),
                        output);
  output += FormatFinishReasonField(decoded.finish_reason,
                                    !decoded.tool_calls.empty());
  if (options.return_token_ids) {
    output += R"(,"token_ids":)";
    AppendJsonTokenIds(decoded.token_ids, output);
  }
  if (!options.is_chat) {
    output += FormatPromptTokenIdsField(options, request);
    if (!tokens.empty()) prompt.AppendPromptLogprobsField(output);
  }
  output += '}';
  return decoded.prefix_sizes.size();
}

PromptFormatter MakePromptFormatter(const Tokenizer& tokenizer,
                                    const ResponseOptions& options,
                                    const PromptOutput& output) {
  PromptFormatter formatter(tokenizer, *output.request, options);
  if (!output.tokens.empty())
    formatter.ReadPromptLogprobs(output.tokens.front());
  return formatter;
}

}  // namespace

std::string FormatUsage(const TokenUsage& usage) {
  return fmt::format(
      R"({{"prompt_tokens":{},"completion_tokens":{},"total_tokens":{},)"
      R"("prompt_tokens_details":{{"cached_tokens":{}}},"expert_calls":{}}})",
      usage.prompt_tokens, usage.completion_tokens,
      usage.prompt_tokens + usage.completion_tokens, usage.cached_tokens,
      usage.expert_calls);
}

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
                                                     : "text_completion")),
      prompt_token_ids_field_(FormatPromptTokenIdsField(options, request)) {
  if (options.is_responses_api) {
    responses_formatter_ =
        std::make_unique<ResponsesApiFormatter>(request, options, header);
  }
}

size_t StreamFormatter::AppendTokenEvent(const SampledToken& token,
                                         std::string& output) {
  const int position = token_count();
  const int choice_index = decoder_.order().next_choice();
  const bool starts_choice =
      decoder_.decoders()[choice_index].token_count() == 0;
  DecodedToken decoded = decoder_.DecodeToken(token.token);
  if (responses_formatter_) {
    return responses_formatter_->AppendTokenEvent(token.token, decoded, output);
  }

  prompt_formatter_.ReadPromptLogprobs(token);
  if (starts_choice) decoded.text.insert(0, prompt_formatter_.echoed_text());
  const size_t count = is_prompt_only_ ? 0 : 1;
  AppendRoleEventsOnce(output);
  OpenChoice(choice_index, output);
  output += TakePromptTokenIdsField();
  const size_t text_end = AppendDelta(choice_index, decoded, output);
  output += R"(,"logprobs":)";
  prompt_formatter_.AppendLogprobs(
      {&token, count}, {&decoded.text_offset, count}, starts_choice, output);
  output += R"(,"finish_reason":null)";
  if (options_.return_token_ids) {
    output += R"(,"token_ids":)";
    AppendJsonTokenIds({&token.token, count}, output);
  }
  if (starts_choice && !options_.is_chat)
    prompt_formatter_.AppendPromptLogprobsField(output);
  output += "}]";
  if (position == 0 && options_.is_chat)
    prompt_formatter_.AppendPromptLogprobsField(output);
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
                                    std::string& output) const {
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
  AppendJsonString(decoded.text, output);
  const size_t text_end = output.size() - !decoded.text.empty();
  if (options_.is_chat) output += '}';
  return text_end;
}

void StreamFormatter::SkipToken(const SampledToken& token) {
  TakePromptTokenIdsField();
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
  AppendRoleEventsOnce(output);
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
void StreamFormatter::AppendRoleEventsOnce(std::string& output) {
  if (!options_.is_chat || std::exchange(has_role_event_, true)) return;
  for (int index = 0; index < std::ssize(decoder_.decoders()); ++index) {
    OpenChoice(index, output);
    output += R"(,"delta":{"role":"assistant","content":)";
    output += may_call_tools_ ? "null" : R"("")";
    output += R"(},"logprobs":null,"finish_reason":null}])";
    // As in vLLM: at the top level for chat, in the choice for completions.
    output += TakePromptTokenIdsField();
    if (options_.include_usage) output += R"(,"usage":null)";
    output += "}\n\n";
  }
}

std::string StreamFormatter::TakePromptTokenIdsField() {
  return std::exchange(prompt_token_ids_field_, {});
}

FormattedBody FormatResponseBody(const Tokenizer& tokenizer,
                                 const ResponseOptions& options,
                                 const ResponseHeader& header,
                                 std::span<const PromptOutput> outputs,
                                 const TokenUsage& usage) {
  FormattedBody body;
  const GenerationRequest& request = *outputs.front().request;
  if (options.is_responses_api) {
    const DecodedChoice decoded =
        DecodeChoice(tokenizer, request, outputs.front().tokens);
    body.json = ResponsesApiFormatter(request, options, header)
                    .FormatBody(decoded, usage);
    AppendTokenOffsets(decoded, body.json, 0, "text", body.token_offsets);
    return body;
  }
  body.json = FormatResponsePrefix(
      header, options.is_chat ? "chat.completion" : "text_completion");
  int index = 0;
  AppendJsonList(outputs, body.json, [&](const PromptOutput& output) {
    const PromptFormatter prompt =
        MakePromptFormatter(tokenizer, options, output);
    std::span<const SampledToken> tokens = output.tokens;
    for (int count = 0; count < request.choice_count; ++count, ++index) {
      if (count > 0) body.json += ',';
      tokens = tokens.subspan(
          AppendChoice(tokenizer, options, *output.request, prompt,
                       MakeChoiceId(header.id, count), tokens, index, body));
    }
  });
  if (options.is_chat) {
    body.json += FormatPromptTokenIdsField(options, request);
    if (!outputs.front().tokens.empty()) {
      MakePromptFormatter(tokenizer, options, outputs.front())
          .AppendPromptLogprobsField(body.json);
    }
  }
  body.json += FormatFingerprintField(header.model_fingerprint);
  body.json += R"(,"usage":)" + FormatUsage(usage) + "}";
  return body;
}

std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const PromptOutput& choice,
                                  int64_t expert_calls) {
  const PromptFormatter prompt =
      MakePromptFormatter(tokenizer, options, choice);
  const DecodedChoice decoded = DecodeChoice(
      tokenizer, *choice.request, choice.tokens, prompt.echoed_text());
  std::string line = R"({"token_ids":)";
  AppendJsonTokenIds(decoded.token_ids, line);
  line += R"(,"text":)";
  AppendJsonString(decoded.text, line);
  line += FormatToolCallsField("", decoded.tool_calls);
  line += FormatFinishReasonField(decoded.finish_reason,
                                  !decoded.tool_calls.empty());
  line += R"(,"expert_calls":)";
  AppendJsonInteger(expert_calls, line);
  if (choice.request->sampling.top_logprob_count) {
    line += R"(,"logprobs":)";
    prompt.AppendLogprobs(choice.tokens.first(decoded.token_ids.size()),
                          decoded.text_offsets, /*are_first=*/true, line);
  }
  prompt.AppendPromptLogprobsField(line);
  return line + "}";
}

}  // namespace moeserve
