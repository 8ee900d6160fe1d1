#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/session/expert_signature.h"
#include "protocol/session/page_hash.h"

namespace moeserve {

// What routing knows about a session that is to start.
struct RoutingRequest {
  // It starts at the same time as those of all streams of an orchestrator.
  bool is_replay() const { return is_recovery || is_urgent_move; }

  uint64_t prefix_key = 0;  // From ComputePrefixKey().
  int token_count = 0;      // Of the prompt and the replayed output.
  std::span<const TokenId> prompt;
  std::vector<PageHash> page_hashes;         // Of its full pages.
  std::optional<ExpertSignature> signature;  // Predicted.
  bool is_recovery = false;
  bool is_urgent_move = false;
  // It has no time to queue: an orchestrator has refused it while another has
  // spare capacity.
  bool is_redirected = false;
  // If false, another orchestrator's prefix counts as a cache miss.
  bool may_move_prefix = true;
  uint64_t id_hash = 0;  // Of the request id.
};

// An orchestrator's state, as it applies to one RoutingRequest. Most fields are
// those of wire::OrchestratorLoad.
struct OrchestratorCandidate {
  uint64_t address_hash = 0;
  int thread_count = 1;  // At least 1.
  int session_count = 0;
  int own_session_count = 0;    // Those of this gateway.
  double session_capacity = 0;  // Zero if it is not reported.
  double min_gap_fraction = 0;
  bool is_starved = false;  // These three are as in OrchestratorPace.
  double starvation_penalty = 0;
  double report_weight = 1;
  double prefill_delay_seconds = 0;
  double prefill_seconds_per_token = 0;
  bool is_full = false;
  double full_fraction = 0;
  bool lacks_memory = false;  // For the request. False if it is not reported.
  int cached_token_count = 0;
  bool can_send_pages = false;  // Another orchestrator can fetch those tokens.
  // Of the request's experts under the orchestrator's profile, in nats.
  std::optional<double> expert_cross_entropy;
};

// Returns a key that is equal for a tenant's prompts with the same start.
uint64_t ComputePrefixKey(int64_t tenant_id, std::span<const TokenId> prompt);

// Returns whether requests should leave a full orchestrator for this one.
bool HasSpareCapacity(bool is_full, double full_fraction);

// Returns the `min_gap_fraction` above which an orchestrator is slow, given
// those of all. At least a fifth of them are not.
double ComputeMaxGapFraction(std::vector<double> min_gap_fractions);

// Returns the index of the candidate for the session, by the costs that
// docs/routing.md lists. `candidates` must not be empty.
size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          const RoutingRequest& request);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_SELECTION_H_
