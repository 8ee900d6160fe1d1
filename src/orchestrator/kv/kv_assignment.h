#ifndef MOESERVE_ORCHESTRATOR_KV_KV_ASSIGNMENT_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_ASSIGNMENT_H_

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/node_hash_map.h"
#include "orchestrator/execution/sequence.h"

namespace moeserve {

// Returns the positions that `sequence` must have reserved, a little ahead of
// its tokens.
int CountNeededPositions(const Sequence& sequence);
int CountMissingPositions(const Sequence& sequence);

// Who holds the KV memory during one pass over its wait queue. It selects the
// victims, each in logarithmic time.
class KvAssignment {
 public:
  using SequenceList = std::vector<std::shared_ptr<Sequence>>;

  // A replay that has waited this long may preempt streams that have held
  // their memory this long.
  static constexpr Duration kTimeSlice = std::chrono::seconds(3);

  // `holders` are the sequences with a reservation, oldest first.
  KvAssignment(const std::vector<std::weak_ptr<Sequence>>& holders,
               int64_t position_capacity, TimePoint now);

  double CountTenantPositions(const TenantAccount& account) const;

  // Assigns `waiter` its missing positions, and lists the `victims` whose
  // memory that takes. If no victims suffice, it takes none, keeps the free
  // positions from later waiters, and returns false.
  bool TryAssign(const Sequence& waiter, SequenceList& victims);

  // The holders that it has read so far, including repetitions.
  int64_t visit_count() const { return visit_count_; }

 private:
  // A cost, and an index of `holders_`. The greatest is the best victim.
  using Candidate = std::pair<double, int>;
  // Of running holders: all, and those that have used their time slice.
  enum CandidateKind { kAny, kExpired, kKindCount };
  using CandidateSets = std::array<absl::btree_set<Candidate>, kKindCount>;

  struct Tenant {
    double position_count = 0;  // Without stopped sequences and victims.
    CandidateSets candidates;   // By their negated position counts.
  };

  struct Holder {
    std::shared_ptr<Sequence> sequence;
    Tenant* tenant;
    int position_count;
    bool is_stopped;
  };

  void BuildIndex();
  void SetCandidate(int index, bool is_candidate);
  // Returns what the tenant would still hold for its weight without its best
  // victim, and that victim. Requires one.
  Candidate GetBestCandidate(const Tenant& tenant, CandidateKind kind) const;
  // Call it with false before a change of `tenant`, and with true after it.
  void SetRanked(const Tenant& tenant, bool is_ranked);
  void SetReclaimed(int index, bool is_reclaimed);
  // Returns an index of `holders_`, or -1.
  int SelectVictim(const Sequence& waiter, const Tenant& own_tenant);

  const TimePoint now_;
  std::vector<Holder> holders_;
  absl::node_hash_map<const TenantAccount*, Tenant> tenants_;
  absl::btree_set<int> stopped_indices_;
  bool has_index_ = false;
  CandidateSets best_candidates_;  // Of each tenant, once there is an index.
  int64_t free_count_;  // Includes the pinned pages of released sequences.
  int64_t visit_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_ASSIGNMENT_H_
