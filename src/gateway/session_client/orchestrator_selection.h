#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/config.h"

namespace moeserve {

struct OrchestratorCandidate {
  uint64_t address_hash = 0;
  int thread_count = 1;  // At least 1.
  int session_count = 0;
  double prefill_delay_seconds = 0;
  double prefill_seconds_per_token = 0;
  // Tokens of the sessions that `prefill_delay_seconds` does not include yet.
  int64_t unreported_token_count = 0;
  bool is_full = false;
};

struct PromptAffinity {
  uint64_t key = 0;  // Equal for a tenant's prompts with the same start.
  int token_count = 0;
};

PromptAffinity ComputeAffinity(int64_t tenant_id,
                               std::span<const TokenId> prompt);

// Returns the index of the candidate for a new session. Among those that are
// not full, it minimizes the sum of the prefill delay, a cost of the session
// count, and the expected cost of missing the prefix cache. That cost grows
// along the rendezvous order of `affinity.key`, which all gateways agree on.
// `candidates` must not be empty.
size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          const PromptAffinity& affinity);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
