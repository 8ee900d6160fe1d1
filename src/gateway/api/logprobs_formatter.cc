#include "gateway/api/logprobs_formatter.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <iterator>
#include <utility>

#include "gateway/api/json_text.h"

namespace moeserve {
namespace {

// OpenAI's value for an impossible token; JSON has no infinity.
constexpr float kImpossibleLogprob = -9999;

void AppendLogprob(float logprob, std::string& output) {
  char digits[32];
  const auto result =
      std::to_chars(std::begin(digits), std::end(digits),
                    std::isfinite(logprob) ? logprob : kImpossibleLogprob);
  output.append(digits, result.ptr);
}

// Leaves the object open.
void AppendChatEntry(const Tokenizer& tokenizer, TokenLogprob entry,
                     std::string& output) {
  output += R"({"token":)";
  AppendJsonString(tokenizer.GetLabel(entry.token), output);
  output += R"(,"logprob":)";
  AppendLogprob(entry.logprob, output);
  output += R"(,"bytes":)";
  AppendJsonList(tokenizer.GetBytes(entry.token), output,
                 [&](unsigned char byte) { AppendJsonInteger(byte, output); });
}

const SampledToken& GetToken(const CompletionTokens& tokens, size_t index) {
  if (tokens.first_prompt_token != nullptr && index-- == 0)
    return *tokens.first_prompt_token;
  const size_t scored_count = tokens.scored_prompt_tokens.size();
  return index < scored_count ? tokens.scored_prompt_tokens[index]
                              : tokens.output_tokens[index - scored_count];
}

std::span<const TokenLogprob> GetAlternatives(const SampledToken& token,
                                              size_t max_count) {
  return std::span(token.top_logprobs)
      .first(std::min(token.top_logprobs.size(), max_count));
}

// Unlike chat, completions list the sampled token whatever its rank.
void AppendCompletionAlternatives(const Tokenizer& tokenizer,
                                  const SampledToken& token,
                                  int alternative_count, std::string& output) {
  char separator = '{';
  const auto append_entry = [&](TokenLogprob entry) {
    output += std::exchange(separator, ',');
    AppendJsonString(tokenizer.GetLabel(entry.token), output);
    output += ':';
    AppendLogprob(entry.logprob, output);
  };
  const auto entries = GetAlternatives(token, alternative_count);
  std::ranges::for_each(entries, append_entry);
  if (std::ranges::count(entries, token.token, &TokenLogprob::token) == 0)
    append_entry({token.token, token.logprob});
  output += '}';
}

void AppendPromptAlternatives(const Tokenizer& tokenizer,
                              const SampledToken& token, int alternative_count,
                              std::string& output) {
  char separator = '{';
  const auto append_entry = [&](TokenLogprob entry, int rank) {
    output += std::exchange(separator, ',');
    output += '"';
    AppendJsonInteger(entry.token, output);
    output += R"(":{"logprob":)";
    AppendLogprob(entry.logprob, output);
    output += R"(,"rank":)";
    AppendJsonInteger(rank, output);
    output += R"(,"decoded_token":)";
    AppendJsonString(tokenizer.GetLabel(entry.token), output);
    output += '}';
  };
  append_entry({token.token, token.logprob}, token.rank);
  int rank = 0;
  for (const TokenLogprob entry : GetAlternatives(token, alternative_count)) {
    ++rank;
    if (entry.token != token.token) append_entry(entry, rank);
  }
  output += '}';
}

}  // namespace

void AppendCompletionLogprobs(const Tokenizer& tokenizer,
                              const CompletionTokens& tokens,
                              int alternative_count, LazyText& output) {
  const bool starts_prompt = tokens.first_prompt_token != nullptr;
  const size_t count = (starts_prompt ? 1 : 0) +
                       tokens.scored_prompt_tokens.size() +
                       tokens.output_tokens.size();
  output.text() += R"({"tokens":)";
  output.AppendList(count, [=, &tokenizer](size_t index, std::string& text) {
    AppendJsonString(tokenizer.GetLabel(GetToken(tokens, index).token), text);
  });
  output.text() += R"(,"token_logprobs":)";
  output.AppendList(count, [=](size_t index, std::string& text) {
    if (starts_prompt && index == 0) return void(text += "null");
    AppendLogprob(GetToken(tokens, index).logprob, text);
  });
  output.text() += R"(,"top_logprobs":)";
  output.AppendList(count, [=, &tokenizer](size_t index, std::string& text) {
    if (starts_prompt && index == 0) return void(text += "null");
    AppendCompletionAlternatives(tokenizer, GetToken(tokens, index),
                                 alternative_count, text);
  });
  output.text() += R"(,"text_offset":)";
  const size_t prompt_count = tokens.prompt_offsets.size();
  output.AppendList(prompt_count + tokens.output_offsets.size(),
                    [=](size_t index, std::string& text) {
                      AppendJsonInteger(
                          index < prompt_count
                              ? tokens.prompt_offsets[index]
                              : tokens.output_start_offset +
                                    tokens.output_offsets[index - prompt_count],
                          text);
                    });
  output.text() += '}';
}

void AppendPromptLogprobs(const Tokenizer& tokenizer,
                          std::span<const SampledToken> tokens,
                          int alternative_count, LazyText& output) {
  output.AppendList(1 + tokens.size(),
                    [=, &tokenizer](size_t index, std::string& text) {
                      if (index == 0) return void(text += "null");
                      AppendPromptAlternatives(tokenizer, tokens[index - 1],
                                               alternative_count, text);
                    });
}

void AppendChatLogprobs(const Tokenizer& tokenizer,
                        std::span<const SampledToken> tokens,
                        LazyText& output) {
  output.text() += R"({"content":)";
  output.AppendList(
      tokens.size(), [tokens, &tokenizer](size_t index, std::string& text) {
        const SampledToken& token = tokens[index];
        AppendChatEntry(tokenizer, {token.token, token.logprob}, text);
        text += R"(,"top_logprobs":)";
        AppendJsonList(token.top_logprobs, text, [&](TokenLogprob alternative) {
          AppendChatEntry(tokenizer, alternative, text);
          text += '}';
        });
        text += '}';
      });
  output.text() += R"(,"refusal":null})";
}

}  // namespace moeserve
