#include "orchestrator/kv/kv_assignment.h"

#include <algorithm>

namespace moeserve {
namespace {

// Positions by which each stream is assumed to grow, before rounding to pages.
// In that time, enough other streams end to make room for more.
constexpr int kGrowthPositionCount = 64;

template <typename Set>
void SetMembership(Set& set, typename Set::value_type value, bool is_member) {
  if (is_member) {
    set.insert(value);
  } else {
    set.erase(value);
  }
}

}  // namespace

int CountNeededPositions(const Sequence& sequence) {
  return RoundUp(std::min<int>(sequence.tokens.size() + kGrowthPositionCount,
                               sequence.request.GetMaxPositionCount()),
                 kKvPagePositionCount);
}

int CountMissingPositions(const Sequence& sequence) {
  return CountNeededPositions(sequence) -
         sequence.page_table.GetReservedPositionCount();
}

KvAssignment::KvAssignment(const std::vector<std::weak_ptr<Sequence>>& holders,
                           int64_t position_capacity, TimePoint now)
    : now_(now),
      free_count_(position_capacity),
      visit_count_(std::ssize(holders)) {
  holders_.reserve(holders.size());
  for (const std::weak_ptr<Sequence>& entry : holders) {
    std::shared_ptr<Sequence> sequence = entry.lock();
    Tenant& tenant = tenants_[sequence->account.get()];
    const int position_count = sequence->page_table.GetReservedPositionCount();
    const bool is_stopped = sequence->is_stopped();
    free_count_ -= position_count;
    if (is_stopped) {
      stopped_indices_.insert(holders_.size());
    } else {
      tenant.position_count += position_count;
    }
    holders_.push_back(
        {std::move(sequence), &tenant, position_count, is_stopped});
  }
}

double KvAssignment::CountTenantPositions(const TenantAccount& account) const {
  const auto entry = tenants_.find(&account);
  return entry == tenants_.end() ? 0 : entry->second.position_count;
}

bool KvAssignment::TryAssign(const Sequence& waiter, SequenceList& victims) {
  const int missing_count = CountMissingPositions(waiter);
  Tenant& tenant = tenants_[waiter.account.get()];
  std::vector<int> selected_indices;
  while (free_count_ < missing_count) {
    const int index = SelectVictim(waiter, tenant);
    if (index < 0) {
      for (const int spared : selected_indices) SetReclaimed(spared, false);
      free_count_ = 0;
      return false;
    }
    SetReclaimed(index, true);
    selected_indices.push_back(index);
  }
  for (const int index : selected_indices)
    victims.push_back(holders_[index].sequence);
  free_count_ -= missing_count;
  SetRanked(tenant, false);
  tenant.position_count += missing_count;
  SetRanked(tenant, true);
  return true;
}

// Most passes preempt no running sequence, and so need no index.
void KvAssignment::BuildIndex() {
  if (std::exchange(has_index_, true)) return;
  for (int index = 0; index < std::ssize(holders_); ++index) {
    const Sequence& sequence = *holders_[index].sequence;
    // A replay gets at least one token from each admission.
    if (!holders_[index].is_stopped &&
        !(sequence.request.is_accepted() &&
          sequence.state == Sequence::State::kPrefilling)) {
      SetCandidate(index, true);
    }
  }
  for (const auto& [account, tenant] : tenants_) SetRanked(tenant, true);
}

void KvAssignment::SetCandidate(int index, bool is_candidate) {
  ++visit_count_;
  const Holder& holder = holders_[index];
  const Candidate candidate(-holder.position_count, index);
  SetMembership(holder.tenant->candidates[kAny], candidate, is_candidate);
  if (now_ >= holder.sequence->reservation_time + kTimeSlice)
    SetMembership(holder.tenant->candidates[kExpired], candidate, is_candidate);
}

KvAssignment::Candidate KvAssignment::GetBestCandidate(
    const Tenant& tenant, CandidateKind kind) const {
  const int index = tenant.candidates[kind].rbegin()->second;
  const Holder& holder = holders_[index];
  return {(tenant.position_count - holder.position_count) /
              holder.sequence->account->weight,
          index};
}

void KvAssignment::SetRanked(const Tenant& tenant, bool is_ranked) {
  for (const CandidateKind kind : {kAny, kExpired}) {
    if (!tenant.candidates[kind].empty())
      SetMembership(best_candidates_[kind], GetBestCandidate(tenant, kind),
                    is_ranked);
  }
}

void KvAssignment::SetReclaimed(int index, bool is_reclaimed) {
  const Holder& holder = holders_[index];
  const int change =
      is_reclaimed ? holder.position_count : -holder.position_count;
  free_count_ += change;
  if (holder.is_stopped)
    return SetMembership(stopped_indices_, index, !is_reclaimed);
  SetRanked(*holder.tenant, false);
  SetCandidate(index, !is_reclaimed);
  holder.tenant->position_count -= change;
  SetRanked(*holder.tenant, true);
}

// Selects the permitted victim whose tenant would still hold the most for its
// weight, and among equals the newest. Stopped sequences come first.
int KvAssignment::SelectVictim(const Sequence& waiter,
                               const Tenant& own_tenant) {
  ++visit_count_;
  if (!stopped_indices_.empty()) return *stopped_indices_.rbegin();
  const bool is_stream = !waiter.is_waiting();
  // Until a stream has used half of its growth, others may end in time.
  if (is_stream && waiter.page_table.GetReservedPositionCount() -
                           std::ssize(waiter.tokens) >=
                       kGrowthPositionCount / 2) {
    return -1;
  }
  BuildIndex();
  if (best_candidates_[kAny].empty()) return -1;
  const auto [usage, index] = *best_candidates_[kAny].rbegin();
  if (is_stream ||
      usage >= (own_tenant.position_count + CountMissingPositions(waiter)) /
                   waiter.account->weight) {
    return index;
  }
  if (!waiter.request.is_accepted() || now_ < waiter.arrival_time + kTimeSlice)
    return -1;
  // A tenant with memory takes turns among its own streams.
  const auto& expired = own_tenant.position_count == 0
                            ? best_candidates_[kExpired]
                            : own_tenant.candidates[kExpired];
  return expired.empty() ? -1 : expired.rbegin()->second;
}

}  // namespace moeserve
