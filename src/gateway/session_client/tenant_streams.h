#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_TENANT_STREAMS_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_TENANT_STREAMS_H_

#include <cstdint>

#include "absl/container/flat_hash_map.h"

namespace moeserve {

// Counts a gateway's streams by tenant, as a sample of those of the cluster.
class TenantStreams {
 public:
  // Counts one stream for its lifetime. `streams` must outlive it.
  class Entry {
   public:
    Entry(TenantStreams& streams, int64_t tenant_id)
        : streams_(streams), tenant_id_(tenant_id) {
      ++streams_.counts_[tenant_id_];
      ++streams_.total_count_;
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      if (--streams_.counts_[tenant_id_] == 0)
        streams_.counts_.erase(tenant_id_);
      --streams_.total_count_;
    }

   private:
    TenantStreams& streams_;
    const int64_t tenant_id_;
  };

  double GetFraction(int64_t tenant_id) const {
    const auto count = counts_.find(tenant_id);
    return count == counts_.end() ? 0 : 1.0 * count->second / total_count_;
  }

 private:
  absl::flat_hash_map<int64_t, int> counts_;
  int total_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_TENANT_STREAMS_H_
