#include "storage/ledger/request_owner.h"

#include <algorithm>
#include <memory>

#include "absl/algorithm/container.h"
#include "storage/ledger/owner_call.h"

namespace moeserve {
namespace {

// Bounds the time that a settlement waits behind checkpoints.
constexpr int kMaxBatchSize = 1024;
// Counts from the last report that a checkpoint includes, not from its write,
// because the next token may have been acknowledged just after that report.
constexpr Duration kMinCheckpointInterval = std::chrono::milliseconds(800);
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(1);
// A renewal that is this late makes the gateway unhealthy.
constexpr Duration kMaxRenewalDelay = std::chrono::seconds(2);
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(100);
// Bounds the size of a renewal. More locked requests delay all next turns.
constexpr size_t kMaxNamedLockCount = 64;
constexpr Duration kMaxIncompleteSettlementTimeout = std::chrono::seconds(10);

int GetEndPosition(const wire::RequestProgress& item) {
  return item.start_position() + item.tokens_size();
}

// Returns true if `delivered` has tokens that `item` lacked.
bool AppendNewTokens(std::span<const TokenId> delivered,
                     wire::RequestProgress& item) {
  const size_t known_count = GetEndPosition(item);
  if (delivered.size() <= known_count) return false;
  item.mutable_tokens()->Add(delivered.begin() + known_count, delivered.end());
  return true;
}

Outcome ConvertOutcome(const wire::SettledRequest& settled) {
  return {.status = ParseStatusName(settled.status()),
          .usage = {.requests = 1,
                    .prompt_tokens = settled.prompt_tokens(),
                    .cached_tokens = settled.cached_tokens(),
                    .completion_tokens = settled.completion_tokens(),
                    .expert_calls = settled.expert_calls()}};
}

absl::Status MakeSupersededError() {
  return absl::AbortedError("the request was resumed or cancelled elsewhere");
}

// Returns NotFound if the ledger lacks the request of the item at `index`.
absl::StatusOr<Outcome> GetOutcome(const wire::OwnerReply& reply, int index) {
  const auto settled = reply.settled().find(index);
  if (settled != reply.settled().end()) return ConvertOutcome(settled->second);
  if (absl::c_linear_search(reply.unknown_indices(), index))
    return absl::NotFoundError("the ledger lacks the request");
  return MakeSupersededError();
}

}  // namespace

RequestOwner::RequestOwner(OwnerChannel& channel, const LedgerOptions& options,
                           LeaseId lease_id, Spool& spool,
                           NoticeCallback on_notice)
    : channel_(channel),
      lease_id_(lease_id),
      renewal_interval_(
          std::min(kMaxRenewalInterval, options.lease_duration / 4)),
      settlement_timeout_(options.settlement_timeout),
      spool_(spool),
      on_notice_(std::move(on_notice)),
      pacer_(channel.event_loop(), [this] { WriteBatch(); }) {}

void RequestOwner::BeginClaim(const std::string& request_id) {
  ++open_claim_counts_[request_id];
  ++open_claim_count_;
}

void RequestOwner::EndClaim(const std::string& request_id, const Claim* claim) {
  --open_claim_count_;
  if (--open_claim_counts_[request_id] == 0) {
    open_claim_counts_.erase(request_id);
  }
  if (claim == nullptr || !claim->ownership.has_value()) return;
  AddRequest(*claim->ownership, claim->record.tokens.size());
  // If this process exits, the replay of the record releases the grant.
  if (claim->grant.token_count != kUnlimitedGrant)
    WriteToSpool(requests_.at(GetKey(*claim->ownership)), {});
}

void RequestOwner::AddRequest(const Ownership& ownership,
                              int recorded_token_count) {
  const auto [entry, is_new] = requests_.try_emplace(GetKey(ownership));
  if (!is_new) return;
  OwnedRequest& request = entry->second;
  request.unconfirmed.set_request_id(ownership.request_id);
  request.unconfirmed.set_epoch(ownership.epoch);
  request.unconfirmed.set_start_position(recorded_token_count);
  request.spool_record = {ownership.request_id, lease_id_, ownership.epoch};
  request.spool_slot = spool_.AllocateSlot();
}

void RequestOwner::WriteToSpool(OwnedRequest& request,
                                std::span<const TokenId> tokens) {
  if (tokens.size() > request.hashed_token_count) {
    request.token_hash = ExtendTokenHash(
        request.token_hash, tokens.subspan(request.hashed_token_count));
    request.hashed_token_count = tokens.size();
  }
  SpoolRecord& record = request.spool_record;
  record.token_count = GetEndPosition(request.unconfirmed);
  record.token_hash =
      record.token_count == request.hashed_token_count ? request.token_hash : 0;
  // A slot is missing only if its claim has found the spool full.
  if (!request.spool_slot) return;
  spool_.WriteRecord(*request.spool_slot, record);
}

RequestOwner::OwnedRequest* RequestOwner::FindUnsettled(const Key& key) {
  const auto entry = requests_.find(key);
  if (entry == requests_.end()) return nullptr;
  return entry->second.unconfirmed.has_status() ? nullptr : &entry->second;
}

void RequestOwner::Checkpoint(const Ownership& ownership,
                              std::span<const TokenId> tokens,
                              std::function<void()> on_commit) {
  OwnedRequest* request = FindUnsettled(GetKey(ownership));
  if (request == nullptr) return;
  const bool has_new_tokens = AppendNewTokens(tokens, request->unconfirmed);
  if (has_new_tokens) WriteToSpool(*request, tokens);
  const int token_count = tokens.size();
  if (token_count <= request->unconfirmed.start_position()) {
    if (on_commit) channel_.Post(std::move(on_commit));
    return;
  }
  if (on_commit) {
    request->commit_callbacks.push_back({token_count, std::move(on_commit)});
  }
  if (has_new_tokens) {
    request->report_time = Clock::now();
    request->checkpoint_time == TimePoint() ? EnqueueUrgently(*request)
                                            : Enqueue(*request);
  }
}

void RequestOwner::Settle(const Ownership& ownership,
                          std::span<const TokenId> tokens,
                          const Settlement& settlement,
                          Ledger::Callback<Outcome> callback) {
  OwnedRequest* request = FindUnsettled(GetKey(ownership));
  if (request == nullptr) {
    if (callback) {
      channel_.Post(std::bind_front(callback, MakeSupersededError()));
    }
    return;
  }
  wire::RequestProgress& progress = request->unconfirmed;
  AppendNewTokens(tokens, progress);
  progress.set_status(std::string(GetStatusName(settlement.status)));
  progress.set_error_code(settlement.error.code);
  progress.set_error_message(settlement.error.message);
  request->spool_record.status = settlement.status;
  request->spool_record.error_code = settlement.error.code;
  WriteToSpool(*request, tokens);
  request->on_settled = std::move(callback);
  request->settlement_deadline =
      Clock::now() +
      (settlement.status == RequestStatus::kCompleted
           ? settlement_timeout_
           : std::min(settlement_timeout_, kMaxIncompleteSettlementTimeout));
  settlement_deadlines_.emplace(request->settlement_deadline,
                                GetKey(ownership));
  EnqueueUrgently(*request);
}

void RequestOwner::Tick(TimePoint now) {
  Poll(now);
  for (Key& key : std::exchange(locked_settlements_, {}))
    settlement_queue_.push_back(std::move(key));
  WriteBatch();
  ExpireSettlementCallbacks(now);
}

bool RequestOwner::CanAddOwnership(TimePoint now) const {
  return !has_write_failed_ && spool_.GetFreeSlotCount() > open_claim_count_ &&
         channel_.GetRenewalAge(now) <
             renewal_interval_ + channel_.GetTimeout();
}

bool RequestOwner::IsRenewalLate(TimePoint now) const {
  return channel_.GetRenewalAge(now) >= renewal_interval_ + kMaxRenewalDelay;
}

void RequestOwner::Enqueue(OwnedRequest& request) {
  if (request.unconfirmed.has_status()) {
    settlement_queue_.push_back(GetKey(request.unconfirmed));
  } else if (!std::exchange(request.is_checkpoint_queued, true)) {
    checkpoint_queue_.emplace(request.checkpoint_time,
                              GetKey(request.unconfirmed));
  }
}

void RequestOwner::EnqueueUrgently(OwnedRequest& request) {
  if (std::exchange(request.is_checkpoint_queued, false)) {
    checkpoint_queue_.erase(
        {request.checkpoint_time, GetKey(request.unconfirmed)});
  }
  request.checkpoint_time = TimePoint();
  Enqueue(request);
  has_urgent_write_ = true;
  if (!has_write_failed_) WriteBatch();
}

wire::OwnerCall RequestOwner::TakeBatch(TimePoint now) {
  wire::OwnerCall batch;
  batch.set_lease_id(lease_id_);
  batch.set_can_skip_locked_requests(true);
  for (; !settlement_queue_.empty() && batch.progress_size() < kMaxBatchSize;
       settlement_queue_.pop_front()) {
    *batch.add_progress() = requests_.at(settlement_queue_.front()).unconfirmed;
  }
  while (!checkpoint_queue_.empty() &&
         checkpoint_queue_.begin()->first <= now &&
         batch.progress_size() < kMaxBatchSize) {
    OwnedRequest& request = requests_.at(checkpoint_queue_.begin()->second);
    checkpoint_queue_.erase(checkpoint_queue_.begin());
    request.is_checkpoint_queued = false;
    request.checkpoint_time = request.report_time + kMinCheckpointInterval;
    *batch.add_progress() = request.unconfirmed;
  }
  has_urgent_write_ = false;
  return batch;
}

bool RequestOwner::HasDueWrite(TimePoint now) const {
  return !settlement_queue_.empty() ||
         (!checkpoint_queue_.empty() &&
          checkpoint_queue_.begin()->first <= now);
}

void RequestOwner::WriteBatch() {
  const TimePoint now = Clock::now();
  if (is_writing_ || !HasDueWrite(now) || !pacer_.TryStartCommit()) return;
  const auto batch = std::make_shared<const wire::OwnerCall>(TakeBatch(now));
  is_writing_ = true;
  channel_.Call(batch, [this, batch, now](const auto& reply) {
    FinishBatch(*batch, now, reply);
  });
}

void RequestOwner::FinishBatch(const wire::OwnerCall& batch,
                               TimePoint start_time,
                               const absl::StatusOr<wire::OwnerReply>& reply) {
  has_write_failed_ = !reply.ok();
  may_have_notice_ = !reply.ok() || !reply->has_no_notice();
  for (int index = 0; index < batch.progress_size(); ++index) {
    const wire::RequestProgress& item = batch.progress(index);
    if (reply.ok() && absl::c_binary_search(reply->locked_indices(), index)) {
      DeferLockedItem(item);
      continue;
    }
    if (reply.ok()) {
      ConfirmProgress(item, GetOutcome(*reply, index));
      continue;
    }
    // A settlement that followed this checkpoint is already queued.
    OwnedRequest& request = requests_.at(GetKey(item));
    if (item.has_status() || !request.unconfirmed.has_status()) {
      EnqueueUrgently(request);
    }
  }
  is_writing_ = false;
  // Other checkpoints, and retries, wait for the next tick.
  const bool has_backlog = batch.progress_size() == kMaxBatchSize;
  if (has_backlog) pacer_.SkipInterval();
  if (reply.ok() && !has_backlog) AdvanceWrittenTime(start_time);
  if (reply.ok() && may_have_notice_) Poll(Clock::now());
  if (reply.ok() && (has_backlog || has_urgent_write_)) WriteBatch();
}

void RequestOwner::AdvanceWrittenTime(TimePoint time) {
  if (locked_keys_.size() > kMaxNamedLockCount) return;
  written_time_ = time;
  unwritten_keys_ = locked_keys_;
}

void RequestOwner::DeferLockedItem(const wire::RequestProgress& item) {
  last_lock_time_ = Clock::now();
  locked_keys_.insert(GetKey(item));
  OwnedRequest& request = requests_.at(GetKey(item));
  if (item.has_status()) {
    locked_settlements_.push_back(GetKey(item));
  } else if (!request.unconfirmed.has_status() &&
             !request.is_checkpoint_queued) {
    request.checkpoint_time = last_lock_time_ + kLockRetryInterval;
    Enqueue(request);
  }
}

bool RequestOwner::HasLockedRequests(TimePoint now) const {
  return now < last_lock_time_ + 2 * kMinCheckpointInterval;
}

// The callbacks run last, because they may change `requests_`.
void RequestOwner::ConfirmProgress(const wire::RequestProgress& item,
                                   absl::StatusOr<Outcome> outcome) {
  const auto entry = requests_.find(GetKey(item));
  OwnedRequest& request = entry->second;
  locked_keys_.erase(entry->first);
  std::vector<CommitCallback> due_callbacks;
  for (CommitCallback& callback : std::exchange(request.commit_callbacks, {})) {
    (callback.token_count <= GetEndPosition(item) ? due_callbacks
                                                  : request.commit_callbacks)
        .push_back(std::move(callback));
  }
  Ledger::Callback<Outcome> on_settled;
  if (item.has_status()) {
    on_settled = std::move(request.on_settled);
    settlement_deadlines_.erase({request.settlement_deadline, entry->first});
    if (absl::IsNotFound(outcome.status())) {
      unknown_records_.push_back(request.spool_record);
      unknown_record_slots_.push_back(request.spool_slot);
      due_callbacks.clear();
      outcome = absl::UnavailableError(outcome.status().message());
    } else if (request.spool_slot) {
      spool_.FreeSlot(*request.spool_slot);
    }
    requests_.erase(entry);
  } else {
    request.unconfirmed.set_start_position(GetEndPosition(item));
    request.unconfirmed.mutable_tokens()->ExtractSubrange(0, item.tokens_size(),
                                                          nullptr);
  }
  for (const CommitCallback& callback : due_callbacks) callback.on_commit();
  if (on_settled) on_settled(std::move(outcome));
}

void RequestOwner::ReleaseUnknownRecords(size_t record_count) {
  for (const auto& slot :
       std::span(unknown_record_slots_).first(record_count)) {
    if (slot) spool_.FreeSlot(*slot);
  }
  unknown_records_.erase(unknown_records_.begin(),
                         unknown_records_.begin() + record_count);
  unknown_record_slots_.erase(unknown_record_slots_.begin(),
                              unknown_record_slots_.begin() + record_count);
}

void RequestOwner::Poll(TimePoint now) {
  if (!is_writing_ && !HasDueWrite(now)) AdvanceWrittenTime(now);
  const bool should_renew = channel_.GetRenewalAge(now) >= renewal_interval_;
  // A batch reports whether there is a notice, which saves a transaction.
  const bool needs_notices =
      !requests_.empty() &&
      (may_have_notice_ || !HasDueWrite(now) || channel_.IsInDoubt());
  if (is_polling_ || (!should_renew && !needs_notices)) return;
  is_polling_ = true;
  const auto call = std::make_shared<wire::OwnerCall>(
      MakeNoticePoll(lease_id_, handled_notice_ids_, should_renew));
  if (should_renew) {
    call->set_peer_address(peer_address_);
    call->set_write_delay_seconds(ToSeconds(now - written_time_));
    for (const Key& key : unwritten_keys_)
      call->add_locked_request_ids(key.first);
  }
  channel_.Call(call, [this](const absl::StatusOr<wire::OwnerReply>& reply) {
    is_polling_ = false;
    if (!reply.ok()) return;
    handled_notice_ids_.clear();
    for (const auto& notice : reply->notices()) HandleNotice(notice);
  });
}

void RequestOwner::HandleNotice(const wire::LedgerNotice& notice) {
  const Ownership ownership{notice.request_id(), notice.epoch()};
  OwnedRequest* request = FindUnsettled(GetKey(ownership));
  if (request == nullptr && open_claim_counts_.contains(ownership.request_id)) {
    return;  // The next poll returns it again.
  }
  handled_notice_ids_.push_back(notice.id());
  OwnerNotice kind = OwnerNotice::kCancelRequested;
  if (notice.is_superseded()) {
    kind =
        notice.is_removed() ? OwnerNotice::kRemoved : OwnerNotice::kSuperseded;
  }
  if (request == nullptr || request->last_notice >= kind) return;
  request->last_notice = kind;
  on_notice_(ownership, kind);
}

void RequestOwner::ExpireSettlementCallbacks(TimePoint now) {
  while (!settlement_deadlines_.empty() &&
         settlement_deadlines_.begin()->first <= now) {
    const auto entry = requests_.find(settlement_deadlines_.begin()->second);
    settlement_deadlines_.erase(settlement_deadlines_.begin());
    if (entry == requests_.end() || !entry->second.on_settled) continue;
    std::exchange(entry->second.on_settled, nullptr)(absl::UnavailableError(
        "the ledger did not commit the settlement in time"));
  }
}

}  // namespace moeserve
