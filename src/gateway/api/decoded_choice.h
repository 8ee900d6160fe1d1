#ifndef MOESERVE_GATEWAY_API_DECODED_CHOICE_H_
#define MOESERVE_GATEWAY_API_DECODED_CHOICE_H_

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "model/generation_request.h"
#include "model/text/output_decoder.h"

namespace moeserve {

using TokenGetter = std::function<SampledToken(int position)>;

// The whole output of one choice.
struct DecodedChoice {
  // A message that only calls tools has no content.
  bool has_content() const { return !text.empty() || tool_calls.empty(); }

  std::vector<TokenId> token_ids;  // Empty if the request is_prompt_only.
  std::vector<int> text_offsets;   // As in DecodedToken.
  // Those of `token_ids`, if the request has their logprobs.
  std::vector<SampledToken> sampled_tokens;
  std::string text;
  std::vector<ToolCall> tool_calls;
  // For each position, the size of the prefix that it ends in, of `text`
  // followed by the name and arguments of each call.
  std::vector<size_t> prefix_sizes;
  FinishReason finish_reason = FinishReason::kNone;
};

// Decodes from `start_position` up to the end of a choice, or `end_position`.
DecodedChoice DecodeChoice(const Tokenizer& tokenizer,
                           const GenerationRequest& request,
                           const TokenGetter& get_token, int start_position,
                           int end_position);

// Appends the offsets of BodyFormatter. After `start_offset`, `body` must have
// the content as the first string member `text_key`, and then the members
// `name` and `arguments` of each call. The content's first `echo_size` bytes
// are not the choice's.
void AppendTokenOffsets(const DecodedChoice& choice, std::string_view body,
                        size_t start_offset, std::string_view text_key,
                        size_t echo_size, std::vector<uint64_t>& offsets);

// Returns the id of a call, which is the same on every gateway. It carries the
// spelling, so that the next turn's prompt can have the tokens of the output.
std::string MakeToolCallId(std::string_view choice_id, int index,
                           const ToolCallSpelling& spelling);
// Returns the default for an id from elsewhere.
ToolCallSpelling ExtractSpelling(std::string_view call_id);

// Returns a name for a choice, which for the first one is `request_id`.
std::string MakeChoiceId(std::string_view request_id, int choice_index);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_DECODED_CHOICE_H_
