#include "gateway/api/response_formatter.h"

#include <algorithm>
#include <utility>

#include "fmt/format.h"
#include "gateway/api/json_text.h"
#include "gateway/api/logprobs_formatter.h"

namespace moeserve {
namespace {

const char* FormatFinishReasonField(FinishReason reason) {
  switch (reason) {
    case FinishReason::kStop:
      return R"(,"finish_reason":"stop")";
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

struct DecodedChoice {
  std::vector<TokenId> token_ids;
  std::string text;
  // For each token, the size of the prefix of `text` that it ends in.
  std::vector<size_t> text_sizes;
  std::string logprobs;  // JSON; empty unless requested.
  FinishReason finish_reason = FinishReason::kNone;
};

DecodedChoice DecodeChoice(const Tokenizer& tokenizer, bool is_chat,
                           const CompletedChoice& choice) {
  DecodedChoice decoded;
  OutputDecoder decoder(tokenizer, *choice.request);
  std::vector<int> text_offsets;
  size_t previous_size = 0;
  for (const SampledToken& token : choice.tokens) {
    const DecodedToken decoded_token = decoder.DecodeToken(token.token);
    decoded.token_ids.push_back(token.token);
    decoded.text += decoded_token.text;
    text_offsets.push_back(decoded_token.text_offset);
    const size_t size = decoded.text.size() + decoder.GetWithheldByteCount();
    decoded.text_sizes.push_back(std::max(size, previous_size + 1));
    previous_size = std::max(size, previous_size);
  }
  decoded.text += decoder.withheld_text();
  decoded.finish_reason = decoder.finish_reason();
  if (choice.request->sampling.top_logprob_count) {
    AppendLogprobs(tokenizer, is_chat, choice.tokens, text_offsets,
                   decoded.logprobs);
  }
  return decoded;
}

// Returns how many leading bytes of `escaped`, which is inside a JSON string,
// stand for one byte of text. Only ASCII characters are escaped.
size_t GetEscapedByteSize(std::string_view escaped) {
  if (escaped.starts_with("\\u")) return 6;
  return escaped.starts_with('\\') ? 2 : 1;
}

// Requires that `body.json` has the escaped text at `text_offset`.
void AddTokenOffsets(const DecodedChoice& decoded, size_t text_offset,
                     FormattedBody& body) {
  const size_t size_with_quote = decoded.text.size() + 1;
  size_t offset = text_offset;
  size_t size = 0;
  for (const size_t token_end : decoded.text_sizes) {
    for (; size < std::min(token_end, size_with_quote); ++size) {
      offset += GetEscapedByteSize(std::string_view(body.json).substr(offset));
    }
    body.token_offsets.push_back(offset);
  }
}

void AppendChoice(const Tokenizer& tokenizer, const ResponseOptions& options,
                  const CompletedChoice& choice, int index,
                  FormattedBody& body) {
  std::string& output = body.json;
  const DecodedChoice decoded =
      DecodeChoice(tokenizer, options.is_chat, choice);
  output += R"({"index":)";
  AppendJsonInteger(index, output);
  output += options.is_chat ? R"(,"message":{"role":"assistant","content":)"
                            : R"(,"text":)";
  const size_t text_offset = output.size() + 1;  // After the quote.
  AppendJsonString(decoded.text, output);
  AddTokenOffsets(decoded, text_offset, body);
  if (options.is_chat) output += R"(,"refusal":null})";
  output += R"(,"logprobs":)";
  output += decoded.logprobs.empty() ? "null" : decoded.logprobs;
  output += FormatFinishReasonField(decoded.finish_reason);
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
    return responses_formatter_->AppendTokenEvent(token.token, decoded.text,
                                                  output);
  }

  AppendRoleEventOnce(output);
  output += event_prefix_;
  output += R"([{"index":0)" + TakePromptTokenIdsField();
  output += options_.is_chat ? R"(,"delta":{"content":)" : R"(,"text":)";
  AppendJsonString(decoded.text, output);
  const size_t text_end = output.size() - !decoded.text.empty();
  if (options_.is_chat) output += '}';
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

void StreamFormatter::SkipToken(TokenId token) {
  TakePromptTokenIdsField();
  const DecodedToken decoded = decoder_.DecodeToken(token);
  if (responses_formatter_) responses_formatter_->AddToken(token, decoded.text);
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
  output += FormatFinishReasonField(finish_reason());
  output += "}]";
  if (options_.include_usage) {
    output += ",\"usage\":null}\n\n" + event_prefix_ + "[]";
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
  output += R"([{"index":0,"delta":{"role":"assistant","content":""},)"
            R"("logprobs":null,"finish_reason":null}])";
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
        DecodeChoice(tokenizer, options.is_chat, choices.front());
    body.json = ResponsesApiFormatter(request, options, header)
                    .FormatBody(decoded.token_ids, decoded.text,
                                decoded.finish_reason, usage);
    AddTokenOffsets(decoded, ResponsesApiFormatter::FindTextOffset(body.json),
                    body);
    return body;
  }
  body.json = FormatResponsePrefix(
      header, options.is_chat ? "chat.completion" : "text_completion");
  int index = 0;
  AppendJsonList(choices, body.json, [&](const CompletedChoice& choice) {
    AppendChoice(tokenizer, options, choice, index++, body);
  });
  if (options.is_chat) body.json += FormatPromptTokenIdsField(options, request);
  body.json += R"(,"usage":)" + FormatUsage(usage) + "}";
  return body;
}

std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const CompletedChoice& choice,
                                  int64_t expert_calls) {
  const DecodedChoice decoded =
      DecodeChoice(tokenizer, options.is_chat, choice);
  std::string line = R"({"token_ids":)";
  AppendJsonTokenIds(decoded.token_ids, line);
  line += R"(,"text":)";
  AppendJsonString(decoded.text, line);
  line += FormatFinishReasonField(decoded.finish_reason);
  line += R"(,"expert_calls":)";
  AppendJsonInteger(expert_calls, line);
  if (!decoded.logprobs.empty()) line += R"(,"logprobs":)" + decoded.logprobs;
  return line + "}";
}

}  // namespace moeserve
