#include "gateway/request_content.h"

#include <algorithm>
#include <utility>

#include "gateway/request_payload.pb.h"
#include "protocol/session/conversion.h"

namespace moeserve {

std::string SerializePayload(const RequestContent& content) {
  wire::RequestPayload payload;
  *(content.options.is_responses_api ? payload.mutable_responses_generation()
                                     : payload.mutable_generation()) =
      ConvertToWire(content.generation);
  payload.set_response_option_bits(content.options.ToBits());
  return payload.SerializeAsString();
}

absl::StatusOr<RequestContent> RestoreContent(const RequestRecord& record,
                                              const ModelConfig& config) {
  const auto is_in_vocabulary = [&config](TokenId token) {
    return token >= 0 && token < config.vocabulary_size;
  };
  wire::RequestPayload payload;
  const bool is_parsed = payload.ParseFromString(record.payload);
  GenerationRequest generation = ConvertFromWire(
      payload.has_generation() ? payload.generation()
                               : payload.responses_generation());
  if (!is_parsed || generation.prompt.empty() ||
      !std::ranges::all_of(generation.prompt, is_in_vocabulary) ||
      !std::ranges::all_of(record.tokens, is_in_vocabulary)) {
    return absl::DataLossError("the ledger record of request " + record.id +
                               " is damaged");
  }
  return RequestContent{
      .header = {record.id, record.created_time, config.name},
      .generation = std::move(generation),
      .options = ResponseOptions::FromBits(payload.response_option_bits())};
}

TokenUsage ConvertUsage(const Usage& usage) {
  return {usage.prompt_tokens, usage.cached_tokens, usage.completion_tokens,
          usage.expert_calls};
}

}  // namespace moeserve
