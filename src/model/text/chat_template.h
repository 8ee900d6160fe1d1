#ifndef MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_
#define MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_

#include <span>
#include <string>
#include <vector>

#include "model/text/tokenizer.h"

namespace moeserve {

struct ChatMessage {
  SpecialToken role = kUserToken;  // The system, user or assistant token.
  std::string content;             // Valid UTF-8.
};

// Returns <s>, then the role token, content and </s> of each message, then
// <|assistant|> if `add_generation_prompt`. Content is encoded as plain text,
// so it cannot produce a special token.
std::vector<TokenId> ApplyChatTemplate(const Tokenizer& tokenizer,
                                       std::span<const ChatMessage> messages,
                                       bool add_generation_prompt = true);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_CHAT_TEMPLATE_H_
