#include "gateway/quota/live_peer_counter.h"

#include <utility>

namespace moeserve {
namespace {

constexpr Duration kLeaseReadInterval = std::chrono::milliseconds(500);
// The ledger notices a crash shortly after the peers do.
constexpr Duration kEarlyLeaseReadInterval = std::chrono::milliseconds(50);

}  // namespace

LivePeerCounter::LivePeerCounter(PeerMesh& mesh, LeaseReader read_leases,
                                 std::function<void()> on_change)
    : mesh_(mesh),
      read_leases_(std::move(read_leases)),
      on_change_(std::move(on_change)),
      timer_(mesh.event_loop()) {}

int LivePeerCounter::CountPeers() {
  if (!read_leases_) return mesh_.CountLivePeers();
  const auto peers = mesh_.ListPeers();
  int peer_count = 0;
  bool has_new_address = false;
  for (const auto& [address, peer] : peers) {
    if (peer.is_connected) {
      has_lease_.erase(address);
      ++peer_count;
      continue;
    }
    const auto [entry, is_new] = has_lease_.try_emplace(address);
    has_new_address |= is_new;
    peer_count += entry->second.value_or(peer.is_active);
  }
  std::erase_if(has_lease_, [&](const auto& entry) {
    if (peers.contains(entry.first)) return false;
    peer_count += entry.second == true;
    return entry.second != true;
  });
  if (has_new_address) {
    disconnect_time_ = Clock::now();
    ReadLeases();
  }
  return peer_count;
}

void LivePeerCounter::ReadLeases() {
  if (has_lease_.empty() || std::exchange(is_reading_, true)) return;
  read_leases_([this](const absl::StatusOr<Leases>& leases) {
    is_reading_ = false;
    for (auto& [address, has_lease] : has_lease_) {
      if (!leases.ok()) break;
      const auto lease = leases->find(address);
      if (lease != leases->end() || has_lease)
        has_lease = lease != leases->end() && lease->second;
    }
    timer_.expires_after(Clock::now() < disconnect_time_ + kLeaseReadInterval
                             ? kEarlyLeaseReadInterval
                             : kLeaseReadInterval);
    timer_.async_wait([this](boost::system::error_code error) {
      if (!error) ReadLeases();
    });
    on_change_();
  });
}

}  // namespace moeserve
