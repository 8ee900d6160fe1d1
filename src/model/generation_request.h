#ifndef MOESERVE_MODEL_GENERATION_REQUEST_H_
#define MOESERVE_MODEL_GENERATION_REQUEST_H_

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "model/billing_rates.h"
#include "model/config.h"
#include "model/sampler.h"

namespace moeserve {

class Grammar;

// Everything that determines the output of one request.
struct GenerationRequest {
  std::vector<TokenId> prompt;  // Not empty.
  int max_tokens = 0;           // At least 1; fits the context with the prompt.
  SamplingOptions sampling;
  std::vector<std::string> stop_strings;
  bool ignore_eos = false;
  std::vector<TokenId> stop_tokens;
  std::shared_ptr<const Grammar> grammar;  // Null if any output is valid.
};

enum class FinishReason { kNone, kStop, kLength };

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATION_REQUEST_H_
