#ifndef MOESERVE_LEDGER_MEMBER_ADMISSION_H_
#define MOESERVE_LEDGER_MEMBER_ADMISSION_H_

#include <map>
#include <string>

#include "ledger_member/io/sql_session.h"
#include "ledger_member/rules/shared_state_machine.h"

namespace moeserve::ledger_member {

// Decides whose acknowledgements the primary counts.
//
// An acknowledgement is a bare LSN, and a standby's first one is the end of its
// own WAL, even if that has diverged. PostgreSQL then confirms every commit up
// to that LSN. So a new primary counts nobody, and adds each member to
// synchronous_standby_names once that member has replayed its timeline.

// Creates the other members' replication slots on a candidate. Patroni does so
// only after the promotion, but a member may need WAL from the candidate before
// it can report a position.
absl::Status CreateSlots(const MemberConfig& config, SqlSession& session);

// Returns the value that admits nobody. An empty one would turn synchronous
// commit off, so this names the member itself.
std::string FormatRevokedStandbyNames(const std::string& member_name);

// Has the local server of `session` count no member from its next reload on.
absl::Status StartRevokingAdmissions(const MemberConfig& config,
                                     SqlSession& session);

// Returns once it counts none. Must precede each promotion.
absl::Status RevokeAdmissions(const MemberConfig& config, SqlSession& session);

class StandbyAdmitter {
 public:
  // The arguments must outlive this object.
  StandbyAdmitter(const MemberConfig& config, SharedStateMachine& machine);

  // Admits each connected standby that qualifies. Fails if the local server
  // does not answer.
  absl::Status AdmitPendingStandbys();

 private:
  // Fails if the local server restarts meanwhile.
  absl::Status AdmitMember(const std::string& name);

  const MemberConfig& config_;
  SharedStateMachine& machine_;
  std::map<std::string, SqlSession> sessions_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_ADMISSION_H_
