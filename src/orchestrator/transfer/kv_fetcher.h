#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_FETCHER_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_FETCHER_H_

#include <functional>
#include <memory>
#include <vector>

#include "orchestrator/execution/sequence.h"
#include "orchestrator/scheduling/scheduler_statistics.h"
#include "orchestrator/transfer/kv_page_codec.h"
#include "orchestrator/transfer/kv_peers.h"

namespace moeserve {

// Fills the reserved pages of the sequences in State::kReceivingKv from their
// `prefix_source`. After any failure, a sequence keeps the verified pages that
// it has, and its prefill computes the rest. Use it only on the event loop.
class KvFetcher {
 public:
  // Bounds a whole fetch, apart from its last reply.
  static constexpr Duration kTimeout = std::chrono::milliseconds(2500);

  // It does not run for a sequence that is released.
  using EndHandler = std::function<void(const std::shared_ptr<Sequence>&)>;

  // `peers` must run no handler after the fetcher's destruction.
  KvFetcher(boost::asio::io_context& event_loop, const Decoder& decoder,
            PrefixCache& cache, KvPeers& peers, SchedulerStatistics& statistics,
            EndHandler on_end);

  void StartFetch(const std::shared_ptr<Sequence>& sequence);

 private:
  void RequestPages(const std::shared_ptr<Sequence>& sequence);
  void HandleReply(const std::shared_ptr<Sequence>& sequence,
                   const absl::StatusOr<wire::KvReply>& reply);
  absl::Status StorePages(Sequence& sequence, const wire::KvPages& pages);
  void ScheduleRetry(const std::shared_ptr<Sequence>& sequence);

  const KvPageCodec codec_;
  PrefixCache& cache_;
  KvPeers& peers_;
  SchedulerStatistics& statistics_;
  const EndHandler on_end_;
  // Those whose source waits for a bill.
  std::vector<std::shared_ptr<Sequence>> pending_sequences_;
  Timer retry_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_FETCHER_H_
