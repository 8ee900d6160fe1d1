#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_GATEWAY_GROUP_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_GATEWAY_GROUP_H_

#include <string>

#include "absl/container/flat_hash_set.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// A large cluster's gateways form groups, and each group has orchestrators in
// proportion to its size. Returns the addresses of the orchestrators of other
// groups than that of `gateway_address`, which `table` need not list.
absl::flat_hash_set<std::string> ListForeignOrchestrators(
    const wire::ClusterTable& table, const std::string& gateway_address);

// Returns whether a prompt of `token_count` tokens should use the prefix in
// another group's cache instead of the longest one in its own group's. That
// holds for a conversation's next turn, but not for a prefix that many requests
// share, which each group soon has.
bool IsWorthLeavingGroup(int token_count, int own_cached_count,
                         int foreign_cached_count);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_GATEWAY_GROUP_H_
