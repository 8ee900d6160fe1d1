#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/latency_limits.h"

namespace moeserve {

// Detects that a stream is about to miss a limit on its gaps.
class StreamPace {
 public:
  enum class Risk { kNone, kMeanGap, kMaxGap };

  // Returns the limit for which the stream needs a faster orchestrator. A gap
  // counts toward one such result only. Streams with more slack return kMeanGap
  // later, which spreads their replays; no slack protects from kMaxGap.
  Risk RecordGap(Duration gap, Duration gap_limit) {
    slack_ += gap_limit - gap;
    late_gap_count_ = gap > gap_limit ? late_gap_count_ + 1 : 0;
    const Duration previous_gap = std::exchange(last_gap_, gap);
    const Duration predicted_slack =
        slack_ + kMigrationTokenCount * (gap_limit - gap);
    Risk risk = Risk::kNone;
    if (late_gap_count_ >= 2 && gap + previous_gap > kMaxGapPairTime &&
        std::min(gap, previous_gap) > gap_limit * 5 / 4) {
      risk = Risk::kMaxGap;
    } else if (late_gap_count_ >= kMinLateGapCount &&
               predicted_slack <= -kRecoverableGapCount * gap_limit) {
      risk = Risk::kMeanGap;
    }
    if (risk != Risk::kNone) late_gap_count_ = 0;
    return risk;
  }

  // The next gap ends with the first token of a new session, and says nothing
  // about its speed.
  void RecordMove() { late_gap_count_ = -1; }

 private:
  // Fewer consecutive late gaps are jitter or a single stall.
  static constexpr int kMinLateGapCount = 4;
  // Tokens until a new session has overtaken the slow one.
  static constexpr int kMigrationTokenCount = 8;
  // An orchestrator lets a stream fall this far behind, and then catches up.
  static constexpr int kRecoverableGapCount = 2;
  // Two consecutive gaps that are longer than an orchestrator plans, and
  // together longer than this, precede most gaps over kMaxTokenGap by about the
  // time of a replay. See journal/design/long-gaps.md.
  static constexpr Duration kMaxGapPairTime = kMaxTokenGap * 4 / 5;

  Duration slack_{};  // The sum of the limits, less that of the gaps.
  Duration last_gap_{};
  int late_gap_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_STREAM_PACE_H_
