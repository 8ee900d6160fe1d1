#ifndef MOESERVE_GATEWAY_RESPONDER_SET_H_
#define MOESERVE_GATEWAY_RESPONDER_SET_H_

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "gateway/responder.h"
#include "gateway/tenant_shares.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve {

// Owns the responders in progress. It ticks each every 700 ms, in groups, so
// that checkpoints reach the ledger evenly and stall no stream.
class ResponderSet {
 public:
  explicit ResponderSet(RequestContext& context) : context_(context) {}

  // Creates a responder. The caller then starts the runners of `setup`.
  Responder& AddResponder(TenantId tenant_id, Responder::Setup setup,
                          bool is_stream);

  // See Responder::Interrupt().
  void InterruptAll(const ApiError& error, bool should_wait_for_ledger);

  // Interrupts the requests of revoked keys and suspended tenants, and tells
  // the others their tenant's cap.
  void InterruptUnauthorized();

  // Frees the stream slots of the tenant's responses that were acknowledged
  // since their last poll. It checks at most kMaxPolledResponseCount.
  void ReleaseDeliveredSlots(TenantId tenant_id);

  // Returns true if the tenant may take one more of `capacity` streams. Each
  // prompt of an array is one, because it takes a slot of the spool.
  bool HasCapacity(TenantId tenant_id, size_t capacity) const {
    return shares_.CanAcquire(tenant_id, static_cast<int64_t>(capacity));
  }

  size_t size() const { return shares_.total_amount(); }

 private:
  static constexpr size_t kGroupCount = 7;
  static constexpr int kMaxPolledResponseCount = 256;
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);
  // By arrival number, so that a simulation visits them in a repeatable order.
  using Group = std::map<size_t, std::shared_ptr<Responder>>;

  void TickDueGroups();
  void TickNextGroup(TimePoint now);

  RequestContext& context_;
  std::array<Group, kGroupCount> groups_;
  std::array<TimePoint, kGroupCount> tick_times_;  // Of each group's last.
  // The responders past their flush timeout. No set is empty.
  absl::flat_hash_map<TenantId, absl::flat_hash_set<Responder*>>
      flushing_responders_;
  TenantShares shares_{/*free_multiple=*/16};  // 94%, alone.
  size_t added_count_ = 0;
  size_t tick_count_ = 0;
  std::optional<PeriodicTimer> timer_;  // Absent while idle.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_RESPONDER_SET_H_
