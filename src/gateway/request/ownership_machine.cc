#include "gateway/request/ownership_machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "gateway/request/ownership_errors.h"
#include "gateway/request_errors.h"

namespace moeserve::ownership {
namespace {

ApiError ConvertReadError(const absl::Status& status) {
  return absl::IsNotFound(status) ? MakeRemovedRequestError()
                                  : ConvertLedgerError(status);
}

}  // namespace

std::vector<Action> OwnershipMachine::HandleEvent(Event event, TimePoint now) {
  now_ = now;
  std::visit([this](auto& value) { Handle(std::move(value)); }, event);
  if (!error_) AdvanceDelivery();
  max_deliverable_count_ =
      std::max(max_deliverable_count_, GetDeliverableCount());
  return std::exchange(actions_, {});
}

void OwnershipMachine::AdvanceDelivery() {
  can_start_response_ = can_start_response_ || CanStartResponse();
  if (auto* follower = std::get_if<Superseded>(&state_))
    return ReleaseUnsentGrant(*follower);
  auto* owner = std::get_if<Owning>(&state_);
  if (owner == nullptr) return;
  // The client's position is evidence of delivery once it is known to exist.
  if (!is_before_start()) RecordDelivery(CountResumedTokens(*owner));
  RenewGrantIfDue(*owner);
}

// A resumed stream waits for a grant, so that a denial is its HTTP status.
bool OwnershipMachine::CanStartResponse() const {
  if (!IsIn<Owning, Superseded, Rereading>() || is_before_start()) return false;
  if (!IsIn<Owning>() || is_body()) return true;
  return GetPositionLimit() > start_position_ ||
         (is_complete_ && GetPositionLimit() == token_count_);
}

const char* OwnershipMachine::GetStateName() const {
  return std::visit(
      []<typename Value>(const Value&) -> const char* { return Value::kName; },
      state_);
}

OwnershipMachine::Phase OwnershipMachine::GetPhase() const {
  if (IsIn<Owning, Superseded, Rereading>())
    return can_start_response_ ? Phase::kReady : Phase::kPreparing;
  if (IsIn<LookingUp, AwaitingAdmission, AwaitingSlots>())
    return Phase::kPreparing;
  if (IsIn<Prepared>()) return Phase::kPrepared;
  if (IsIn<Accepting, TakingOver>()) return Phase::kClaiming;
  return IsIn<Settled>() ? Phase::kSettled : Phase::kSettling;
}

int OwnershipMachine::GetPositionLimit() const {
  if (const auto* owner = std::get_if<Owning>(&state_))
    return owner->granted_count;
  if (const auto* follower = std::get_if<Superseded>(&state_)) {
    return follower->record_state == Superseded::RecordState::kCompleted
               ? kUnlimitedGrant
               : follower->recorded_count;
  }
  return IsIn<Rereading>() ? kUnlimitedGrant : 0;
}

int OwnershipMachine::GetDeliverableCount() const {
  return std::min(token_count_, GetPositionLimit());
}

bool OwnershipMachine::CanDeliver() const {
  if (GetPhase() != Phase::kReady) return GetPhase() > Phase::kReady;
  return !is_body() || is_cancel_requested_ ||
         GetDeliverableCount() == token_count_;
}

OwnershipMachine::BodyStatus OwnershipMachine::GetBodyStatus() const {
  if (!is_body() || GetPhase() < Phase::kReady) return BodyStatus::kPending;
  if (GetPhase() > Phase::kReady || is_cancel_requested_)
    return BodyStatus::kDeliverable;
  const auto* owner = std::get_if<Owning>(&state_);
  if (!is_complete_ || (owner && owner->renewal != Owning::Renewal::kIdle))
    return BodyStatus::kPending;
  if (CanDeliver()) return BodyStatus::kDeliverable;
  return owner ? BodyStatus::kNeedsGrant : BodyStatus::kPending;
}

bool OwnershipMachine::IsWaitingForOwner() const {
  const auto* follower = std::get_if<Superseded>(&state_);
  return follower != nullptr && !is_cancel_requested_ &&
         follower->record_state == Superseded::RecordState::kRunning;
}

bool OwnershipMachine::IsReplayingFollower() const {
  const auto* follower = std::get_if<Superseded>(&state_);
  return follower != nullptr && !error_ && !is_complete_ &&
         !has_output_ended_ &&
         follower->record_state == Superseded::RecordState::kCompleted;
}

OpenOwnership* OwnershipMachine::FindOpenOwnership() {
  if (auto* owner = std::get_if<Owning>(&state_)) return owner;
  return std::get_if<Superseded>(&state_);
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

bool OwnershipMachine::CheckRecord(const RequestRecord& record) {
  const auto error = FindResumeError(record, config_.fingerprint);
  if (error && is_array_prompt_ && error->code == kRequestCancelled) {
    is_cancel_requested_ = true;
  } else if (error) {
    Fail(*error);
  }
  return !error_;
}

void OwnershipMachine::LoadNewTokens(const RequestRecord& record) {
  if (CountUsableTokens(content_.generation, record.tokens.size(),
                        start_position_) <= token_count_) {
    return;
  }
  actions_.emplace_back(LoadTokens{record.tokens, record.cached_token_count});
}

void OwnershipMachine::Handle(OutputChanged event) {
  token_count_ = event.token_count;
  is_complete_ = event.is_complete;
  if (error_) return;
  if (IsIn<AwaitingAdmission>()) state_ = Prepared{};
  if (is_complete_ && is_before_start())
    return Fail(MakePastEndError(start_position_, token_count_));
  if (is_complete_ && IsIn<Superseded>()) actions_.emplace_back(ReleaseQuota{});
}

void OwnershipMachine::Handle(const GenerationFailed& event) {
  if (error_ || !IsIn<AwaitingAdmission>() ||
      event.error.code == MakeLedgerUnavailableError().code ||
      !std::exchange(has_skipped_lookup_, false)) {
    return Fail(event.error);
  }
  new_request_error_ = event.error;  // It may be a repeat.
  state_ = LookingUp{};
  actions_.emplace_back(LookUpRequest{});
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
