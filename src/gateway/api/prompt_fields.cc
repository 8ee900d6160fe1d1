#include "gateway/api/prompt_fields.h"

#include <string>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "gateway/api/error.h"

namespace moeserve {
namespace {

namespace json = boost::json;

absl::StatusOr<SpecialToken> ReadRole(FieldReader& message) {
  ASSIGN_OR_RETURN(const std::string_view name, message.RequireString("role"));
  const std::string role = absl::AsciiStrToLower(std::string(name));
  if (role == "system" || role == "developer") return kSystemToken;
  if (role == "user") return kUserToken;
  if (role == "assistant") return kAssistantToken;
  return MakeValueError(message.GetPath("role"),
                        "system, developer, user or assistant",
                        json::string(name));
}

absl::StatusOr<std::string_view> ReadTextPart(const json::value& value,
                                              std::string path) {
  ASSIGN_OR_RETURN(FieldReader part, FieldReader::Open(value, std::move(path)));
  ASSIGN_OR_RETURN(const std::string_view type, part.RequireString("type"));
  if (!absl::EqualsIgnoreCase(std::string(type), "text")) {
    return MakeValueError(part.GetPath("type"), R"("text")",
                          json::string(type));
  }
  return part.RequireString("text");
}

absl::StatusOr<std::string> ReadContent(FieldReader& message,
                                        SpecialToken role) {
  if (role == kAssistantToken && message.Find("content") == nullptr) return "";
  ASSIGN_OR_RETURN(const json::value* content, message.Require("content"));
  if (content->is_string()) return std::string(content->get_string());
  const std::string path = message.GetPath("content");
  if (!content->is_array()) {
    return MakeValueError(path, "a string or an array of text parts", *content);
  }
  std::vector<std::string> texts;
  for (const json::value& part : content->get_array()) {
    ASSIGN_OR_RETURN(
        const std::string_view text,
        ReadTextPart(part, fmt::format("{}[{}]", path, texts.size())));
    texts.emplace_back(text);
  }
  return absl::StrJoin(texts, "\n");
}

}  // namespace

absl::Status CheckModelField(FieldReader& fields,
                             std::string_view served_name) {
  if (fields.Find("model") == nullptr) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string_view name, fields.RequireString("model"));
  return CheckModelName(name, served_name);
}

absl::Status CheckModelName(std::string_view name,
                            std::string_view served_name) {
  return absl::EqualsIgnoreCase(std::string(name), std::string(served_name))
             ? absl::OkStatus()
             : MakeModelNotFoundError(name, served_name);
}

absl::StatusOr<std::vector<ChatMessage>> ReadMessages(FieldReader& fields) {
  ASSIGN_OR_RETURN(const json::value* value, fields.Require("messages"));
  if (!value->is_array() || value->get_array().empty()) {
    return MakeValueError("messages", "a non-empty array", *value);
  }
  std::vector<ChatMessage> messages;
  for (const json::value& element : value->get_array()) {
    ASSIGN_OR_RETURN(FieldReader message,
                     FieldReader::Open(element, fmt::format("messages[{}]",
                                                            messages.size())));
    ASSIGN_OR_RETURN(const SpecialToken role, ReadRole(message));
    ASSIGN_OR_RETURN(std::string content, ReadContent(message, role));
    RETURN_IF_ERROR(message.RejectUnsupportedFields());
    messages.push_back({role, std::move(content)});
  }
  return messages;
}

size_t GetContentSize(std::span<const ChatMessage> messages) {
  size_t size = 0;
  for (const ChatMessage& message : messages) size += message.content.size();
  return size;
}

absl::StatusOr<std::vector<TokenId>> ReadTokenIds(const json::value& value,
                                                  std::string_view path,
                                                  const Tokenizer& tokenizer) {
  if (!value.is_array()) {
    return MakeValueError(path, "an array of token ids", value);
  }
  const TokenId max_token = tokenizer.vocabulary_size() - 1;
  std::vector<TokenId> tokens;
  tokens.reserve(value.get_array().size());
  for (const json::value& element : value.get_array()) {
    const std::optional<int64_t> token = ToInteger(element, 0, max_token);
    if (!token) {
      return MakeValueError(path,
                            fmt::format("a token id in [0, {}] at index {}",
                                        max_token, tokens.size()),
                            element);
    }
    tokens.push_back(*token);
  }
  return tokens;
}

std::vector<TokenId> EncodePrompt(const Tokenizer& tokenizer,
                                  std::string_view text,
                                  bool add_special_tokens) {
  std::vector<TokenId> tokens = tokenizer.Encode(text);
  if (add_special_tokens) tokens.insert(tokens.begin(), kBosToken);
  return tokens;
}

}  // namespace moeserve
