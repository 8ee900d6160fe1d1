#include "gateway/api/response_formatter.h"

#include <utility>

#include "fmt/format.h"
#include "gateway/api/decoded_choice.h"
#include "gateway/api/json_text.h"
#include "gateway/api/logprobs_formatter.h"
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

void AppendLogprobs(const Tokenizer& tokenizer, bool is_chat,
                    std::span<const SampledToken> tokens,
                    std::span<const int> text_offsets, std::string& output) {
  if (is_chat) {
    AppendChatLogprobs(tokenizer, tokens, output);
  } else {
    AppendCompletionLogprobs(tokenizer, tokens, text_offsets, output);
  }
}

// Appends an element of `tool_calls`, without `index` unless `is_delta`.
void AppendToolCall(std::string_view request_id, const ToolCallDelta& call,
                    bool is_delta, std::string& output) {
  output += is_delta ? fmt::format(R"({{"index":{},)", call.index) : "{";
  if (call.name.empty()) {
    output += R"("function":{)";
  } else {
    output += fmt::format(R"("id":"{}","type":"function","function":{{"name":)",
                          MakeToolCallId(request_id, call.index));
    AppendJsonString(call.name, output);
    output += ',';
  }
  output += R"("arguments":)";
  AppendJsonString(call.arguments, output);
  output += "}}";
}

// Returns a field with its leading comma, or nothing without calls.
std::string FormatToolCallsField(std::string_view request_id,
                                 std::span<const ToolCall> calls) {
  if (calls.empty()) return "";
  std::string field = R"(,"tool_calls":)";
  int index = 0;
  AppendJsonList(calls, field, [&](const ToolCall& call) {
    AppendToolCall(request_id, {index++, call.name, call.arguments},
                   /*is_delta=*/false, field);
  });
  return field;
}

void AppendChoice(const Tokenizer& tokenizer, const ResponseOptions& options,
                  std::string_view request_id, const CompletedChoice& choice,
                  int index, FormattedBody& body) {
  std::string& output = body.json;
  const DecodedChoice decoded =
      DecodeChoice(tokenizer, *choice.request, choice.tokens);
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
  output += FormatToolCallsField(request_id, decoded.tool_calls);
  AppendTokenOffsets(decoded, output, start_offset,
                     options.is_chat ? "content" : "text", body.token_offsets);
  if (options.is_chat) output += R"(,"refusal":null})";
  output += R"(,"logprobs":)";
  if (choice.request->sampling.top_logprob_count) {
    AppendLogprobs(tokenizer, options.is_chat, choice.tokens,
                   decoded.text_offsets, output);
  } else {
    output += "null";
  }
  output += FormatFinishReasonField(decoded.finish_reason,
                                    !decoded.tool_calls.empty());
  if (options.return_token_ids) {
    output += R"(,"token_ids":)";
    AppendJsonTokenIds(decoded.token_ids, output);
  }
  if (!options.is_chat) {
    output += FormatPromptTokenIdsField(options, *choice.request);
  }
  output += '}';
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
    : tokenizer_(&tokenizer),
      decoder_(tokenizer, request),
      options_(options),
      has_logprobs_(request.sampling.top_logprob_count.has_value()),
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
  const DecodedToken decoded = decoder_.DecodeToken(token.token);
  if (responses_formatter_) {
    return responses_formatter_->AppendTokenEvent(token.token, decoded, output);
  }

  AppendRoleEventOnce(output);
  output += event_prefix_;
  output += R"([{"index":0)" + TakePromptTokenIdsField();
  const size_t text_end = AppendDelta(decoded, output);
  output += R"(,"logprobs":)";
  if (has_logprobs_) {
    AppendLogprobs(*tokenizer_, options_.is_chat, {&token, 1},
                   {&decoded.text_offset, 1}, output);
  } else {
    output += "null";
  }
  output += R"(,"finish_reason":null)";
  if (options_.return_token_ids) {
    output += R"(,"token_ids":)";
    AppendJsonTokenIds({&token.token, 1}, output);
  }
  output += "}]";
  if (options_.include_usage) output += R"(,"usage":null)";
  output += R"(,"position":)";
  AppendJsonInteger(position, output);
  output += "}\n\n";
  return text_end;
}

