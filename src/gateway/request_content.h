#ifndef MOESERVE_GATEWAY_REQUEST_CONTENT_H_
#define MOESERVE_GATEWAY_REQUEST_CONTENT_H_

#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "gateway/api/response_formatter.h"
#include "storage/ledger/request_record.h"

namespace moeserve {

// Everything that determines the events of a request, on any gateway.
struct RequestContent {
  ResponseHeader header;
  GenerationRequest generation;
  ResponseOptions options;
  bool should_retain_output = false;  // For NewRequest; not in the payload.
};

// Returns NewRequest::payload.
std::string SerializePayload(const RequestContent& content);

// Returns true if all of `tokens` are in the vocabulary of `config`.
bool AreTokensValid(std::span<const TokenId> tokens, const ModelConfig& config);

// Requires a record with its payload. Returns DataLoss if the payload or the
// recorded tokens do not fit `config`.
absl::StatusOr<RequestContent> RestoreContent(const RequestRecord& record,
                                              const ModelConfig& config);

// Returns how many of `recorded_count` tokens a response from `start_position`
// need not generate again. Logprobs are not recorded.
int CountUsableTokens(const GenerationRequest& request, int recorded_count,
                      int start_position);

TokenUsage ConvertUsage(const Usage& usage);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_CONTENT_H_
