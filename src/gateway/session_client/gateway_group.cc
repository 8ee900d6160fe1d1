#include "gateway/session_client/gateway_group.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/cluster/cluster_table.h"
#include "protocol/session/page_hash.h"

namespace moeserve {
namespace {

// With fewer, prefix and expert affinity suffer, and bursts find less room.
constexpr int kGroupOrchestratorCount = 28;
// Each one costs an orchestrator a message per decode pass. With fewer, the
// loss of one would move too much of the group's load.
constexpr int kMinGroupGatewayCount = 4;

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

// Only a next turn matches a partial page.
bool IsWorthLeavingGroup(int token_count, int own_cached_count,
                         int foreign_cached_count) {
  return foreign_cached_count > own_cached_count &&
         (foreign_cached_count % kHashedPageTokenCount != 0 ||
          2 * (token_count - foreign_cached_count) <=
              token_count - own_cached_count);
}

}  // namespace moeserve
