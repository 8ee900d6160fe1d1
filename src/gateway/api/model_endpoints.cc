#include "gateway/api/model_endpoints.h"

#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/constraint_fields.h"
#include "gateway/api/error.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/prompt_fields.h"
#include "gateway/api/tool_history.h"

namespace moeserve {
namespace {

namespace json = boost::json;

absl::Status CheckTextSize(std::string_view param, size_t size) {
  if (size <= kMaxTokenizeTextSize) return absl::OkStatus();
  return MakeParameterError(
      param, fmt::format("{} must have at most {} bytes of text; got {}", param,
                         kMaxTokenizeTextSize, size));
}

absl::StatusOr<std::vector<TokenId>> TokenizeFields(
    FieldReader& fields, const Tokenizer& tokenizer) {
  ASSIGN_OR_RETURN(const bool add_special_tokens,
                   fields.ReadBool("add_special_tokens", true));
  if (fields.Find("messages") == nullptr) {
    ASSIGN_OR_RETURN(const auto text, fields.RequireString("prompt"));
    RETURN_IF_ERROR(CheckTextSize("prompt", text.size()));
    return EncodePrompt(tokenizer, text, add_special_tokens);
  }
  ASSIGN_OR_RETURN(const bool add_generation_prompt,
                   fields.ReadBool("add_generation_prompt", true));
  ASSIGN_OR_RETURN(auto messages, ReadMessages(fields));
  ASSIGN_OR_RETURN(const ConstraintFields constraint,
                   ReadConstraintFields(fields, {.is_chat = true}));
  RETURN_IF_ERROR(
      RenderTools(tokenizer, constraint.tool_descriptions, messages));
  RETURN_IF_ERROR(CheckTextSize("messages", GetContentSize(messages)));
  return ApplyChatTemplate(tokenizer, messages, add_generation_prompt);
}

json::object DescribeModel(const ModelConfig& config, int64_t created) {
  return {{"id", config.name},
          {"object", "model"},
          {"created", created},
          {"owned_by", "moeserve"},
          {"max_model_len", config.context_length}};
}

}  // namespace

absl::StatusOr<std::string> HandleTokenize(std::string_view body,
                                           const ModelConfig& config,
                                           const Tokenizer& tokenizer) {
  ASSIGN_OR_RETURN(const json::object object, ParseJsonBody(body));
  FieldReader fields(object);
  RETURN_IF_ERROR(CheckModelField(fields, config.name));
  ASSIGN_OR_RETURN(const auto tokens, TokenizeFields(fields, tokenizer));
  RETURN_IF_ERROR(fields.RejectUnsupportedFields());
  return json::serialize(json::object{{"count", tokens.size()},
                                      {"max_model_len", config.context_length},
                                      {"tokens", json::value_from(tokens)}});
}

absl::StatusOr<std::string> HandleDetokenize(std::string_view body,
                                             const ModelConfig& config,
                                             const Tokenizer& tokenizer) {
  ASSIGN_OR_RETURN(const json::object object, ParseJsonBody(body));
  FieldReader fields(object);
  RETURN_IF_ERROR(CheckModelField(fields, config.name));
  ASSIGN_OR_RETURN(const json::value* value, fields.Require("tokens"));
  ASSIGN_OR_RETURN(const auto tokens,
                   ReadTokenIds(*value, "tokens", tokenizer));
  RETURN_IF_ERROR(fields.RejectUnsupportedFields());
  size_t text_size = 0;
  for (const TokenId token : tokens)
    text_size += tokenizer.GetBytes(token).size();
  if (text_size > kMaxDetokenizeTextSize) {
    return MakeParameterError(
        "tokens",
        fmt::format("tokens must have at most {} bytes of text; got {}",
                    kMaxDetokenizeTextSize, text_size));
  }
  return json::serialize(json::object{{"prompt", tokenizer.Decode(tokens)}});
}

// Clients tokenize these texts to find the ids, which would give other tokens.
std::string FormatTokenizerInfo(const ModelConfig& config,
                                const Tokenizer& tokenizer) {
  const std::vector<TokenId>& prefix = tokenizer.prompt_prefix();
  TokenId bos_token = prefix.empty() ? config.bos_token : prefix[0];
  // A stored model can have 0 in place of its checkpoint's id.
  if (tokenizer.GetKind(bos_token) != TokenKind::kSpecial)
    bos_token = tokenizer.eos_token();
  return json::serialize(
      json::object{{"bos_token", nullptr},
                   {"eos_token", nullptr},
                   {"bos_token_id", bos_token},
                   {"eos_token_id", tokenizer.eos_token()},
                   {"vocab_size", tokenizer.vocabulary_size()}});
}

std::string FormatModelList(const ModelConfig& config, int64_t created) {
  json::array models;
  models.push_back(DescribeModel(config, created));
  return json::serialize(json::object{{"object", "list"}, {"data", models}});
}

absl::StatusOr<std::string> HandleGetModel(std::string_view name,
                                           const ModelConfig& config,
                                           int64_t created) {
  RETURN_IF_ERROR(CheckModelName(name, config.name));
  return json::serialize(DescribeModel(config, created));
}

}  // namespace moeserve
