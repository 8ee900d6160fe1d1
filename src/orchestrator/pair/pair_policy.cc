#include "orchestrator/pair/pair_policy.h"

#include <algorithm>

namespace moeserve {
namespace {

// Mirrors and residuals cost CPU time and bytes, so pairs are for round trips
// that leave little of the gap limit; see journal/design/worker-pairs.md.
constexpr double kStartNetworkFraction = 0.66;
constexpr double kStopNetworkFraction = 0.6;
// Fewer streams do not justify a copy of half of the experts.
constexpr double kStartStreamCount = 12;
constexpr double kStopStreamCount = 4;
constexpr Duration kPairIdleTimeout = std::chrono::seconds(2);
// One offload in this many is left out. It has no common factor with the layer
// counts of models, so that all layers are sampled.
constexpr int kOrdinarySampleInterval = 37;
// Both cover about 3 s: of the layers that are left out, and of all layers.
constexpr int kOrdinarySampleCount = 48;
constexpr int kFullSampleCount = 1024;
// A partner that was slower is tried again after a time that doubles.
constexpr Duration kMinPairBackoff = std::chrono::seconds(4);
constexpr Duration kMaxPairBackoff = std::chrono::seconds(64);

}  // namespace

void PairPolicy::Average::Add(double sample, int max_count) {
  count = std::min(count + 1, max_count);
  value += (sample - value) / count;
}

void PairPolicy::RecordLayer(const LayerSample& sample, bool is_offloaded,
                             TimePoint now) {
  last_sample_time_ = now;
  stream_count_.Add(sample.load.row_count * sample.cohort_count,
                    kFullSampleCount);
  const double seconds = ToSeconds(sample.latency - sample.call.load_time);
  if (is_offloaded) {
    offloaded_seconds_.Add(seconds, kFullSampleCount);
  } else {
    ordinary_seconds_.Add(seconds, kOrdinarySampleCount);
    network_seconds_.Add(ToSeconds(sample.call.network_time),
                         offloaded_seconds_.count > 0 && IsEnabled(now)
                             ? kOrdinarySampleCount
                             : kFullSampleCount);
  }
  has_slow_network_ =
      network_seconds_.count >= kOrdinarySampleCount &&
      network_seconds_.value >=
          layer_limit_seconds_ * (has_slow_network_ ? kStopNetworkFraction
                                                    : kStartNetworkFraction);
  has_load_ =
      stream_count_.value >= (has_load_ ? kStopStreamCount : kStartStreamCount);
  if (offloaded_seconds_.count < kFullSampleCount ||
      offloaded_seconds_.value < ordinary_seconds_.value) {
    return;
  }
  backoff_ = now > retry_time_ + kMaxPairBackoff
                 ? kMinPairBackoff
                 : std::min(2 * backoff_, kMaxPairBackoff);
  retry_time_ = now + backoff_;
  offloaded_seconds_ = {};
}

bool PairPolicy::IsEnabled(TimePoint now) const {
  if (mode_ == PairMode::kNever || now > last_sample_time_ + kPairIdleTimeout)
    return false;
  return mode_ == PairMode::kAlways ||
         (has_slow_network_ && has_load_ && now >= retry_time_);
}

bool PairPolicy::ShouldSampleOrdinaryPath() {
  offload_count_ = (offload_count_ + 1) % kOrdinarySampleInterval;
  return offload_count_ == 0;
}

// An offload replaces two layers.
Duration PairPolicy::GetTimeout() const {
  return FromSeconds(5 * ordinary_seconds_.value) +
         std::chrono::milliseconds(10);
}

}  // namespace moeserve
