#ifndef MOESERVE_GATEWAY_TOKEN_SOURCE_H_
#define MOESERVE_GATEWAY_TOKEN_SOURCE_H_

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "gateway/cached_token_lookup.h"
#include "gateway/choice_generator.h"
#include "gateway/quota/quota_reservation.h"
#include "gateway/request_content.h"
#include "gateway/request_context.h"

namespace moeserve {

// The output of one request: the tokens that the ledger had, followed by the
// ones that it generates. It holds the request's share of the tenant's quota
// from construction until Release().
class TokenSource : private ChoiceGenerator::Observer {
 public:
  // `on_change` runs once the cached tokens are known, and then after a token,
  // or after a failure, never inside a method. `context` and `content` must
  // outlive the source.
  TokenSource(RequestContext& context, const Tenant& tenant,
              const RequestContent& content, std::function<void()> on_change);
  ~TokenSource() override { SetGenerating(false); }

  // Takes a stream slot for each choice, and charges the quota for the expected
  // work.
  void ReserveQuota();

  // Holds `slot_count` stream slots until Release(), also after an earlier one.
  void AcquireSlots(int slot_count);

  void set_group(PromptGroup group) { group_ = std::move(group); }

  // Starts a new request, which an orchestrator may refuse.
  void StartNew(TimePoint arrival_time);

  // Ends any generation, and replaces the output with `recorded_tokens`.
  // It gets only those that CountUsableTokens() allows.
  void LoadRecordedTokens(std::span<const TokenId> recorded_tokens,
                          int cached_token_count, int start_position);

  // Generates the rest of the output, and charges the quota for the replay.
  // Requires a stream slot and an incomplete output.
  void StartReplay();

  // Stop and restart the generation. Each does nothing if it is repeated.
  void Pause();
  void Continue();

  // Makes Release() also return the calls of a new request without a claim.
  void RefundAdmittedCalls() { admitted_call_count_.reset(); }

  // Stops and releases the quota. PublishPrefix() stays effective
  // as in Generation::Stop().
  void Release();

  // Takes the slots of all choices again after Release(), until the next one.
  void ReacquireStreamSlot() {
    AcquireSlots(content_.generation.choice_count);
    OfferSlotToResumes();
  }

  // Lets a resume replace a reacquired slot, unless the tenant is over
  // `max_streams`: the resume would generate, which that slot does not.
  void OfferSlotToResumes() {
    if (quota_ && !context_.quotas.IsOverStreamLimit(tenant_id_))
      quota_->SetOwnedRequest(owned_hash_);
  }

  // Call it after a claim. The stream slot then blocks no resume of the
  // request.
  void MarkOwned();

  void PublishPrefix(int billed_token_count);

  // Requires position < tokens().size(). Recorded tokens have no logprobs.
  SampledToken GetToken(int position) const;

  // As in RequestLatency. Final after Release().
  std::optional<RequestVerdict> GetLatencyVerdict() const;

  const std::vector<TokenId>& tokens() const { return tokens_; }
  // How many of tokens() came from the ledger.
  size_t recorded_token_count() const { return recorded_token_count_; }
  bool has_stream_slot() const { return quota_.has_value(); }
  int slot_count() const { return quota_ ? quota_->slot_count() : 0; }
  bool is_complete() const { return is_complete_; }
  // As billed. Has a value after the lookup that follows the admission, or
  // after LoadRecordedTokens().
  std::optional<int> cached_token_count() const { return cached_token_count_; }
  const absl::Status& failure() const { return failure_; }
  bool has_ledger_failed() const { return has_ledger_failed_; }

  // Of its orchestrator, or zero if that is unknown.
  Duration mean_gap_limit() const { return latency_.mean_gap_limit(); }

 private:
  void StartGeneration(wire::StartReason reason);
  void SetGenerating(bool is_generating);
  int64_t CountPrefillCalls(int cached_token_count) const;
  int64_t EstimateDecodeCalls() const;
  void UseAdmittedCalls();
  void KeepUncommittedTokens();
  void UpdateLatencyLimits();
  void HandleCachedTokenCount(absl::StatusOr<int> token_count);

  void HandleAdmission(int cached_token_count) override;
  void HandleReplayAdmission(int cached_token_count) override;
  void HandleTokens(std::span<SampledToken> tokens, bool is_last) override;
  void HandleGenerationFailure(const absl::Status& error) override;
  void HandleFailover() override { context_.metrics.failovers.Increment(); }

  RequestContext& context_;
  const int calls_per_token_;
  const TenantId tenant_id_;
  const double tenant_weight_;
  const RequestContent& content_;
  const std::function<void()> on_change_;
  std::optional<QuotaReservation> quota_;
  std::optional<RequestHash> owned_hash_;
  bool is_replay_charged_ = false;  // In full, until its admission.
  // Of a new request, from its admission to its claim. They stay reserved, so
  // that a peer which is cut off before a refusal refunds them too.
  std::optional<int64_t> admitted_call_count_;
  PromptGroup group_;
  std::optional<ChoiceGenerator> generation_;
  std::vector<TokenId> tokens_;
  size_t recorded_token_count_ = 0;
  // By position. Empty unless the request has logprobs.
  std::vector<SampledToken> sampled_tokens_;
  int start_position_ = 0;
  bool is_complete_ = false;
  bool is_generating_ = false;  // Counted in the metrics.
  std::optional<int> cached_token_count_;
  std::optional<CachedTokenLookup> cached_token_lookup_;
  absl::Status failure_;
  bool has_ledger_failed_ = false;  // It has caused `failure_`.
  // The arrival of the last token or, before that, of a new request.
  std::optional<TimePoint> last_event_time_;
  RequestLatency latency_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_TOKEN_SOURCE_H_
