#include "bench/open_ended.h"

#include <algorithm>

#include "base/status_macros.h"
#include "bench/reference_tasks.h"
#include "bench/request_body.h"
#include "model/reference/token_loop.h"
#include "model/text/output_decoder.h"

namespace moeserve::bench {
namespace {

constexpr size_t kMaxStopStringBytes = 256;
// The first tokens of an output may have no text to stop at.
constexpr int kMinReferenceTokenCount = 8;

// Decodes `tokens` until `request` ends, or until there is text and
// `min_token_count` tokens. Returns the text and the token count.
std::pair<std::string, int> DecodeOutput(const Tokenizer& tokenizer,
                                         const GenerationRequest& request,
                                         std::span<const SampledToken> tokens,
                                         int min_token_count) {
  OutputDecoder decoder(tokenizer, request);
  std::string text;
  for (const SampledToken& token : tokens) {
    text += decoder.DecodeToken(token.token).text;
    if (decoder.finish_reason() != FinishReason::kNone ||
        (decoder.token_count() >= min_token_count && !text.empty())) {
      break;
    }
  }
  return {text, decoder.token_count()};
}

absl::Status PrepareRequest(const ReferenceModel& model,
                            const Tokenizer& tokenizer, TraceRequest& request) {
  GenerationRequest generation{
      .prompt = GetChatPromptTokens(request.prompt, tokenizer),
      .sampling = {.temperature = static_cast<float>(request.temperature),
                   .seed = request.seed},
      .ignore_eos = true};
  const int target_count = request.max_tokens;
  const int available_count = model.config().context_length -
                              static_cast<int>(generation.prompt.size());
  request.max_tokens = available_count;
  if (target_count >= available_count) return absl::OkStatus();

  generation.max_tokens = std::min(
      std::max(target_count, kMinReferenceTokenCount), available_count);
  ASSIGN_OR_RETURN(const ReferenceOutput output,
                   RunReference(model, generation));
  generation.max_tokens = available_count;
  request.stop_string = ChooseStopString(
      DecodeOutput(tokenizer, generation, output.tokens, target_count).first);
  if (request.stop_string.empty()) return absl::OkStatus();
  generation.stop_strings = {request.stop_string};
  request.max_tokens =
      DecodeOutput(tokenizer, generation, output.tokens, available_count)
          .second;
  return absl::OkStatus();
}

}  // namespace

std::string ChooseStopString(std::string_view text) {
  std::string_view suffix;
  for (size_t size = 1; size <= std::min(text.size(), kMaxStopStringBytes);
       ++size) {
    const size_t start = text.size() - size;
    const bool is_continuation_byte = (text[start] & 0xC0) == 0x80;
    if (is_continuation_byte) continue;
    suffix = text.substr(start);
    if (text.find(suffix) == start) break;
  }
  return std::string(suffix);
}

absl::Status PrepareOpenEndedRequests(const ReferenceModel& model,
                                      const Tokenizer& tokenizer,
                                      Trace& trace) {
  std::vector<TraceRequest*> requests;
  for (TraceRequest& request : trace) {
    if (request.is_open_ended) requests.push_back(&request);
  }
  return RunReferenceTasks("prepared", requests.size(), [&](int index) {
    return PrepareRequest(model, tokenizer, *requests[index]);
  });
}

}  // namespace moeserve::bench
