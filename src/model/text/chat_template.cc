#include "model/text/chat_template.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// Encodes each run of text between special tokens as a whole, as the source of
// a template is encoded.
class PromptBuilder {
 public:
  explicit PromptBuilder(const Tokenizer& tokenizer) : tokenizer_(tokenizer) {}

  void AppendText(std::string_view text) { text_ += text; }

  void AppendSymbols(std::u32string_view symbols) {
    for (const Symbol symbol : symbols) {
      if (symbol < kFirstControlSymbol) {
        text_ += static_cast<char>(symbol);
      } else {
        EncodeText();
        tokens_.push_back(static_cast<TokenId>(symbol - kFirstControlSymbol));
      }
    }
  }

  // Appends the calls of `message` as the model generates them.
  void AppendToolCalls(const ChatMessage& message) {
    const std::vector<ToolCall>& calls = message.tool_calls;
    if (calls.empty()) return;
    const ToolFormat& format = *tokenizer_.tool_format();
    const ToolCallSyntax& syntax = format.call_syntax;
    if (!message.content.empty()) AppendText(format.text_separator);
    AppendMarker(syntax, calls[0].spelling.marker_index);
    for (const ToolCall& call : calls) {
      std::u32string_view opening =
          &call == calls.data() ? syntax.prefix : syntax.separator;
      if (call.spelling.is_name_last && syntax.HasJsonCalls()) {
        opening.remove_suffix(kNameKeyText.size());
        AppendSymbols(opening);
        AppendSymbols(kArgumentsKeyText);
        AppendText(call.arguments);
        AppendSymbols(kLastNameKeyText);
        AppendText(call.name + '"');
      } else {
        AppendSymbols(opening);
        AppendText(call.name);
        AppendSymbols(syntax.infix);
        AppendText(call.arguments);
      }
    }
    AppendSymbols(syntax.suffix);
  }

  std::vector<TokenId> TakeTokens() {
    EncodeText();
    return std::move(tokens_);
  }

 private:
  // An index from another model selects the usual marker.
  void AppendMarker(const ToolCallSyntax& syntax, int index) {
    const int other_index = index - ToolCallSpelling::kFirstOtherMarkerIndex;
    if (other_index >= 0 &&
        other_index < std::ssize(syntax.other_text_markers)) {
      AppendText(syntax.other_text_markers[other_index]);
    } else if (syntax.marker &&
               (syntax.text_marker.empty() ||
                index == ToolCallSpelling::kControlMarkerIndex)) {
      AppendSymbols(SymbolString{ConvertToSymbol(*syntax.marker)});
    } else {
      AppendText(syntax.text_marker);
    }
  }

  void EncodeText() {
    if (text_.empty()) return;
    const std::vector<TokenId> tokens =
        tokenizer_.Encode(std::exchange(text_, {}), tokens_.empty());
    tokens_.insert(tokens_.end(), tokens.begin(), tokens.end());
  }

  const Tokenizer& tokenizer_;
  std::vector<TokenId> tokens_;
  std::string text_;
};

const MessageFrame& GetFrame(const ChatFormat& format,
                             const ChatMessage& message) {
  if (message.is_tool_list) return format.tool_list;
  if (message.tool_call_id && format.tools && format.tools->has_own_messages)
    return format.tool_result;
  if (message.role == kSystemToken) return format.system;
  return message.role == kUserToken ? format.user : format.assistant;
}

}  // namespace

std::vector<TokenId> ApplyChatTemplate(const Tokenizer& tokenizer,
                                       std::span<const ChatMessage> messages,
                                       bool add_generation_prompt) {
  const ChatFormat& format = *tokenizer.chat_format();
  PromptBuilder prompt(tokenizer);
  prompt.AppendSymbols(format.prefix);
  if (!messages.empty() && messages[0].role != kSystemToken) {
    const SymbolString& system = messages[0].is_tool_list
                                     ? format.default_system_with_tools
                                     : format.default_system;
    if (!system.empty())
      prompt.AppendSymbols(format.system.prefix + system +
                           format.system.suffix);
  }
  for (const ChatMessage& message : messages) {
    const MessageFrame& frame = GetFrame(format, message);
    prompt.AppendSymbols(frame.prefix);
    prompt.AppendText(message.content);
    prompt.AppendToolCalls(message);
    prompt.AppendSymbols(frame.suffix);
  }
  if (add_generation_prompt) prompt.AppendSymbols(format.assistant.prefix);
  return prompt.TakeTokens();
}

}  // namespace moeserve
