#include "gateway/api/decoded_choice.h"

#include <algorithm>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "base/crypto.h"
#include "fmt/format.h"

namespace moeserve {
namespace {

constexpr std::string_view kToolCallIdPrefix = "call_";
constexpr int kToolCallHashByteCount = 12;

// Returns how many leading bytes of `escaped`, which is inside a JSON string,
// stand for one byte of text. Only ASCII characters are escaped.
size_t GetEscapedByteSize(std::string_view escaped) {
  if (escaped.starts_with("\\u")) return 6;
  return escaped.starts_with('\\') ? 2 : 1;
}

}  // namespace

DecodedChoice DecodeChoice(const Tokenizer& tokenizer,
                           const GenerationRequest& request,
                           const TokenGetter& get_token, int start_position,
                           int end_position) {
  DecodedChoice choice;
  OutputDecoder decoder(tokenizer, request);
  size_t released_size = 0;
  size_t previous_size = 0;
  for (int position = start_position; position < end_position; ++position) {
    if (decoder.finish_reason() != FinishReason::kNone) break;
    SampledToken token = get_token(position);
    const DecodedToken decoded = decoder.DecodeToken(token.token);
    if (!request.is_prompt_only) {
      choice.token_ids.push_back(token.token);
      choice.text_offsets.push_back(decoded.text_offset);
      if (request.sampling.top_logprob_count)
        choice.sampled_tokens.push_back(std::move(token));
    }
    choice.text += decoded.text;
    released_size += decoded.text.size();
    for (const ToolCallDelta& delta : decoded.tool_call_deltas) {
      ApplyToolCallDelta(delta, choice.tool_calls);
      released_size += delta.name.size() + delta.arguments.size();
    }
    const size_t size = released_size + decoder.GetWithheldByteCount();
    choice.prefix_sizes.push_back(std::max(size, previous_size + 1));
    previous_size = std::max(size, previous_size);
  }
  choice.text += decoder.withheld_text();
  choice.finish_reason = decoder.finish_reason();
  return choice;
}

void AppendTokenOffsets(const DecodedChoice& choice, std::string_view body,
                        size_t start_offset, std::string_view text_key,
                        size_t echo_size, std::vector<uint64_t>& offsets) {
  std::vector<std::pair<std::string_view, size_t>> members;
  if (choice.has_content()) members.emplace_back(text_key, choice.text.size());
  for (const ToolCall& call : choice.tool_calls) {
    members.emplace_back("name", call.name.size());
    members.emplace_back("arguments", call.arguments.size());
  }
  ++members.back().second;  // The closing quote.
  auto prefix_size = choice.prefix_sizes.begin();
  size_t offset = start_offset;
  size_t size = 0;
  for (const auto& [key, member_size] : members) {
    // No string contains this, because its quotes would be escaped.
    const std::string opening = fmt::format(R"("{}":")", key);
    offset = body.find(opening, offset) + opening.size() +
             std::exchange(echo_size, 0);
    for (const size_t end = size + member_size; size < end;) {
      offset += GetEscapedByteSize(body.substr(offset));
      for (++size;
           prefix_size != choice.prefix_sizes.end() && *prefix_size <= size;
           ++prefix_size) {
        offsets.push_back(offset);
      }
    }
  }
  offsets.insert(offsets.end(), choice.prefix_sizes.end() - prefix_size,
                 offset);
}

std::string MakeToolCallId(std::string_view choice_id, int index,
                           const ToolCallSpelling& spelling) {
  std::string id = std::string(kToolCallIdPrefix) +
                   absl::BytesToHexString(
                       ComputeSha256(fmt::format("{} {}", choice_id, index))
                           .substr(0, kToolCallHashByteCount));
  if (spelling != ToolCallSpelling()) {
    id += fmt::format("_{}{}", spelling.is_name_last ? 'a' : 'n',
                      spelling.marker_index);
  }
  return id;
}

ToolCallSpelling ExtractSpelling(std::string_view call_id) {
  const size_t size = kToolCallIdPrefix.size() + 2 * kToolCallHashByteCount;
  if (!call_id.starts_with(kToolCallIdPrefix) || call_id.size() <= size)
    return {};
  const std::string suffix(call_id.substr(size));
  ToolCallSpelling spelling{.is_name_last = suffix.starts_with("_a")};
  if ((spelling.is_name_last || suffix.starts_with("_n")) &&
      absl::SimpleAtoi(suffix.substr(2), &spelling.marker_index) &&
      spelling.marker_index >= 0) {
    return spelling;
  }
  return {};
}

std::string MakeChoiceId(std::string_view request_id, int choice_index) {
  if (choice_index == 0) return std::string(request_id);
  return fmt::format("{}/{}", request_id, choice_index);
}

}  // namespace moeserve
