#include "ledger/request_owner.h"

#include <algorithm>
#include <memory>

namespace moeserve {
namespace {

// Bounds the time that a settlement waits behind checkpoints.
constexpr int kMaxBatchSize = 1024;
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(1);
// A renewal that is this late marks the ledger as unavailable.
constexpr Duration kMaxRenewalDelay = std::chrono::seconds(2);

// Returns true if `delivered` has tokens that `item` lacked.
bool AppendNewTokens(std::span<const TokenId> delivered,
                     wire::RequestProgress& item) {
  const size_t known_count = item.start_position() + item.tokens_size();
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

}  // namespace

RequestOwner::RequestOwner(OwnerChannel& channel, const LedgerOptions& options,
                           LeaseId lease_id, NoticeCallback on_notice)
    : channel_(channel),
      lease_id_(lease_id),
      renewal_interval_(
          std::min(kMaxRenewalInterval, options.lease_duration / 4)),
      settlement_timeout_(options.settlement_timeout),
      on_notice_(std::move(on_notice)) {}

void RequestOwner::BeginClaim(const std::string& request_id) {
  ++open_claim_counts_[request_id];
}

void RequestOwner::EndClaim(const std::string& request_id, const Claim* claim) {
  if (--open_claim_counts_[request_id] == 0) {
    open_claim_counts_.erase(request_id);
  }
  if (claim == nullptr || !claim->ownership.has_value()) return;
  wire::RequestProgress& progress =
      requests_[GetKey(*claim->ownership)].unconfirmed;
  progress.set_request_id(claim->ownership->request_id);
  progress.set_epoch(claim->ownership->epoch);
  progress.set_start_position(claim->record.tokens.size());
}

RequestOwner::OwnedRequest* RequestOwner::FindUnsettled(const Key& key) {
  const auto entry = requests_.find(key);
  if (entry == requests_.end()) return nullptr;
  return entry->second.unconfirmed.has_status() ? nullptr : &entry->second;
}

void RequestOwner::Checkpoint(const Ownership& ownership,
                              std::span<const TokenId> tokens) {
  OwnedRequest* request = FindUnsettled(GetKey(ownership));
  if (request != nullptr && AppendNewTokens(tokens, request->unconfirmed)) {
    Enqueue(*request);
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
  request->on_settled = std::move(callback);
  settlement_deadlines_.emplace_back(Clock::now() + settlement_timeout_,
                                     GetKey(ownership));
  Enqueue(*request);
  if (!has_write_failed_) WriteBatch();
}

void RequestOwner::Tick(TimePoint now) {
  Poll(now);
  WriteBatch();
  ExpireSettlementCallbacks(now);
}

bool RequestOwner::IsHealthy(TimePoint now) const {
  return !has_write_failed_ &&
         channel_.GetRenewalAge(now) < renewal_interval_ + kMaxRenewalDelay;
}

void RequestOwner::Enqueue(OwnedRequest& request) {
  if (request.unconfirmed.has_status()) {
    settlement_queue_.push_back(GetKey(request.unconfirmed));
  } else if (!std::exchange(request.is_checkpoint_queued, true)) {
    checkpoint_queue_.push_back(GetKey(request.unconfirmed));
  }
}

wire::OwnerCall RequestOwner::TakeBatch() {
  wire::OwnerCall batch;
  for (; !settlement_queue_.empty() && batch.progress_size() < kMaxBatchSize;
       settlement_queue_.pop_front()) {
    *batch.add_progress() = requests_.at(settlement_queue_.front()).unconfirmed;
  }
  for (; !checkpoint_queue_.empty() && batch.progress_size() < kMaxBatchSize;
       checkpoint_queue_.pop_front()) {
    if (OwnedRequest* request = FindUnsettled(checkpoint_queue_.front())) {
      request->is_checkpoint_queued = false;
      *batch.add_progress() = request->unconfirmed;
    }
  }
  return batch;
}

void RequestOwner::WriteBatch() {
  if (is_writing_) return;
  const auto batch = std::make_shared<const wire::OwnerCall>(TakeBatch());
  if (batch->progress().empty()) return;
  is_writing_ = true;
  channel_.Call(
      batch, [this, batch](const auto& reply) { FinishBatch(*batch, reply); });
}

void RequestOwner::FinishBatch(const wire::OwnerCall& batch,
                               const absl::StatusOr<wire::OwnerReply>& reply) {
  has_write_failed_ = !reply.ok();
  for (int index = 0; index < batch.progress_size(); ++index) {
    const wire::RequestProgress& item = batch.progress(index);
    const auto entry = requests_.find(GetKey(item));
    wire::RequestProgress& unconfirmed = entry->second.unconfirmed;
    if (!reply.ok()) {
      // A settlement that followed this checkpoint is already queued.
      if (item.has_status() || !unconfirmed.has_status()) {
        Enqueue(entry->second);
      }
    } else if (!item.has_status()) {
      unconfirmed.set_start_position(item.start_position() +
                                     item.tokens_size());
      unconfirmed.mutable_tokens()->ExtractSubrange(0, item.tokens_size(),
                                                    nullptr);
    } else if (const auto callback =
                   std::move(requests_.extract(entry).mapped().on_settled)) {
      const auto settled = reply->settled().find(index);
      settled == reply->settled().end()
          ? callback(MakeSupersededError())
          : callback(ConvertOutcome(settled->second));
    }
  }
  is_writing_ = false;
  // Other checkpoints, and retries, wait for the next tick.
  const bool has_backlog = batch.progress_size() == kMaxBatchSize;
  if (reply.ok() && (has_backlog || !settlement_queue_.empty())) WriteBatch();
}

void RequestOwner::Poll(TimePoint now) {
  const bool should_renew = channel_.GetRenewalAge(now) >= renewal_interval_;
  if (is_polling_ || (!should_renew && requests_.empty())) return;
  is_polling_ = true;
  const auto call = std::make_shared<wire::OwnerCall>();
  call->set_lease_id(lease_id_);
  call->mutable_handled_notice_ids()->Add(handled_notice_ids_.begin(),
                                          handled_notice_ids_.end());
  call->set_should_renew_lease(should_renew);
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
  const OwnerNotice kind = notice.is_superseded()
                               ? OwnerNotice::kSuperseded
                               : OwnerNotice::kCancelRequested;
  if (request == nullptr || request->last_notice >= kind) return;
  request->last_notice = kind;
  on_notice_(ownership, kind);
}

void RequestOwner::ExpireSettlementCallbacks(TimePoint now) {
  while (!settlement_deadlines_.empty() &&
         settlement_deadlines_.front().first <= now) {
    const auto entry = requests_.find(settlement_deadlines_.front().second);
    settlement_deadlines_.pop_front();
    if (entry == requests_.end() || !entry->second.on_settled) continue;
    std::exchange(entry->second.on_settled, nullptr)(absl::UnavailableError(
        "the ledger did not commit the settlement in time"));
  }
}

}  // namespace moeserve
