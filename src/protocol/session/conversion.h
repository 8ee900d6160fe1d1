#ifndef MOESERVE_PROTOCOL_SESSION_CONVERSION_H_
#define MOESERVE_PROTOCOL_SESSION_CONVERSION_H_

#include "absl/status/statusor.h"
#include "model/generation_request.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// kOmitted is for wire::StartSession.grammar_id.
enum class GrammarEncoding { kIncluded, kOmitted };

wire::GenerationRequest ConvertToWire(
    const GenerationRequest& request,
    GrammarEncoding encoding = GrammarEncoding::kIncluded);
// `omitted_grammar` is required for GrammarEncoding::kOmitted.
absl::StatusOr<GenerationRequest> ConvertFromWire(
    const wire::GenerationRequest& message,
    std::shared_ptr<const Grammar> omitted_grammar = nullptr);

// Covers all that determines the tokens and logprobs of `request`. Valid only
// within one process.
uint64_t HashGenerationRequest(const GenerationRequest& request);

// Sets the token and logprob fields of `message`.
void SetSampledToken(const SampledToken& token, wire::GeneratedToken& message);
SampledToken GetSampledToken(const wire::GeneratedToken& message);

wire::FinishReason ConvertToWire(FinishReason reason);
FinishReason ConvertFromWire(wire::FinishReason reason);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_CONVERSION_H_
