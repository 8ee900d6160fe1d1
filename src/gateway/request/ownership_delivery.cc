// The transitions of OwnershipMachine from an ownership to its settlement.

#include <algorithm>
#include <utility>

#include "gateway/request/ownership_errors.h"
#include "gateway/request/ownership_machine.h"
#include "gateway/request_errors.h"
#include "protocol/session/page_hash.h"

namespace moeserve::ownership {
namespace {

constexpr Duration kFollowerReadInterval = std::chrono::milliseconds(200);

Settlement MakeFailedSettlement(const ApiError& error) {
  return {RequestStatus::kFailed, {error.code, error.message}};
}

}  // namespace

Settlement MakeAbandonedSettlement() {
  return MakeFailedSettlement(MakeDisconnectError());
}

void OwnershipMachine::Handle(NoticeReceived event) {
  if (!CheckInvariant(IsIn<Owning>(), "only an owner gets notices")) return;
  // An ended output has a slot only as an unacknowledged response.
  if (!has_output_ended_ || event.may_follow)
    actions_.emplace_back(ReleaseQuota{});
  if (event.notice == OwnerNotice::kCancelRequested) {
    is_cancel_requested_ = true;
    if (!can_start_response_) Fail(MakeCancelledError(content_.header.id));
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
    follower.record_state = Superseded::RecordState::kRunning;
    return actions_.push_back(ReadRecord{now_ + kFollowerReadInterval});
  }
  follower.record_state = Superseded::RecordState::kCompleted;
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

// Without output, the first position has the whole bill.
int OwnershipMachine::CountBilledPositions() const {
  return content_.generation.is_prompt_only ? usage_.expert_calls > 0
                                            : usage_.completion_tokens;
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
    Handle(
        PositionCommitted{std::min(delivered_count, CountBilledPositions())});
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
    if (!can_start_response_ && error_->retryable)
      delivered_count = CountResumedTokens(open);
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
  if (outcome->status == RequestStatus::kCancelled && can_start_response_)
    error_.reset();
  const TokenUsage previous =
      std::exchange(usage_, ConvertUsage(outcome->usage));
  Handle(PositionCommitted{CountBilledPositions()});
  actions_.emplace_back(CountSettlement{
      outcome->status, usage_.completion_tokens - previous.completion_tokens,
      usage_.expert_calls - previous.expert_calls});
}

void OwnershipMachine::ConfirmCompletion(const RequestRecord& record) {
  if (record.status != RequestStatus::kCompleted)
    return Fail(MakeSupersededError());
  usage_ = ConvertUsage(record.usage);
  state_ = Settled{};
}

}  // namespace moeserve::ownership
