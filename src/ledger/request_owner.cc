#include "ledger/request_owner.h"

#include <algorithm>
#include <memory>

#include "ledger/schema.h"

namespace moeserve {
namespace {

// Bounds the time that a settlement waits behind checkpoints.
constexpr size_t kMaxBatchSize = 1024;
constexpr Duration kMaxRenewalInterval = std::chrono::seconds(1);
// A renewal that is this late marks the ledger as unavailable.
constexpr Duration kMaxRenewalDelay = std::chrono::seconds(2);

// Returns true if `delivered` has tokens that `item` lacked.
bool AppendNewTokens(std::span<const TokenId> delivered, ProgressItem& item) {
  const size_t known_count = item.start_position + item.tokens.size();
  if (delivered.size() <= known_count) return false;
  item.tokens.insert(item.tokens.end(), delivered.begin() + known_count,
                     delivered.end());
  return true;
}

absl::Status MakeSupersededError() {
  return absl::AbortedError("the request was resumed or cancelled elsewhere");
}

}  // namespace

RequestOwner::RequestOwner(boost::asio::io_context& event_loop,
                           const LedgerOptions& options, LeaseId lease_id,
                           NoticeCallback on_notice)
    : lease_id_(lease_id),
      renewal_interval_(
          std::min(kMaxRenewalInterval, options.lease_duration / 4)),
      settlement_timeout_(options.settlement_timeout),
      on_notice_(std::move(on_notice)),
      worker_(event_loop,
              GetWorkerOptions(options.url, "progress", options.timeout)) {}

void RequestOwner::BeginClaim(const std::string& request_id) {
  ++open_claim_counts_[request_id];
}

void RequestOwner::EndClaim(const std::string& request_id, const Claim* claim) {
  if (--open_claim_counts_[request_id] == 0) {
    open_claim_counts_.erase(request_id);
  }
  if (claim == nullptr || !claim->ownership.has_value()) return;
  requests_[GetKey(*claim->ownership)].unconfirmed = {
      .ownership = *claim->ownership,
      .start_position = static_cast<int>(claim->record.tokens.size())};
}

RequestOwner::OwnedRequest* RequestOwner::FindUnsettled(
    const Ownership& ownership) {
  const auto entry = requests_.find(GetKey(ownership));
  if (entry == requests_.end()) return nullptr;
  return entry->second.unconfirmed.settlement ? nullptr : &entry->second;
}

void RequestOwner::Checkpoint(const Ownership& ownership,
                              std::span<const TokenId> tokens) {
  OwnedRequest* request = FindUnsettled(ownership);
  if (request != nullptr && AppendNewTokens(tokens, request->unconfirmed)) {
    Enqueue(*request);
  }
}

void RequestOwner::Settle(const Ownership& ownership,
                          std::span<const TokenId> tokens,
                          Settlement settlement,
                          Ledger::Callback<RequestRecord> callback) {
  OwnedRequest* request = FindUnsettled(ownership);
  if (request == nullptr) {
    if (callback)
      worker_.Post(std::bind_front(callback, MakeSupersededError()));
    return;
  }
  AppendNewTokens(tokens, request->unconfirmed);
  request->unconfirmed.settlement = std::move(settlement);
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
  return !has_write_failed_ && renewal_time_.has_value() &&
         now - *renewal_time_ < renewal_interval_ + kMaxRenewalDelay;
}

void RequestOwner::Enqueue(OwnedRequest& request) {
  if (request.unconfirmed.settlement.has_value()) {
    settlement_queue_.push_back(GetKey(request.unconfirmed.ownership));
  } else if (!std::exchange(request.is_checkpoint_queued, true)) {
    checkpoint_queue_.push_back(GetKey(request.unconfirmed.ownership));
  }
}

std::vector<ProgressItem> RequestOwner::TakeBatch() {
  std::vector<ProgressItem> items;
  for (; !settlement_queue_.empty() && items.size() < kMaxBatchSize;
       settlement_queue_.pop_front()) {
    items.push_back(requests_.at(settlement_queue_.front()).unconfirmed);
  }
  for (; !checkpoint_queue_.empty() && items.size() < kMaxBatchSize;
       checkpoint_queue_.pop_front()) {
    const auto& [request_id, epoch] = checkpoint_queue_.front();
    if (OwnedRequest* request = FindUnsettled({request_id, epoch})) {
      request->is_checkpoint_queued = false;
      items.push_back(request->unconfirmed);
    }
  }
  return items;
}

void RequestOwner::WriteBatch() {
  if (is_writing_) return;
  const auto items = std::make_shared<std::vector<ProgressItem>>(TakeBatch());
  if (items->empty()) return;
  is_writing_ = true;
  worker_.Submit<BatchResult::value_type>(
      [items](auto& connection) { return RecordProgress(connection, *items); },
      [this, items](BatchResult result) {
        FinishBatch(*items, std::move(result));
      });
}

void RequestOwner::FinishBatch(const std::vector<ProgressItem>& items,
                               BatchResult result) {
  has_write_failed_ = !result.ok();
  for (size_t index = 0; index < items.size(); ++index) {
    const ProgressItem& item = items[index];
    const auto entry = requests_.find(GetKey(item.ownership));
    ProgressItem& unconfirmed = entry->second.unconfirmed;
    if (!result.ok()) {
      // A settlement that followed this checkpoint is already queued.
      if (item.settlement || !unconfirmed.settlement) Enqueue(entry->second);
    } else if (!item.settlement.has_value()) {
      unconfirmed.start_position += item.tokens.size();
      unconfirmed.tokens.erase(unconfirmed.tokens.begin(),
                               unconfirmed.tokens.begin() + item.tokens.size());
    } else if (const auto callback =
                   std::move(requests_.extract(entry).mapped().on_settled)) {
      std::optional<Claim>& claim = (*result)[index];
      claim ? callback(std::move(claim->record))
            : callback(MakeSupersededError());
    }
  }
  is_writing_ = false;
  // Other checkpoints, and retries, wait for the next tick.
  const bool has_backlog = items.size() == kMaxBatchSize;
  if (result.ok() && (has_backlog || !settlement_queue_.empty())) WriteBatch();
}

void RequestOwner::Poll(TimePoint now) {
  const bool should_renew =
      !renewal_time_.has_value() || now - *renewal_time_ >= renewal_interval_;
  if (is_polling_ || (!should_renew && requests_.empty())) return;
  is_polling_ = true;
  worker_.Submit<std::vector<Notice>>(
      [lease_id = lease_id_, handled_ids = handled_notice_ids_,
       should_renew](auto& connection) {
        return PollNotices(connection, lease_id, handled_ids, should_renew);
      },
      [this, now,
       should_renew](const absl::StatusOr<std::vector<Notice>>& notices) {
        is_polling_ = false;
        if (!notices.ok()) {
          renewal_time_.reset();
          return;
        }
        if (should_renew) RecordRenewal(now);
        handled_notice_ids_.clear();
        for (const Notice& notice : *notices) HandleNotice(notice);
      });
}

void RequestOwner::HandleNotice(const Notice& notice) {
  OwnedRequest* request = FindUnsettled(notice.ownership);
  if (request == nullptr &&
      open_claim_counts_.contains(notice.ownership.request_id)) {
    return;  // The next poll returns it again.
  }
  handled_notice_ids_.push_back(notice.id);
  if (request == nullptr || request->last_notice >= notice.kind) return;
  request->last_notice = notice.kind;
  on_notice_(notice.ownership, notice.kind);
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
