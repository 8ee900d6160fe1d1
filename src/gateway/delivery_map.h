#ifndef MOESERVE_GATEWAY_DELIVERY_MAP_H_
#define MOESERVE_GATEWAY_DELIVERY_MAP_H_

#include <algorithm>
#include <cstdint>
#include <vector>

#include "net/http/exchange.h"

namespace moeserve {

// For each written token of one request, the offset of the exchange whose
// acknowledgement delivers it. Streams and bodies are billed from it alone.
class DeliveryMap {
 public:
  // `offset` must not be below end_offset().
  void AddToken(uint64_t offset) { offsets_.push_back(offset); }

  // Costs a system call, unless all tokens were delivered before.
  int CountDeliveredTokens(HttpExchange& exchange) {
    if (delivered_count_ < token_count()) {
      delivered_count_ =
          std::ranges::upper_bound(offsets_, exchange.GetDeliveredOffset()) -
          offsets_.begin();
    }
    return delivered_count_;
  }

  int token_count() const { return offsets_.size(); }
  // The offset of the last token, or 0.
  uint64_t end_offset() const { return offsets_.empty() ? 0 : offsets_.back(); }

 private:
  std::vector<uint64_t> offsets_;
  int delivered_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_DELIVERY_MAP_H_
