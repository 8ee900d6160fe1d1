#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_CACHE_HANDOFF_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_CACHE_HANDOFF_H_

#include <deque>
#include <set>
#include <span>
#include <string>

#include "orchestrator/kv/prefix_cache.h"
#include "orchestrator/transfer/kv_page_codec.h"
#include "orchestrator/transfer/kv_peers.h"

namespace moeserve {

// Sends the prefix cache of a draining orchestrator to others,
// the most recently used histories first. They keep their age, so they displace
// only pages that are older. Use it only on the event loop.
class CacheHandoff {
 public:
  // Each has one message in flight. More would not be faster.
  static constexpr size_t kMaxPeerCount = 8;

  // `peers` must run no handler after the handoff's destruction.
  CacheHandoff(const Decoder& decoder, const PrefixCache& cache, KvPeers& peers)
      : codec_(decoder), cache_(cache), peers_(peers) {}

  // Starts to send what was used since the last call, to the first of
  // `addresses` that have not failed. Call it periodically.
  void SendNewHistories(std::span<const std::string> addresses);

  // Sends no further history, and forgets what it has sent.
  void Reset();

  bool is_sending() const { return !busy_addresses_.empty(); }

 private:
  void SendNextHistory(const std::string& address);
  // Sends the pages after the `position_count` that the peer has. With -1, it
  // only asks for that count.
  void SendPages(const std::string& address, PrefixCache::History history,
                 int position_count);

  const KvPageCodec codec_;
  const PrefixCache& cache_;
  KvPeers& peers_;
  std::deque<PrefixCache::History> queue_;
  TimePoint last_listing_time_ = TimePoint::min();
  std::set<std::string> busy_addresses_;
  std::set<std::string> failed_addresses_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_CACHE_HANDOFF_H_
