#ifndef MOESERVE_LEDGER_MEMBER_DISK_CHECKS_H_
#define MOESERVE_LEDGER_MEMBER_DISK_CHECKS_H_

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Fails unless the disk has room for a promotion, durably writes a new file
// within kRequestTimeout, and lets the server open its tables. Blocks while the
// disk hangs.
absl::Status ProbeDisk(const MemberConfig& config);

// Fails if the member may have a database that it cannot read. Patroni reports
// such a member as empty, which the election rule takes for the one lost disk.
absl::Status CheckDataIsReadable(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_DISK_CHECKS_H_
