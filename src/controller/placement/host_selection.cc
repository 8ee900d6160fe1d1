#include "controller/placement/host_selection.h"

#include <algorithm>
#include <tuple>

#include "absl/container/flat_hash_map.h"

namespace moeserve {

std::vector<PlacementHost> SelectHosts(std::vector<PlacementHost> hosts,
                                       const Placement& current, int host_count,
                                       uint64_t min_bytes) {
  enum class Usage { kServing, kSpare, kUnused };
  absl::flat_hash_map<std::string, Usage> usages;
  for (const PlacementHost& host : hosts) usages[host.address] = Usage::kUnused;
  for (const LayerReplicas& replicas : current) {
    for (const Replica& replica : replicas) {
      Usage& usage = usages[replica.host];
      usage =
          replica.is_spare() ? std::min(usage, Usage::kSpare) : Usage::kServing;
    }
  }
  std::ranges::sort(hosts, {}, [&](const PlacementHost& host) {
    return std::tie(usages[host.address], host.address);
  });

  // The first host of each of three machines comes first, so that spares have
  // machines of their own.
  absl::flat_hash_map<std::string, int> machine_host_counts;
  std::vector<std::tuple<bool, Usage, int, size_t>> order;
  int64_t total_thread_count = 0;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const int rank = machine_host_counts[hosts[index].machine]++;
    const bool is_optional =
        rank > 0 || std::ssize(machine_host_counts) > std::min(host_count, 3);
    order.emplace_back(is_optional, usages[hosts[index].address], rank, index);
    total_thread_count += hosts[index].thread_count;
  }
  std::ranges::sort(order);

  std::vector<PlacementHost> selected;
  int64_t thread_count = 0;
  uint64_t budget_bytes = 0;
  for (const auto& key : order) {
    if (std::ssize(selected) >= host_count && budget_bytes >= min_bytes &&
        thread_count * std::ssize(hosts) >= host_count * total_thread_count) {
      break;
    }
    PlacementHost& host = hosts[get<3>(key)];
    thread_count += host.thread_count;
    budget_bytes += std::min(host.memory_budget_bytes, min_bytes);
    selected.push_back(std::move(host));
  }
  std::ranges::sort(selected, {}, &PlacementHost::address);
  return selected;
}

}  // namespace moeserve
