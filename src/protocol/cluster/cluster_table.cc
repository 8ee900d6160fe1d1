#include "protocol/cluster/cluster_table.h"

#include <spdlog/fmt/fmt.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "absl/container/flat_hash_set.h"

namespace moeserve {

bool IsNewerVersion(const wire::TableVersion& version,
                    const wire::TableVersion& other) {
  return std::pair(version.epoch(), version.number()) >
         std::pair(other.epoch(), other.number());
}

absl::Status ValidateTable(const wire::ClusterTable& table) {
  if (table.block_size() < 1 || table.block_size() > kMaxExpertCount) {
    return absl::InvalidArgumentError(
        fmt::format("block_size must be in [1, {}]; got {}", kMaxExpertCount,
                    table.block_size()));
  }
  for (const wire::LayerPlacement& layer : table.layers()) {
    for (const wire::Replica& replica : layer.replicas()) {
      const int index = replica.member_index();
      if (index < 0 || index >= table.members_size() ||
          table.members(index).role() != wire::ROLE_EXPERT_HOST) {
        return absl::InvalidArgumentError(fmt::format(
            "member_index must name an expert host; got {}", index));
      }
      if (!std::isfinite(replica.weight()) || replica.weight() < 0) {
        return absl::InvalidArgumentError(
            fmt::format("weight must be finite and non-negative; got {}",
                        replica.weight()));
      }
    }
  }
  return absl::OkStatus();
}

uint64_t GetFallbackRank(const std::string& address, int layer) {
  return XXH3_64bits_withSeed(address.data(), address.size(), layer);
}

std::vector<int> GetFallbackHosts(const wire::ClusterTable& table, int layer) {
  absl::flat_hash_set<int> listed_hosts;
  absl::flat_hash_set<std::string> listed_machines;
  for (const wire::Replica& replica : table.layers(layer).replicas()) {
    listed_hosts.insert(replica.member_index());
    listed_machines.insert(table.members(replica.member_index()).machine());
  }
  std::vector<std::tuple<wire::MemberState, bool, uint64_t, int>> candidates;
  for (int index = 0; index < table.members_size(); ++index) {
    const wire::Member& member = table.members(index);
    if (member.role() == wire::ROLE_EXPERT_HOST &&
        !listed_hosts.contains(index)) {
      candidates.emplace_back(member.state(),
                              listed_machines.contains(member.machine()),
                              GetFallbackRank(member.address(), layer), index);
    }
  }
  std::sort(candidates.begin(), candidates.end());
  std::vector<int> hosts;
  hosts.reserve(candidates.size());
  for (const auto& candidate : candidates) hosts.push_back(get<3>(candidate));
  return hosts;
}

}  // namespace moeserve
