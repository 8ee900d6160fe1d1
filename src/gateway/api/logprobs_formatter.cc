#include "gateway/api/logprobs_formatter.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <iterator>
#include <vector>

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

}  // namespace

void AppendCompletionLogprobs(const Tokenizer& tokenizer,
                              std::span<const SampledToken> tokens,
                              std::span<const int> text_offsets,
                              bool starts_prompt, std::string& output) {
  const SampledToken* unscored_token = starts_prompt ? tokens.data() : nullptr;
  output += R"({"tokens":)";
  AppendJsonList(tokens, output, [&](const SampledToken& token) {
    AppendJsonString(tokenizer.GetLabel(token.token), output);
  });
  output += R"(,"token_logprobs":)";
  AppendJsonList(tokens, output, [&](const SampledToken& token) {
    if (&token == unscored_token) return void(output += "null");
    AppendLogprob(token.logprob, output);
  });
  output += R"(,"top_logprobs":)";
  const auto append_alternative = [&](TokenLogprob alternative) {
    AppendJsonString(tokenizer.GetLabel(alternative.token), output);
    output += ':';
    AppendLogprob(alternative.logprob, output);
  };
  AppendJsonList(tokens, output, [&](const SampledToken& token) {
    if (&token == unscored_token) return void(output += "null");
    // Unlike chat, completions list the sampled token whatever its rank.
    std::vector<TokenLogprob> entries = token.top_logprobs;
    if (std::ranges::count(entries, token.token, &TokenLogprob::token) == 0) {
      entries.push_back({token.token, token.logprob});
    }
    AppendJsonList(entries, output, append_alternative, "{}");
  });
  output += R"(,"text_offset":)";
  AppendJsonList(text_offsets, output,
                 [&](int offset) { AppendJsonInteger(offset, output); });
  output += '}';
}

void AppendPromptLogprobs(const Tokenizer& tokenizer,
                          std::span<const SampledToken> tokens,
                          int alternative_count, std::string& output) {
  const auto append_entry = [&](TokenLogprob entry, int rank) {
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
  output += "[null";
  for (const SampledToken& token : tokens) {
    output += ",{";
    append_entry({token.token, token.logprob}, token.rank);
    const int count =
        std::min<int>(alternative_count, token.top_logprobs.size());
    for (int index = 0; index < count; ++index) {
      if (token.top_logprobs[index].token == token.token) continue;
      output += ',';
      append_entry(token.top_logprobs[index], index + 1);
    }
    output += '}';
  }
  output += ']';
}

void AppendChatLogprobs(const Tokenizer& tokenizer,
                        std::span<const SampledToken> tokens,
                        std::string& output) {
  output += R"({"content":)";
  AppendJsonList(tokens, output, [&](const SampledToken& token) {
    AppendChatEntry(tokenizer, {token.token, token.logprob}, output);
    output += R"(,"top_logprobs":)";
    AppendJsonList(token.top_logprobs, output, [&](TokenLogprob alternative) {
      AppendChatEntry(tokenizer, alternative, output);
      output += '}';
    });
    output += '}';
  });
  output += R"(,"refusal":null})";
}

}  // namespace moeserve
