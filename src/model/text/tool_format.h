#ifndef MOESERVE_MODEL_TEXT_TOOL_FORMAT_H_
#define MOESERVE_MODEL_TEXT_TOOL_FORMAT_H_

#include <span>
#include <string>
#include <vector>

#include "model/grammar/tool_call_syntax.h"
#include "model/text/tool_call_parser.h"

namespace moeserve {

struct ChatMessage;

// How a model's prompts and outputs represent tools.
struct ToolFormat {
  ToolCallSyntax call_syntax;
  // In a prompt, between an assistant's text and its calls.
  std::string text_separator;
  // If set, the tools are an indented JSON array in a message of their own, and
  // each result is a message too. ChatFormat has their frames, and the fields
  // below are unused.
  bool has_own_messages = false;
  // Precedes the tools in a conversation that starts with no system message.
  std::string default_system;
  // Around the lines that describe the tools, at the end of the system message.
  std::string list_prefix;
  std::string list_suffix;
  // Around each result. Consecutive results are the lines of one user message.
  std::string result_prefix;
  std::string result_suffix;
};

// Returns the format of the seeded models.
ToolFormat MakeSeededToolFormat();

// Turns `descriptions`, one JSON object for each tool, and the tool results
// among `messages` into the text of ordinary messages.
void RenderToolText(const ToolFormat& format,
                    std::span<const std::string> descriptions,
                    std::vector<ChatMessage>& messages);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOOL_FORMAT_H_
