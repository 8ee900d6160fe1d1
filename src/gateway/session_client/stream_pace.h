#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_

#include "base/clock.h"

namespace moeserve {

// Detects that a stream is about to miss the limit on its mean gap.
class StreamPace {
 public:
  // Returns true if the stream needs a faster orchestrator, at most once in
  // kMinLateGapCount calls. Streams with more slack need one later, which
  // spreads their replays.
  bool RecordGap(Duration gap, Duration gap_limit) {
    slack_ += gap_limit - gap;
    late_gap_count_ = gap > gap_limit ? late_gap_count_ + 1 : 0;
    const Duration predicted_slack =
        slack_ + kMigrationTokenCount * (gap_limit - gap);
    if (late_gap_count_ < kMinLateGapCount ||
        predicted_slack > -kRecoverableGapCount * gap_limit) {
      return false;
    }
    late_gap_count_ = 0;
    return true;
  }

 private:
  // Fewer consecutive late gaps are jitter or a single stall.
  static constexpr int kMinLateGapCount = 4;
  // Tokens until a new session has overtaken the slow one.
  static constexpr int kMigrationTokenCount = 8;
  // An orchestrator lets a stream fall this far behind, and then catches up.
  static constexpr int kRecoverableGapCount = 2;

  Duration slack_{};  // The sum of the limits, less that of the gaps.
  int late_gap_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_
