#include "model/text/output_decoder.h"

#include <algorithm>
#include <cassert>
#include <utility>

#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

// `text` starts with the marker, or is empty for the control token.
int FindMarkerIndex(const ToolCallSyntax& syntax, std::string_view text) {
  if (text.empty() && !syntax.text_marker.empty())
    return ToolCallSpelling::kControlMarkerIndex;
  for (int index = 0; index < std::ssize(syntax.other_text_markers); ++index) {
    if (text.starts_with(syntax.other_text_markers[index]))
      return ToolCallSpelling::kFirstOtherMarkerIndex + index;
  }
  return 0;
}

}  // namespace

OutputDecoder::OutputDecoder(const Tokenizer& tokenizer,
                             const GenerationRequest& request)
    : tokenizer_(&tokenizer),
      stop_strings_(request.stop_strings),
      stop_tokens_(request.stop_tokens),
      min_token_count_(request.sampling.extended.min_token_count),
      max_tokens_(request.max_tokens),
      ignore_eos_(request.ignore_eos),
      is_prompt_only_(request.is_prompt_only) {
  if (!request.grammar) return;
  if (request.grammar->has_tool_calls() && tokenizer.tool_format() != nullptr) {
    tool_call_marker_ = tokenizer.tool_format()->call_syntax.marker;
    marker_finder_.emplace(request.grammar->message());
    only_tool_name_ = request.grammar->message().only_tool_name();
  }
  is_version_0_ = request.grammar->message().version() == 0;
  has_free_text_ = request.grammar->message().has_free_text();
  if (has_free_text_) return;
  stop_strings_.clear();
  stop_tokens_.clear();
  ignore_eos_ = false;
}

DecodedToken OutputDecoder::DecodeToken(TokenId token) {
  assert(finish_reason_ == FinishReason::kNone);
  ++token_count_;
  if (is_prompt_only_) {
    finish_reason_ = FinishReason::kLength;
    return {.finish_reason = finish_reason_};
  }
  const bool is_listed = std::ranges::count(stop_tokens_, token) > 0;
  const bool defers_stop = is_listed && !is_version_0_ &&
                           token_count_ < max_tokens_ &&
                           IsPartOfMarker(tokenizer_->GetBytes(token));
  const bool is_stop_token = is_listed && !defers_stop;
  if (is_stop_token || (tokenizer_->IsEndOfSequence(token) && !ignore_eos_)) {
    finish_reason_ = FinishReason::kStop;
  } else if (token_count_ >= max_tokens_) {
    finish_reason_ = FinishReason::kLength;
  }

  const std::string_view bytes =
      is_stop_token ? "" : tokenizer_->GetBytes(token);
  const bool has_text_marker = !tool_call_parser_ && marker_finder_ &&
                               marker_finder_->ConsumeBytes(bytes);
  const size_t match_size = marker_finder_ ? marker_finder_->match().size() : 0;
  const bool starts_calls =
      has_text_marker || (!tool_call_parser_ && token == tool_call_marker_);
  const bool is_last = finish_reason_ != FinishReason::kNone || starts_calls;
  const bool may_stop = token_count_ > min_token_count_;
  if (deferred_stop_size_ > 0 &&
      (deferred_stop_size_ + bytes.size() > match_size ||
       (is_last && !has_text_marker))) {
    // That stop token has turned out to be free text.
    std::string text =
        std::exchange(withheld_text_, {}) + std::exchange(partial_marker_, {});
    text.resize(text.size() - deferred_stop_size_);
    if (may_stop) TruncateAtStopString(text);
    finish_reason_ = FinishReason::kStop;
    return {std::move(text), finish_reason_,
            utf8_decoder_.GetCharacterIndex(bytes)};
  }
  if (defers_stop || deferred_stop_size_ > 0)
    deferred_stop_size_ = starts_calls ? 0 : deferred_stop_size_ + bytes.size();
  // Content with a format has no part of an abandoned marker.
  if (!has_free_text_ && marker_finder_ && marker_finder_->match().empty())
    partial_marker_.clear();
  std::string text =
      std::exchange(withheld_text_, {}) + std::exchange(partial_marker_, {});
  // A last token without bytes starts after an incomplete character.
  if (is_last && bytes.empty()) utf8_decoder_.Flush(text);
  const int text_offset = utf8_decoder_.GetCharacterIndex(bytes);
  utf8_decoder_.Append(bytes, text);
  if (is_last) utf8_decoder_.Flush(text);
  if (tool_call_parser_)
    return {"", finish_reason_, text_offset, ParseToolCalls(token, text)};

  // `text` ends with the bytes of the match, because they were withheld.
  if (may_stop && is_version_0_ && !has_text_marker &&
      TruncateAtStopString(text)) {
    finish_reason_ = FinishReason::kStop;
  } else if (has_text_marker || !is_last ||
             (!has_free_text_ && !starts_calls)) {
    // Otherwise the start of a marker has turned out to be free text.
    partial_marker_ = text.substr(text.size() - match_size);
    text.resize(text.size() - match_size);
  }
  if (may_stop && TruncateAtStopString(text))
    finish_reason_ = FinishReason::kStop;
  if (is_last || finish_reason_ != FinishReason::kNone) partial_marker_.clear();
  std::vector<ToolCallDelta> deltas;
  if (starts_calls) {
    const ToolCallSyntax& syntax = tokenizer_->tool_format()->call_syntax;
    const int marker_index =
        FindMarkerIndex(syntax, has_text_marker ? marker_finder_->match() : "");
    tool_call_parser_.emplace(syntax, only_tool_name_,
                              is_version_0_ ? 0 : marker_index);
    stop_tokens_.clear();
    ignore_eos_ = false;
    if (has_text_marker) {
      deltas = ParseToolCalls(
          token, marker_finder_->match().substr(marker_finder_->marker_size()));
    }
  } else if (finish_reason_ == FinishReason::kNone) {
    size_t released_size = text.size();
    if (may_stop && is_version_0_) {
      const std::string whole_text = text + partial_marker_;
      released_size = std::min(
          released_size, whole_text.size() - GetPartialMatchSize(whole_text));
    } else if (may_stop) {
      released_size -= GetPartialMatchSize(text);
    }
    withheld_text_.assign(text, released_size);
    text.resize(released_size);
  }
  return {std::move(text), finish_reason_, text_offset, std::move(deltas)};
}

