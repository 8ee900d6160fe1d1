#ifndef MOESERVE_LEDGER_MEMBER_RULES_OBSERVATION_H_
#define MOESERVE_LEDGER_MEMBER_RULES_OBSERVATION_H_

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "ledger_member/rules/election_rule.h"

namespace moeserve::ledger_member {

// What one poll has learned about a member.
// In Report::upstream_names, for a WAL receiver that is still connecting.
inline constexpr const char* kUnknownUpstream = ":";

struct Observation {
  Report report;
  TimePoint start_time;  // Zero until the first poll has ended.
  Lsn oldest_lsn = 0;    // The start of the WAL that the member retains.
  bool is_loss_accepted = false;
  uint32_t timeline = 0;  // The number of the one that it replays or writes.
  Lsn replay_lsn = 0;
  NameSet admitted_names;         // See admission.h.
  bool has_lost_primary = false;  // See takeover_rule.h.
};

// The latest of each configured member, in the order of the configuration.
struct Observations {
  // `name` must be that of a member.
  const Observation& Get(const std::string& name) const;
  Reports ListReports() const;
  bool HasPolledAll() const;
  // Prefers the later timeline while a former primary has yet to stop.
  std::optional<Observation> FindPrimary() const;

  std::vector<Observation> members;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_OBSERVATION_H_
