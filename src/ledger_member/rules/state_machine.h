#ifndef MOESERVE_LEDGER_MEMBER_RULES_STATE_MACHINE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_STATE_MACHINE_H_

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "ledger_member/rules/fence.h"
#include "ledger_member/rules/observation.h"
#include "ledger_member/rules/progress_tracker.h"
#include "ledger_member/rules/takeover_rule.h"

namespace moeserve::ledger_member {

// The lifetime of Patroni's leader key.
inline constexpr std::chrono::seconds kLeaseDuration(20);
inline constexpr std::chrono::seconds kDiskPollInterval(1);
// Polls, not seconds, so that a frozen machine does not time out.
inline constexpr int kMaxStalledDiskPollCount = 15;

// What Patroni's configuration permits.
struct Candidacy {
  bool operator==(const Candidacy&) const = default;

  bool is_candidate = true;
  bool may_bootstrap = false;
};

struct PatroniStatus {
  bool is_primary = false;
  // On Patroni's wall clock, so only its changes matter.
  double last_etcd_contact = 0;
};

struct StandbyPoll {
  Observation primary;
  Observation local;  // Later than `primary`.
  // Of the session that carries the mark. If it precedes `primary` and that
  // session is still open, the server has not restarted since.
  TimePoint connect_time;
  std::optional<StartupProcess> startup_process;
  bool has_data_files = false;
};

struct StandbyActions {
  std::string clone_reason;  // Not empty if the primary must be cloned.
  bool should_mark_caught_up = false;
  // The slots of a candidate that was not promoted would retain WAL.
  bool should_drop_slots = false;
};

// All decisions of a member's monitor, and all state on which they depend.
// Performs no I/O: each method takes what a task of the monitor has seen, and
// returns what that task must do. Not thread-safe.
class MemberStateMachine {
 public:
  explicit MemberStateMachine(std::string name) : name_(std::move(name)) {}

  Candidacy DecideCandidacy(const Observations& observations) const;

  // Applies while another member is the primary.
  StandbyActions HandleStandbyPoll(const StandbyPoll& poll, TimePoint now);
  // Applies while none is.
  void HandleMissingUpstream() { progress_.Reset(); }

  // `request_time` precedes the request for `status`.
  void HandlePatroniStatus(const PatroniStatus& status, TimePoint request_time);
  // Returns true, once, if the primary must stop because its Patroni has not
  // reached etcd for a whole lease. That Patroni would take a free leader key
  // without the pre_promote hook, although another member may have led.
  bool HandleLeaseTimer(TimePoint now);

  // Returns true if the primary must stop and release the leader key. Patroni
  // only reads from the disk, and would renew the lease for ever.
  bool HandleDiskPoll(bool has_passed_probe, const Observations& observations);

  // Returns true if the local etcd should take the leadership. A leader that
  // loses some packets keeps its role, but commits too slowly for the primary
  // to renew its lease. On a standby's host, that would turn the fault of a
  // standby into an outage.
  bool HandleEtcdProbe(bool has_succeeded, const Observations& observations);

  SilenceDetector& GetSilenceDetector(const std::string& peer_name) {
    return silence_detectors_[peer_name];
  }
  void HandleSilenceTimer(TimePoint now);
  // The members that were primaries, and have become silent.
  const NameSet& lost_names() const { return lost_names_; }

  Fence& fence() { return fence_; }

 private:
  const std::string name_;

  std::map<std::string, SilenceDetector> silence_detectors_;
  NameSet lost_names_;
  Fence fence_;

  ProgressTracker progress_;
  // The position with which the session of `target_connect_time_` must catch
  // up. It is fixed, because under load the primary may always be ahead.
  std::optional<WalPosition> target_;
  TimePoint target_connect_time_;

  std::optional<double> last_etcd_contact_;
  std::optional<TimePoint> lease_expiry_time_;  // Set on the primary.

  int stalled_disk_poll_count_ = 0;
  std::deque<bool> etcd_probe_results_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_STATE_MACHINE_H_
