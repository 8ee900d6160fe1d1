#include "gateway/api/prompt_formatter.h"

#include <algorithm>

#include "gateway/api/json_text.h"
#include "gateway/api/logprobs_formatter.h"
#include "model/text/utf8_decoder.h"

namespace moeserve {

PromptFormatter::PromptFormatter(const Tokenizer& tokenizer,
                                 const GenerationRequest& request,
                                 const ResponseOptions& options)
    : tokenizer_(&tokenizer),
      options_(options),
      top_logprob_count_(request.sampling.top_logprob_count) {
  if (options.echo || options.return_token_ids) token_ids_ = request.prompt;
  if (!options.echo) return;
  has_echoed_text_ = std::ranges::any_of(token_ids_, [&](TokenId token) {
    return !tokenizer.GetBytes(token).empty();
  });
  if (!top_logprob_count_) return;
  first_token_.token = request.prompt.front();
  Utf8Decoder decoder;
  std::string text;
  for (const TokenId token : request.prompt) {
    const std::string_view bytes = tokenizer.GetBytes(token);
    echoed_offsets_.push_back(decoder.GetCharacterIndex(bytes));
    text.clear();
    decoder.Append(bytes, text);
  }
  decoder.Flush(text);
  echoed_character_count_ = decoder.GetCharacterIndex("");
}

void PromptFormatter::AppendEchoedText(LazyText& output) const {
  if (!has_echoed_text_) return;
  output.AppendElements(
      token_ids_.size(), [this, decoder = Utf8Decoder(), text = std::string()](
                             size_t index, std::string& escaped_text) mutable {
        text.clear();
        decoder.Append(tokenizer_->GetBytes(token_ids_[index]), text);
        if (index + 1 == token_ids_.size()) decoder.Flush(text);
        AppendEscapedText(text, escaped_text);
      });
}

std::span<const SampledToken> PromptFormatter::GetScoredTokens() const {
  if (!scored_tokens_) return {};  // The prompt has one token.
  return *scored_tokens_;
}

void PromptFormatter::AppendLogprobs(std::span<const SampledToken> tokens,
                                     std::span<const int> text_offsets,
                                     bool are_first, LazyText& output) const {
  if (!top_logprob_count_) return void(output.text() += "null");
  if (options_.is_chat) return AppendChatLogprobs(*tokenizer_, tokens, output);
  CompletionTokens all_tokens{.output_tokens = tokens,
                              .output_offsets = text_offsets,
                              .output_start_offset = echoed_character_count_};
  if (options_.echo && are_first) {
    all_tokens.first_prompt_token = &first_token_;
    all_tokens.scored_prompt_tokens = GetScoredTokens();
    all_tokens.prompt_offsets = echoed_offsets_;
  }
  // `prompt_logprobs` may have more alternatives.
  AppendCompletionLogprobs(*tokenizer_, all_tokens, *top_logprob_count_,
                           output);
}

void PromptFormatter::AppendPromptLogprobsField(LazyText& output) const {
  if (!options_.prompt_logprob_count) return;
  output.text() += R"(,"prompt_logprobs":)";
  AppendPromptLogprobs(*tokenizer_, GetScoredTokens(),
                       *options_.prompt_logprob_count, output);
}

void PromptFormatter::AppendTokenIdsField(LazyText& output) const {
  if (!options_.return_token_ids) return;
  output.text() += R"(,"prompt_token_ids":)";
  AppendJsonTokenIds(token_ids_, output);
}

}  // namespace moeserve
