#ifndef MOESERVE_LEDGER_MEMBER_CONFIRMED_POSITION_H_
#define MOESERVE_LEDGER_MEMBER_CONFIRMED_POSITION_H_

#include <optional>

#include "ledger_member/io/sql_session.h"
#include "ledger_member/rules/election_rule.h"

namespace moeserve::ledger_member {

// Keeps in etcd a WAL position that two members have held.
//
// The members' reports cannot reveal that both copies of a commit were rolled
// back, or that a standby was resumed from a memory snapshot. A candidate that
// lacks this position does reveal it.

absl::StatusOr<std::optional<WalPosition>> FetchConfirmedPosition(
    const MemberConfig& config);

void DeleteConfirmedPosition(const MemberConfig& config);

// Does nothing unless the local server of `session` is the primary, and its
// position differs from `published_position`, which this updates.
absl::Status PublishConfirmedPosition(const MemberConfig& config,
                                      SqlSession& session,
                                      WalPosition& published_position);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_CONFIRMED_POSITION_H_
