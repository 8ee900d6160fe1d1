#ifndef MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_
#define MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/text/tokenizer.h"

namespace moeserve {

struct ChatMessage {
  SpecialToken role = kUserToken;    // The system, user or assistant token.
  std::string content;               // Valid UTF-8.
  std::vector<ToolCall> tool_calls;  // They follow an assistant's content.
  // Set in a user message that is the result of a call; see RenderToolText().
  std::optional<std::string> tool_call_id;
  bool is_tool_list = false;  // Only RenderToolText() sets it.
};

// Returns the prompt of `messages`. `tokenizer` must have a chat format and, if
// there are tool calls, a tool format. Content is encoded as plain text, so it
// cannot produce a special token.
std::vector<TokenId> ApplyChatTemplate(const Tokenizer& tokenizer,
                                       std::span<const ChatMessage> messages,
                                       bool add_generation_prompt = true);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_
