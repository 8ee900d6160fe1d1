#ifndef MOESERVE_LEDGER_MEMBER_RULES_TAKEOVER_RULE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_TAKEOVER_RULE_H_

#include <optional>
#include <string>

#include "ledger_member/rules/observation.h"

namespace moeserve::ledger_member {

// Decides when a standby takes the leader key from a lost primary, without
// waiting for the lease. That only makes it a candidate; see election_rule.h.

// For a host or unit that is down or cut off. Its kernel completes a TCP
// handshake under any load.
inline constexpr std::chrono::seconds kHostTimeout(1);
// For a server that neither answers nor refuses a query: it is frozen.
inline constexpr std::chrono::seconds kFrozenServerTimeout(2);
// For a server that refuses connections, as during a restart or crash recovery.
inline constexpr std::chrono::seconds kServerTimeout(8);
// For a primary that answers, but admits no standby and does not renew the
// leader key: it cannot connect to the others.
inline constexpr std::chrono::seconds kStalledPrimaryTimeout(2);

// Tracks whether one other member is a primary that has become silent, or
// has stalled.
class SilenceDetector {
 public:
  void HandleServerAnswer(bool is_primary);
  void HandleServerRefusal() { frozen_time_ = {}; }
  void HandleHostAnswer() { host_silence_ = {}; }
  // `leader_index` is the version of its leader key. It is nullopt if the
  // member admits a standby, or if this one could not read that key.
  void HandleAdmissions(std::optional<uint64_t> leader_index);
  // Returns whether it is lost. Must be called several times a second.
  bool HandleTimer(TimePoint now);

  // As of its last answer.
  bool is_primary() const { return is_primary_; }
  bool is_stalled() const { return stalled_time_ >= kStalledPrimaryTimeout; }

 private:
  bool is_primary_ = false;
  Duration server_silence_{};
  Duration frozen_time_{};
  Duration host_silence_{};
  std::optional<uint64_t> leader_index_;
  Duration stalled_time_{};
  std::optional<TimePoint> timer_time_;
};

// Returns the only known upstream, or "". Unlike the election rule, this
// ignores a WAL receiver that is connecting, which is its usual state once the
// primary has been silent for wal_receiver_timeout.
std::string FindConfiguredUpstream(NameSet upstream_names);

// Returns true if `name` should depose `primary_name`: all other members have
// lost that primary, and would elect `name`. `observations` must be later than
// the read of the leader key.
bool MayTakeOver(const std::string& name, const std::string& primary_name,
                 const Observations& observations);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_TAKEOVER_RULE_H_
