#ifndef MOESERVE_LEDGER_MEMBER_RULES_FENCE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_FENCE_H_

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace moeserve::ledger_member {

// How long evidence lets a primary count its standbys.
inline constexpr std::chrono::milliseconds kFenceTimeout(600);
// How long the standbys give a deposed primary no evidence before its successor
// is promoted. The margin covers the interval of the primary's check.
inline constexpr Duration kPromotionDelay =
    kFenceTimeout + std::chrono::milliseconds(100);

enum class FenceAction : uint8_t {
  kNone,
  kRevokeAdmissions,  // And admit nobody.
  kStopServer,
};

// Keeps a primary that was deposed within its lease from confirming commits.
// Its Patroni may miss the successor's whole term. It would then take the free
// leader key without the pre_promote hook, and the standbys would follow it.
//
// A successor records the deposition in etcd. It is promoted only after all
// standbys have had its marker, or all have supported it, for kPromotionDelay.
// So no successor exists until kFenceTimeout after a time at which etcd had no
// such record, or at which an unmarked standby still followed this primary.
class Fence {
 public:
  // `timeline` is that of the local server, or 0 unless it is a primary.
  void HandleTimeline(uint32_t timeline);

  // `deposed_timeline` is 0 if etcd has no record of this member. `timeline` is
  // that at `request_time`.
  void HandleEtcdRead(uint32_t timeline, uint32_t deposed_timeline,
                      TimePoint request_time);

  // A standby has answered that it follows this member, and has no marker.
  void HandleFollower(TimePoint request_time, TimePoint now);

  FenceAction Decide(TimePoint now) const;

  // etcd writes each quorum read to its log, so the standbys are asked more
  // often.
  bool NeedsEtcdRead(TimePoint now) const;

  uint32_t timeline() const { return timeline_; }

 private:
  uint32_t timeline_ = 0;
  bool is_deposed_ = false;
  TimePoint expiry_time_;
  TimePoint etcd_read_time_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_FENCE_H_
