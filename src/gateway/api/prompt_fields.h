#ifndef MOESERVE_GATEWAY_API_PROMPT_FIELDS_H_
#define MOESERVE_GATEWAY_API_PROMPT_FIELDS_H_

#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/output_item_id.h"
#include "model/text/chat_template.h"
#include "model/text/tokenizer.h"

// The request fields that generation and tokenization have in common.

namespace moeserve {

// Accepts a missing `model`, or `served_name` in any letter case.
absl::Status CheckModelField(FieldReader& fields, std::string_view served_name);
absl::Status CheckModelName(std::string_view name,
                            std::string_view served_name);

// Reads the required, non-empty `messages`.
absl::StatusOr<std::vector<ChatMessage>> ReadMessages(FieldReader& fields);

// Reads the `instructions` and the required `input` of the Responses API.
absl::StatusOr<std::vector<ChatMessage>> ReadInputMessages(
    FieldReader& fields, const AnswerFinder& find_answer);

// Returns the total size of the contents in bytes.
size_t GetContentSize(std::span<const ChatMessage> messages);

// Reads an array of token ids, which errors call `path`.
absl::StatusOr<std::vector<TokenId>> ReadTokenIds(
    const boost::json::value& value, std::string_view path,
    const Tokenizer& tokenizer);

// Encodes a text prompt, after <s> if `add_special_tokens`.
std::vector<TokenId> EncodePrompt(const Tokenizer& tokenizer,
                                  std::string_view text,
                                  bool add_special_tokens);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_PROMPT_FIELDS_H_
