#include "orchestrator/kv/kv_memory_manager.h"

#include <algorithm>
#include <cassert>
#include <tuple>
#include <utility>

#include "absl/container/node_hash_map.h"
#include "base/heap.h"

namespace moeserve {
namespace {

using SequenceState = Sequence::State;

// The holders and waiters whose part of a pass is paid for by one call of
// ServeWaiters(), and by one token.
constexpr size_t kVisitsPerCall = 256;
constexpr size_t kVisitsPerToken = 4;

int CountReservedPositions(const Sequence& sequence) {
  return sequence.page_table.GetReservedPositionCount();
}

RowLoad GetReservedLoad(const Sequence& sequence) {
  return {1, static_cast<double>(CountReservedPositions(sequence))};
}

}  // namespace

absl::Status MakeKvMemoryFullError() {
  return absl::ResourceExhaustedError("KV memory is full");
}

KvMemoryManager::KvMemoryManager(KvCache& kv_cache, double headroom,
                                 std::function<void(Sequence&)> preempt)
    : kv_cache_(kv_cache), headroom_(headroom), preempt_(std::move(preempt)) {}

bool KvMemoryManager::TryReserve(const std::shared_ptr<Sequence>& sequence,
                                 TimePoint now) {
  const bool is_holder = sequence->has_memory();
  if (!sequence->page_table.TryReserve(CountNeededPositions(*sequence)))
    return false;
  if (!is_holder) {
    holders_.push_back(sequence);
    sequence->reservation_time = now;
  }
  if (sequence->state == SequenceState::kAwaitingMemory) {
    sequence->TransitionTo(SequenceState::kQueued);
    waiting_replays_.erase(sequence.get());
  }
  if (!sequence->is_waiting()) SetLoad(*sequence, GetReservedLoad(*sequence));
  return true;
}

bool KvMemoryManager::TryAdmit(const std::shared_ptr<Sequence>& sequence,
                               TimePoint now) {
  if (!sequence->has_memory() &&
      (has_waiters() || !TryReserve(sequence, now))) {
    sequence->TransitionTo(SequenceState::kAwaitingMemory);
    if (sequence->request.is_accepted())
      waiting_replays_.insert(sequence.get());
    AddWaiter(sequence);
    ServeWaiters(now);
    if (!sequence->has_memory()) return false;
  }
  SetLoad(*sequence, GetReservedLoad(*sequence));
  return true;
}

bool KvMemoryManager::TryReserveForTransfer(
    const std::shared_ptr<Sequence>& sequence, TimePoint now) {
  return !has_waiters() && kv_cache_.GetReservedFraction() <= 1 - headroom_ &&
         TryReserve(sequence, now);
}

void KvMemoryManager::RecordToken(const std::shared_ptr<Sequence>& sequence) {
  visit_credit_ += kVisitsPerToken;
  if (sequence->state == SequenceState::kPrefilling)
    computed_prefixes_.Add(sequence);
}

void KvMemoryManager::AddWaiter(const std::shared_ptr<Sequence>& sequence) {
  if (waiting_sequences_.insert(sequence.get()).second)
    waiters_.push_back({sequence});
}

void KvMemoryManager::RemoveServedWaiters() {
  std::erase_if(waiters_, [this](const Waiter& waiter) {
    const Sequence& sequence = *waiter.sequence;
    if (!sequence.is_stopped() && CountMissingPositions(sequence) > 0)
      return false;
    waiting_sequences_.erase(&sequence);
    return true;
  });
}

bool KvMemoryManager::ExtendOrPreempt(const std::shared_ptr<Sequence>& sequence,
                                      TimePoint now) {
  if (TryReserve(sequence, now)) return true;
  SetLoad(*sequence, GetReservedLoad(*sequence));
  AddWaiter(sequence);
  const auto has_room = [&] {
    return !sequence->is_released() &&
           CountReservedPositions(*sequence) >= std::ssize(sequence->tokens);
  };
  if (!has_room()) ServeWaiters(now);
  if (has_room()) return true;
  preempt_(*sequence);
  return false;
}

// Claims come first, and then streams. Otherwise a replay could take the memory
// that its own preemption has freed. Within a tenant, replays precede new
// requests.
void KvMemoryManager::SortWaiters(const KvAssignment& assignment) {
  std::ranges::stable_sort(waiters_, {}, [](const Waiter& waiter) {
    return std::pair(!waiter.sequence->request.is_accepted(),
                     waiter.sequence->arrival_time);
  });
  absl::node_hash_map<const TenantAccount*, double> earlier_counts;
  for (Waiter& waiter : waiters_) {
    const TenantAccount& account = *waiter.sequence->account;
    double& earlier_count = earlier_counts[&account];
    waiter.start_tag =
        (assignment.CountTenantPositions(account) + earlier_count) /
        account.weight;
    earlier_count += CountMissingPositions(*waiter.sequence);
  }
  std::ranges::stable_sort(waiters_, {}, [](const Waiter& waiter) {
    return std::tuple(!waiter.has_claim, waiter.sequence->is_waiting(),
                      waiter.start_tag);
  });
}

void KvMemoryManager::ServeWaiters(TimePoint now) {
  if (waiters_.empty()) return;
  visit_credit_ += kVisitsPerCall;
  if (visit_credit_ < holders_.size() + waiters_.size()) return;
  visit_credit_ = 0;
  visit_count_ += std::ssize(waiters_);
  RemoveServedWaiters();
  if (waiters_.empty()) return;
  RemoveFormerHolders();
  KvAssignment assignment(holders_, kv_cache_.GetPositionCapacity(), now);
  SortWaiters(assignment);
  absl::flat_hash_set<const TenantAccount*> blocked_accounts;
  for (Waiter& waiter : waiters_) {
    const Sequence& sequence = *waiter.sequence;
    waiter.has_claim = false;
    if (sequence.is_stopped() ||
        blocked_accounts.contains(sequence.account.get())) {
      continue;
    }
    KvAssignment::SequenceList victims;
    if (!assignment.TryAssign(sequence, victims)) {
      if (sequence.is_waiting())
        blocked_accounts.insert(sequence.account.get());
      continue;
    }
    for (const std::shared_ptr<Sequence>& victim : victims) Reclaim(victim);
    waiter.has_claim =
        !sequence.is_stopped() && !TryReserve(waiter.sequence, now);
  }
  visit_count_ += assignment.visit_count();
  RemoveServedWaiters();
  RemoveFormerHolders();  // A victim that is not yet admitted may reserve
                          // again.
}

// A sequence that is finished or not yet admitted loses only its pages.
void KvMemoryManager::Reclaim(const std::shared_ptr<Sequence>& victim) {
  if (!victim->is_waiting() && victim->state != SequenceState::kFinished)
    return preempt_(*victim);
  victim->page_table.Release();
  computed_prefixes_.Remove(*victim);
}

void KvMemoryManager::RecordStop(Sequence& sequence) {
  SetLoad(sequence, {});
  waiting_replays_.erase(&sequence);
  if (!sequence.is_released()) return;
  sequence.page_table.Release();
  computed_prefixes_.Remove(sequence);
}

void KvMemoryManager::SetLoad(Sequence& sequence, RowLoad load) {
  RowLoad change = load;
  change -= std::exchange(sequence.reserved_load, load);
  sequence.account->reserved_load += change;
  load_ += change;
  assert(load_.position_count >= 0 &&
         load_.position_count <= kv_cache_.GetPositionCapacity());
}

int64_t KvMemoryManager::CountFreePositions(
    int64_t queued_position_count) const {
  const int64_t free_count =
      GetMaxPositionCount() - load_.position_count - queued_position_count;
  return waiting_replays_.empty() ? free_count
                                  : std::min<int64_t>(0, free_count);
}

void KvMemoryManager::RemoveFormerHolders() {
  std::erase_if(holders_, [](const std::weak_ptr<Sequence>& entry) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    return !sequence || !sequence->has_memory();
  });
}

void KvMemoryManager::ReleaseUnusedMemory(TimePoint now, bool is_idle) {
  computed_prefixes_.RemoveUnreferenced();
  for (const std::weak_ptr<Sequence>& entry : holders_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (sequence && sequence->finish_time <= now - kUnbilledPageLifetime) {
      sequence->page_table.Release();
      computed_prefixes_.Remove(*sequence);
    }
  }
  RemoveFormerHolders();
  visit_credit_ = holders_.size() + waiters_.size();
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - PrefixCache::kPageLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

}  // namespace moeserve
