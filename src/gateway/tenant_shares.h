#ifndef MOESERVE_GATEWAY_TENANT_SHARES_H_
#define MOESERVE_GATEWAY_TENANT_SHARES_H_

#include <cassert>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

// Divides a bounded resource by a dynamic threshold: a tenant may take more
// only while it holds less than `free_multiple` times the free amount. The
// largest holders are refused first, and leave a part for the others.
class TenantShares {
 public:
  explicit TenantShares(double free_multiple) : free_multiple_(free_multiple) {}

  bool CanAcquire(TenantId tenant_id, int64_t capacity) const {
    const auto entry = amounts_.find(tenant_id);
    const int64_t held_amount = entry == amounts_.end() ? 0 : entry->second;
    return held_amount < free_multiple_ * (capacity - total_amount_);
  }

  void Acquire(TenantId tenant_id, int64_t amount) {
    amounts_[tenant_id] += amount;
    total_amount_ += amount;
  }

  void Release(TenantId tenant_id, int64_t amount) {
    assert(amounts_[tenant_id] >= amount);
    Acquire(tenant_id, -amount);
  }

  int64_t total_amount() const { return total_amount_; }

 private:
  double free_multiple_;
  absl::flat_hash_map<TenantId, int64_t> amounts_;
  int64_t total_amount_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_TENANT_SHARES_H_
