#include "storage/ledger/claim_undoer.h"

#include <algorithm>
#include <utility>

#include "storage/ledger/owner_call.h"

namespace moeserve {
namespace {

constexpr Duration kUndoRelayInterval = std::chrono::seconds(1);

}  // namespace

ClaimUndoer::ClaimUndoer(postgres::Worker& worker, LeaseId lease_id,
                         Spool& spool, Ledger::Relay relay)
    : lease_id_(lease_id),
      spool_(spool),
      relay_(std::move(relay)),
      releases_(worker, ReleaseClaims) {}

void ClaimUndoer::RecordUndo(const RequestReference& claim) {
  if (undos_.contains(claim.claim_id)) return;
  // Takes the slot that the claim's ownership would have had.
  std::optional<Spool::Slot> slot = spool_.AllocateSlot();
  if (slot) {
    spool_.WriteRecord(*slot, {.request_id = claim.id,
                               .lease_id = lease_id_,
                               .failed_claim_id = claim.claim_id});
  }
  undos_[claim.claim_id] = {claim, slot};
}

bool ClaimUndoer::StartUndo(const RequestReference& claim, bool has_failed) {
  const auto undo = undos_.find(claim.claim_id);
  if (undo == undos_.end()) return false;
  undo->second.has_failed = has_failed;
  failed_claim_count_ += has_failed;
  SubmitUndo(claim.claim_id);
  return true;
}

bool ClaimUndoer::HasUndo(const std::string& request_id) const {
  return std::ranges::any_of(undos_, [&](const auto& entry) {
    return entry.second.claim.id == request_id;
  });
}

void ClaimUndoer::SubmitUndo(int64_t claim_id) {
  releases_.Add(undos_.at(claim_id).claim,
                [this, claim_id](const auto& result) {
                  // A locked request must not keep others from being claimed.
                  if (postgres::IsLockTimeout(result.status())) {
                    failed_claim_count_ -=
                        std::exchange(undos_.at(claim_id).has_failed, false);
                    return SubmitUndo(claim_id);
                  }
                  if (!result.ok()) return retry_claim_ids_.push_back(claim_id);
                  const Undo undo = undos_.extract(claim_id).mapped();
                  failed_claim_count_ -= undo.has_failed;
                  if (undo.spool_slot) spool_.FreeSlot(*undo.spool_slot);
                });
}

void ClaimUndoer::Tick(TimePoint now) {
  releases_.Tick();
  if (relay_ && !retry_claim_ids_.empty() && now >= relay_time_) {
    relay_time_ = now + kUndoRelayInterval;
    RelayUndos();
  }
  for (const int64_t claim_id : std::exchange(retry_claim_ids_, {}))
    SubmitUndo(claim_id);
}

// The reply is ignored: an undo ends only on this gateway's own connection,
// which the gateway also needs for its next claim.
void ClaimUndoer::RelayUndos() {
  std::vector<RequestReference> claims;
  claims.reserve(retry_claim_ids_.size());
  for (const int64_t claim_id : retry_claim_ids_)
    claims.push_back(undos_.at(claim_id).claim);
  relay_(MakeUndoCall(lease_id_, claims), [](const auto& /*reply*/) {});
}

}  // namespace moeserve
