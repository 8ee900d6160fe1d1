#include "bench/request_body.h"

#include <array>

#include "model/text/chat_template.h"

namespace moeserve::bench {

const json::value& GetStructuredSchema() {
  static const auto& schema = *new json::value(json::parse(R"({
    "type": "object", "required": ["people"], "additionalProperties": false,
    "properties": {"people": {"type": "array", "minItems": 1000, "items": {
      "type": "object", "additionalProperties": false,
      "required": ["name", "age", "role", "email", "notes"],
      "properties": {
        "name": {"type": "string"},
        "age": {"type": "integer", "minimum": 0, "maximum": 120},
        "role": {"type": "string", "enum": ["owner", "editor", "reader"]},
        "email": {"type": "string", "format": "email"},
        "notes": {"type": "string", "minLength": 100}}}}}})"));
  return schema;
}

std::string FormatRequestBody(const TraceRequest& request, RequestFormat format,
                              const Deployment& deployment,
                              const Tokenizer* tokenizer) {
  json::object body = {{"model", deployment.model},
                       {"temperature", request.temperature},
                       {"ignore_eos", true},
                       {"stream", format.is_streaming}};
  if (format.is_streaming) body["stream_options"] = {{"include_usage", true}};
  if (!request.is_open_ended) body["max_tokens"] = request.max_tokens;
  if (!request.stop_string.empty()) body["stop"] = request.stop_string;
  if (request.is_structured) {
    body["response_format"] = json::object{
        {"type", "json_schema"},
        {"json_schema", json::object{{"name", "people"},
                                     {"strict", true},
                                     {"schema", GetStructuredSchema()}}}};
  }
  if (format.IsChat(request)) {
    body["messages"] = json::array{json::object{
        {"role", "user"}, {"content", tokenizer->Decode(request.prompt)}}};
  } else {
    body["prompt"] = json::value_from(request.prompt);
  }
  if (deployment.is_moeserve) {
    body["seed"] = request.seed;
    body["return_token_ids"] = true;
    body["logprobs"] =
        format.IsChat(request) ? json::value(true) : json::value(0);
  } else {
    body["seed"] = request.seed % INT32_MAX;  // Others take 32-bit seeds.
  }
  return json::serialize(body);
}

std::vector<TokenId> GetChatPromptTokens(const std::vector<TokenId>& prompt,
                                         const Tokenizer& tokenizer) {
  const std::array messages = {
      ChatMessage{.content = tokenizer.Decode(prompt)}};
  return ApplyChatTemplate(tokenizer, messages);
}

}  // namespace moeserve::bench
