#include "model/text/tool_format.h"

#include <utility>

#include "fmt/format.h"
#include "model/text/chat_template.h"

namespace moeserve {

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
    messages.insert(messages.begin(), {kSystemToken});
  std::string& content = messages[0].content;
  content +=
      fmt::format("{}{}{}{}", content.empty() ? "" : "\n\n", format.list_prefix,
                  fmt::join(descriptions, "\n"), format.list_suffix);
}

}  // namespace moeserve
