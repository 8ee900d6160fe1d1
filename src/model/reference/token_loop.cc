#include "model/reference/token_loop.h"

#include <fmt/format.h>

#include <optional>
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

}  // namespace

absl::StatusOr<ReferenceOutput> RunReference(const ReferenceModel& model,
                                             const GenerationRequest& request,
                                             const Tokenizer* tokenizer) {
  RETURN_IF_ERROR(ValidateRequest(request, tokenizer));
  std::span<const TokenId> inputs = request.prompt;
  ASSIGN_OR_RETURN(
      ReferenceSequence sequence,
      ReferenceSequence::Create(model, inputs.size() + request.max_tokens));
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
  output.expert_call_count = sequence.expert_call_count();
  return output;
}

}  // namespace moeserve
