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

void AppendToolCallTokens(const Tokenizer& tokenizer,
                          std::span<const ToolCall> calls,
                          std::vector<TokenId>& tokens) {
  if (calls.empty()) return;
  const ToolCallSyntax& syntax = tokenizer.tool_format()->call_syntax;
  std::string text;
  const auto encode_text = [&] {
    const std::vector<TokenId> encoded =
        tokenizer.Encode(std::exchange(text, {}));
    tokens.insert(tokens.end(), encoded.begin(), encoded.end());
  };
  const auto append_symbols = [&](const SymbolString& symbols) {
    for (const Symbol symbol : symbols) {
      if (symbol < kFirstControlSymbol) {
        text.push_back(symbol);
      } else {
        encode_text();
        tokens.push_back(symbol - kFirstControlSymbol);
      }
    }
  };
  tokens.push_back(syntax.marker);
  for (const ToolCall& call : calls) {
    append_symbols(&call == calls.data() ? syntax.prefix : syntax.separator);
    text += call.name;
    append_symbols(syntax.infix);
    text += call.arguments;
  }
  append_symbols(syntax.suffix);
  encode_text();
}

}  // namespace moeserve
