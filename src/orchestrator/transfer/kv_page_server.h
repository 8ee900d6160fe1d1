#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_

#include <functional>
#include <utility>

#include "orchestrator/kv/kv_memory_manager.h"
#include "orchestrator/kv/prefix_publisher.h"
#include "orchestrator/transfer/kv_page_codec.h"

namespace moeserve {

// Answers the KvRequests of other orchestrators. It keeps nothing for them, so
// a peer that vanishes leaks nothing. Use it only on the event loop.
class KvPageServer {
 public:
  KvPageServer(const Decoder& decoder, KvMemoryManager& memory,
               PrefixPublisher& publisher, std::function<void()> on_store)
      : codec_(decoder),
        memory_(memory),
        publisher_(publisher),
        on_store_(std::move(on_store)) {}

  // Returns an error if `request` is malformed or has damaged pages.
  absl::StatusOr<wire::KvReply> HandleRequest(const wire::KvRequest& request,
                                              bool is_draining);

 private:
  wire::KvReply FetchPages(TenantId tenant, std::span<const TokenId> tokens,
                           const wire::KvFetch& fetch);
  absl::Status StorePages(TenantId tenant, std::span<const TokenId> tokens,
                          const wire::KvStore& store);

  const KvPageCodec codec_;
  KvMemoryManager& memory_;
  KvCache& kv_cache_ = memory_.kv_cache();
  PrefixPublisher& publisher_;
  const std::function<void()> on_store_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_SERVER_H_
