#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LATENCY_AVERAGE_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LATENCY_AVERAGE_H_

#include <algorithm>
#include <cassert>
#include <cmath>

namespace moeserve {

// A moving geometric mean that stalls barely move, because each sample is
// clipped to kMaxSampleRatio times the mean.
class LatencyAverage {
 public:
  void AddSample(double value) {
    assert(value > 0);
    double step = std::log(value) - log_mean_;
    if (sample_count_ > 0) step = std::min(step, std::log(kMaxSampleRatio));
    sample_count_ = std::min(sample_count_ + 1, kAveragedSampleCount);
    log_mean_ += step / sample_count_;
  }

  bool HasSamples() const { return sample_count_ > 0; }
  // Returns zero without samples.
  double GetMean() const { return HasSamples() ? std::exp(log_mean_) : 0; }

 private:
  // Equal machines differ by up to 3.
  static constexpr double kMaxSampleRatio = 4;
  // In calls: a few passes through all layers.
  static constexpr int kAveragedSampleCount = 64;

  int sample_count_ = 0;
  double log_mean_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_LATENCY_AVERAGE_H_
