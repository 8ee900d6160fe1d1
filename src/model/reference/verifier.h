#ifndef MOESERVE_MODEL_REFERENCE_VERIFIER_H_
#define MOESERVE_MODEL_REFERENCE_VERIFIER_H_

#include <optional>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "model/reference/reference_model.h"
#include "model/sampler.h"

namespace moeserve {

struct Mismatch {
  int position = 0;         // Zero-based, in the output.
  std::string description;  // Names the expected and the streamed value.
};

// Returns the first element of `tokens` that differs from the reference, or
// nullopt. `tokens` may be any prefix of a stream. `logprobs` is either empty
// or the logprob of each token, and is compared bit for bit. Does not check
// where the stream ended.
//
// Runs the prompt and the tokens as one batched prefill on the calling thread,
// which is several times faster than RunReference(). Thread-safe.
absl::StatusOr<std::optional<Mismatch>> VerifyTokens(
    const ReferenceModel& model, std::span<const TokenId> prompt,
    const SamplingOptions& sampling, std::span<const TokenId> tokens,
    std::span<const float> logprobs = {});

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_VERIFIER_H_
