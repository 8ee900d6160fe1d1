#include "gateway/request/ownership_machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"
#include "protocol/session/page_hash.h"

namespace moeserve::ownership {
namespace {

using RecordState = Superseded::RecordState;

constexpr Duration kFollowerReadInterval = std::chrono::milliseconds(200);
constexpr Duration kReplayReadInterval = std::chrono::seconds(1);
// Decoding fewer tokens is faster than another replay.
constexpr int kMinSkippedTokenCount = 16;

Settlement MakeFailedSettlement(const ApiError& error) {
  return {RequestStatus::kFailed, {error.code, error.message}};
}

ApiError ConvertReadError(const absl::Status& status) {
  return absl::IsNotFound(status) ? MakeRemovedRequestError()
                                  : ConvertLedgerError(status);
}

// A cancelled prompt ends, and so expires, before the others of its array.
// Requires that `repeat` has the body hash of `record`.
RequestContent RestoreContentFromRepeat(const RequestRecord& record,
                                        RequestContent repeat) {
  repeat.header.id = record.id;
  repeat.header.created = record.created_time;
  repeat.generation.sampling.seed = record.seed;
  return repeat;
}

}  // namespace

Settlement MakeAbandonedSettlement() {
  return MakeFailedSettlement(MakeDisconnectError());
}

std::vector<Action> OwnershipMachine::HandleEvent(Event event, TimePoint now) {
  now_ = now;
  std::visit([this](auto& value) { Handle(std::move(value)); }, event);
  max_deliverable_count_ =
      std::max(max_deliverable_count_, GetDeliverableCount());
  return std::exchange(actions_, {});
}

const char* OwnershipMachine::GetStateName() const {
  return std::visit(
      []<typename Value>(const Value&) -> const char* { return Value::kName; },
      state_);
}

OwnershipMachine::Phase OwnershipMachine::GetPhase() const {
  if (IsIn<Owning, Superseded, Rereading>())
    return is_before_start() ? Phase::kPreparing : Phase::kReady;
  if (IsIn<LookingUp, AwaitingAdmission>()) return Phase::kPreparing;
  if (IsIn<Prepared>()) return Phase::kPrepared;
  if (IsIn<Accepting, TakingOver>()) return Phase::kClaiming;
  return IsIn<Settled>() ? Phase::kSettled : Phase::kSettling;
}

int OwnershipMachine::GetPositionLimit() const {
  constexpr int kNoLimit = std::numeric_limits<int>::max();
  if (const auto* follower = std::get_if<Superseded>(&state_)) {
    return follower->record_state == RecordState::kCompleted
               ? kNoLimit
               : follower->recorded_count;
  }
  return IsIn<Owning, Rereading>() ? kNoLimit : 0;
}

int OwnershipMachine::GetDeliverableCount() const {
  return std::min(token_count_, GetPositionLimit());
}

bool OwnershipMachine::CanDeliver() const {
  if (GetPhase() != Phase::kReady) return GetPhase() > Phase::kReady;
  return !is_body() || is_cancel_requested_ ||
         GetDeliverableCount() == token_count_;
}

bool OwnershipMachine::IsWaitingForOwner() const {
  const auto* follower = std::get_if<Superseded>(&state_);
  return follower != nullptr && !is_cancel_requested_ &&
         follower->record_state == RecordState::kRunning;
}

bool OwnershipMachine::IsReplayingFollower() const {
  const auto* follower = std::get_if<Superseded>(&state_);
  return follower != nullptr && !error_ && !is_complete_ &&
         !has_output_ended_ &&
         follower->record_state == RecordState::kCompleted;
}

OpenOwnership* OwnershipMachine::FindOpenOwnership() {
  if (auto* owner = std::get_if<Owning>(&state_)) return owner;
  return std::get_if<Superseded>(&state_);
}

void OwnershipMachine::Handle(PostReceived event) {
  content_ = std::move(event.content);
  post_header_ = content_.header;
  idempotency_key_ = std::move(event.idempotency_key);
  is_array_prompt_ = event.is_array_prompt;
  new_request_error_ = std::move(event.new_request_error);
  // A repeat needs no admission, so that overload cannot refuse it.
  if (is_keyed()) return actions_.push_back(LookUpRequest{});
  StartNewRequest();
}

void OwnershipMachine::Handle(ResumeReceived event) {
  content_.header.id = std::move(event.request_id);
  start_position_ = event.start_position;
  actions_.emplace_back(LookUpRequest{});
}

void OwnershipMachine::StartNewRequest() {
  state_ = AwaitingAdmission{};
  is_recorded_ = false;
  content_.header = post_header_;
  actions_.emplace_back(StartGeneration{});
}

void OwnershipMachine::Handle(const RecordReturned& event) {
  if (error_) return;
  const absl::StatusOr<RequestRecord>& record = event.record;
  if (IsIn<LookingUp>()) return HandleLookup(record);
  if (IsIn<Owning>()) return SkipRecordedTokens(record);
  if (!IsIn<Superseded, Confirming>()) return;
  if (!record.ok()) return Fail(ConvertReadError(record.status()));
  if (IsIn<Confirming>()) return ConfirmCompletion(*record);
  FollowRecord(std::get<Superseded>(state_), *record);
}

void OwnershipMachine::HandleLookup(
    const absl::StatusOr<RequestRecord>& record) {
  if (record.ok()) return PrepareTakeover(*record);
  if (!is_keyed() || !absl::IsNotFound(record.status()))
    return Fail(ConvertLedgerError(record.status()));
  if (new_request_error_) return Fail(*new_request_error_);
  StartNewRequest();
}

bool OwnershipMachine::CheckRecord(const RequestRecord& record) {
  const auto error = FindResumeError(record, config_.fingerprint);
  if (error && is_array_prompt_ && error->code == kRequestCancelled) {
    is_cancel_requested_ = true;
  } else if (error) {
    Fail(*error);
  }
  return !error_;
}

// Everything that can be refused without a replay is refused here, where it
// ends no other connection.
void OwnershipMachine::PrepareTakeover(const RequestRecord& record) {
  if (is_keyed() && record.body_hash != idempotency_key_.body_hash)
    return Fail(MakeReusedKeyError(record.id));
  if (!CheckRecord(record)) return;
  is_expired_ = !record.has_content;
  absl::StatusOr<RequestContent> content =
      is_expired_ ? RestoreContentFromRepeat(record, content_)
                  : RestoreContent(record, config_);
  if (!content.ok()) return Fail(ToApiError(content.status()));
  const int max_token_count = record.status == RequestStatus::kCompleted
                                  ? record.usage.completion_tokens
                                  : content->generation.max_tokens;
  if (start_position_ > max_token_count)
    return Fail(MakePastEndError(start_position_, max_token_count));
  content_ = *std::move(content);
  is_recorded_ = true;
  previous_error_ = record.error;
  state_ = Prepared{};
  actions_.emplace_back(LoadTokens{record.tokens, record.cached_token_count});
}

// Logprobs are not recorded, so their positions are always generated.
void OwnershipMachine::LoadNewTokens(const RequestRecord& record) {
  int usable_count = record.tokens.size();
  if (content_.generation.sampling.top_logprob_count)
    usable_count = std::min(usable_count, start_position_);
  if (usable_count <= token_count_) return;
  actions_.emplace_back(LoadTokens{record.tokens, record.cached_token_count});
}

void OwnershipMachine::Handle(OutputChanged event) {
  const bool was_before_start = is_before_start();
  token_count_ = event.token_count;
  is_complete_ = event.is_complete;
  if (error_) return;
  if (IsIn<AwaitingAdmission>()) state_ = Prepared{};
  if (is_complete_ && is_before_start())
    return Fail(MakePastEndError(start_position_, token_count_));
  if (is_complete_ && IsIn<Superseded>()) actions_.emplace_back(ReleaseQuota{});
  // The client's position is evidence of delivery once it is known to exist.
  if (was_before_start && !is_before_start()) RecordDelivery(start_position_);
}

void OwnershipMachine::Handle(const GenerationFailed& event) {
  Fail(event.error);
}

void OwnershipMachine::Handle(ClaimPermitted /*event*/) {
  if (!CheckInvariant(IsIn<Prepared>(), "only a prepared request claims") ||
      error_) {
    return;
  }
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
    state_ = Owning{{*claim->ownership}};
    actions_.emplace_back(BeginOwnership{*claim->ownership});
  } else {
    PrepareTakeover(claim->record);
  }
}

