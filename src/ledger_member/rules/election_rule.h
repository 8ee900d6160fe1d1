#ifndef MOESERVE_LEDGER_MEMBER_RULES_ELECTION_RULE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_ELECTION_RULE_H_

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace moeserve::ledger_member {

// Decides whether a member is shown to hold every confirmed commit.
//
// A confirmed commit is on two members. A member supports a candidate if it
// follows that candidate alone and the candidate's WAL contains its own. A
// commit that the candidate lacks can then have been only on members that do
// not support it, or on the one supporter that has lost data. So the candidate
// may lead if there is at most one such member. See docs/replication.md.

// Members that have flushed a commit when it is confirmed.
inline constexpr size_t kCopyCount = 2;

using Lsn = uint64_t;
using NameSet = std::set<std::string>;

// The end of a member's WAL. Crash recovery does not move it; see startup.cc.
struct WalPosition {
  bool operator==(const WalPosition&) const = default;

  bool IsNewerThan(const WalPosition& other) const;
  // WAL past a switch point is ignored, as that promotion showed it to be
  // unconfirmed.
  bool Contains(const WalPosition& other) const;

  // The LSN at which each earlier timeline ended.
  std::vector<Lsn> switch_points;
  Lsn lsn = 0;
};

enum class State : uint8_t {
  kPrimary,
  // Has caught up with a primary since it started, so it has lost nothing.
  kStandby,
  kRestarted,  // Has not; its disk may be old.
  kEmpty,
  kStarting,  // Patroni answers, but PostgreSQL reports no position.
  kUnreachable,
};

std::string_view GetStateName(State state);

struct Report {
  bool FollowsOnly(const std::string& upstream_name) const {
    return upstream_names.size() == 1 && upstream_names.contains(upstream_name);
  }

  std::string name;
  State state = State::kUnreachable;
  std::optional<WalPosition> position;
  // The members to which it sends, or is configured to send, acknowledgements.
  NameSet upstream_names;
  // Has created the ledger, and has never admitted a standby.
  bool is_new = false;
  // False if its promotion would fail, as on a full disk. It still supports
  // other candidates, and sends its WAL to them.
  bool can_lead = true;
};

// One for each configured member, in the order of the configuration.
using Reports = std::vector<Report>;

enum class Action : uint8_t {
  kPromote,
  kWait,
  kYield,  // Release the leader key to a better candidate.
  kReset,  // Turn each kStandby into kRestarted, and decide again.
};

std::string_view GetActionName(Action action);

struct Decision {
  bool operator==(const Decision&) const = default;

  Action action = Action::kWait;
  std::string reason;
  bool may_lose_data = false;
};

// `reports` includes `candidate`. `confirmed_position` may be stale, so it can
// only prevent a promotion.
Decision DecidePromotion(
    const Report& candidate, const Reports& reports,
    bool is_loss_accepted = false,
    const std::optional<WalPosition>& confirmed_position = std::nullopt);

// Returns whether the other members can elect one of themselves while `name` is
// down.
bool HasSuccessor(const std::string& name, const Reports& reports);

// Applies to an empty member. That etcd knows no ledger is no evidence, because
// empty hosts form a new etcd cluster.
bool MayCreateLedger(const std::string& name, const Reports& reports);

// Patroni picks candidates by LSN alone, so unconfirmed WAL at the end of an
// earlier timeline would keep the members on the latest timeline from becoming
// candidates.
bool ShouldLeaveRace(const Report& member, const Reports& reports);

// Returns the end of the segment in which the primary's timeline began. A
// standby that has diverged within that segment can still connect, and
// acknowledges the end of its own WAL.
Lsn GetAdmissionLsn(const WalPosition& primary_position, Lsn segment_bytes);

// Returns whether the primary may count `standby` from now on. An old disk may
// later take it back to diverged WAL, so it must already hold every commit that
// such WAL could confirm.
bool MayAdmit(const Report& standby, const WalPosition& primary_position,
              Lsn segment_bytes);

// Returns true if `position` is on a branch that the primary's history has
// left.
bool HasDiverged(const WalPosition& position,
                 const WalPosition& primary_position);

// Returns the first of those with the most WAL, and prefers one that can lead.
// `reports` must not be empty.
const Report& FindNewest(const Reports& reports);

// Returns the reason that the status page gives while there is no primary.
std::string ExplainMissingPrimary(
    const Reports& reports,
    const std::optional<WalPosition>& confirmed_position);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_ELECTION_RULE_H_
