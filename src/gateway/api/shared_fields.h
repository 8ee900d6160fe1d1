#ifndef MOESERVE_GATEWAY_API_SHARED_FIELDS_H_
#define MOESERVE_GATEWAY_API_SHARED_FIELDS_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "gateway/api/response_fields.h"
#include "model/generation_request.h"
#include "model/text/tool_call_parser.h"

// Formats the fields that streams and bodies of completions share.

namespace moeserve {

// Returns the JSON object of a `usage` field.
std::string FormatUsage(const TokenUsage& usage);

// Returns a field with its leading comma.
const char* FormatFinishReasonField(FinishReason reason, bool has_tool_calls);

// Returns an open object, up to the value of `choices`.
std::string FormatResponsePrefix(const ResponseHeader& header,
                                 std::string_view object_type);

// Returns a field with its leading comma, or nothing without a fingerprint.
std::string FormatFingerprintField(uint64_t fingerprint);

// Appends an element of `tool_calls`, without `index` unless `is_delta`.
void AppendToolCall(std::string_view choice_id, const ToolCallDelta& call,
                    bool is_delta, std::string& output);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_SHARED_FIELDS_H_
