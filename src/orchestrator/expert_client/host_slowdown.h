#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_

#include <chrono>
#include <cmath>

#include "base/clock.h"

namespace moeserve {

// Predicts the latency of a host's calls, as a multiple of the latency of calls
// of the same size on all hosts. The mean is arithmetic, because a pass through
// the layers pays for every slow call. Without samples it returns to 1, so a
// host that was avoided is tried again. Performs no I/O.
class HostSlowdown {
 public:
  void RecordLatency(Duration latency, Duration expected_latency,
                     TimePoint now) {
    const double decay = GetDecay(now);
    ratio_sum_ =
        decay * ratio_sum_ + ToSeconds(latency + kLatencyOffset) /
                                 ToSeconds(expected_latency + kLatencyOffset);
    sample_count_ = decay * sample_count_ + 1;
    update_time_ = now;
  }

  double PredictRatio(TimePoint now) const {
    const double decay = GetDecay(now);
    return (decay * ratio_sum_ + kPriorSampleCount) /
           (decay * sample_count_ + kPriorSampleCount);
  }

 private:
  // Added to both latencies, so that fractions of a millisecond move no calls.
  static constexpr Duration kLatencyOffset = std::chrono::milliseconds(1);
  // Covers tens of calls to each host. Steal time changes more slowly.
  static constexpr double kAveragingSeconds = 2;
  // Samples of ratio 1, so that one slow call does not decide.
  static constexpr double kPriorSampleCount = 4;

  double GetDecay(TimePoint now) const {
    return std::exp(-ToSeconds(now - update_time_) / kAveragingSeconds);
  }

  double ratio_sum_ = 0;
  double sample_count_ = 0;
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_HOST_SLOWDOWN_H_
