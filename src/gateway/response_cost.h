#ifndef MOESERVE_GATEWAY_RESPONSE_COST_H_
#define MOESERVE_GATEWAY_RESPONSE_COST_H_

#include <cstdint>

#include "base/clock.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"

namespace moeserve {

// The work of formatting a response, in entries: a token's text, id or logprob.
struct ResponseCost {
  // Adds one prompt. Of its `position_count` output tokens, `recorded_count`
  // were read from the ledger.
  void AddPrompt(const GenerationRequest& request,
                 const ResponseOptions& options, int64_t position_count = 0,
                 int64_t recorded_count = 0);

  // Returns about the CPU time of the unpaid entries.
  Duration EstimateUnpaidTime() const;

  double GetUnpaidFraction() const {
    return static_cast<double>(unpaid_entry_count) / entry_count;
  }

  int64_t entry_count = 1;
  // Those for which the model has not run: recorded tokens, and each copy of a
  // prompt other than the one whose logprobs were computed.
  int64_t unpaid_entry_count = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_RESPONSE_COST_H_
