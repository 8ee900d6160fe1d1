#ifndef MOESERVE_MODEL_REFERENCE_TOKEN_LOOP_H_
#define MOESERVE_MODEL_REFERENCE_TOKEN_LOOP_H_

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "model/generation_request.h"
#include "model/reference/reference_model.h"

namespace moeserve {

class Tokenizer;

struct ReferenceOutput {
  std::vector<SampledToken> tokens;
  std::string text;  // Empty without a tokenizer.
  FinishReason finish_reason = FinishReason::kNone;
  int64_t expert_call_count = 0;  // Counted as the calls are made.
};

// Defines the correct output of `request`: runs the prompt and then one token
// at a time through all layers, on the calling thread. `tokenizer` may be null
// if the request has no stop strings and no grammar. Thread-safe.
absl::StatusOr<ReferenceOutput> RunReference(
    const ReferenceModel& model, const GenerationRequest& request,
    const Tokenizer* tokenizer = nullptr);

// The same for each of `request.choice_count` choices. They share one pass over
// the prompt before its last token, whose calls the first one counts.
absl::StatusOr<std::vector<ReferenceOutput>> RunReferenceChoices(
    const ReferenceModel& model, const GenerationRequest& request,
    const Tokenizer* tokenizer);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_TOKEN_LOOP_H_
