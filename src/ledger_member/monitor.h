#ifndef MOESERVE_LEDGER_MEMBER_MONITOR_H_
#define MOESERVE_LEDGER_MEMBER_MONITOR_H_

#include <sys/types.h>

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Runs beside Patroni: feeds MemberStateMachine, and performs what it decides.
// Returns when Patroni, the parent process, has exited. Its threads continue,
// so the process must then exit without destroying `config`.
absl::Status RunMonitor(const MemberConfig& config, pid_t patroni_pid);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_MONITOR_H_
