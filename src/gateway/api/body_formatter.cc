#include "gateway/api/body_formatter.h"

#include <utility>

#include "gateway/api/json_text.h"
#include "gateway/api/responses_api_formatter.h"
#include "gateway/api/shared_fields.h"

namespace moeserve {
namespace {

// Returns a field with its leading comma, or nothing without calls.
std::string FormatToolCallsField(std::string_view choice_id,
                                 std::span<const ToolCall> calls) {
  if (calls.empty()) return "";
  std::string field = R"(,"tool_calls":)";
  int index = 0;
  AppendJsonList(calls, field, [&](const ToolCall& call) {
    AppendToolCall(choice_id,
                   {index++, call.name, call.arguments, call.spelling},
                   /*is_delta=*/false, field);
  });
  return field;
}

}  // namespace

BodyFormatter::BodyFormatter(const Tokenizer& tokenizer,
                             const ResponseOptions& options,
                             const ResponseHeader& header,
                             std::vector<PromptOutput> outputs,
                             const TokenUsage& usage)
    : tokenizer_(tokenizer),
      options_(options),
      header_(header),
      outputs_(std::move(outputs)),
      usage_(usage),
      choice_count_(outputs_.size() * outputs_.front().request->choice_count) {}

void BodyFormatter::ReadPiece(size_t max_size, ResponsePiece& piece) {
  piece.Clear();
  const int64_t max_count = decoded_token_count_ + kMaxDecodedTokensPerPiece;
  do {
    if (section_.is_read()) FormatNextSection();
    section_.Read(max_size, piece);
  } while (!is_finished() && piece.bytes.size() < max_size &&
           decoded_token_count_ < max_count);
}

void BodyFormatter::FormatNextSection() {
  section_.Clear();
  if (options_.is_responses_api) {
    section_index_ = choice_count_ + 1;
    return FormatResponsesBody();
  }
  const int index = section_index_++;
  if (index == choice_count_) return FormatEnd();
  if (index == 0) {
    section_.text() = FormatResponsePrefix(
        header_, options_.is_chat ? "chat.completion" : "text_completion");
  }
  section_.text() += index == 0 ? '[' : ',';
  FormatChoice(index);
}

void BodyFormatter::FormatResponsesBody() {
  const PromptOutput& output = outputs_.front();
  const DecodedChoice choice = DecodeChoice(
      tokenizer_, *output.request, output.get_token, 0, output.token_count);
  decoded_token_count_ += output.token_count;
  section_.text() = ResponsesApiFormatter(*output.request, options_, header_)
                        .FormatBody(choice, usage_);
  AppendTokenOffsets(choice, section_.text(), 0, "text", /*echo_size=*/0,
                     section_.token_offsets());
}

void BodyFormatter::FormatChoice(int index) {
  const int choices_per_prompt = outputs_.front().request->choice_count;
  const PromptOutput& output = outputs_[index / choices_per_prompt];
  const GenerationRequest& request = *output.request;
  const int choice_index = index % choices_per_prompt;
  if (choice_index == 0) {
    position_ = 0;
    prompt_.emplace(tokenizer_, request, options_);
    if (output.token_count > 0)
      prompt_->ReadPromptLogprobs(output.get_token(0));
  }
  choice_ = DecodeChoice(tokenizer_, request, output.get_token, position_,
                         output.token_count);
  const int position_count = choice_.prefix_sizes.size();
  position_ += position_count;
  // An echoed token may have no text, so the size of a piece is no bound.
  decoded_token_count_ +=
      position_count + (options_.echo ? request.prompt.size() : 0);

  std::string& text = section_.text();
  const size_t start_offset = text.size();
  text += R"({"index":)";
  AppendJsonInteger(index, text);
  text += options_.is_chat ? R"(,"message":{"role":"assistant","content":)"
                           : R"(,"text":)";
  size_t echo_size = 0;
  if (choice_.has_content()) {
    const size_t text_start = text.append(1, '"').size();
    if (position_count > 0) prompt_->AppendEchoedText(section_);
    echo_size = text.size() - text_start;
    AppendEscapedText(choice_.text, text);
    text += '"';
  } else {
    text += "null";
  }
  text += FormatToolCallsField(MakeChoiceId(header_.id, choice_index),
                               choice_.tool_calls);
  AppendTokenOffsets(choice_, text, start_offset,
                     options_.is_chat ? "content" : "text", echo_size,
                     section_.token_offsets());
  if (options_.is_chat) text += R"(,"refusal":null})";
  text += R"(,"logprobs":)";
  prompt_->AppendLogprobs(choice_.sampled_tokens, choice_.text_offsets,
                          /*are_first=*/position_count > 0, section_);
  text += FormatFinishReasonField(choice_.finish_reason,
                                  !choice_.tool_calls.empty());
  if (options_.return_token_ids) {
    text += R"(,"token_ids":)";
    AppendJsonTokenIds(choice_.token_ids, section_);
  }
  if (!options_.is_chat) {
    prompt_->AppendTokenIdsField(section_);
    if (position_count > 0) prompt_->AppendPromptLogprobsField(section_);
  }
  text += '}';
}

void BodyFormatter::FormatEnd() {
  std::string& text = section_.text();
  text += ']';
  if (options_.is_chat) {
    prompt_->AppendTokenIdsField(section_);
    if (outputs_.front().token_count > 0)
      prompt_->AppendPromptLogprobsField(section_);
  }
  text += FormatFingerprintField(header_.model_fingerprint);
  text += R"(,"usage":)" + FormatUsage(usage_) + "}";
}

std::string FormatReferenceResult(const Tokenizer& tokenizer,
                                  const ResponseOptions& options,
                                  const GenerationRequest& request,
                                  std::span<const SampledToken> tokens,
                                  int64_t expert_calls) {
  PromptFormatter prompt(tokenizer, request, options);
  if (!tokens.empty()) prompt.ReadPromptLogprobs(tokens.front());
  const DecodedChoice choice = DecodeChoice(
      tokenizer, request, [tokens](int position) { return tokens[position]; },
      0, tokens.size());
  LazyText line;
  std::string& text = line.text();
  text = R"({"token_ids":)";
  AppendJsonTokenIds(choice.token_ids, line);
  text += R"(,"text":")";
  if (!tokens.empty()) prompt.AppendEchoedText(line);
  AppendEscapedText(choice.text, text);
  text += '"';
  text += FormatToolCallsField("", choice.tool_calls);
  text +=
      FormatFinishReasonField(choice.finish_reason, !choice.tool_calls.empty());
  text += R"(,"expert_calls":)";
  AppendJsonInteger(expert_calls, text);
  if (request.sampling.top_logprob_count) {
    text += R"(,"logprobs":)";
    prompt.AppendLogprobs(choice.sampled_tokens, choice.text_offsets,
                          /*are_first=*/true, line);
  }
  prompt.AppendPromptLogprobsField(line);
  text += '}';
  return line.ReadAll();
}

}  // namespace moeserve
