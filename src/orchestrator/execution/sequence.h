#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_

#include <functional>
#include <vector>

#include "absl/status/status.h"
#include "model/generation_request.h"
#include "orchestrator/admission/admission_policy.h"
#include "orchestrator/kv/kv_cache.h"

namespace moeserve {

// What a gateway asks of an orchestrator.
struct SequenceRequest {
  // Returns the positions that get a key and value; the last token gets none.
  int GetMaxPositionCount() const {
    return generation.prompt.size() + generation.max_tokens - 1;
  }

  TenantId tenant = 0;
  double tenant_weight = 1;
  GenerationRequest generation;
  std::vector<TokenId> known_tokens;  // Output that is replayed as prefill.
  bool is_recovery = false;
  bool has_alternative = false;  // Another orchestrator may still take it.
  // As in wire::StartSession.
  Duration stall_time{};
  bool can_wait = false;
  int unpaced_token_count = 0;
  bool is_tenant_flooding = false;
  double gateway_refused_fraction = 0;
  // Receives each new token and returns whether to generate another.
  std::function<bool(int output_position, const SampledToken&)> on_token;
  std::function<void(const absl::Status&)> on_failure;
};

// The generation state of one request. Only the event loop modifies it.
struct Sequence {
  Sequence(SequenceRequest sequence_request, KvCache& kv_cache)
      : request(std::move(sequence_request)),
        tokens(request.generation.prompt),
        page_table(kv_cache, request.GetMaxPositionCount()) {
    tokens.insert(tokens.end(), request.known_tokens.begin(),
                  request.known_tokens.end());
  }

  // No further token is computed and no further handler runs.
  bool is_stopped = false;
  // For each layer, the positions that are cached or whose prefill has started
  // that layer.
  std::vector<int> projected_counts;

  const SequenceRequest request;
  std::vector<TokenId> tokens;  // The prompt and the output so far.
  KvCache::PageTable page_table;
  AdmissionPolicy::Request charge;  // What its tenant is charged so far.
  int cached_token_count = 0;
  int scheduled_count = 0;  // Positions that are cached or have had a segment.
  // The next decode pass is due one decode period after this time.
  TimePoint pacing_time;
  // Its mean gap is within the limit if all `max_tokens` are sampled by then.
  TimePoint last_token_deadline;
  double decode_cost = 0;  // Its share of the scheduler's decode cost.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_
