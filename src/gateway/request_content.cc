#include "gateway/request_content.h"

#include <algorithm>
#include <utility>

#include "gateway/request_payload.pb.h"
#include "protocol/session/conversion.h"

namespace moeserve {

std::string SerializePayload(const RequestContent& content) {
  wire::RequestPayload payload;
  const ResponseOptions& options = content.options;
  if (content.generation.choice_count > 1)
    payload.set_choice_count(content.generation.choice_count);
  const bool is_extended = payload.has_choice_count() || options.echo ||
                           options.prompt_logprob_count;
  *(options.is_responses_api ? payload.mutable_responses_generation()
    : is_extended            ? payload.mutable_extended_generation()
                             : payload.mutable_generation()) =
      ConvertToWire(content.generation);
  payload.set_response_option_bits(options.ToBits());
  payload.set_echoed_fields(content.header.echoed_fields);
  return payload.SerializeAsString();
}

bool AreTokensValid(std::span<const TokenId> tokens,
                    const ModelConfig& config) {
  return std::ranges::all_of(tokens, [&config](TokenId token) {
    return token >= 0 && token < config.vocabulary_size;
  });
}

absl::StatusOr<RequestContent> RestoreContent(const RequestRecord& record,
                                              const ModelConfig& config) {
  wire::RequestPayload payload;
  const bool is_parsed = payload.ParseFromString(record.payload);
  absl::StatusOr<GenerationRequest> generation = ConvertFromWire(
      payload.has_generation()            ? payload.generation()
      : payload.has_extended_generation() ? payload.extended_generation()
                                          : payload.responses_generation());
  if (!is_parsed || !generation.ok() || generation->prompt.empty() ||
      payload.choice_count() > kMaxChoiceCount ||
      !AreTokensValid(generation->prompt, config) ||
      !AreTokensValid(record.tokens, config)) {
    return absl::DataLossError("the ledger record of request " + record.id +
                               " is damaged");
  }
  generation->choice_count = std::max(1, payload.choice_count());
  return RequestContent{
      .header = {record.id, record.created_time, config.name,
                 payload.echoed_fields(), config.fingerprint},
      .generation = *std::move(generation),
      .options = ResponseOptions::FromBits(payload.response_option_bits())};
}

int CountUsableTokens(const GenerationRequest& request, int recorded_count,
                      int start_position) {
  return request.has_logprobs() ? std::min(recorded_count, start_position)
                                : recorded_count;
}

TokenUsage ConvertUsage(const Usage& usage) {
  return {usage.prompt_tokens, usage.cached_tokens, usage.completion_tokens,
          usage.expert_calls};
}

}  // namespace moeserve
