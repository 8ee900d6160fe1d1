#ifndef MOESERVE_MODEL_GENERATION_REQUEST_H_
#define MOESERVE_MODEL_GENERATION_REQUEST_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/billing_rates.h"
#include "model/config.h"
#include "model/sampler.h"

namespace moeserve {

class Grammar;

// Everything that determines the output of one request.
struct GenerationRequest {
  bool has_logprobs() const {
    return sampling.top_logprob_count || prompt_logprob_count;
  }
  bool needs_model() const { return !is_prompt_only || prompt_logprob_count; }
  int GetMaxPositionCount() const { return choice_count * max_tokens; }

  // Returns the request of one choice, with the seed plus `index`. Only the
  // first has the prompt's logprobs.
  GenerationRequest MakeChoice(int index) const {
    GenerationRequest choice = *this;
    choice.choice_count = 1;
    choice.sampling.seed += index;
    if (index > 0) choice.prompt_logprob_count.reset();
    return choice;
  }

  std::vector<TokenId> prompt;  // Not empty.
  int max_tokens = 0;           // At least 1; fits the context with the prompt.
  SamplingOptions sampling;
  std::vector<std::string> stop_strings;
  bool ignore_eos = false;
  std::vector<TokenId> stop_tokens;
  std::shared_ptr<const Grammar> grammar;  // Null if any output is valid.
  // If set, the first token has the logprobs of the prompt, each with this many
  // alternatives. Requires a prompt of two tokens.
  std::optional<int> prompt_logprob_count;
  // For the API's `max_tokens: 0`. `max_tokens` is then 1, and that position
  // has the prompt's last token, without text and without a pass over it.
  bool is_prompt_only = false;
  // The outputs of several choices form one sequence; see ChoiceOrder.
  int choice_count = 1;
};

// The logprobs of a prompt need the last layer's experts at every position.
inline BillingRates GetBillingRates(const ModelConfig& config,
                                    const GenerationRequest& request) {
  BillingRates rates = GetBillingRates(config);
  if (request.prompt_logprob_count)
    rates.calls_per_prompt_token = rates.calls_per_output_token;
  if (request.is_prompt_only) rates.calls_per_output_token = 0;
  return request.needs_model() ? rates : BillingRates();
}

enum class FinishReason { kNone, kStop, kLength };

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATION_REQUEST_H_
