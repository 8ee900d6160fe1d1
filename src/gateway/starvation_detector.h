#ifndef MOESERVE_GATEWAY_STARVATION_DETECTOR_H_
#define MOESERVE_GATEWAY_STARVATION_DETECTOR_H_

#include <algorithm>
#include <cstddef>

#include "base/clock.h"

namespace moeserve {

// Decides whether a gateway lacks CPU time, from the fraction of time in which
// a periodic timer is overdue. That covers steal time, other processes and its
// own load. Performs no I/O. See journal/design/starved-gateways.md.
class StarvationDetector {
 public:
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(5);
  // With fewer streams, starvation does not begin: they need little CPU time.
  static constexpr size_t kMinStreamCount = 200;

  // `lag` is the time by which the timer was late.
  void RecordLag(Duration lag, TimePoint now) {
    const double period_s = ToSeconds(kProbeInterval + std::min(lag, kMaxLag));
    const double fraction = 1 - ToSeconds(kProbeInterval) / period_s;
    lag_fraction_ +=
        (fraction - lag_fraction_) * period_s / kTimeConstantSeconds;
    if (lag_fraction_ >= kRecoveryFraction) last_lag_time_ = now;
    is_starved_ = lag_fraction_ >= kStarvationFraction ||
                  (is_starved_ && now < last_lag_time_ + kRecoveryDelay);
  }

  bool is_starved() const { return is_starved_; }

 private:
  static constexpr double kStarvationFraction = 0.6;
  static constexpr double kRecoveryFraction = 0.4;
  static constexpr Duration kRecoveryDelay = std::chrono::seconds(1);
  static constexpr double kTimeConstantSeconds = 0.5;
  // A single pause is not starvation.
  static constexpr Duration kMaxLag = std::chrono::milliseconds(150);

  double lag_fraction_ = 0;  // A moving average.
  TimePoint last_lag_time_;
  bool is_starved_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_STARVATION_DETECTOR_H_
