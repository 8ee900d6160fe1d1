#include "orchestrator/admission/reservations.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace moeserve {
namespace {

// Positions by which each stream is assumed to grow, before rounding to pages.
// In that time, enough other streams end to make room for more.
constexpr int kGrowthPositionCount = 64;

int CountNeededPositions(const Sequence& sequence) {
  return RoundUp(std::min<int>(sequence.tokens.size() + kGrowthPositionCount,
                               sequence.request.GetMaxPositionCount()),
                 kKvPagePositionCount);
}

}  // namespace

Reservations::Reservations(const KvCache& kv_cache,
                           std::function<void(Sequence&)> preempt)
    : position_capacity_(kv_cache.GetPositionCapacity()),
      preempt_(std::move(preempt)) {}

Reservations::Result Reservations::TryAdmit(
    const std::shared_ptr<Sequence>& sequence) {
  ExtendStreams();
  const int position_count = CountNeededPositions(*sequence);
  if (!sequence->page_table.TryReserve(position_count)) {
    if (!ReclaimPositions(*sequence, position_count)) return Result::kFull;
    if (!sequence->page_table.TryReserve(position_count))
      return Result::kPending;
  }
  sequences_.push_back(sequence);
  UpdateLoad(*sequence);
  return Result::kReserved;
}

bool Reservations::TryExtend(Sequence& sequence) {
  KvCache::PageTable& page_table = sequence.page_table;
  const int token_count = sequence.tokens.size();
  const int previous_count = page_table.GetReservedPositionCount();
  const int position_count = CountNeededPositions(sequence);
  if (!page_table.TryReserve(position_count)) {
    if (previous_count - token_count < kGrowthPositionCount / 2)
      ReclaimPositions(sequence, position_count - previous_count);
    has_short_stream_ |= !page_table.TryReserve(position_count);
  }
  if (sequence.is_stopped() ||
      page_table.GetReservedPositionCount() < token_count)
    return false;
  UpdateLoad(sequence);
  return true;
}

// Otherwise a replay could take the memory that its preemption has freed for a
// stream, which would then preempt it again.
void Reservations::ExtendStreams() {
  if (!std::exchange(has_short_stream_, false)) return;
  for (const std::weak_ptr<Sequence>& entry : sequences_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (!sequence || sequence->is_stopped()) continue;
    has_short_stream_ |=
        !sequence->page_table.TryReserve(CountNeededPositions(*sequence));
    UpdateLoad(*sequence);
  }
}

bool Reservations::HasExcessBackfill() const {
  double position_count = 0;
  for (const std::weak_ptr<Sequence>& entry : sequences_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (sequence && sequence->is_backfill)
      position_count += sequence->reserved_load.position_count;
  }
  return position_count > kMinShareFraction * position_capacity_;
}

void Reservations::UpdateLoad(Sequence& sequence) {
  SetLoad(
      sequence,
      {1, static_cast<double>(sequence.page_table.GetReservedPositionCount())});
}

void Reservations::SetLoad(Sequence& sequence, RowLoad load) {
  RowLoad change = load;
  change -= std::exchange(sequence.reserved_load, load);
  sequence.account->reserved_load += change;
  load_ += change;
  assert(load_.position_count >= 0 &&
         load_.position_count <= position_capacity_);
}

bool Reservations::ReclaimPositions(const Sequence& requester,
                                    int position_count) {
  // A waiting request preempts only a tenant that would still hold more.
  const TenantAccount& own_account = *requester.account;
  const double min_usage =
      requester.is_waiting()
          ? (own_account.reserved_load.position_count + position_count) /
                own_account.weight
          : 0;
  RemoveDestroyedSequences();
  double free_count = position_capacity_;
  std::vector<std::weak_ptr<Sequence>*> candidates;
  for (std::weak_ptr<Sequence>& entry : sequences_) {
    free_count -= entry.lock()->page_table.GetReservedPositionCount();
    candidates.push_back(&entry);
  }
  std::ranges::reverse(candidates);  // The newest is first among equals.
  std::vector<std::weak_ptr<Sequence>*> victims;
  absl::flat_hash_map<const TenantAccount*, double> reclaimed_counts;
  const auto get_remaining_usage = [&](const std::weak_ptr<Sequence>* entry) {
    const std::shared_ptr<Sequence> sequence = entry->lock();
    if (sequence->is_stopped()) return std::numeric_limits<double>::infinity();
    const TenantAccount& account = *sequence->account;
    return (account.reserved_load.position_count - reclaimed_counts[&account] -
            sequence->page_table.GetReservedPositionCount()) /
           account.weight;
  };
  while (free_count < position_count) {
    if (candidates.empty()) return false;
    std::weak_ptr<Sequence>* entry =
        std::ranges::max(candidates, {}, get_remaining_usage);
    if (get_remaining_usage(entry) < min_usage) return false;
    std::erase(candidates, entry);
    victims.push_back(entry);
    const std::shared_ptr<Sequence> victim = entry->lock();
    free_count += victim->page_table.GetReservedPositionCount();
    reclaimed_counts[victim->account.get()] +=
        victim->reserved_load.position_count;
  }
  for (std::weak_ptr<Sequence>* entry : victims) {
    if (const auto victim = std::exchange(*entry, {}).lock()) preempt_(*victim);
  }
  return true;
}

void Reservations::ReleaseFinishedSequences(TimePoint time) {
  std::erase_if(sequences_, [time](const std::weak_ptr<Sequence>& entry) {
    // A reference besides the owner's may be a segment that uses the pages.
    if (entry.use_count() != 1) return false;
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (sequence->finish_time > time) return false;
    sequence->page_table.ReleaseReservation(Clock::now());
    return true;
  });
}

void Reservations::RemoveDestroyedSequences() {
  std::erase_if(sequences_, [](const auto& entry) { return entry.expired(); });
}

}  // namespace moeserve
