#include "orchestrator/kv/kv_memory_manager.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/container/node_hash_map.h"
#include "base/heap.h"

namespace moeserve {
namespace {

using SequenceState = Sequence::State;

// Positions by which each stream is assumed to grow, before rounding to pages.
// In that time, enough other streams end to make room for more.
constexpr int kGrowthPositionCount = 64;

int CountReservedPositions(const Sequence& sequence) {
  return sequence.page_table.GetReservedPositionCount();
}

int CountNeededPositions(const Sequence& sequence) {
  return RoundUp(std::min<int>(sequence.tokens.size() + kGrowthPositionCount,
                               sequence.request.GetMaxPositionCount()),
                 kKvPagePositionCount);
}

int CountMissingPositions(const Sequence& sequence) {
  return CountNeededPositions(sequence) - CountReservedPositions(sequence);
}

RowLoad GetReservedLoad(const Sequence& sequence) {
  return {1, static_cast<double>(CountReservedPositions(sequence))};
}

}  // namespace

absl::Status MakeKvMemoryFullError() {
  return absl::ResourceExhaustedError("KV memory is full");
}

// Who holds the memory during one pass over the queue. It chooses the victims.
class KvMemoryManager::Snapshot {
 public:
  using SequenceList = std::vector<std::shared_ptr<Sequence>>;

  Snapshot(const std::vector<std::weak_ptr<Sequence>>& holders,
           int64_t position_capacity)
      : free_count_(position_capacity) {
    for (const std::weak_ptr<Sequence>& entry : holders) {
      std::shared_ptr<Sequence> sequence = entry.lock();
      double& tenant_count = tenant_counts_[sequence->account.get()];
      const int position_count = CountReservedPositions(*sequence);
      free_count_ -= position_count;
      if (!sequence->is_stopped()) tenant_count += position_count;
      holders_.push_back({std::move(sequence), &tenant_count, position_count});
    }
  }

  double CountTenantPositions(const TenantAccount& account) const {
    const auto entry = tenant_counts_.find(&account);
    return entry == tenant_counts_.end() ? 0 : entry->second;
  }

  // Assigns `waiter` its missing positions, and lists the `victims` whose
  // memory that takes. If no victims suffice, it takes none, keeps the free
  // positions from later waiters, and returns false.
  bool TryAssign(const Sequence& waiter, TimePoint now, SequenceList& victims) {
    const int missing_count = CountMissingPositions(waiter);
    double& own_count = tenant_counts_[waiter.account.get()];
    std::vector<Holder*> selected;
    while (free_count_ < missing_count) {
      Holder* holder = SelectVictim(waiter, own_count, now);
      if (holder == nullptr) {
        for (Holder* spared : selected) SetReclaimed(*spared, false);
        free_count_ = 0;
        return false;
      }
      SetReclaimed(*holder, true);
      selected.push_back(holder);
    }
    for (const Holder* holder : selected) victims.push_back(holder->sequence);
    free_count_ -= missing_count;
    own_count += missing_count;
    return true;
  }

 private:
  struct Holder {
    std::shared_ptr<Sequence> sequence;
    double* tenant_count;  // Without stopped sequences and victims.
    int position_count;
    bool is_reclaimed = false;
  };

  void SetReclaimed(Holder& holder, bool is_reclaimed) {
    holder.is_reclaimed = is_reclaimed;
    const int change =
        is_reclaimed ? holder.position_count : -holder.position_count;
    free_count_ += change;
    if (!holder.sequence->is_stopped()) *holder.tenant_count -= change;
  }

  // Returns the permitted victim whose tenant would still hold the most for its
  // weight, and among equals the newest. Stopped sequences come first.
  Holder* SelectVictim(const Sequence& waiter, double own_count,
                       TimePoint now) {
    const double weight = waiter.account->weight;
    const bool is_stream = !waiter.is_waiting();
    // Until a stream has used half of its growth, others may end in time.
    const bool is_stream_short =
        is_stream &&
        CountReservedPositions(waiter) - std::ssize(waiter.tokens) <
            kGrowthPositionCount / 2;
    const bool is_overdue = !is_stream && waiter.request.is_accepted() &&
                            now >= waiter.arrival_time + kTimeSlice;
    const double min_usage =
        is_stream_short ? 0
        : is_stream     ? std::numeric_limits<double>::infinity()
                        : (own_count + CountMissingPositions(waiter)) / weight;
    Holder* victim = nullptr;
    double max_usage = 0;
    for (Holder& holder : holders_) {
      const Sequence& sequence = *holder.sequence;
      // A replay gets at least one token from each admission.
      if (holder.is_reclaimed ||
          (sequence.request.is_accepted() &&
           sequence.state == SequenceState::kPrefilling)) {
        continue;
      }
      const double usage =
          sequence.is_stopped()
              ? std::numeric_limits<double>::infinity()
              : (*holder.tenant_count - holder.position_count) /
                    sequence.account->weight;
      // A tenant with memory takes turns among its own streams.
      const bool has_used_time_slice =
          is_overdue && now >= sequence.reservation_time + kTimeSlice &&
          (sequence.account == waiter.account || own_count == 0);
      if ((usage >= min_usage || has_used_time_slice) && usage >= max_usage) {
        victim = &holder;
        max_usage = usage;
      }
    }
    return victim;
  }

  std::vector<Holder> holders_;
  absl::node_hash_map<const TenantAccount*, double> tenant_counts_;
  int64_t free_count_;  // Includes the pinned pages of released sequences.
};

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
  if (sequence->state == SequenceState::kAwaitingMemory)
    sequence->TransitionTo(SequenceState::kQueued);
  if (!sequence->is_waiting()) SetLoad(*sequence, GetReservedLoad(*sequence));
  return true;
}

