#include "model/text/chat_template.h"

namespace moeserve {

std::vector<TokenId> ApplyChatTemplate(const Tokenizer& tokenizer,
                                       std::span<const ChatMessage> messages,
                                       bool add_generation_prompt) {
  std::vector<TokenId> tokens = {kBosToken};
  for (const ChatMessage& message : messages) {
    const std::vector<TokenId> content = tokenizer.Encode(message.content);
    tokens.push_back(message.role);
    tokens.insert(tokens.end(), content.begin(), content.end());
    AppendToolCallTokens(tokenizer, message.tool_calls, tokens);
    tokens.push_back(kEosToken);
  }
  if (add_generation_prompt) tokens.push_back(kAssistantToken);
  return tokens;
}

}  // namespace moeserve
