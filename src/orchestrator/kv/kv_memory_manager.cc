#include "orchestrator/kv/kv_memory_manager.h"

#include <utility>

#include "base/heap.h"

namespace moeserve {
namespace {

// A cached page expires this long after its last use.
constexpr Duration kPrefixLifetime = std::chrono::minutes(5);
// A finished sequence that still awaits its bill after this long loses its
// reservation.
constexpr Duration kFinishedReservationLifetime = std::chrono::seconds(1);
// After a replay is preempted in its prefill, those of its tenant may not use
// the headroom for this long: half of the default recovery timeout.
constexpr Duration kReplayBackoffTime = std::chrono::seconds(10);

}  // namespace

absl::Status MakeKvMemoryFullError() {
  return absl::ResourceExhaustedError("KV memory is full");
}

KvMemoryManager::KvMemoryManager(KvCache& kv_cache, const FairQueue& fair_queue,
                                 double headroom,
                                 std::function<void(Sequence&)> preempt)
    : kv_cache_(kv_cache),
      fair_queue_(fair_queue),
      headroom_(headroom),
      preempt_(std::move(preempt)),
      reservations_(kv_cache,
                    std::bind_front(&KvMemoryManager::Preempt, this)) {}

bool KvMemoryManager::IsBlocked(const Sequence& sequence) const {
  const TenantAccount& account = *sequence.account;
  const bool is_blocked_by_own_tenant =
      sequence.request.is_recovery
          ? sequence.tokens.size() > account.max_replay_token_count
          : account.is_waiting_for_memory;
  return is_blocked_by_own_tenant || is_backfill_blocked_ || GetPreemptor();
}

// A replay of the largest tenant is the next to be preempted. In the headroom,
// that can happen again and again before its prefill ends.
bool KvMemoryManager::ShouldAwaitHeadroom(const Sequence& sequence,
                                          TimePoint now) const {
  const auto get_usage = [](const TenantAccount& account) {
    return account.reserved_load.position_count / account.weight;
  };
  const auto is_larger = [&](const TenantAccount& account) {
    return get_usage(account) > get_usage(*sequence.account);
  };
  return sequence.request.is_recovery &&
         now < sequence.account->replay_backoff_end_time &&
         IsAboveMinShare(*sequence.account) &&
         load().position_count + sequence.tokens.size() >
             GetMaxPositionCount() &&
         fair_queue_.ListAccounts(is_larger).empty();
}

bool KvMemoryManager::IsAboveMinShare(const TenantAccount& account) const {
  return account.reserved_load.position_count >
         kMinShareFraction * kv_cache_.GetPositionCapacity();
}

bool KvMemoryManager::TryAdmit(const std::shared_ptr<Sequence>& sequence,
                               TimePoint now) {
  const Reservations::Result result = ShouldAwaitHeadroom(*sequence, now)
                                          ? Reservations::Result::kFull
                                          : reservations_.TryAdmit(sequence);
  preemptor_ = result == Reservations::Result::kPending ? sequence : nullptr;
  if (result != Reservations::Result::kReserved) return false;
  sequence->is_backfill = !waiting_accounts_.empty();
  return true;
}

void KvMemoryManager::RecordFailedAdmission(const Sequence& sequence) {
  MarkWaiting(sequence.account);
  // Halving bounds the attempts for a tenant with many replays.
  sequence.account->max_replay_token_count = sequence.tokens.size() / 2;
  // Other tenants may use the free memory, but not starve a small tenant.
  is_backfill_blocked_ |=
      !IsAboveMinShare(*sequence.account) && reservations_.HasExcessBackfill();
}

void KvMemoryManager::MarkWaiting(
    const std::shared_ptr<TenantAccount>& account) {
  if (!std::exchange(account->is_waiting_for_memory, true))
    waiting_accounts_.push_back(account);
}

void KvMemoryManager::ClearWaits() {
  for (const auto& account : std::exchange(waiting_accounts_, {})) {
    account->is_waiting_for_memory = false;
    account->max_replay_token_count = SIZE_MAX;
  }
  is_backfill_blocked_ = false;
}

std::shared_ptr<Sequence> KvMemoryManager::GetPreemptor() const {
  const std::shared_ptr<Sequence> sequence = preemptor_.lock();
  return sequence && sequence->is_waiting() ? sequence : nullptr;
}

bool KvMemoryManager::ExtendOrPreempt(Sequence& sequence) {
  if (reservations_.TryExtend(sequence)) return true;
  Preempt(sequence);
  return false;
}

void KvMemoryManager::Preempt(Sequence& sequence) {
  if (sequence.request.is_recovery &&
      sequence.state == Sequence::State::kPrefilling) {
    sequence.account->replay_backoff_end_time =
        Clock::now() + kReplayBackoffTime;
  }
  preempt_(sequence);
}

int64_t KvMemoryManager::CountFreePositions(
    int64_t queued_position_count) const {
  if (is_backfill_blocked_) return 0;
  return GetMaxPositionCount() - load().position_count - queued_position_count;
}

void KvMemoryManager::ReleaseUnusedMemory(TimePoint now, bool is_idle) {
  reservations_.RemoveDestroyedSequences();
  kv_cache_.prefix_cache().EvictPagesUnusedSince(
      is_idle ? now : now - kPrefixLifetime);
  reservations_.ReleaseFinishedSequences(now - kFinishedReservationLifetime);
  // Their responses are still being sent, so the idle timeout does not apply.
  kv_cache_.TrimEvictableTables(now - kPrefixLifetime);
  const size_t resident_bytes = kv_cache_.pool().GetResidentBytes();
  kv_cache_.pool().ReleaseUnusedSlabs();
  if (resident_bytes > 0 && kv_cache_.pool().GetResidentBytes() == 0) {
    ReleaseFreedHeapMemory();
  }
}

}  // namespace moeserve
