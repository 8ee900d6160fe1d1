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
// Tokens that a replay generates before it can be preempted again, if it was
// starving or a preemption has recently discarded a replay of its tenant.
constexpr int kTimeSliceTokenCount = 16;

int CountNeededPositions(const Sequence& sequence) {
  return RoundUp(std::min<int>(sequence.tokens.size() + kGrowthPositionCount,
                               sequence.request.GetMaxPositionCount()),
                 kKvPagePositionCount);
}

bool CanPreempt(const Sequence& requester, const Sequence& victim) {
  if (victim.is_stopped() || &victim == &requester) return true;
  if (victim.tokens.size() < victim.min_preemption_token_count) return false;
  return !requester.is_starving || victim.state == Sequence::State::kDecoding;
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
  if (std::exchange(sequence->is_starving, false) ||
      (sequence->request.is_recovery &&
       Clock::now() < sequence->account->replay_backoff_end_time)) {
    sequence->min_preemption_token_count =
        sequence->tokens.size() + kTimeSliceTokenCount;
  }
  sequences_.push_back(sequence);
  UpdateLoad(*sequence);
  return Result::kReserved;
}

bool Reservations::IsGroupRunning(uint64_t group_id) const {
  const auto is_running = [group_id](const std::weak_ptr<Sequence>& entry) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    return sequence && !sequence->is_stopped() &&
           sequence->request.group_id == group_id;
  };
  return group_id != 0 && std::ranges::any_of(sequences_, is_running);
}

bool Reservations::TryPreemptForReplay(Sequence& replay) {
  replay.is_starving = true;
  if (ReclaimPositions(replay, CountNeededPositions(replay))) return true;
  replay.is_starving = false;
  return false;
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
      requester.is_waiting() && !requester.is_starving
          ? (own_account.reserved_load.position_count + position_count) /
                own_account.weight
          : 0;
  RemoveDestroyedSequences();
  double free_count = position_capacity_;
  std::vector<std::weak_ptr<Sequence>*> candidates;
  for (std::weak_ptr<Sequence>& entry : sequences_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    free_count -= sequence->page_table.GetReservedPositionCount();
    if (CanPreempt(requester, *sequence)) candidates.push_back(&entry);
  }
  std::ranges::reverse(candidates);  // The newest is first among equals.
  std::vector<std::weak_ptr<Sequence>*> victims;
  absl::flat_hash_map<const TenantAccount*, double> reclaimed_counts;
  const auto get_usage = [&](const TenantAccount& account) {
    return (account.reserved_load.position_count - reclaimed_counts[&account]) /
           account.weight;
  };
  const auto get_remaining_usage = [&](const std::weak_ptr<Sequence>* entry) {
    const std::shared_ptr<Sequence> sequence = entry->lock();
    if (sequence->is_stopped()) return std::numeric_limits<double>::infinity();
    const TenantAccount& account = *sequence->account;
    // A starving replay's tenant gives up its own streams before a smaller
    // tenant loses one. The result is below `min_usage`.
    if (requester.is_starving && get_usage(account) < get_usage(own_account))
      return -1.0;
    const double remaining_usage =
        (account.reserved_load.position_count - reclaimed_counts[&account] -
         sequence->page_table.GetReservedPositionCount()) /
        account.weight;
    // After its time slice, even the only stream of a large tenant yields to a
    // replay whose tenant would hold at most half as much.
    const bool should_yield = requester.is_waiting() &&
                              requester.request.is_recovery &&
                              sequence->min_preemption_token_count > 0 &&
                              account.reserved_load.position_count >
                                  kMinShareFraction * position_capacity_;
    return should_yield ? std::max(remaining_usage, get_usage(account) / 2)
                        : remaining_usage;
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
