#ifndef MOESERVE_LEDGER_MEMBER_IO_PATRONI_CLIENT_H_
#define MOESERVE_LEDGER_MEMBER_IO_PATRONI_CLIENT_H_

#include <string>

#include "base/json/json_fields.h"
#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Returns the body of GET /patroni, which has a role.
absl::StatusOr<json::value> FetchPatroniStatus(const MemberConfig& config,
                                               const Member& member);

// Unlike the status, this does not wait for PostgreSQL.
bool IsPatroniAlive(const MemberConfig& config, const Member& member);

// Has the Patroni of `member` read the leader key now.
absl::Status WakePatroni(const MemberConfig& config, const Member& member);

// Has the local Patroni stop PostgreSQL and run the clone hook. Fails if it is
// busy, or if there is no leader.
absl::Status RequestClone(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_PATRONI_CLIENT_H_
