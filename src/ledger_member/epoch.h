#ifndef MOESERVE_LEDGER_MEMBER_EPOCH_H_
#define MOESERVE_LEDGER_MEMBER_EPOCH_H_

#include <string>

#include "ledger_member/io/member_config.h"
#include "ledger_member/rules/election_rule.h"

namespace moeserve::ledger_member {

// Excludes the data of members that were missing when the operator accepted a
// loss.
//
// Each accepted loss starts an epoch. etcd holds its random ID, and the data
// directories that took part hold a file named after it, which clones inherit.
// Any other database is superseded: its timeline may have the number of the new
// one, and it may be the only copy of the lost commits.
//
// All functions wait for a quorum of etcd.

// Returns "" before the first accepted loss.
std::string FetchEpoch(const MemberConfig& config);
std::string FormatEpochFileName(const std::string& epoch);

// Supersedes the data of all members but `member_names`. The files of earlier
// epochs stay, so an interrupted call has no effect.
absl::Status StartEpoch(const MemberConfig& config,
                        const NameSet& member_names);

bool HasSupersededData(const MemberConfig& config);

// Requires that PostgreSQL is stopped.
void SetAsideSupersededData(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_EPOCH_H_
