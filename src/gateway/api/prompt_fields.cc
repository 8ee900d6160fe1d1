#include "gateway/api/prompt_fields.h"

#include <optional>
#include <string>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "gateway/api/error.h"
#include "gateway/api/output_item_id.h"
#include "gateway/api/tool_history.h"

namespace moeserve {
namespace {

namespace json = boost::json;

absl::StatusOr<SpecialToken> ReadRole(FieldReader& message) {
  ASSIGN_OR_RETURN(const std::string_view name, message.RequireString("role"));
  const std::string role = absl::AsciiStrToLower(std::string(name));
  if (role == "system" || role == "developer") return kSystemToken;
  if (role == "user" || role == "tool") return kUserToken;
  if (role == "assistant") return kAssistantToken;
  return MakeValueError(message.GetPath("role"),
                        "system, developer, user, assistant or tool",
                        json::string(name));
}

absl::StatusOr<std::string_view> ReadTextPart(const json::value& value,
                                              std::string path) {
  ASSIGN_OR_RETURN(FieldReader part, FieldReader::Open(value, std::move(path)));
  ASSIGN_OR_RETURN(const std::string_view type, part.RequireString("type"));
  const std::string name = absl::AsciiStrToLower(std::string(type));
  if (name != "text" && name != "input_text" && name != "output_text") {
    return MakeValueError(part.GetPath("type"),
                          R"("text", "input_text" or "output_text")",
                          json::string(type));
  }
  return part.RequireString("text");
}

absl::StatusOr<std::string> ReadContent(FieldReader& message,
                                        const char* name) {
  ASSIGN_OR_RETURN(const json::value* content, message.Require(name));
  if (content->is_string()) return std::string(content->get_string());
  const std::string path = message.GetPath(name);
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

absl::StatusOr<ChatMessage> ReadMessage(FieldReader& fields) {
  ChatMessage message;
  ASSIGN_OR_RETURN(message.role, ReadRole(fields));
  const bool is_answer = message.role == kAssistantToken;
  if (!is_answer || fields.Find("content") != nullptr) {
    ASSIGN_OR_RETURN(message.content, ReadContent(fields, "content"));
  }
  if (is_answer) {
    RETURN_IF_ERROR(ReadToolCalls(fields, message));
    // Client libraries add these to a reply, which then returns as history.
    for (const char* name : {"parsed", "provider_specific_fields"})
      fields.Find(name);
  } else if (absl::EqualsIgnoreCase(fields.Find("role")->get_string().c_str(),
                                    "tool")) {
    ASSIGN_OR_RETURN(message.tool_call_id,
                     fields.RequireString("tool_call_id"));
  }
  RETURN_IF_ERROR(fields.RejectUnsupportedFields());
  return message;
}

absl::StatusOr<ChatMessage> ReadFunctionCallOutput(FieldReader& item) {
  ChatMessage message;
  ASSIGN_OR_RETURN(message.tool_call_id, item.RequireString("call_id"));
  ASSIGN_OR_RETURN(message.content, ReadContent(item, "output"));
  return message;
}

// Reads the elements of `input`, in order; see output_item_id.h.
class InputItemReader {
 public:
  explicit InputItemReader(const AnswerFinder& find_answer)
      : find_answer_(find_answer) {}

  absl::Status ReadItem(FieldReader& item) {
    const json::value* type = item.Find("type");
    const json::value* id = item.Find("id");
    if (type == nullptr ? id != nullptr && item.Find("role") == nullptr &&
                              item.Find("content") == nullptr
                        : *type == "item_reference") {
      return ReadReference(item);
    }
    if (type != nullptr && *type == "reasoning") {
      if (id != nullptr && id->is_string()) ReadTrailer(id->get_string());
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(ResolveReference());
    answer_id_.reset();
    if (type != nullptr && *type == "function_call")
      return ReadFunctionCallItem(item, messages_);
    if (type != nullptr && *type == "function_call_output") {
      ASSIGN_OR_RETURN(messages_.emplace_back(), ReadFunctionCallOutput(item));
      return absl::OkStatus();
    }
    if (type != nullptr && *type != "message") {
      return MakeValueError(item.GetPath("type"),
                            R"("message", "function_call", )"
                            R"("function_call_output", "item_reference" or )"
                            R"("reasoning")",
                            *type);
    }
    // An output item that is sent back has these fields.
    for (const char* name : {"status", "phase"}) item.Find(name);
    ASSIGN_OR_RETURN(messages_.emplace_back(), ReadMessage(item));
    if (messages_.back().role == kAssistantToken) {
      answer_id_ = id != nullptr && id->is_string()
                       ? std::string_view(id->get_string())
                       : "";
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<ChatMessage>> TakeMessages() {
    RETURN_IF_ERROR(ResolveReference());
    return std::move(messages_);
  }

 private:
  struct Reference {
    std::string_view id;
    std::string path;
    std::optional<std::string> text;
  };

  absl::Status ReadReference(FieldReader& item) {
    ASSIGN_OR_RETURN(const std::string_view id, item.RequireString("id"));
    if (answer_id_ && MayBeTrailerOf(id, *answer_id_) && ReadTrailer(id)) {
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(ResolveReference());
    answer_id_.reset();
    if (const auto call = ParseCallItemId(id))
      return ResolveCall(item, id, call->first, call->second);
    if (!IsTrailerId(id)) answer_id_ = id;
    reference_ = Reference{id, item.GetPath("id"), ExtractTextFromId(id)};
    return absl::OkStatus();
  }

  // A trailer only supplies the text of the preceding reference. A message that
  // was sent whole may have been edited. Returns false if `id` has no text.
  bool ReadTrailer(std::string_view id) {
    std::optional<std::string> text = ExtractTextFromId(id);
    if (!text) return false;
    if (reference_ && IsTrailerIdOf(id, reference_->id)) {
      reference_->text = std::move(text);
    }
    return true;
  }

  absl::Status ResolveCall(FieldReader& item, std::string_view id,
                           std::string_view request_id, int call_index) {
    std::optional<ChatMessage> answer =
        find_answer_ ? find_answer_(request_id, call_index) : std::nullopt;
    if (!answer) {
      return MakeValueError(item.GetPath("id"),
                            "the id of a call that is on record in full, and "
                            "whose request is in its resume "
                            "window; otherwise send the call itself",
                            json::string(id));
    }
    if (messages_.empty() || messages_.back().role != kAssistantToken)
      messages_.push_back({kAssistantToken});
    for (ToolCall& call : answer->tool_calls)
      messages_.back().tool_calls.push_back(std::move(call));
    return absl::OkStatus();
  }

  absl::Status ResolveReference() {
    if (!reference_) return absl::OkStatus();
    auto [id, path, text] = *std::exchange(reference_, std::nullopt);
    if (!text && find_answer_) {
      if (auto answer = find_answer_(ExtractRequestId(id), std::nullopt))
        text = std::move(answer->content);
    }
    if (!text) {
      return MakeValueError(
          path,
          "the id of an answer whose delivered text is still on record, or be "
          "followed by the id of its reasoning item; otherwise send the "
          "message itself",
          json::string(id));
    }
    messages_.push_back({kAssistantToken, *std::move(text)});
    return absl::OkStatus();
  }

  const AnswerFinder& find_answer_;
  std::vector<ChatMessage> messages_;
  std::optional<Reference> reference_;  // Until no further trailer can follow.
  // Set while the last message is an answer that a trailer may follow. Any
  // other reference to a trailer stands for its message.
  std::optional<std::string_view> answer_id_;
};

absl::Status ReadObjectArray(
    FieldReader& fields, std::string_view name,
    absl::FunctionRef<absl::Status(FieldReader&)> read_element) {
  ASSIGN_OR_RETURN(const json::value* value, fields.Require(name));
  if (!value->is_array() || value->get_array().empty()) {
    return MakeValueError(name, "a non-empty array", *value);
  }
  for (int index = 0; const json::value& element : value->get_array()) {
    const std::string path = fmt::format("{}[{}]", name, index++);
    ASSIGN_OR_RETURN(FieldReader reader, FieldReader::Open(element, path));
    RETURN_IF_ERROR(read_element(reader));
  }
  return absl::OkStatus();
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
  std::vector<ChatMessage> messages;
  RETURN_IF_ERROR(ReadObjectArray(
      fields, "messages", [&messages](FieldReader& message) -> absl::Status {
        ASSIGN_OR_RETURN(messages.emplace_back(), ReadMessage(message));
        return absl::OkStatus();
      }));
  return messages;
}

absl::StatusOr<std::vector<ChatMessage>> ReadInputMessages(
    FieldReader& fields, const AnswerFinder& find_answer) {
  ASSIGN_OR_RETURN(const json::value* input, fields.Require("input"));
  std::vector<ChatMessage> messages;
  if (input->is_string()) {
    messages.push_back({kUserToken, std::string(input->get_string())});
  } else {
    InputItemReader reader(find_answer);
    RETURN_IF_ERROR(ReadObjectArray(
        fields, "input",
        [&reader](FieldReader& item) { return reader.ReadItem(item); }));
    ASSIGN_OR_RETURN(messages, reader.TakeMessages());
    if (messages.empty()) {
      return MakeValueError("input", "an array with a message", *input);
    }
  }
  if (fields.Find("instructions") != nullptr) {
    ASSIGN_OR_RETURN(const std::string_view instructions,
                     fields.RequireString("instructions"));
    messages.insert(messages.begin(),
                    {kSystemToken, std::string(instructions)});
  }
  return messages;
}

size_t GetContentSize(std::span<const ChatMessage> messages) {
  size_t size = 0;
  for (const ChatMessage& message : messages) {
    size += message.content.size();
    for (const ToolCall& call : message.tool_calls)
      size += call.name.size() + call.arguments.size();
  }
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
  const std::vector<TokenId>& prefix = tokenizer.prompt_prefix();
  if (add_special_tokens)
    tokens.insert(tokens.begin(), prefix.begin(), prefix.end());
  return tokens;
}

}  // namespace moeserve