bool KvMemoryManager::TryAdmit(const std::shared_ptr<Sequence>& sequence,
                               TimePoint now) {
  if (!sequence->has_memory() &&
      (has_waiters() || !TryReserve(sequence, now))) {
    sequence->TransitionTo(SequenceState::kAwaitingMemory);
    waiters_.push_back({sequence});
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

PrefixCache::Match KvMemoryManager::FindComputedPrefix(
    TenantId tenant, std::span<const TokenId> tokens) const {
  PrefixCache::Match match;
  for (const std::weak_ptr<Sequence>& entry : holders_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (!sequence || sequence->request.tenant != tenant ||
        sequence->state < SequenceState::kDecoding || !sequence->has_memory()) {
      continue;
    }
    const int token_count =
        std::ranges::mismatch(tokens, sequence->GetReusableTokens()).in1 -
        tokens.begin();
    if (token_count <= match.token_count) continue;
    const auto pages = sequence->page_table.pages().first(
        DivideRoundingUp(token_count, kKvPagePositionCount));
    match = {token_count, {pages.begin(), pages.end()}};
  }
  return match;
}

bool KvMemoryManager::ExtendOrPreempt(const std::shared_ptr<Sequence>& sequence,
                                      TimePoint now) {
  if (TryReserve(sequence, now)) return true;
  SetLoad(*sequence, GetReservedLoad(*sequence));
  if (std::ranges::count(waiters_, sequence, &Waiter::sequence) == 0)
    waiters_.push_back({sequence});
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
void KvMemoryManager::SortWaiters(const Snapshot& snapshot) {
  std::ranges::stable_sort(waiters_, {}, [](const Waiter& waiter) {
    return std::pair(!waiter.sequence->request.is_accepted(),
                     waiter.sequence->arrival_time);
  });
  absl::node_hash_map<const TenantAccount*, double> earlier_counts;
  for (Waiter& waiter : waiters_) {
    const TenantAccount& account = *waiter.sequence->account;
    double& earlier_count = earlier_counts[&account];
    waiter.start_tag =
        (snapshot.CountTenantPositions(account) + earlier_count) /
        account.weight;
    earlier_count += CountMissingPositions(*waiter.sequence);
  }
  std::ranges::stable_sort(waiters_, {}, [](const Waiter& waiter) {
    return std::tuple(!waiter.has_claim, waiter.sequence->is_waiting(),
                      waiter.start_tag);
  });
}

void KvMemoryManager::ServeWaiters(TimePoint now) {
  const auto is_done = [](const Waiter& waiter) {
    return waiter.sequence->is_stopped() ||
           CountMissingPositions(*waiter.sequence) <= 0;
  };
  std::erase_if(waiters_, is_done);
  if (waiters_.empty()) return;
  RemoveFormerHolders();
  Snapshot snapshot(holders_, kv_cache_.GetPositionCapacity());
  SortWaiters(snapshot);
  absl::flat_hash_set<const TenantAccount*> blocked_accounts;
  for (Waiter& waiter : waiters_) {
    const Sequence& sequence = *waiter.sequence;
    waiter.has_claim = false;
    if (sequence.is_stopped() ||
        blocked_accounts.contains(sequence.account.get())) {
      continue;
    }
    Snapshot::SequenceList victims;
    if (!snapshot.TryAssign(sequence, now, victims)) {
      if (sequence.is_waiting())
        blocked_accounts.insert(sequence.account.get());
      continue;
    }
    for (const std::shared_ptr<Sequence>& victim : victims) Reclaim(victim);
    waiter.has_claim =
        !sequence.is_stopped() && !TryReserve(waiter.sequence, now);
  }
  std::erase_if(waiters_, is_done);
}

// A sequence that is finished or not yet admitted loses only its pages.
void KvMemoryManager::Reclaim(const std::shared_ptr<Sequence>& victim) {
  if (!victim->is_waiting() && victim->state != SequenceState::kFinished)
    return preempt_(*victim);
  victim->page_table.Release();
  std::erase_if(holders_, [&](const std::weak_ptr<Sequence>& entry) {
    return entry.lock() == victim;
  });
}

void KvMemoryManager::RecordStop(Sequence& sequence) {
  SetLoad(sequence, {});
  if (sequence.is_released()) sequence.page_table.Release();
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
  const bool has_waiting_replay =
      std::ranges::any_of(waiters_, [](const Waiter& waiter) {
        return waiter.sequence->is_waiting() &&
               waiter.sequence->request.is_accepted();
      });
  const int64_t free_count =
      GetMaxPositionCount() - load_.position_count - queued_position_count;
  return has_waiting_replay ? std::min<int64_t>(0, free_count) : free_count;
}

void KvMemoryManager::RemoveFormerHolders() {
  std::erase_if(holders_, [](const std::weak_ptr<Sequence>& entry) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    return !sequence || !sequence->has_memory();
  });
}

void KvMemoryManager::ReleaseUnusedMemory(TimePoint now, bool is_idle) {
  for (const std::weak_ptr<Sequence>& entry : holders_) {
    const std::shared_ptr<Sequence> sequence = entry.lock();
    if (sequence && sequence->finish_time <= now - kUnbilledPageLifetime)
      sequence->page_table.Release();
  }
  RemoveFormerHolders();
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - PrefixCache::kPageLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

}  // namespace moeserve