void OwnershipMachine::HandleTakeover(const Claim& claim) {
  const RequestRecord& record = claim.record;
  usage_ = ConvertUsage(record.usage);
  if (claim.ownership) {
    state_ = Owning{{*claim.ownership}};
    actions_.emplace_back(
        BeginOwnership{*claim.ownership, /*is_takeover=*/true});
    if (!is_before_start()) {
      RecordDelivery(start_position_);
    } else if (std::ssize(record.tokens) < start_position_) {
      actions_.emplace_back(ReadRecord{now_ + kReplayReadInterval});
    }
  } else {
    if (!CheckRecord(record)) return;
    if (record.status != RequestStatus::kCompleted && !is_cancel_requested_)
      return Fail(MakeSupersededError());
    state_ = Rereading{};
    if (is_cancel_requested_) return;
  }
  LoadNewTokens(record);
  actions_.emplace_back(StartReplay{});
}

// The previous owner may still commit the tokens that are being regenerated.
void OwnershipMachine::SkipRecordedTokens(
    const absl::StatusOr<RequestRecord>& record) {
  if (!is_before_start() || has_output_ended_) return;
  if (record.ok() && std::min<int>(record->tokens.size(), start_position_) >=
                         token_count_ + kMinSkippedTokenCount) {
    LoadNewTokens(*record);
    actions_.emplace_back(StartReplay{});
  }
  actions_.emplace_back(ReadRecord{now_ + kReplayReadInterval});
}

