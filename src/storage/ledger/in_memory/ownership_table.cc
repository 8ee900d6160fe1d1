#include "storage/ledger/in_memory/ownership_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace moeserve::in_memory {
namespace {

constexpr Duration kCheckpointInterval = std::chrono::milliseconds(800);
constexpr Duration kMaxIncompleteSettlementTimeout = std::chrono::seconds(10);

}  // namespace

void OwnershipTable::AddOwnership(const Ownership& ownership) {
  entries_.push_back({{ownership}});
}

OwnershipTable::Entry* OwnershipTable::FindUnsettled(
    const Ownership& ownership) {
  for (Entry& entry : entries_) {
    if (entry.progress.ownership.epoch == ownership.epoch &&
        entry.progress.ownership.request_id == ownership.request_id &&
        !entry.progress.settlement) {
      return &entry;
    }
  }
  return nullptr;
}

OwnershipTable::Entry* OwnershipTable::RecordTokens(
    const Ownership& ownership, std::span<const TokenId> tokens) {
  Entry* entry = FindUnsettled(ownership);
  if (entry == nullptr) {
    spdlog::error("a write names the settled or unknown epoch {} of {}",
                  ownership.epoch, ownership.request_id);
  } else if (std::ssize(tokens) > entry->progress.token_count) {
    entry->progress.tokens.assign(tokens.begin(), tokens.end());
    entry->progress.token_count = tokens.size();
  }
  return entry;
}

void OwnershipTable::Checkpoint(const Ownership& ownership,
                                std::span<const TokenId> tokens,
                                std::function<void()> on_commit) {
  Entry* entry = RecordTokens(ownership, tokens);
  if (entry == nullptr) return;
  if (on_commit)
    entry->commit_callbacks.emplace_back(tokens.size(), std::move(on_commit));
  if (entry->write_time == TimePoint() && !has_write_failed_)
    WriteDueProgress();
}

void OwnershipTable::Settle(const Ownership& ownership,
                            std::span<const TokenId> tokens,
                            Settlement settlement,
                            LedgerCallback<Outcome> callback) {
  Entry* entry = RecordTokens(ownership, tokens);
  if (entry == nullptr) return;
  entry->settlement_deadline =
      Clock::now() + (settlement.status == RequestStatus::kCompleted
                          ? options_.settlement_timeout
                          : std::min(options_.settlement_timeout,
                                     kMaxIncompleteSettlementTimeout));
  entry->progress.settlement = std::move(settlement);
  entry->on_settled = std::move(callback);
  entry->write_time = TimePoint();
  if (!has_write_failed_) WriteDueProgress();
}

bool OwnershipTable::HandleNotice(const Notice& notice) {
  Entry* entry = FindUnsettled(notice.ownership);
  if (entry == nullptr) return false;
  if (entry->last_notice < notice.kind) {
    entry->last_notice = notice.kind;
    on_notice_(notice.ownership, notice.kind);
  }
  return true;
}

void OwnershipTable::Tick() {
  WriteDueProgress();
  for (Entry& entry : entries_) {
    if (!entry.on_settled || Clock::now() < entry.settlement_deadline) continue;
    std::exchange(entry.on_settled, nullptr)(absl::UnavailableError(
        "the ledger did not commit the settlement in time"));
  }
}

void OwnershipTable::WriteDueProgress() {
  if (is_writing_) return;
  std::vector<std::list<Entry>::iterator> entries;
  std::vector<Progress> batch;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (!entry->NeedsWrite() || Clock::now() < entry->write_time) continue;
    entry->write_time = Clock::now() + kCheckpointInterval;
    entries.push_back(entry);
    batch.push_back(entry->progress);
  }
  if (batch.empty()) return;
  is_writing_ = true;
  using Outcomes = std::vector<std::optional<Outcome>>;
  client_.Call<Outcomes>(
      Channel::kProgress,
      [&store = store_, batch] {
        Outcomes outcomes;
        for (const Progress& progress : batch)
          outcomes.push_back(store.RecordProgress(progress));
        return outcomes;
      },
      [this, entries, batch](const absl::StatusOr<Outcomes>& outcomes) {
        has_write_failed_ = !outcomes.ok();
        for (size_t index = 0; index < entries.size(); ++index) {
          if (outcomes.ok()) {
            ConfirmProgress(entries[index], batch[index], (*outcomes)[index]);
          } else {
            entries[index]->write_time = TimePoint();
          }
        }
        is_writing_ = false;
        if (outcomes.ok()) WriteDueProgress();
      });
}

void OwnershipTable::ConfirmProgress(std::list<Entry>::iterator entry,
                                     const Progress& progress,
                                     const std::optional<Outcome>& outcome) {
  entry->committed_count = progress.token_count;
  std::vector<std::function<void()>> due_callbacks;
  std::erase_if(entry->commit_callbacks, [&](const auto& callback) {
    if (callback.first > progress.token_count) return false;
    due_callbacks.push_back(callback.second);
    return true;
  });
  LedgerCallback<Outcome> on_settled;
  if (progress.settlement) {
    on_settled = std::move(entry->on_settled);
    entries_.erase(entry);
  }
  for (const auto& callback : due_callbacks) callback();
  if (!on_settled) return;
  outcome ? on_settled(*outcome)
          : on_settled(absl::AbortedError(
                "the request was resumed or cancelled elsewhere"));
}

std::vector<Progress> OwnershipTable::ListUncommittedProgress() const {
  std::vector<Progress> records;
  for (const Entry& entry : entries_) {
    records.push_back(entry.progress);
    records.back().tokens.clear();
  }
  return records;
}

bool OwnershipTable::HasPendingWrites() const {
  return std::ranges::any_of(entries_, &Entry::NeedsWrite);
}

}  // namespace moeserve::in_memory
