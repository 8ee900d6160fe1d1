#include "ledger_member/rules/fence.h"

#include <algorithm>

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::seconds kDepositionPollInterval(1);

}  // namespace

void Fence::HandleTimeline(uint32_t timeline) {
  if (timeline == timeline_) return;
  *this = Fence();
  timeline_ = timeline;
}

void Fence::HandleEtcdRead(uint32_t timeline, uint32_t deposed_timeline,
                           TimePoint request_time) {
  if (timeline_ == 0) return;
  if (deposed_timeline >= timeline_) {
    is_deposed_ = true;
  } else if (timeline == timeline_) {
    etcd_read_time_ = request_time;
    expiry_time_ = std::max(expiry_time_, request_time + kFenceTimeout);
  }
}

void Fence::HandleFollower(TimePoint request_time, TimePoint now) {
  // After a gap, the standby may have returned from a successor.
  if (now < expiry_time_) {
    expiry_time_ = std::max(expiry_time_, request_time + kFenceTimeout);
  }
}

FenceAction Fence::Decide(TimePoint now) const {
  if (is_deposed_) return FenceAction::kStopServer;
  return now < expiry_time_ ? FenceAction::kNone
                            : FenceAction::kRevokeAdmissions;
}

bool Fence::NeedsEtcdRead(TimePoint now) const {
  return timeline_ != 0 && (now + kFenceTimeout * 2 / 3 > expiry_time_ ||
                            now > etcd_read_time_ + kDepositionPollInterval);
}

}  // namespace moeserve::ledger_member
