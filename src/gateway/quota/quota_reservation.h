#ifndef MOESERVE_GATEWAY_QUOTA_QUOTA_RESERVATION_H_
#define MOESERVE_GATEWAY_QUOTA_QUOTA_RESERVATION_H_

#include <cstdint>
#include <optional>

#include "gateway/quota/quota_tracker.h"

namespace moeserve {

// The stream slots of a request, at first one, and expert calls that are
// charged ahead of their use. Destruction releases the slots and refunds the
// unused calls, so no path of a request can leak either. It reads the clock
// only when it changes `tracker`.
class QuotaReservation {
 public:
  QuotaReservation(QuotaTracker& tracker, int64_t tenant_id)
      : tracker_(tracker), tenant_id_(tenant_id) {
    tracker_.AddUsage(tenant_id_, 1, 0, Clock::now());
  }
  QuotaReservation(const QuotaReservation&) = delete;
  QuotaReservation& operator=(const QuotaReservation&) = delete;
  ~QuotaReservation() {
    SetOwnedRequest(std::nullopt);
    AddUnusedCalls(-unused_call_count_);
    tracker_.AddUsage(tenant_id_, -slot_count_, -unused_call_count_,
                      Clock::now());
  }

  void SetSlotCount(int slot_count) {
    if (slot_count == slot_count_) return;
    tracker_.AddUsage(tenant_id_, slot_count - slot_count_, 0, Clock::now());
    slot_count_ = slot_count;
  }
  int slot_count() const { return slot_count_; }

  // The slots and the unused calls do not block a resume of the request `hash`.
  void SetOwnedRequest(std::optional<RequestHash> hash) {
    AddUnusedCalls(-unused_call_count_);
    if (owned_hash_) tracker_.AddOwnedSlots(tenant_id_, *owned_hash_, -1);
    owned_hash_ = hash;
    if (owned_hash_) tracker_.AddOwnedSlots(tenant_id_, *owned_hash_, 1);
    AddUnusedCalls(unused_call_count_);
  }

  // Charges or refunds the difference between `call_count` and the unused
  // calls.
  void SetUnusedCalls(int64_t call_count) {
    AddUnusedCalls(call_count - unused_call_count_);
    tracker_.AddUsage(tenant_id_, 0, call_count - unused_call_count_,
                      Clock::now());
    unused_call_count_ = call_count;
  }

  // Uses `call_count` calls, and reserves more if too few are left.
  void UseCalls(int64_t call_count) {
    AddUnusedCalls(-call_count);
    unused_call_count_ -= call_count;
    if (unused_call_count_ < 0) SetUnusedCalls(kIncrementCallCount);
  }

 private:
  static constexpr int64_t kIncrementCallCount = 2048;

  void AddUnusedCalls(int64_t call_delta) {
    tracker_.AddUnusedCalls(tenant_id_, owned_hash_, call_delta);
  }

  QuotaTracker& tracker_;
  const int64_t tenant_id_;
  int slot_count_ = 1;
  int64_t unused_call_count_ = 0;
  std::optional<RequestHash> owned_hash_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_QUOTA_RESERVATION_H_
