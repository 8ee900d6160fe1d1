#ifndef MOESERVE_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
#define MOESERVE_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_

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
  bool is_full = false;
};

// Returns a value that is equal for a tenant's prompts with the same start.
uint64_t ComputeAffinityKey(int64_t tenant_id, std::span<const TokenId> prompt);

// Returns the index of the candidate for a new session: by rendezvous hashing
// of `affinity_key`, so that all gateways agree, among the candidates whose
// load is within a bound of the mean. `candidates` must not be empty.
size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          uint64_t affinity_key);

}  // namespace moeserve

#endif  // MOESERVE_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
