#ifndef MOESERVE_GATEWAY_REQUEST_OWNERSHIP_MACHINE_H_
#define MOESERVE_GATEWAY_REQUEST_OWNERSHIP_MACHINE_H_

#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "gateway/request/ownership_actions.h"
#include "gateway/request/ownership_events.h"
#include "gateway/request/ownership_states.h"

namespace moeserve::ownership {

// Decides which positions of one request one connection may deliver, and what
// it writes to the ledger. A request has one owner, its newest claim. So a
// connection obtains at most one ownership, replays nothing before it, and
// settles it exactly once. It delivers only positions that the ledger has
// granted to it or has recorded.
//
// It checks its invariants in every build. A broken one is reported, and ends
// the request with a retryable error. Performs no I/O. Not thread-safe.
class OwnershipMachine {
 public:
  // What a responder needs to know of the state.
  enum class Phase {
    // Waits for a lookup, an admission, or a resume's replay and first grant.
    kPreparing,
    kPrepared,  // The ledger is unchanged. Waits for ClaimPermitted.
    kClaiming,
    kReady,  // GetDeliverableCount() tokens may be delivered.
    kSettling,
    kSettled,
  };

  enum class BodyStatus {
    kPending,     // Is no body, or waits for tokens, a renewal or its owner.
    kNeedsGrant,  // Waits for GrantPermitted.
    kDeliverable,
  };

  // `config` must outlive the machine.
  OwnershipMachine(const ModelConfig& config, Tenant tenant)
      : config_(config), tenant_(std::move(tenant)) {}

  // Execute the actions in order, and before the next event.
  [[nodiscard]] std::vector<Action> HandleEvent(Event event, TimePoint now);

  template <typename... States>
  bool IsIn() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  const char* GetStateName() const;
  Phase GetPhase() const;

  // Returns the number of leading positions that may be written to the client.
  int GetDeliverableCount() const;

  // Returns true if a body may be sent once its output is complete, or a stream
  // may be started.
  bool CanDeliver() const;

  BodyStatus GetBodyStatus() const;

  // Returns true if it has read that another connection runs the request.
  bool IsWaitingForOwner() const;

  // Returns true for a follower that generates, because the record of its
  // completed request lacks logprobs or tokens.
  bool IsReplayingFollower() const;

  // Why the request cannot continue or, in Settled, why it has not succeeded.
  const std::optional<ApiError>& error() const { return error_; }
  bool is_cancel_requested() const { return is_cancel_requested_; }
  // True for an array's cancelled prompt whose resume window has passed.
  bool is_expired() const { return is_expired_; }
  // True while the ledger is known to hold the request.
  bool is_recorded() const { return is_recorded_; }
  // Before Prepared, a resume has only its id.
  const RequestContent& content() const { return content_; }
  const Tenant& tenant() const { return tenant_; }
  bool is_post() const { return is_post_; }
  const IdempotencyKey& idempotency_key() const { return idempotency_key_; }
  int start_position() const { return start_position_; }
  // As last seen in the ledger.
  const TokenUsage& usage() const { return usage_; }

 private:
  // In ownership_claims.cc.
  void Handle(PostReceived event);
  void Handle(ResumeReceived event);
  void Handle(SlotsAcquired event);
  void Handle(ClaimPermitted event);
  void Handle(const ClaimReturned& event);
  void StartNewRequest();
  void HandleLookup(const absl::StatusOr<RequestRecord>& record);
  void PrepareTakeover(const RequestRecord& record);
  void HandleTakeover(const Claim& claim);
  void SkipRecordedTokens(const absl::StatusOr<RequestRecord>& record);

  // In ownership_grants.cc.
  void Handle(GrantPermitted event);
  void Handle(TokensWritten event);
  void Handle(const GrantReturned& event);
  void Handle(GrantDelayElapsed event);
  void Handle(TenantUpdated event);
  void RenewGrantIfDue(Owning& owner);
  void ReleaseUnsentGrant(Superseded& follower);
  void StartRenewal(OpenOwnership& open, GrantRequest request);
  void DelayRenewal(OpenOwnership& open);
  int CountSentTokens(const OpenOwnership& open) const;
  int CountResumedTokens(const OpenOwnership& open) const;

  // In ownership_delivery.cc.
  void Handle(NoticeReceived event);
  void Handle(TokensDelivered event);
  void Handle(PositionCommitted event);
  void Handle(OutputEnded event);
  void Handle(const ResponseEnded& event);
  void Handle(const SettlementAbandoned& event);
  void Handle(const SettlementReturned& event);
  void FollowRecord(Superseded& follower, const RequestRecord& record);
  void RecordDelivery(int token_count);
  int CountBilledPositions() const;
  void SettleOwnership(const OpenOwnership& open, int delivered_count);
  void ConfirmCompletion(const RequestRecord& record);

  void Handle(OutputChanged event);
  void Handle(const GenerationFailed& event);
  void Handle(const RecordReturned& event);
  // Takes the steps that follow from the state, whatever the event was.
  void AdvanceDelivery();
  bool CanStartResponse() const;
  void LoadNewTokens(const RequestRecord& record);
  // Fails, or applies the cancel of an array's prompt. Returns false if failed.
  bool CheckRecord(const RequestRecord& record);
  bool CheckInvariant(bool holds, const char* description);
  void Fail(ApiError error);

  OpenOwnership* FindOpenOwnership();
  int GetPositionLimit() const;
  bool is_keyed() const { return !idempotency_key_.key.empty(); }
  bool is_body() const { return is_post() && !content_.options.stream; }
  bool is_before_start() const { return token_count_ < start_position_; }

  const ModelConfig& config_;
  Tenant tenant_;
  State state_;
  std::optional<ApiError> error_;

  // The request.
  RequestContent content_;
  // The POST's own content, while a record has replaced it and may be undone.
  // So one request id never has two prompts or seeds.
  std::optional<RequestContent> post_content_;
  bool is_post_ = false;
  IdempotencyKey idempotency_key_;
  std::optional<ApiError> new_request_error_;
  bool is_array_prompt_ = false;
  bool has_skipped_lookup_ = false;  // Although the POST has a key.
  int start_position_ = 0;

  // What the ledger has reported.
  bool is_recorded_ = false;
  bool is_expired_ = false;
  bool is_cancel_requested_ = false;
  // The cap has changed since the last claim or renewal was sent.
  bool is_grant_stale_ = false;
  RequestError previous_error_;  // Of the record, before the takeover.
  TokenUsage usage_;

  // The output.
  int token_count_ = 0;
  bool is_complete_ = false;
  bool can_start_response_ = false;  // Never returns to false.
  int written_count_ = 0;
  bool has_output_ended_ = false;
  int max_deliverable_count_ = 0;  // The highest GetDeliverableCount() so far.

  // Of the event in progress.
  TimePoint now_;
  std::vector<Action> actions_;
};

// Returns the settlement of an ownership whose connection has already ended.
Settlement MakeAbandonedSettlement();

}  // namespace moeserve::ownership

#endif  // MOESERVE_GATEWAY_REQUEST_OWNERSHIP_MACHINE_H_
