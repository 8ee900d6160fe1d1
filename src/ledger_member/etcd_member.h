#ifndef MOESERVE_LEDGER_MEMBER_ETCD_MEMBER_H_
#define MOESERVE_LEDGER_MEMBER_ETCD_MEMBER_H_

#include <string>
#include <vector>

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Runs this host's etcd member, and replaces it if it cannot take part in the
// cluster. Raft assumes that no disk is rolled back: after one is, any member
// may exit at each start, serve no client or serve other values. Returns only
// after an error; SIGTERM stops etcd and exits with code 0.
absl::Status SuperviseEtcd(const MemberConfig& config);

// Returns the members that do not announce the loss of their etcd data. Silence
// is no evidence: a member that is only cut off may still be part of a quorum.
std::vector<std::string> ListEtcdSurvivors(const MemberConfig& config);

// Makes the local etcd member the leader.
absl::Status AcquireEtcdLeadership(const MemberConfig& config);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_ETCD_MEMBER_H_
