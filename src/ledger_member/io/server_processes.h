#ifndef MOESERVE_LEDGER_MEMBER_IO_SERVER_PROCESSES_H_
#define MOESERVE_LEDGER_MEMBER_IO_SERVER_PROCESSES_H_

#include <sys/types.h>

#include <optional>
#include <vector>

#include "ledger_member/io/member_config.h"
#include "ledger_member/rules/progress_tracker.h"

namespace moeserve::ledger_member {

// Returns the local postmaster, followed by its children.
std::vector<pid_t> ListServerProcesses(const MemberConfig& config);

std::optional<StartupProcess> FindStartupProcess(const MemberConfig& config);

// Requests an immediate shutdown. The postmaster writes to its disk before it
// signals its children, so they are signaled directly.
void StopServer(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_SERVER_PROCESSES_H_
