#ifndef MOESERVE_LEDGER_MEMBER_RULES_ELECTION_MODEL_TESTING_H_
#define MOESERVE_LEDGER_MEMBER_RULES_ELECTION_MODEL_TESTING_H_

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "ledger_member/rules/election_rule.h"

namespace moeserve::ledger_member {

// Explores every interleaving of replication, faults and elections among three
// ledger members.
//
// A member that is frozen, cut off or gone takes no step and gives no report,
// for any length of time. Restarts happen in every order, and Action::kReset
// equals an intact restart. So does a promotion that fails, before or after its
// first record. A member with a full or slow disk reports, but receives no
// record for any length of time. etcd is arbitrary: any standby may be a
// candidate or follow one at any time, and the record of the ledger's creation
// may be lost. An acknowledgement is a bare LSN, which a diverged standby sends
// too. The model assumes that no standby starts to follow a deposed primary,
// which the lease ensures, and that a decision and its promotion are one step.

inline constexpr int kNodeCount = 3;
inline constexpr int kNoNode = -1;

// One character for each record: a digit for a commit, a letter for the start
// of a timeline, or kSwitchRecord.
using ModelWal = std::string;
inline constexpr char kSwitchRecord = '-';

struct Node {
  bool operator==(const Node&) const = default;

  ModelWal wal;  // Empty if `state` is kEmpty.
  State state = State::kStandby;
  int upstream = kNoNode;
  // The WAL before the latest clone, which an old disk may still hold.
  ModelWal replaced_wal;
  bool is_admitted = false;  // By the latest primary.
  bool is_new = false;
  // Of a history file that `wal` has diverged from.
  std::vector<Lsn> fetched_switch_points;
};

struct World {
  bool operator==(const World&) const = default;

  int CountNodes(State state) const;

  std::array<Node, kNodeCount> nodes = {
      Node{.state = State::kPrimary}, Node{.upstream = 0, .is_admitted = true},
      Node{.upstream = 0, .is_admitted = true}};
  int latest_primary = 0;
  int damaged = kNoNode;  // Has lost data, and has not caught up since.
  ModelWal confirmed;     // The sorted commits.
  // An acknowledgement beyond the end of the latest primary's WAL, which
  // PostgreSQL retains.
  Lsn excess_lsn = 0;
  int commit_count = 0;
  int promotion_count = 0;
};

// `silent_mask` has a bit for each member that is unreachable.
Reports BuildReports(const World& world, unsigned silent_mask = 0);
// Restarts every member with its disk intact.
Reports BuildReportsAfterRestart(World world);

bool MayPromote(const Report& candidate, const Reports& reports);

struct Model {
  std::function<bool(const Report& candidate, const Reports&)> may_promote =
      MayPromote;
  int max_commit_count = 2;
  int max_promotion_count = 1;
  // Null counts every member at all times.
  std::function<bool(const Report&, const WalPosition&, Lsn)> may_admit =
      MayAdmit;
  bool has_diverged_acknowledgements = true;
  std::function<bool(const std::string&, const Reports&)> may_create_ledger =
      MayCreateLedger;
  World initial_world;
  int min_copy_count = 2;
  int only_acknowledging_index = kNoNode;
  bool has_disk_faults = true;  // Of one member at a time.
  // Any disk may be emptied, except the last with the commits.
  bool has_replaced_hosts = false;
  // A commit that they erase no longer counts.
  bool has_simultaneous_disk_faults = false;
  // A member that cannot read its disk for a while otherwise gives no report.
  bool reports_unreadable_disk_as_empty = false;
  bool deletes_after_failed_rewind = false;
  bool keeps_unreached_timelines = false;
  // After a takeover within the lease, the deposed primary may regain the
  // leader key, and the standbys may follow it.
  bool has_takeovers = false;
  // It then counts no standby, which fast_failover_test.cc shows. It stops long
  // before a standby would clone it for lack of progress.
  bool has_fence = true;
};

struct Exploration {
  std::vector<World> worlds;  // All reachable ones, up to symmetry.
  // The steps after which a commit is lost, or the loss of one disk could lose
  // one. Empty if there are none; otherwise `worlds` is incomplete.
  std::string loss_trace;
};

Exploration Explore(const Model& model);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_ELECTION_MODEL_TESTING_H_
