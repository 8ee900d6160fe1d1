#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "model/generation_request.h"
#include "orchestrator/admission/fair_queue.h"
#include "orchestrator/kv/kv_cache.h"
#include "orchestrator/scheduling/long_gap.h"
#include "protocol/session/expert_signature.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// What a gateway asks of an orchestrator.
struct SequenceRequest {
  // Returns the positions that get a key and value; the last token gets none.
  int GetMaxPositionCount() const {
    return generation.prompt.size() + generation.max_tokens - 1;
  }

  // A migration of a gateway of 0.8.0 has the reason of a new request.
  bool is_new() const {
    return reason == wire::START_REASON_NEW && known_tokens.empty();
  }
  // Its request was admitted earlier and has no other session to continue on.
  bool is_accepted() const {
    return reason == wire::START_REASON_RECOVERY ||
           reason == wire::START_REASON_CHOICE;
  }

  TenantId tenant = 0;
  double tenant_weight = 1;
  GenerationRequest generation;
  std::vector<TokenId> known_tokens;  // Output that is replayed as prefill.
  // As in wire::StartSession.
  int billed_token_count = 0;
  wire::StartReason reason = wire::START_REASON_NEW;
  bool has_alternative = false;
  bool is_cluster_overloaded = false;
  Duration wait_time{};
  int unpaced_token_count = 0;
  bool is_tenant_flooding = false;
  uint64_t group_id = 0;
  int group_token_count = 0;
  double tenant_stream_fraction = 0;
  wire::PublicationTime publication_time{};
  std::string prefix_source;
  bool is_fork = false;
  int fork_count = 0;
  // Optional. Element i has the token that follows position i, and the prefill
  // adds its logprobs. One after the last position replaces the sampled token.
  std::shared_ptr<std::vector<SampledToken>> prompt_logprobs;

  std::function<void(int cached_token_count)> on_admission;
  // Receives each new token and returns whether to generate another.
  std::function<bool(int output_position, const SampledToken&)> on_token;
  // Optional. Runs before the `on_token` that ends a gap over kMaxTokenGap.
  std::function<void(const LongGap&)> on_long_gap;
  // Optional. The client may see the first or the last token next, so gateways
  // should get the prefix cache's page changes now. To find the sequence, they
  // must have those up to `required_time`.
  std::function<void(TimePoint required_time)> on_pending_prefix;
  // The sequence has stopped, and its owner must release it. ResourceExhausted
  // means that it was refused or preempted.
  std::function<void(const absl::Status&)> on_failure;
};

// The generation state of one request. Only the event loop modifies it.
struct Sequence {
  // A sequence advances in this order, and returns only from kAwaitingMemory
  // to kQueued, and from kPaused to kDecoding.
  enum class State {
    kAwaitingPrefix,  // In the PrefixPublisher.
    kReceivingKv,     // In the KvFetcher.
    kQueued,          // In the PrefillScheduler, and not yet admitted.
    kAwaitingMemory,  // Also in the queue of the KvMemoryManager.
    kPrefilling,
    kDecoding,
    kPaused,    // Its owner takes no further token for now.
    kFinished,  // Its pages await their bill.
    kReleased,  // No further handler runs.
  };

  Sequence(SequenceRequest sequence_request, KvCache& kv_cache)
      : request(std::move(sequence_request)),
        tokens(request.generation.prompt),
        page_table(kv_cache, request.GetMaxPositionCount()) {
    tokens.insert(tokens.end(), request.known_tokens.begin(),
                  request.known_tokens.end());
  }

  // Updates the prompt load of `account`. Throws std::logic_error if
  // `next_state` cannot follow `state`.
  void TransitionTo(State next_state);

  // The last token is always computed, to get its logits, and so are all of a
  // prompt that is scored.
  std::span<const TokenId> GetReusableTokens() const {
    if (IsScoringPrompt()) return {};
    return std::span(tokens).first(tokens.size() - 1);
  }

  // Returns the match of `cache`. Counts it, or a longer prefix that was
  // fetched, as cached and scheduled.
  PrefixCache::Match FindPrefix(PrefixCache& cache, TimePoint now);
  // The same, and starts the page table with that prefix.
  void AdoptPrefix(PrefixCache& cache, TimePoint now);

  bool IsScoringPrompt() const {
    return request.prompt_logprobs && state <= State::kPrefilling;
  }

  bool has_memory() const { return page_table.has_reservation(); }
  bool is_waiting() const { return state < State::kPrefilling; }
  bool is_stopped() const { return state > State::kDecoding; }
  bool is_released() const { return state == State::kReleased; }
  RowLoad GetUnscheduledLoad() const {
    return RowLoad::FromRange(scheduled_count, tokens.size());
  }

  State state = State::kAwaitingPrefix;
  // For each layer and for the output head, the positions that are cached or
  // whose prefill has started there.
  std::vector<int> projected_counts;

  const SequenceRequest request;
  std::vector<TokenId> tokens;  // The prompt and the output so far.
  KvCache::PageTable page_table;
  // Both are estimates until the admission.
  int cached_token_count = 0;
  int scheduled_count = 0;  // Positions that are cached or have had a segment.

  TimePoint arrival_time;  // At the gateway.
  TimePoint deadline;      // Of the next token.
  // The time of the next token that gives a mean gap of one period.
  TimePoint mean_gap_deadline;
  TimePoint last_token_time;
  TimePoint slowed_time;  // When a cohort last omitted it for other tenants.
  TimePoint reservation_time;  // Of its first KV page.
  Duration gap_slack{};  // The sum, over its gaps, of the limit minus the gap.
  // Its owner sets it at the request's last token.
  TimePoint finish_time = TimePoint::max();

  std::shared_ptr<TenantAccount> account;
  // Its parts of the sums in `account`.
  RowLoad prompt_load;
  RowLoad decode_load;
  RowLoad reserved_load;

  ExpertSignature expert_counts{};  // Of the rows that were prefilled.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_SEQUENCE_H_
