#ifndef MOESERVE_GATEWAY_API_DECODED_CHOICE_H_
#define MOESERVE_GATEWAY_API_DECODED_CHOICE_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/generation_request.h"
#include "model/text/output_decoder.h"

namespace moeserve {

// The whole output of one prompt.
struct DecodedChoice {
  // A message that only calls tools has no content.
  bool has_content() const { return !text.empty() || tool_calls.empty(); }

  std::vector<TokenId> token_ids;
  std::vector<int> text_offsets;  // As in DecodedToken.
  std::string text;
  std::vector<ToolCall> tool_calls;
  // For each token, the size of the prefix that it ends in, of `text` followed
  // by the name and arguments of each call.
  std::vector<size_t> prefix_sizes;
  FinishReason finish_reason = FinishReason::kNone;
};

DecodedChoice DecodeChoice(const Tokenizer& tokenizer,
                           const GenerationRequest& request,
                           std::span<const SampledToken> tokens);

// Appends the offsets of FormattedBody. After `start_offset`, `body` must have
// the content as the first string member `text_key`, and then the members
// `name` and `arguments` of each call.
void AppendTokenOffsets(const DecodedChoice& choice, std::string_view body,
                        size_t start_offset, std::string_view text_key,
                        std::vector<uint64_t>& offsets);

// Returns the id of a call, which is the same on every gateway.
std::string MakeToolCallId(std::string_view request_id, int index);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_DECODED_CHOICE_H_