void OwnershipMachine::Handle(NoticeReceived event) {
  if (!CheckInvariant(IsIn<Owning>(), "only an owner gets notices")) return;
  // An ended output has a slot only as an unacknowledged response.
  if (!has_output_ended_ || event.may_follow)
    actions_.emplace_back(ReleaseQuota{});
  if (event.notice == OwnerNotice::kCancelRequested) {
    is_cancel_requested_ = true;
    if (is_before_start()) Fail(MakeCancelledError(content_.header.id));
    return;
  }
  state_ = Superseded{OpenOwnership(std::get<Owning>(state_))};
  if (event.notice == OwnerNotice::kRemoved)
    return Fail(MakeRemovedRequestError());
  // Its cancel has superseded it, and the other prompts continue.
  if (is_array_prompt_ && is_cancel_requested_) return;
  // The retries of concurrent repeats would supersede each other indefinitely.
  if (is_keyed() && event.may_follow && !is_cancel_requested_)
    return actions_.push_back(ReadRecord{now_ + kFollowerReadInterval});
  Fail(is_body() && !is_keyed() ? MakeSupersededPostError()
                                : MakeSupersededError());
}

void OwnershipMachine::FollowRecord(Superseded& follower,
                                    const RequestRecord& record) {
  if (!CheckRecord(record) || is_cancel_requested_) return;
  if (record.status == RequestStatus::kFailed && !has_output_ended_)
    return Fail(MakeUnfollowableError());
  follower.recorded_count = record.tokens.size();
  if (!has_output_ended_) LoadNewTokens(record);
  if (record.status != RequestStatus::kCompleted) {
    follower.record_state = RecordState::kRunning;
    return actions_.push_back(ReadRecord{now_ + kFollowerReadInterval});
  }
  follower.record_state = RecordState::kCompleted;
  if (IsReplayingFollower()) actions_.emplace_back(StartReplay{});
}

void OwnershipMachine::Handle(TokensDelivered event) {
  if (CheckInvariant(event.token_count <= max_deliverable_count_,
                     "only deliverable positions are delivered")) {
    RecordDelivery(event.token_count);
  }
}

void OwnershipMachine::RecordDelivery(int token_count) {
  OpenOwnership* open = FindOpenOwnership();
  if (open == nullptr || token_count <= open->checkpoint_count) return;
  const auto count_pages = [this](int count) {
    return (content_.generation.prompt.size() + count - 1) /
           kHashedPageTokenCount;
  };
  // The first token bills the prompt. Later pages are published as they fill,
  // because a cancel closes the session before the settlement.
  const int previous_count = std::exchange(open->checkpoint_count, token_count);
  actions_.emplace_back(WriteCheckpoint{
      open->ownership, token_count,
      /*should_report_commit=*/previous_count == 0 ||
          count_pages(token_count) > count_pages(previous_count)});
}

void OwnershipMachine::Handle(PositionCommitted event) {
  actions_.emplace_back(PublishPrefix{event.token_count});
}

void OwnershipMachine::Handle(OutputEnded /*event*/) {
  has_output_ended_ = true;
}

