#include "gateway/api/shared_fields.h"

#include "fmt/format.h"
#include "gateway/api/decoded_choice.h"
#include "gateway/api/json_text.h"

namespace moeserve {

std::string FormatUsage(const TokenUsage& usage) {
  return fmt::format(
      R"({{"prompt_tokens":{},"completion_tokens":{},"total_tokens":{},)"
      R"("prompt_tokens_details":{{"cached_tokens":{}}},"expert_calls":{}}})",
      usage.prompt_tokens, usage.completion_tokens,
      usage.prompt_tokens + usage.completion_tokens, usage.cached_tokens,
      usage.expert_calls);
}

const char* FormatFinishReasonField(FinishReason reason, bool has_tool_calls) {
  switch (reason) {
    case FinishReason::kStop:
      return has_tool_calls ? R"(,"finish_reason":"tool_calls")"
                            : R"(,"finish_reason":"stop")";
    case FinishReason::kLength:
      return R"(,"finish_reason":"length")";
    default:
      return R"(,"finish_reason":"cancelled")";
  }
}

std::string FormatResponsePrefix(const ResponseHeader& header,
                                 std::string_view object_type) {
  std::string prefix = R"({"id":)";
  AppendJsonString(header.id, prefix);
  prefix += fmt::format(R"(,"object":"{}","created":{},"model":)", object_type,
                        header.created);
  AppendJsonString(header.model, prefix);
  return prefix + R"(,"choices":)";
}

std::string FormatFingerprintField(uint64_t fingerprint) {
  if (fingerprint == 0) return "";
  return fmt::format(R"(,"system_fingerprint":"fp_{:016x}")", fingerprint);
}

void AppendToolCall(std::string_view choice_id, const ToolCallDelta& call,
                    bool is_delta, std::string& output) {
  output += is_delta ? fmt::format(R"({{"index":{},)", call.index) : "{";
  if (call.name.empty()) {
    output += R"("function":{)";
  } else {
    output += fmt::format(R"("id":"{}","type":"function","function":{{"name":)",
                          MakeToolCallId(choice_id, call.index, call.spelling));
    AppendJsonString(call.name, output);
    output += ',';
  }
  output += R"("arguments":)";
  AppendJsonString(call.arguments, output);
  output += "}}";
}

}  // namespace moeserve
