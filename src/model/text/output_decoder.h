#ifndef MOESERVE_MODEL_TEXT_OUTPUT_DECODER_H_
#define MOESERVE_MODEL_TEXT_OUTPUT_DECODER_H_

#include <optional>
#include <string>
#include <vector>

#include "model/generation_request.h"
#include "model/grammar/text_marker_finder.h"
#include "model/text/tokenizer.h"
#include "model/text/utf8_decoder.h"

namespace moeserve {

struct DecodedToken {
  std::string text;  // Valid UTF-8; may be empty.
  FinishReason finish_reason = FinishReason::kNone;
  // The index of the code point in which the token starts. Counts withheld text
  // and stop strings.
  int text_offset = 0;
  std::vector<ToolCallDelta> tool_call_deltas;  // Never together with `text`.
};

// Turns the output tokens of one request into text and applies its stop
// conditions. The result depends only on the tokens so far, so a new decoder
// that replays them reaches the same state. Not thread-safe.
//
// An incomplete character, or text that may begin a stop string or a marker of
// tool calls, is withheld until a later token decides it. The output ends
// before the stop string that is completed first; of those that end together,
// the longest. Stop strings, stop tokens and `ignore_eos` apply only to text
// that no grammar constrains, and to a marker only once it is such text.
class OutputDecoder {
 public:
  // `tokenizer` must outlive the decoder; `request` need not.
  OutputDecoder(const Tokenizer& tokenizer, const GenerationRequest& request);

  // Requires finish_reason() == FinishReason::kNone.
  DecodedToken DecodeToken(TokenId token);

  // The text that may begin a stop string. It ends a cancelled output.
  const std::string& withheld_text() const { return withheld_text_; }
  // Also counts the bytes of an incomplete character, marker or tool name.
  size_t GetWithheldByteCount() const {
    return withheld_text_.size() + partial_marker_.size() +
           utf8_decoder_.incomplete_byte_count() +
           (tool_call_parser_ ? tool_call_parser_->incomplete_name_size() : 0);
  }

  int token_count() const { return token_count_; }
  FinishReason finish_reason() const { return finish_reason_; }
  bool has_tool_calls() const {
    return tool_call_parser_ && tool_call_parser_->call_count() > 0;
  }

 private:
  // Returns true if `bytes` would be a part of a text marker, and not all of
  // it.
  bool IsPartOfMarker(std::string_view bytes) const;
  // `text` is what `token`, which follows the marker, has completed.
  std::vector<ToolCallDelta> ParseToolCalls(TokenId token,
                                            std::string_view text);
  // Truncates `text` at a stop string and returns true if it contains one.
  bool TruncateAtStopString(std::string& text) const;
  // Returns the size of the longest suffix that begins a stop string.
  size_t GetPartialMatchSize(std::string_view text) const;

  const Tokenizer* tokenizer_;
  std::vector<std::string> stop_strings_;
  std::vector<TokenId> stop_tokens_;
  int min_token_count_;
  int max_tokens_;
  bool ignore_eos_;
  bool is_prompt_only_;
  std::optional<TokenId> tool_call_marker_;
  std::optional<TextMarkerFinder> marker_finder_;
  std::string only_tool_name_;
  bool has_free_text_ = true;
  // Such a grammar may stop in a marker, and its calls record no spelling.
  bool is_version_0_ = false;

  Utf8Decoder utf8_decoder_;
  std::optional<ToolCallParser> tool_call_parser_;  // From the marker on.
  std::string withheld_text_;
  std::string partial_marker_;  // Follows `withheld_text_`.
  // The suffix of `partial_marker_` from its first stop token on.
  size_t deferred_stop_size_ = 0;
  int token_count_ = 0;
  FinishReason finish_reason_ = FinishReason::kNone;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_OUTPUT_DECODER_H_
