#include "gateway/api/tool_history.h"

#include <algorithm>
#include <unordered_map>

#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "gateway/api/decoded_choice.h"
#include "gateway/api/error.h"
#include "model/grammar/json_literal.h"

namespace moeserve {
namespace {

namespace json = boost::json;

// Clients add fields of their own to a call, such as `parsed_arguments`.
absl::Status ReadCall(FieldReader& function, const json::value* id,
                      ChatMessage& message) {
  ASSIGN_OR_RETURN(const std::string_view name, function.RequireString("name"));
  const json::value* arguments = function.Find("arguments");
  ToolCall call{std::string(name), "{}"};
  if (arguments != nullptr && arguments->is_object()) {
    call.arguments = FormatJsonLiteral(*arguments, /*has_spaces=*/true);
  } else if (arguments != nullptr && *arguments != "") {
    ASSIGN_OR_RETURN(call.arguments, function.RequireString("arguments"));
  }
  if (id != nullptr && id->is_string()) call.id = id->get_string().c_str();
  call.spelling = ExtractSpelling(call.id);
  message.tool_calls.push_back(std::move(call));
  return absl::OkStatus();
}

void SortToolResults(std::vector<ChatMessage>& messages) {
  const auto is_result = [](const ChatMessage& message) {
    return message.tool_call_id.has_value();
  };
  for (auto caller = messages.begin(); caller != messages.end(); ++caller) {
    if (caller->tool_calls.size() < 2) continue;
    std::unordered_map<std::string_view, size_t> indices;
    for (const ToolCall& call : caller->tool_calls)
      indices.emplace(call.id, indices.size());
    std::ranges::stable_sort(
        caller + 1, std::find_if_not(caller + 1, messages.end(), is_result), {},
        [&](const ChatMessage& result) {
          const auto entry = indices.find(*result.tool_call_id);
          return entry == indices.end() ? indices.size() : entry->second;
        });
  }
}

}  // namespace

absl::Status ReadToolCalls(FieldReader& fields, ChatMessage& message) {
  const json::value* calls = fields.Find("tool_calls");
  if (calls == nullptr) return absl::OkStatus();
  const std::string path = fields.GetPath("tool_calls");
  if (!calls->is_array()) return MakeValueError(path, "an array", *calls);
  for (const json::value& element : calls->get_array()) {
    ASSIGN_OR_RETURN(
        FieldReader call,
        FieldReader::Open(
            element, fmt::format("{}[{}]", path, message.tool_calls.size())));
    ASSIGN_OR_RETURN(const json::value* value, call.Require("function"));
    ASSIGN_OR_RETURN(FieldReader function,
                     FieldReader::Open(*value, call.GetPath("function")));
    RETURN_IF_ERROR(ReadCall(function, call.Find("id"), message));
  }
  return absl::OkStatus();
}

absl::Status ReadFunctionCallItem(FieldReader& item,
                                  std::vector<ChatMessage>& messages) {
  if (messages.empty() || messages.back().role != kAssistantToken)
    messages.push_back({kAssistantToken});
  return ReadCall(item, item.Find("call_id"), messages.back());
}

absl::Status RenderTools(const Tokenizer& tokenizer,
                         std::span<const std::string> tool_descriptions,
                         std::vector<ChatMessage>& messages) {
  if (tokenizer.chat_format() == nullptr) {
    return MakeParameterError(
        "model",
        "the served model has no chat format; use /v1/completions, or import "
        "it with --chat-format",
        "unsupported_parameter");
  }
  if (tool_descriptions.empty() &&
      std::ranges::none_of(messages, [](const ChatMessage& message) {
        return message.tool_call_id || !message.tool_calls.empty();
      })) {
    return absl::OkStatus();
  }
  if (tokenizer.tool_format() == nullptr) {
    return MakeParameterError("tools",
                              "the served model has no format for tools, tool "
                              "calls and their results",
                              "unsupported_parameter");
  }
  SortToolResults(messages);
  RenderToolText(*tokenizer.tool_format(), tool_descriptions, messages);
  return absl::OkStatus();
}

}  // namespace moeserve
