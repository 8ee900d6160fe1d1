#include "orchestrator/admission/reservations.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <utility>

namespace moeserve {
namespace {

// Positions by which each stream is assumed to grow, before rounding to pages.
// In that time, enough other streams end to make room for more.
constexpr int kGrowthPositionCount = 64;

}  // namespace

Reservations::Reservations(const KvCache& kv_cache,
                           std::function<void(Sequence&)> preempt)
    : position_capacity_(kv_cache.GetPositionCapacity()),
      preempt_(std::move(preempt)) {}

bool Reservations::TryReserve(const std::shared_ptr<Sequence>& sequence) {
  KvCache::PageTable& page_table = sequence->page_table;
  const int token_count = sequence->tokens.size();
  const int previous_count = page_table.GetReservedPositionCount();
  const int position_count =
      RoundUp(std::min(token_count + kGrowthPositionCount,
                       sequence->request.GetMaxPositionCount()),
              kKvPagePositionCount);
  if (!page_table.TryReserve(position_count) &&
      previous_count - token_count < kGrowthPositionCount / 2) {
    ReclaimPositions(*sequence, position_count - previous_count);
    page_table.TryReserve(position_count);
  }
  if (sequence->is_stopped() ||
      page_table.GetReservedPositionCount() < token_count)
    return false;
  if (previous_count == 0) sequences_.push_back(sequence);
  SetLoad(*sequence,
          {1, static_cast<double>(page_table.GetReservedPositionCount())});
  return true;
}

void Reservations::SetLoad(Sequence& sequence, RowLoad load) {
  RowLoad change = load;
  change -= std::exchange(sequence.reserved_load, load);
  sequence.account->reserved_load += change;
  load_ += change;
  assert(load_.position_count >= 0 &&
         load_.position_count <= position_capacity_);
}

void Reservations::ReclaimPositions(const Sequence& requester,
                                    int position_count) {
  // A waiting request preempts only a tenant that would still hold more.
  const TenantAccount& own_account = *requester.account;
  const double min_usage =
      requester.is_waiting()
          ? (own_account.reserved_load.position_count + position_count) /
                own_account.weight
          : 0;
  while (!requester.is_stopped()) {
    double free_count = position_capacity_;
    double max_usage = min_usage;
    std::weak_ptr<Sequence>* victim = nullptr;
    for (std::weak_ptr<Sequence>& entry : sequences_) {
      const std::shared_ptr<Sequence> sequence = entry.lock();
      if (!sequence) continue;
      const TenantAccount& account = *sequence->account;
      const int reserved_count =
          sequence->page_table.GetReservedPositionCount();
      free_count -= reserved_count;
      const double remaining_usage =
          sequence->is_stopped()
              ? std::numeric_limits<double>::infinity()
              : (account.reserved_load.position_count - reserved_count) /
                    account.weight;
      if (remaining_usage < max_usage) continue;
      max_usage = remaining_usage;
      victim = &entry;
    }
    if (free_count >= position_count || victim == nullptr) return;
    preempt_(*std::exchange(*victim, {}).lock());
  }
}

void Reservations::RemoveDestroyedSequences() {
  std::erase_if(sequences_, [](const auto& entry) { return entry.expired(); });
}

}  // namespace moeserve
