#ifndef MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_CODEC_H_
#define MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_CODEC_H_

#include <span>

#include "absl/status/status.h"
#include "orchestrator/kv/prefix_cache.h"
#include "protocol/session/kv_transfer.pb.h"

namespace moeserve {

// Converts between KV pages and their messages. `tokens` always start at
// position 0.
class KvPageCodec {
 public:
  explicit KvPageCodec(const Decoder& decoder);

  // Returns the pages of `match` from `first_page_index` on, as many as fit in
  // one message. It reads no position from `match.token_count` on, because a
  // recycled page holds another tenant's bytes there. Requires a position in
  // that first page.
  wire::KvPages Encode(TenantId tenant, std::span<const TokenId> tokens,
                       const PrefixCache::Match& match,
                       int first_page_index) const;

  // Returns DataLoss unless `message` has intact pages of this model, `tenant`
  // and `tokens`.
  absl::Status Verify(TenantId tenant, std::span<const TokenId> tokens,
                      const wire::KvPages& message) const;

  // Writes a verified message into `pages`, which start at position 0.
  void Decode(const wire::KvPages& message,
              std::span<const KvPage> pages) const;

 private:
  uint64_t ComputePagesChecksum(TenantId tenant,
                                std::span<const TokenId> tokens,
                                const wire::KvPages& message) const;

  const Decoder& decoder_;
  const size_t page_size_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_TRANSFER_KV_PAGE_CODEC_H_
