#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_

#include "orchestrator/scheduling/scheduler.h"
#include "orchestrator/transfer/kv_page_codec.h"

namespace moeserve {

// Answers the KvRequests of other orchestrators. It keeps nothing for them, so
// a peer that vanishes leaks nothing. Use it only on the event loop.
class KvPageServer {
 public:
  KvPageServer(const Decoder& decoder, KvCache& kv_cache, Scheduler& scheduler)
      : codec_(decoder), kv_cache_(kv_cache), scheduler_(scheduler) {}

  // Returns an error if `request` is malformed or has damaged pages.
  absl::StatusOr<wire::KvReply> HandleRequest(const wire::KvRequest& request,
                                              bool is_draining);

 private:
  wire::KvReply FetchPages(TenantId tenant, std::span<const TokenId> tokens,
                           const wire::KvFetch& fetch);
  absl::Status StorePages(TenantId tenant, std::span<const TokenId> tokens,
                          const wire::KvStore& store);

  const KvPageCodec codec_;
  KvCache& kv_cache_;
  Scheduler& scheduler_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_
