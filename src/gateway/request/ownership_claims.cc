// The transitions of OwnershipMachine up to an ownership.

#include <algorithm>
#include <utility>

#include "gateway/request/ownership_errors.h"
#include "gateway/request/ownership_machine.h"
#include "gateway/request_errors.h"
#include "model/grammar/grammar.h"

namespace moeserve::ownership {
namespace {

constexpr Duration kReplayReadInterval = std::chrono::seconds(1);
// Decoding fewer tokens is faster than another replay.
constexpr int kMinSkippedTokenCount = 16;

// A cancelled prompt ends, and so expires, before the others of its array.
// Requires that `repeat` has the body hash of `record`.
RequestContent RestoreContentFromRepeat(const RequestRecord& record,
                                        RequestContent repeat) {
  repeat.header.id = record.id;
  repeat.header.created = record.created_time;
  repeat.generation.sampling.seed = record.seed;
  return repeat;
}

// A body hash covers the compiled grammar, so an earlier version of the grammar
// changes it. Such a record is compared by everything else.
bool DiffersOnlyInGrammarVersion(const RequestRecord& record,
                                 RequestContent repeat, bool has_seed,
                                 const ModelConfig& config) {
  if (!record.has_content || !repeat.generation.grammar) return false;
  const absl::StatusOr<RequestContent> stored = RestoreContent(record, config);
  if (!stored.ok() || !stored->generation.grammar ||
      stored->generation.grammar->message().version() == kGrammarVersion) {
    return false;
  }
  repeat.generation.grammar = stored->generation.grammar;
  if (!has_seed) repeat.generation.sampling.seed = record.seed;
  return SerializePayload(repeat) == SerializePayload(*stored);
}

}  // namespace

void OwnershipMachine::Handle(PostReceived event) {
  content_ = std::move(event.content);
  is_post_ = true;
  idempotency_key_ = std::move(event.idempotency_key);
  is_array_prompt_ = event.is_array_prompt;
  new_request_error_ = std::move(event.new_request_error);
  // The lookups of a failover would return together, and their prompts would
  // overload the orchestrators. The accept also detects a repeat.
  has_skipped_lookup_ = is_keyed() && event.is_ledger_stalled &&
                        !is_array_prompt_ && !new_request_error_;
  // A repeat needs no admission, so that overload cannot refuse it.
  if (is_keyed() && !has_skipped_lookup_)
    return actions_.push_back(LookUpRequest{});
  StartNewRequest();
}

void OwnershipMachine::Handle(ResumeReceived event) {
  content_.header.id = std::move(event.request_id);
  start_position_ = event.start_position;
  actions_.emplace_back(LookUpRequest{});
}

void OwnershipMachine::StartNewRequest() {
  is_recorded_ = false;
  if (new_request_error_) return Fail(*new_request_error_);
  if (post_content_) content_ = *std::exchange(post_content_, std::nullopt);
  state_ = AwaitingAdmission{};
  actions_.emplace_back(StartGeneration{});
}

void OwnershipMachine::HandleLookup(
    const absl::StatusOr<RequestRecord>& record) {
  if (record.ok()) return PrepareTakeover(*record);
  if (!is_keyed() || !absl::IsNotFound(record.status()))
    return Fail(ConvertLedgerError(record.status()));
  StartNewRequest();
}

// Everything that can be refused without a replay is refused here, where it
// ends no other connection.
void OwnershipMachine::PrepareTakeover(const RequestRecord& record) {
  if (is_keyed() && record.body_hash != idempotency_key_.body_hash &&
      !DiffersOnlyInGrammarVersion(record, content_, idempotency_key_.has_seed,
                                   config_)) {
    return Fail(MakeReusedKeyError(record.id));
  }
  if (!CheckRecord(record)) return;
  is_expired_ = !record.has_content;
  absl::StatusOr<RequestContent> content =
      is_expired_ ? RestoreContentFromRepeat(record, content_)
                  : RestoreContent(record, config_);
  if (!content.ok()) return Fail(ToApiError(content.status()));
  const int max_token_count = record.status == RequestStatus::kCompleted &&
                                      !content->generation.is_prompt_only
                                  ? record.usage.completion_tokens
                                  : content->generation.GetMaxPositionCount();
  if (start_position_ > max_token_count)
    return Fail(MakePastEndError(start_position_, max_token_count));
  if (is_post() && !post_content_) post_content_ = std::move(content_);
  content_ = *std::move(content);
  is_recorded_ = true;
  previous_error_ = record.error;
  state_ = Prepared{};
  actions_.emplace_back(LoadTokens{record.tokens, record.cached_token_count});
  if (is_post() || content_.generation.choice_count == 1) return;
  state_ = AwaitingSlots{};
  actions_.emplace_back(AcquireSlots{});
}

void OwnershipMachine::Handle(SlotsAcquired /*event*/) {
  if (IsIn<AwaitingSlots>()) state_ = Prepared{};
}

void OwnershipMachine::Handle(ClaimPermitted /*event*/) {
  if (!CheckInvariant(IsIn<Prepared>(), "only a prepared request claims") ||
      error_) {
    return;
  }
  is_grant_stale_ = false;
  if (is_recorded_) {
    state_ = TakingOver{};
    actions_.emplace_back(TakeOverRequest{});
  } else {
    state_ = Accepting{};
    actions_.emplace_back(AcceptRequest{});
  }
}

void OwnershipMachine::Handle(const ClaimReturned& event) {
  const absl::StatusOr<Claim>& claim = event.claim;
  if (!IsIn<Accepting, TakingOver>()) {
    CheckInvariant(IsIn<Settled>(), "a connection has one claim at a time");
    if (claim.ok() && claim->ownership) {
      actions_.emplace_back(
          WriteSettlement{*claim->ownership, 0, MakeAbandonedSettlement()});
    }
  } else if (!claim.ok()) {
    // The first attempt was undone after the lookup, so the repeat replaces it.
    if (is_keyed() && IsIn<TakingOver>() && absl::IsNotFound(claim.status()))
      return StartNewRequest();
    Fail(ConvertLedgerError(claim.status()));
  } else if (IsIn<TakingOver>()) {
    HandleTakeover(*claim);
  } else if (claim->ownership) {
    is_recorded_ = true;
    can_start_response_ = true;
    state_ = Owning{{*claim->ownership, claim->grant.token_count}};
    actions_.emplace_back(BeginOwnership{*claim->ownership});
  } else if (claim->grant.denial) {
    Fail(MakeGrantError(*claim->grant.denial, tenant_));
  } else {
    PrepareTakeover(claim->record);
  }
}

void OwnershipMachine::HandleTakeover(const Claim& claim) {
  const RequestRecord& record = claim.record;
  post_content_.reset();
  usage_ = ConvertUsage(record.usage);
  if (claim.ownership) {
    state_ = Owning{{*claim.ownership, std::max<int>(claim.grant.token_count,
                                                     record.tokens.size())}};
    actions_.emplace_back(
        BeginOwnership{*claim.ownership, /*is_takeover=*/true});
    if (std::ssize(record.tokens) < start_position_)
      actions_.emplace_back(ReadRecord{now_ + kReplayReadInterval});
  } else {
    if (!CheckRecord(record)) return;
    if (record.status != RequestStatus::kCompleted && !is_cancel_requested_)
      return Fail(MakeSupersededError());
    state_ = Rereading{};
    if (is_cancel_requested_) return;
  }
  LoadNewTokens(record);
  actions_.emplace_back(StartReplay{.is_reread = IsIn<Rereading>()});
}

// The previous owner may still commit the tokens that are being regenerated.
void OwnershipMachine::SkipRecordedTokens(
    const absl::StatusOr<RequestRecord>& record) {
  if (!is_before_start() || has_output_ended_) return;
  if (record.ok() &&
      std::min(CountUsableTokens(content_.generation, record->tokens.size(),
                                 start_position_),
               start_position_) >= token_count_ + kMinSkippedTokenCount) {
    LoadNewTokens(*record);
    actions_.emplace_back(StartReplay{});
  }
  actions_.emplace_back(ReadRecord{now_ + kReplayReadInterval});
}

}  // namespace moeserve::ownership
