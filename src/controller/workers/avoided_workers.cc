#include "controller/workers/avoided_workers.h"

namespace moeserve {

void AvoidedWorkers::Update(const Membership& membership, TimePoint now) {
  int gateway_count = 0;
  std::map<std::string, int> counts_by_address;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_GATEWAY)) continue;
    ++gateway_count;
    for (const std::string& avoided_address :
         node.heartbeat.gateway().avoided_orchestrator_addresses()) {
      ++counts_by_address[avoided_address];
    }
  }
  std::map<std::string, TimePoint> start_times;
  for (const auto& [address, count] : counts_by_address) {
    const NodeRecord* node = membership.FindNode(address);
    if (2 * count <= gateway_count || node == nullptr || !node->is_connected)
      continue;
    const std::string& machine = node->member.machine();
    start_times[machine] = start_times_.try_emplace(machine, now).first->second;
  }
  start_times_ = std::move(start_times);
  update_time_ = now;
}

bool AvoidedWorkers::Contains(const std::string& machine) const {
  const auto entry = start_times_.find(machine);
  return entry != start_times_.end() &&
         update_time_ - entry->second >= kMinAvoidanceTime;
}

}  // namespace moeserve
