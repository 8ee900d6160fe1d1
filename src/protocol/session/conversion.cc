#include "protocol/session/conversion.h"

#include <xxhash.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/status_macros.h"
#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

// No protobuf message is one byte long.
constexpr const char* kOmittedGrammarBytes = "-";

}  // namespace

static_assert(static_cast<int>(FinishReason::kStop) ==
              wire::FINISH_REASON_STOP);
static_assert(static_cast<int>(FinishReason::kLength) ==
              wire::FINISH_REASON_LENGTH);

wire::GenerationRequest ConvertToWire(const GenerationRequest& request,
                                      GrammarEncoding encoding) {
  wire::GenerationRequest message;
  message.mutable_prompt()->Add(request.prompt.begin(), request.prompt.end());
  message.set_max_tokens(request.max_tokens);
  message.set_temperature(request.sampling.temperature);
  message.set_top_p(request.sampling.top_p);
  message.set_top_k(request.sampling.top_k);
  message.set_seed(request.sampling.seed);
  if (request.sampling.top_logprob_count) {
    message.set_top_logprob_count(*request.sampling.top_logprob_count);
  }
  for (const std::string& stop_string : request.stop_strings) {
    message.add_stop_strings(stop_string);
  }
  message.set_ignore_eos(request.ignore_eos);
  const ExtendedSamplingOptions& extended = request.sampling.extended;
  if (request.grammar || !request.stop_tokens.empty() ||
      request.prompt_logprob_count || request.is_prompt_only ||
      extended != ExtendedSamplingOptions()) {
    wire::OutputConstraint& constraint = *message.mutable_constraint();
    constraint.mutable_prompt()->Swap(message.mutable_prompt());
    if (request.grammar && encoding == GrammarEncoding::kOmitted) {
      constraint.set_grammar(kOmittedGrammarBytes);
    } else if (request.grammar) {
      constraint.set_grammar(request.grammar->bytes());
    }
    constraint.mutable_stop_tokens()->Add(request.stop_tokens.begin(),
                                          request.stop_tokens.end());
    constraint.set_min_p(extended.min_p);
    if (extended.repetition_penalty != 1)
      constraint.set_repetition_penalty(extended.repetition_penalty);
    constraint.set_min_token_count(extended.min_token_count);
    constraint.mutable_end_tokens()->Add(extended.end_tokens.begin(),
                                         extended.end_tokens.end());
    if (request.prompt_logprob_count)
      constraint.set_prompt_logprob_count(*request.prompt_logprob_count);
    constraint.set_is_prompt_only(request.is_prompt_only);
  }
  const LogitAdjustments& adjustments = request.sampling.adjustments;
  if (adjustments.empty()) return message;
  wire::LogitAdjustments& wire_adjustments = *message.mutable_adjustments();
  wire_adjustments.mutable_prompt()->Swap(message.mutable_prompt());
  wire_adjustments.set_frequency_penalty(adjustments.frequency_penalty);
  wire_adjustments.set_presence_penalty(adjustments.presence_penalty);
  for (const auto& [token, bias] : adjustments.biases) {
    wire::LogitBias& entry = *wire_adjustments.add_biases();
    entry.set_token(token);
    entry.set_bias(bias);
  }
  return message;
}

absl::StatusOr<GenerationRequest> ConvertFromWire(
    const wire::GenerationRequest& message,
    std::shared_ptr<const Grammar> omitted_grammar) {
  const auto& prompt = message.has_constraint() ? message.constraint().prompt()
                       : message.has_adjustments()
                           ? message.adjustments().prompt()
                           : message.prompt();
  GenerationRequest request{.prompt = {prompt.begin(), prompt.end()},
                            .max_tokens = message.max_tokens(),
                            .sampling = {.temperature = message.temperature(),
                                         .top_p = message.top_p(),
                                         .top_k = message.top_k(),
                                         .seed = message.seed()},
                            .stop_strings = {message.stop_strings().begin(),
                                             message.stop_strings().end()},
                            .ignore_eos = message.ignore_eos()};
  if (message.has_top_logprob_count()) {
    request.sampling.top_logprob_count = message.top_logprob_count();
  }
  const wire::OutputConstraint& constraint = message.constraint();
  request.grammar = std::move(omitted_grammar);
  if (!request.grammar && !constraint.grammar().empty()) {
    ASSIGN_OR_RETURN(request.grammar, Grammar::Parse(constraint.grammar()));
  }
  request.stop_tokens.assign(constraint.stop_tokens().begin(),
                             constraint.stop_tokens().end());
  if (constraint.has_prompt_logprob_count())
    request.prompt_logprob_count = constraint.prompt_logprob_count();
  request.is_prompt_only = constraint.is_prompt_only();
  ExtendedSamplingOptions& extended = request.sampling.extended;
  extended.min_p = constraint.min_p();
  if (constraint.has_repetition_penalty()) {
    extended.repetition_penalty = constraint.repetition_penalty();
    extended.prompt = request.prompt;
  }
  extended.min_token_count = constraint.min_token_count();
  extended.end_tokens.assign(constraint.end_tokens().begin(),
                             constraint.end_tokens().end());
  const wire::LogitAdjustments& adjustments = message.adjustments();
  request.sampling.adjustments = {
      .frequency_penalty = adjustments.frequency_penalty(),
      .presence_penalty = adjustments.presence_penalty()};
  for (const wire::LogitBias& entry : adjustments.biases()) {
    request.sampling.adjustments.biases.emplace_back(entry.token(),
                                                     entry.bias());
  }
  return request;
}

uint64_t HashGenerationRequest(const GenerationRequest& request) {
  const std::string bytes =
      ConvertToWire(request, GrammarEncoding::kOmitted).SerializeAsString();
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  if (!request.grammar) return hash;
  const std::string& grammar = request.grammar->bytes();
  return XXH3_64bits_withSeed(grammar.data(), grammar.size(), hash);
}

void SetSampledToken(const SampledToken& token, wire::GeneratedToken& message) {
  message.set_token(token.token);
  message.set_logprob(token.logprob);
  message.set_rank(token.rank);
  for (const TokenLogprob& alternative : token.top_logprobs) {
    message.add_top_tokens(alternative.token);
    message.add_top_logprobs(alternative.logprob);
  }
}

SampledToken GetSampledToken(const wire::GeneratedToken& message) {
  SampledToken token{.token = message.token(),
                     .logprob = message.logprob(),
                     .rank = message.rank()};
  const int alternative_count =
      std::min(message.top_tokens_size(), message.top_logprobs_size());
  for (int index = 0; index < alternative_count; ++index) {
    token.top_logprobs.push_back(
        {message.top_tokens(index), message.top_logprobs(index)});
  }
  return token;
}

wire::FinishReason ConvertToWire(FinishReason reason) {
  return static_cast<wire::FinishReason>(reason);
}

FinishReason ConvertFromWire(wire::FinishReason reason) {
  return static_cast<FinishReason>(reason);
}

}  // namespace moeserve
