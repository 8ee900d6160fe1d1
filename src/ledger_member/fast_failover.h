#ifndef MOESERVE_LEDGER_MEMBER_FAST_FAILOVER_H_
#define MOESERVE_LEDGER_MEMBER_FAST_FAILOVER_H_

#include "ledger_member/io/member_config.h"
#include "ledger_member/rules/shared_state_machine.h"

namespace moeserve::ledger_member {

// Starts the monitor's tasks that replace a lost primary within its lease: the
// Fence of a primary, and the takeover by a standby. The arguments must never
// be destroyed.
void StartFastFailover(const MemberConfig& config, SharedStateMachine& machine);

// Returns whether another member was deposed, and its Fence may not have
// expired. Waits for a quorum of etcd.
bool HasUnfencedPeer(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_FAST_FAILOVER_H_
