#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_EXCHANGE_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_EXCHANGE_H_

#include <functional>
#include <memory>
#include <string>

#include "orchestrator/scheduling/scheduling_context.h"
#include "orchestrator/transfer/cache_handoff.h"
#include "orchestrator/transfer/kv_fetcher.h"
#include "orchestrator/transfer/kv_page_server.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// All KV transfers of one orchestrator. Use it only on the event loop.
class KvExchange {
 public:
  // `on_store` runs when a peer has added pages to the prefix cache.
  KvExchange(SchedulingContext& context, KvMemoryManager& memory,
             PrefixPublisher& publisher, std::unique_ptr<KvPeers> peers,
             KvFetcher::EndHandler on_fetch_end,
             std::function<void()> on_store);

  // Answers a frame of MessageType::kKvRequest.
  absl::Status HandleRequest(Connection& connection, const Frame& frame);

  // Call it periodically while the orchestrator at `address` is about to stop.
  void ContinueHandoff(const wire::ClusterTable& table,
                       const std::string& address, bool has_sessions);
  void CancelHandoff();
  // Returns whether a stop now would lose pages that a peer would take.
  bool IsHandingOff() const;

  KvFetcher& fetcher() { return fetcher_; }
  KvPageServer& server() { return server_; }

 private:
  const std::unique_ptr<KvPeers> peers_;
  KvFetcher fetcher_;
  KvPageServer server_;
  CacheHandoff handoff_;
  bool is_leaving_ = false;
  // When it last had sessions or sent pages while leaving.
  TimePoint last_handoff_time_ = TimePoint::min();
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_EXCHANGE_H_
