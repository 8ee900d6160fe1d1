#include "model/text/tool_format.h"

#include <utility>

#include "fmt/format.h"
#include "model/text/chat_template.h"

namespace moeserve {
namespace {

// Gives the JSON `text` the layout of Python's json.dumps(indent=4).
std::string IndentJson(std::string_view text) {
  constexpr int kIndent = 4;
  std::string result;
  size_t depth = 0;
  const auto start_line = [&] {
    result.append("\n").append(depth * kIndent, ' ');
  };
  bool is_in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    const char byte = text[i];
    if (is_in_string || byte == '"') {
      result += byte;
      if (byte == '\\') result += text[++i];
      if (byte == '"') is_in_string = !is_in_string;
    } else if (text.substr(i, 2) == "{}" || text.substr(i, 2) == "[]") {
      result += text.substr(i++, 2);
    } else if (byte == '}' || byte == ']') {
      --depth;
      start_line();
      result += byte;
    } else if (byte != ' ') {
      result += byte;
      if (byte == ':') result += ' ';
      if (byte == '{' || byte == '[') ++depth;
      if (byte == '{' || byte == '[' || byte == ',') start_line();
    }
  }
  return result;
}

}  // namespace

ToolFormat MakeSeededToolFormat() {
  return {.call_syntax = {.marker = kAssistantToken,
                          .infix = U"\n",
                          .separator = {ConvertToSymbol(kAssistantToken)}},
          .list_prefix = "Tools:\n",
          .result_prefix = "Result: "};
}

void RenderToolText(const ToolFormat& format,
                    std::span<const std::string> descriptions,
                    std::vector<ChatMessage>& messages) {
  if (format.has_own_messages) {
    if (descriptions.empty()) return;
    const bool has_system =
        !messages.empty() && messages[0].role == kSystemToken;
    messages.insert(messages.begin() + has_system,
                    {.content = IndentJson(
                         fmt::format("[{}]", fmt::join(descriptions, ","))),
                     .is_tool_list = true});
    return;
  }
  bool follows_result = false;
  for (ChatMessage& message : std::exchange(messages, {})) {
    const bool is_result = message.tool_call_id.has_value();
    if (is_result) {
      message.content =
          format.result_prefix + message.content + format.result_suffix;
    }
    if (std::exchange(follows_result, is_result) && is_result) {
      messages.back().content += "\n" + message.content;
    } else {
      messages.push_back(std::move(message));
    }
  }
  if (descriptions.empty()) return;
  if (messages.empty() || messages[0].role != kSystemToken)
    messages.insert(messages.begin(), {kSystemToken, format.default_system});
  std::string& content = messages[0].content;
  content +=
      fmt::format("{}{}{}{}", content.empty() ? "" : "\n\n", format.list_prefix,
                  fmt::join(descriptions, "\n"), format.list_suffix);
}

}  // namespace moeserve