void OwnershipMachine::Handle(const ResponseEnded& event) {
  if (!CheckInvariant(GetPhase() < Phase::kSettling, "a response ends once"))
    return;
  error_ = event.error;
  CheckInvariant(event.delivered_count <= max_deliverable_count_,
                 "only deliverable positions are billed");
  const int delivered_count =
      std::min(event.delivered_count, max_deliverable_count_);
  actions_.emplace_back(ReleaseQuota{});
  if (const OpenOwnership* open = FindOpenOwnership())
    return SettleOwnership(OpenOwnership(*open), delivered_count);
  // The client gets this error as a refusal.
  if (IsIn<Accepting>() && error_ && error_->code != MakeDisconnectError().code)
    actions_.emplace_back(WithdrawAccept{});
  if (IsIn<Rereading>()) {
    Handle(PositionCommitted{
        std::min<int>(delivered_count, usage_.completion_tokens)});
  }
  state_ = Settled{};
}

void OwnershipMachine::SettleOwnership(const OpenOwnership& open,
                                       int delivered_count) {
  Settlement settlement;
  if (is_before_start() && is_complete_) {
    // The position is past the end. It is no evidence, and its error is not the
    // request's.
    settlement = previous_error_.code.empty()
                     ? MakeAbandonedSettlement()
                     : Settlement{RequestStatus::kFailed, previous_error_};
  } else if (is_complete_ && delivered_count == token_count_) {
    error_.reset();  // The last token was delivered first.
  } else if (error_) {
    settlement = MakeFailedSettlement(*error_);
    // The client has resumed past these tokens, and its retry can skip them.
    if (is_before_start() && error_->retryable)
      delivered_count = max_deliverable_count_;
  } else {
    settlement.status = RequestStatus::kCancelled;
  }
  state_ = Settling{delivered_count, settlement.status};
  actions_.emplace_back(
      WriteSettlement{open.ownership, delivered_count, std::move(settlement)});
}

void OwnershipMachine::Handle(const SettlementAbandoned& event) {
  if (IsIn<Settling, Confirming>()) Fail(event.error);
}

void OwnershipMachine::Handle(const SettlementReturned& event) {
  if (!IsIn<Settling>()) return;  // The response did not wait for it.
  const Settling settling = std::get<Settling>(state_);
  const absl::StatusOr<Outcome>& outcome = event.outcome;
  if (absl::IsAborted(outcome.status())) {  // The position is committed.
    Handle(PositionCommitted{settling.token_count});
    if (is_array_prompt_ && is_cancel_requested_) {
      state_ = Settled{};
      return;
    }
    if (settling.status == RequestStatus::kCompleted) {
      state_ = Confirming{};
      return actions_.push_back(ReadRecord{now_});
    }
  }
  if (!outcome.ok()) return Fail(ConvertLedgerError(outcome.status()));
  state_ = Settled{};
  // Without its start position, a stream has no terminal event.
  if (outcome->status == RequestStatus::kCancelled && !is_before_start())
    error_.reset();
  const TokenUsage previous =
      std::exchange(usage_, ConvertUsage(outcome->usage));
  Handle(PositionCommitted{static_cast<int>(usage_.completion_tokens)});
  actions_.emplace_back(CountSettlement{
      outcome->status, usage_.completion_tokens - previous.completion_tokens,
      usage_.expert_calls - previous.expert_calls});
}

void OwnershipMachine::ConfirmCompletion(const RequestRecord& record) {
  if (record.status == RequestStatus::kRunning && !record.is_cancel_requested)
    return actions_.push_back(ReadRecord{now_ + kFollowerReadInterval});
  if (record.status != RequestStatus::kCompleted)
    return Fail(MakeSupersededError());
  usage_ = ConvertUsage(record.usage);
  state_ = Settled{};
}

bool OwnershipMachine::CheckInvariant(bool holds, const char* description) {
  if (holds) return true;
  actions_.emplace_back(ReportBrokenInvariant{
      fmt::format("{}; state={}", description, GetStateName())});
  Fail(MakeUnavailableError("internal_error",
                            "the gateway has found an internal error"));
  return false;
}

void OwnershipMachine::Fail(ApiError error) {
  if (!error_) error_ = std::move(error);
  if (IsIn<Settling, Confirming>()) state_ = Settled{};
}

}  // namespace moeserve::ownership
