#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_

#include <algorithm>
#include <chrono>
#include <cmath>

#include "base/clock.h"

namespace moeserve {

// Predicts the latency of a host's calls, as a multiple of the latency of calls
// of the same size on all hosts. Without samples the prediction falls to 1 at a
// constant rate, so a host is tried again the less often, the more a trial
// costs. Performs no I/O.
class HostSlowdown {
 public:
  void RecordLatency(Duration latency, Duration expected_latency,
                     TimePoint now) {
    const double sample = ToSeconds(latency + kLatencyOffset) /
                          ToSeconds(expected_latency + kLatencyOffset);
    // The mean covers about a second, but at least two and at most ten calls.
    const double weight = std::clamp(ToSeconds(now - update_time_), 0.1, 0.5);
    ratio_ = std::lerp(ratio_, std::min(sample, kMaxRatio), weight);
    update_time_ = now;
  }

  double PredictRatio(TimePoint now) const {
    return std::max(
        std::min(ratio_, 1.0),
        ratio_ * std::exp(-kRecoveryPerSecond * ToSeconds(now - update_time_)));
  }

 private:
  // Added to both latencies, so that fractions of a millisecond move no calls.
  static constexpr Duration kLatencyOffset = std::chrono::milliseconds(1);
  // Together: even the slowest host is tried again within 20 s.
  static constexpr double kMaxRatio = 4;
  static constexpr double kRecoveryPerSecond = 0.07;

  double ratio_ = 1;
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_
