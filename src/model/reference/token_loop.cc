#include "model/reference/token_loop.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "model/reference/reference_sequence.h"
#include "model/text/output_decoder.h"

namespace moeserve {
namespace {

absl::Status ValidateRequest(const GenerationRequest& request,
                             const Tokenizer* tokenizer) {
  if (request.prompt.empty() || request.max_tokens < 1) {
    return absl::InvalidArgumentError(fmt::format(
        "the prompt length and max_tokens must be at least 1; got {} and {}",
        request.prompt.size(), request.max_tokens));
  }
  if (tokenizer == nullptr &&
      (!request.stop_strings.empty() || request.grammar)) {
    return absl::InvalidArgumentError(
        "stop_strings and grammar require a tokenizer");
  }
  return absl::OkStatus();
}

// The stop conditions of OutputDecoder that do not depend on the text.
FinishReason GetFinishReason(const ModelConfig& config,
                             const GenerationRequest& request,
                             std::span<const SampledToken> tokens) {
  if (config.IsEndOfSequence(tokens.back().token) && !request.ignore_eos) {
    return FinishReason::kStop;
  }
  return tokens.size() == request.max_tokens ? FinishReason::kLength
                                             : FinishReason::kNone;
}

// Appends all of the prompt but its last token.
absl::StatusOr<std::vector<SampledToken>> ScorePrompt(
    const ModelConfig& config, std::span<const TokenId> prompt,
    int top_logprob_count, ReferenceSequence& sequence) {
  constexpr size_t kBatchSize = 32;  // Bounds the memory of the logits.
  const size_t count = prompt.size() - 1;
  RETURN_IF_ERROR(sequence.Append(prompt.first(count), count));
  std::vector<SampledToken> entries;
  while (entries.size() < count) {
    std::span<const float> logits = sequence.ComputeLogits(
        entries.size(), std::min(kBatchSize, count - entries.size()));
    for (; !logits.empty(); logits = logits.subspan(config.vocabulary_size)) {
      entries.push_back(ScoreToken(logits.first(config.vocabulary_size),
                                   prompt[entries.size() + 1],
                                   top_logprob_count));
    }
  }
  return entries;
}

// `inputs` is the part of the prompt that `sequence` lacks.
absl::StatusOr<ReferenceOutput> GenerateChoice(const ReferenceModel& model,
                                               const GenerationRequest& request,
                                               const Tokenizer* tokenizer,
                                               std::span<const TokenId> inputs,
                                               ReferenceSequence& sequence) {
  if (request.is_prompt_only) {
    return ReferenceOutput{.tokens = {{.token = request.prompt.back()}},
                           .finish_reason = FinishReason::kLength};
  }
  std::optional<OutputDecoder> text_decoder;
  SamplingOptions sampling = request.sampling;
  if (tokenizer != nullptr) {
    text_decoder.emplace(*tokenizer, request);
    sampling.filter = tokenizer->MakeFilter(request.grammar);
  }

  ReferenceOutput output;
  std::vector<TokenId> token_ids;
  while (output.finish_reason == FinishReason::kNone) {
    RETURN_IF_ERROR(sequence.Append(inputs, /*output_count=*/1));
    output.tokens.push_back(
        SampleToken(sequence.ComputeLogits(0, 1), sampling, token_ids));
    const TokenId& token = token_ids.emplace_back(output.tokens.back().token);
    inputs = {&token, 1};
    if (text_decoder) output.text += text_decoder->DecodeToken(token).text;
    output.finish_reason =
        text_decoder ? text_decoder->finish_reason()
                     : GetFinishReason(model.config(), request, output.tokens);
  }
  return output;
}

}  // namespace

absl::StatusOr<std::vector<ReferenceOutput>> RunReferenceChoices(
    const ReferenceModel& model, const GenerationRequest& request,
    const Tokenizer* tokenizer) {
  RETURN_IF_ERROR(ValidateRequest(request, tokenizer));
  const std::span<const TokenId> prompt = request.prompt;
  ASSIGN_OR_RETURN(
      ReferenceSequence sequence,
      ReferenceSequence::Create(
          model, prompt.size() + request.max_tokens - request.is_prompt_only));
  std::shared_ptr<std::vector<SampledToken>> prompt_logprobs;
  if (request.prompt_logprob_count) {
    prompt_logprobs = std::make_shared<std::vector<SampledToken>>();
    ASSIGN_OR_RETURN(*prompt_logprobs,
                     ScorePrompt(model.config(), prompt,
                                 *request.prompt_logprob_count, sequence));
  }
  std::vector<ReferenceOutput> outputs(request.choice_count);
  int64_t call_count = 0;
  for (int index = 0; index < request.choice_count; ++index) {
    ASSIGN_OR_RETURN(
        outputs[index],
        GenerateChoice(model, request.MakeChoice(index), tokenizer,
                       index > 0 || prompt_logprobs ? prompt.last(1) : prompt,
                       sequence));
    outputs[index].expert_call_count =
        sequence.expert_call_count() - call_count;
    call_count = sequence.expert_call_count();
    sequence.Truncate(prompt.size() - 1);
  }
  outputs.front().tokens.front().prompt_logprobs = std::move(prompt_logprobs);
  return outputs;
}

absl::StatusOr<ReferenceOutput> RunReference(const ReferenceModel& model,
                                             const GenerationRequest& request,
                                             const Tokenizer* tokenizer) {
  ASSIGN_OR_RETURN(std::vector<ReferenceOutput> outputs,
                   RunReferenceChoices(model, request, tokenizer));
  return std::move(outputs.front());
}

}  // namespace moeserve
