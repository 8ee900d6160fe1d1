#ifndef MOESERVE_MODEL_TEXT_CHAT_FORMAT_H_
#define MOESERVE_MODEL_TEXT_CHAT_FORMAT_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "model/grammar/tool_call_syntax.h"
#include "model/text/tool_format.h"

namespace moeserve {

// The text around the content of a message.
struct MessageFrame {
  SymbolString prefix;
  SymbolString suffix;
};

// A model's chat template as data. docs/model-import.md specifies its JSON
// form.
struct ChatFormat {
  SymbolString prefix;
  MessageFrame system;
  MessageFrame user;
  MessageFrame assistant;  // Its prefix is also the generation prompt.
  // The system message of a conversation that starts with none, unless empty.
  SymbolString default_system;
  std::optional<ToolFormat> tools;
  // Only if the tools have their own messages.
  MessageFrame tool_list;
  MessageFrame tool_result;
  SymbolString default_system_with_tools;
};

using SpecialTokenIds = absl::flat_hash_map<std::string, TokenId>;

// In the format's own text, the name of a special token stands for that token.
absl::StatusOr<ChatFormat> ParseChatFormat(
    std::string_view text, const SpecialTokenIds& special_tokens);

std::vector<std::string_view> ListBuiltInChatFormats();

// These return a format as json::serialize() writes it, or "" if there is none.
std::string GetBuiltInChatFormat(std::string_view name);
std::string GetChatFormatOfTemplate(std::string_view jinja_source);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_CHAT_FORMAT_H_
