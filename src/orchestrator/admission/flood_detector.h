#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_FLOOD_DETECTOR_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_FLOOD_DETECTOR_H_

#include <deque>

#include "absl/container/flat_hash_set.h"
#include "orchestrator/kv/prefix_cache.h"

namespace moeserve {

// Detects that a few tenants offer most of the recent prompt tokens. It counts
// offers, since fair queueing refuses the largest tenants in any overload.
class FloodDetector {
 public:
  // `stream_fraction` is wire::StartSession.tenant_stream_fraction.
  void RecordPrompt(TenantId tenant, int token_count, double stream_fraction);

  // Returns whether there is such a flood, and `tenant` is not part of it.
  bool IsFloodedByOthers(TenantId tenant) const {
    return !flooding_tenants_.empty() && !flooding_tenants_.contains(tenant);
  }

 private:
  struct Prompt {
    TenantId tenant = 0;
    int token_count = 0;
    bool is_tenant_small = false;  // In the whole cluster.
  };

  std::deque<Prompt> prompts_;  // The most recent.
  absl::flat_hash_set<TenantId> flooding_tenants_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_FLOOD_DETECTOR_H_
