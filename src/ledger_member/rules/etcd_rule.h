#ifndef MOESERVE_LEDGER_MEMBER_RULES_ETCD_RULE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_ETCD_RULE_H_

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace moeserve::ledger_member {

// Decides when a member's etcd is replaced, and when its cluster is rebuilt.

// The value and modifiedIndex of each key, or nothing if the read failed.
using Keyspace =
    std::optional<std::map<std::string, std::pair<std::string, uint64_t>>>;

// A probe fails if `peers` have a quorum by themselves, and `local` is absent
// or has diverged. Returns the number of consecutive failures.
int CountFailedProbes(int previous_count, const Keyspace& local,
                      const std::vector<Keyspace>& peers);

// Returns true on the first member that has data, if those with data can form
// no quorum. `survivor_names` are those that have not announced a loss.
bool MustRebuildCluster(const std::string& name,
                        const std::vector<std::string>& survivor_names,
                        size_t member_count);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_ETCD_RULE_H_
