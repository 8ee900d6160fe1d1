#ifndef MOESERVE_GATEWAY_API_TOOL_HISTORY_H_
#define MOESERVE_GATEWAY_API_TOOL_HISTORY_H_

#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "gateway/api/field_reader.h"
#include "model/text/chat_template.h"

// The earlier tool calls and results of a conversation.

namespace moeserve {

// Adds the optional `tool_calls` of a chat's assistant message to `message`.
absl::Status ReadToolCalls(FieldReader& fields, ChatMessage& message);

// Adds a `function_call` item of the Responses API to the assistant message at
// the end of `messages`, or to a new one.
absl::Status ReadFunctionCallItem(FieldReader& item,
                                  std::vector<ChatMessage>& messages);

// Renders `tool_descriptions` and the results as text. Prompts have no call
// ids, so consecutive results are first put in the order of their calls.
// Returns an error if the model has no format for `messages`.
absl::Status RenderTools(const Tokenizer& tokenizer,
                         std::span<const std::string> tool_descriptions,
                         std::vector<ChatMessage>& messages);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_TOOL_HISTORY_H_
