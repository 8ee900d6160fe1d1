#ifndef MOESERVE_MODEL_REFERENCE_REFERENCE_TESTING_H_
#define MOESERVE_MODEL_REFERENCE_REFERENCE_TESTING_H_

#include <cstdint>
#include <vector>

#include "model/generation_request.h"
#include "model/reference/reference_model.h"
#include "model/reference/token_loop.h"

namespace moeserve {

// Returns the model of GetTinyModelDirectory(), loaded once per process.
const ReferenceModel& GetTinyReferenceModel();

// Generates and loads a preset. Its files are removed before this returns.
ReferenceModel GenerateReferenceModel(const std::string& preset,
                                      float locality = 1);

// Returns a request for logprobs with a random prompt of one topic. It ignores
// end-of-sequence. `seed` also selects one of the temperatures 0, 0.7 and 1.
GenerationRequest MakeSeededRequest(uint64_t seed, int prompt_length,
                                    int max_tokens);

std::vector<TokenId> GetTokenIds(const ReferenceOutput& output);
std::vector<float> GetLogprobs(const ReferenceOutput& output);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_REFERENCE_TESTING_H_
