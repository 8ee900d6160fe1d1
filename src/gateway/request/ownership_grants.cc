// The transitions of OwnershipMachine that renew an owner's grant.

#include <algorithm>
#include <utility>

#include "gateway/request/ownership_machine.h"
#include "gateway/request_errors.h"

namespace moeserve::ownership {
namespace {

constexpr Duration kGrantRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kGrantTimeout = std::chrono::seconds(60);
// Before its status, a resumed stream has no keep-alive.
constexpr Duration kFirstGrantTimeout = std::chrono::seconds(3);

}  // namespace

// A client can name any position, so those before it need a grant as well.
int OwnershipMachine::CountResumedTokens(const OpenOwnership& open) const {
  return std::min({start_position_, token_count_, open.granted_count});
}

int OwnershipMachine::CountSentTokens(const OpenOwnership& open) const {
  return std::max(written_count_, CountResumedTokens(open));
}

void OwnershipMachine::Handle(TokensWritten event) {
  if (event.token_count <= written_count_) return;
  CheckInvariant(event.token_count <= GetDeliverableCount(),
                 "only granted or recorded positions are written");
  written_count_ = event.token_count;
}

// A grant stays valid under a higher cap.
void OwnershipMachine::Handle(TenantUpdated event) {
  const int64_t old_cap =
      std::exchange(tenant_.monthly_expert_calls, event.monthly_expert_calls);
  const bool was_cap_reached =
      std::exchange(tenant_.is_cap_reached, event.is_cap_reached);
  is_grant_stale_ = event.monthly_expert_calls != kUnlimited &&
                    (is_grant_stale_ || old_cap == kUnlimited ||
                     event.monthly_expert_calls < old_cap ||
                     (event.is_cap_reached && !was_cap_reached));
}

// A stream renews when it has written its last granted token, so the commit
// overlaps the generation of the next one.
void OwnershipMachine::RenewGrantIfDue(Owning& owner) {
  if (owner.renewal != Owning::Renewal::kIdle || is_cancel_requested_ ||
      has_output_ended_) {
    return;
  }
  const int sent_count = CountSentTokens(owner);
  if (is_complete_ && sent_count == token_count_) return;
  const bool is_used_up = !is_body() && sent_count >= owner.granted_count;
  if (!is_used_up && !is_grant_stale_) return;
  if (!is_body() && !owner.grant_wait_start_time)
    owner.grant_wait_start_time = now_;
  StartRenewal(owner, {sent_count, sent_count + 1,
                       content_.generation.GetMaxPositionCount()});
}

// A follower waits for the new owner, which may be waiting for these calls.
void OwnershipMachine::ReleaseUnsentGrant(Superseded& follower) {
  if (follower.renewal != OpenOwnership::Renewal::kIdle ||
      follower.granted_count == kUnlimitedGrant) {
    return;
  }
  const int sent_count = CountSentTokens(follower);
  follower.is_grant_denied = false;  // Only the ledger can answer Aborted.
  StartRenewal(follower, {sent_count, sent_count, sent_count});
}

void OwnershipMachine::Handle(GrantPermitted /*event*/) {
  auto* owner = std::get_if<Owning>(&state_);
  if (owner == nullptr || is_cancel_requested_ ||
      !CheckInvariant(owner->renewal == Owning::Renewal::kIdle,
                      "an owner has one renewal at a time")) {
    return;
  }
  if (!owner->grant_wait_start_time) owner->grant_wait_start_time = now_;
  StartRenewal(*owner, {0, token_count_, token_count_});
}

// The ledger may release the rest of the grant, even if its reply is lost.
void OwnershipMachine::StartRenewal(OpenOwnership& open, GrantRequest request) {
  is_grant_stale_ = false;
  open.renewal = OpenOwnership::Renewal::kInFlight;
  request.tenant_id = tenant_.id;
  request.is_repeat = std::exchange(open.is_grant_denied, false) &&
                      open.granted_count == request.sent_token_count;
  open.granted_count = request.sent_token_count;
  actions_.emplace_back(RenewGrant{open.ownership, request});
}

void OwnershipMachine::DelayRenewal(OpenOwnership& open) {
  open.renewal = OpenOwnership::Renewal::kDelayed;
  actions_.emplace_back(StartGrantDelay{now_ + kGrantRetryDelay});
}

void OwnershipMachine::Handle(const GrantReturned& event) {
  const absl::StatusOr<Grant>& grant = event.grant;
  if (IsIn<Superseded>() && !absl::IsAborted(grant.status()))
    return DelayRenewal(std::get<Superseded>(state_));
  auto* owner = std::get_if<Owning>(&state_);
  if (owner == nullptr) return;
  if (grant.ok())
    owner->granted_count = std::max(owner->granted_count, grant->token_count);
  if (grant.ok() && !grant->denial) {
    owner->renewal = Owning::Renewal::kIdle;
    owner->grant_wait_start_time.reset();
    return;
  }
  owner->is_grant_denied = grant.ok();
  DelayRenewal(*owner);
  if (is_cancel_requested_ || has_output_ended_) return;
  const Duration timeout =
      can_start_response_ ? kGrantTimeout : kFirstGrantTimeout;
  const ApiError error = grant.ok() ? MakeGrantError(*grant->denial, tenant_)
                                    : ConvertLedgerError(grant.status());
  if (!error.retryable ||
      now_ - owner->grant_wait_start_time.value_or(now_) >= timeout) {
    Fail(error);
  }
}

void OwnershipMachine::Handle(GrantDelayElapsed /*event*/) {
  if (OpenOwnership* open = FindOpenOwnership())
    open->renewal = OpenOwnership::Renewal::kIdle;
}

}  // namespace moeserve::ownership
