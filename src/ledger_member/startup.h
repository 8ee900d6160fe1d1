#ifndef MOESERVE_LEDGER_MEMBER_STARTUP_H_
#define MOESERVE_LEDGER_MEMBER_STARTUP_H_

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Prepares etcd and the state directory. This process then becomes Patroni, and
// a child becomes the monitor. Each exits after the other, and the service
// manager restarts both. Returns only after an error, or in the child.
absl::Status StartMember(const MemberConfig& config);

// Precedes each start of PostgreSQL, and prevents it by an error.
absl::Status PrepareServerStart(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_STARTUP_H_
