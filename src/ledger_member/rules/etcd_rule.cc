#include "ledger_member/rules/etcd_rule.h"

#include <algorithm>

namespace moeserve::ledger_member {

int CountFailedProbes(int previous_count, const Keyspace& local,
                      const std::vector<Keyspace>& peers) {
  const size_t answer_count =
      peers.size() - std::ranges::count(peers, Keyspace());
  if (2 * answer_count <= peers.size() + 1 ||
      (local && std::ranges::count(peers, local) > 0)) {
    return 0;
  }
  // If the peers differ, a write may have come between the reads.
  const bool do_peers_agree =
      std::ranges::count(peers, peers[0]) == std::ssize(peers);
  return previous_count + (!local || do_peers_agree ? 1 : 0);
}

bool MustRebuildCluster(const std::string& name,
                        const std::vector<std::string>& survivor_names,
                        size_t member_count) {
  return 2 * survivor_names.size() <= member_count && survivor_names[0] == name;
}

}  // namespace moeserve::ledger_member