bool OutputDecoder::IsPartOfMarker(std::string_view bytes) const {
  if (!marker_finder_ || bytes.empty()) return false;
  TextMarkerFinder finder = *marker_finder_;
  finder.ConsumeBytes(bytes);
  const size_t match_size = finder.match().size();
  return match_size > bytes.size() ||
         (match_size == bytes.size() && match_size < finder.marker_size());
}

std::vector<ToolCallDelta> OutputDecoder::ParseToolCalls(
    TokenId token, std::string_view text) {
  std::vector<ToolCallDelta> deltas;
  for (const unsigned char byte : text)
    tool_call_parser_->ConsumeSymbol(byte, deltas);
  if (tokenizer_->GetBytes(token).empty() &&
      finish_reason_ == FinishReason::kNone)
    tool_call_parser_->ConsumeSymbol(ConvertToSymbol(token), deltas);
  return deltas;
}

bool OutputDecoder::TruncateAtStopString(std::string& text) const {
  // The end and start offsets of the first match.
  std::pair first_match(std::string::npos, std::string::npos);
  for (const std::string& stop_string : stop_strings_) {
    const size_t start = text.find(stop_string);
    if (start == std::string::npos) continue;
    first_match = std::min(first_match, {start + stop_string.size(), start});
  }
  if (first_match.second == std::string::npos) return false;
  text.resize(first_match.second);
  return true;
}

// Each size that fails releases a byte, so the work is linear in the output.
size_t OutputDecoder::GetPartialMatchSize(std::string_view text) const {
  for (; !text.empty(); text.remove_prefix(1)) {
    for (const std::string& stop_string : stop_strings_) {
      if (stop_string.starts_with(text)) return text.size();
    }
  }
  return 0;
}

}  // namespace moeserve
