#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_

#include <vector>

#include "model/config.h"
#include "model/text/tokenizer.h"

namespace moeserve::request_simulation {

const ModelConfig& GetModelConfig();
const Tokenizer& GetTokenizer();

// Returns ASCII words that depend on `seed` and on the length of the prompt.
// For a third of the inputs, the end-of-sequence token ends them early.
std::vector<TokenId> GenerateOutput(uint64_t seed, int prompt_token_count,
                                    int max_tokens);

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_REFERENCE_MODEL_H_