size_t StreamFormatter::AppendDelta(const DecodedToken& decoded,
                                    std::string& output) const {
  if (!decoded.tool_call_deltas.empty()) {
    output += R"(,"delta":{"tool_calls":)";
    AppendJsonList(
        decoded.tool_call_deltas, output, [&](const ToolCallDelta& delta) {
          AppendToolCall(request_id_, delta, /*is_delta=*/true, output);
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

void StreamFormatter::SkipToken(TokenId token) {
  TakePromptTokenIdsField();
  const DecodedToken decoded = decoder_.DecodeToken(token);
  if (responses_formatter_) responses_formatter_->SkipToken(token, decoded);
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
    return responses_formatter_->AppendFinalEvents(decoder_, usage, output);
  }
  AppendRoleEventOnce(output);
  output += event_prefix_;
  const std::string& text = decoder_.withheld_text();
  output += options_.is_chat ? R"([{"index":0,"delta":{)" : R"([{"index":0,)";
  if (!options_.is_chat || !text.empty()) {
    output += options_.is_chat ? R"("content":)" : R"("text":)";
    AppendJsonString(text, output);
  }
  if (options_.is_chat) output += '}';
  output += R"(,"logprobs":null)";
  output += FormatFinishReasonField(finish_reason(), decoder_.has_tool_calls());
  // Clients read it from the last chunks, so token events are spared its bytes.
  const std::string fingerprint_field =
      FormatFingerprintField(model_fingerprint_);
  output += "}]" + fingerprint_field;
  if (options_.include_usage) {
    output += ",\"usage\":null}\n\n" + event_prefix_ + "[]" + fingerprint_field;
  }
  if (options_.include_usage || finish_reason() == FinishReason::kNone) {
    output += R"(,"usage":)" + FormatUsage(usage);
  }
  output += "}\n\ndata: [DONE]\n\n";
}

// The Node SDK requires a role in every chat stream, and duplicates the
// logprobs of the first chunk.
void StreamFormatter::AppendRoleEventOnce(std::string& output) {
  if (!options_.is_chat || std::exchange(has_role_event_, true)) return;
  output += event_prefix_;
  output += R"([{"index":0,"delta":{"role":"assistant","content":)";
  output += may_call_tools_ ? "null" : R"("")";
  output += R"(},"logprobs":null,"finish_reason":null}])";
  // As in vLLM: at the top level for chat, in the choice for completions.
  output += TakePromptTokenIdsField();
  if (options_.include_usage) output += R"(,"usage":null)";
  output += "}\n\n";
}

std::string StreamFormatter::TakePromptTokenIdsField() {
  return std::exchange(prompt_token_ids_field_, {});
}

FormattedBody FormatResponseBody(const Tokenizer& tokenizer,
                                 const ResponseOptions& options,
                                 const ResponseHeader& header,
                                 std::span<const CompletedChoice> choices,
                                 const TokenUsage& usage) {
  FormattedBody body;
  const GenerationRequest& request = *choices.front().request;
  if (options.is_responses_api) {
    const DecodedChoice decoded =
        DecodeChoice(tokenizer, request, choices.front().tokens);
    body.json = ResponsesApiFormatter(request, options, header)
                    .FormatBody(decoded, usage);
    AppendTokenOffsets(decoded, body.json, 0, "text", body.token_offsets);
    return body;
  }
  body.json = FormatResponsePrefix(
      header, options.is_chat ? "chat.completion" : "text_completion");
  int index = 0;
  AppendJsonList(choices, body.json, [&](const CompletedChoice& choice) {
    AppendChoice(tokenizer, options, header.id, choice, index++, body);
  });
  if (options.is_chat) body.json += FormatPromptTokenIdsField(options, request);
  body.json += FormatFingerprintField(header.model_fingerprint);
  body.json += R"(,"usage":)" + FormatUsage(usage) + "}";
  return body;
}

std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const CompletedChoice& choice,
                                  int64_t expert_calls) {
  const DecodedChoice decoded =
      DecodeChoice(tokenizer, *choice.request, choice.tokens);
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
    AppendLogprobs(tokenizer, options.is_chat, choice.tokens,
                   decoded.text_offsets, line);
  }
  return line + "}";
}

}  // namespace moeserve
