#include "gateway/session_client/gateway_group.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/cluster/cluster_table.h"

namespace moeserve {
namespace {

// With more, token messages saturate a gateway's network stack. With fewer,
// prefix and expert affinity suffer. See journal/design/full-size.md.
constexpr int kGroupOrchestratorCount = 72;
// Fewer gateways cause few messages, and would divide the load unevenly.
constexpr int kMinGroupGatewayCount = 6;

uint64_t HashAddress(const std::string& address) {
  return GetFallbackRank(address, /*layer=*/0);
}

}  // namespace

// Groups are ranges in hash order, so a member that joins or leaves moves only
// those at the boundaries.
absl::flat_hash_set<std::string> ListForeignOrchestrators(
    const wire::ClusterTable& table, const std::string& gateway_address) {
  std::vector<std::pair<uint64_t, const wire::Member*>> orchestrators;
  int active_count = 0;
  int gateway_count = 1;
  int gateway_index = 0;
  for (const wire::Member& member : table.members()) {
    const bool is_active = member.state() == wire::MEMBER_STATE_ACTIVE;
    const uint64_t hash = HashAddress(member.address());
    if (member.role() == wire::ROLE_ORCHESTRATOR) {
      orchestrators.emplace_back(hash, &member);
      active_count += is_active;
    } else if (member.role() == wire::ROLE_GATEWAY && is_active &&
               member.address() != gateway_address) {
      ++gateway_count;
      gateway_index += hash < HashAddress(gateway_address);
    }
  }
  const int group_count = std::min(
      (active_count + kGroupOrchestratorCount / 2) / kGroupOrchestratorCount,
      gateway_count / kMinGroupGatewayCount);
  absl::flat_hash_set<std::string> addresses;
  if (group_count < 2) return addresses;

  const auto get_group = [&](int index) {
    return index % gateway_count * group_count / gateway_count;
  };
  std::ranges::sort(orchestrators);
  int position = 0;
  for (const auto& [hash, member] : orchestrators) {
    if (get_group(position * gateway_count / active_count) !=
        get_group(gateway_index)) {
      addresses.insert(member->address());
    }
    position += member->state() == wire::MEMBER_STATE_ACTIVE;
  }
  return addresses;
}

}  // namespace moeserve
