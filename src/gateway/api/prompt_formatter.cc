#include "gateway/api/prompt_formatter.h"

#include <algorithm>

#include "gateway/api/logprobs_formatter.h"
#include "model/text/utf8_decoder.h"

namespace moeserve {

PromptFormatter::PromptFormatter(const Tokenizer& tokenizer,
                                 const GenerationRequest& request,
                                 const ResponseOptions& options)
    : tokenizer_(&tokenizer),
      options_(options),
      top_logprob_count_(request.sampling.top_logprob_count) {
  if (!options.echo) return;
  first_token_ = request.prompt.front();
  Utf8Decoder decoder;
  for (const TokenId token : request.prompt) {
    const std::string_view bytes = tokenizer.GetBytes(token);
    echoed_offsets_.push_back(decoder.GetCharacterIndex(bytes));
    decoder.Append(bytes, echoed_text_);
  }
  decoder.Flush(echoed_text_);
  echoed_character_count_ = decoder.GetCharacterIndex("");
}

std::span<const SampledToken> PromptFormatter::GetScoredTokens() const {
  if (!scored_tokens_) return {};  // The prompt has one token.
  return *scored_tokens_;
}

void PromptFormatter::AppendLogprobs(std::span<const SampledToken> tokens,
                                     std::span<const int> text_offsets,
                                     bool are_first,
                                     std::string& output) const {
  if (!top_logprob_count_) return void(output += "null");
  if (options_.is_chat) return AppendChatLogprobs(*tokenizer_, tokens, output);
  if (!options_.echo) {
    return AppendCompletionLogprobs(*tokenizer_, tokens, text_offsets,
                                    /*starts_prompt=*/false, output);
  }
  std::vector<SampledToken> all_tokens;
  std::vector<int> all_offsets;
  if (are_first) {
    all_offsets = echoed_offsets_;
    all_tokens.push_back({.token = first_token_});
    for (const SampledToken& token : GetScoredTokens()) {
      // `prompt_logprobs` may have more alternatives.
      auto& alternatives = all_tokens.emplace_back(token).top_logprobs;
      alternatives.resize(
          std::min<size_t>(alternatives.size(), *top_logprob_count_));
    }
  }
  all_tokens.insert(all_tokens.end(), tokens.begin(), tokens.end());
  for (const int offset : text_offsets)
    all_offsets.push_back(echoed_character_count_ + offset);
  AppendCompletionLogprobs(*tokenizer_, all_tokens, all_offsets,
                           /*starts_prompt=*/are_first, output);
}

void PromptFormatter::AppendPromptLogprobsField(std::string& output) const {
  if (!options_.prompt_logprob_count) return;
  output += R"(,"prompt_logprobs":)";
  AppendPromptLogprobs(*tokenizer_, GetScoredTokens(),
                       *options_.prompt_logprob_count, output);
}

}  // namespace moeserve
