#ifndef MOESERVE_BASE_SILENCE_METER_H_
#define MOESERVE_BASE_SILENCE_METER_H_

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "base/latency_limits.h"

namespace moeserve {

// Measures interruptions of a frequent event, such as a timer's expiry or a
// peer's message. Not thread-safe.
class SilenceMeter {
 public:
  // A shorter interval does not explain a gap over kMaxTokenGap.
  static constexpr Duration kMinSilence = kMaxTokenGap / 2;

  // The time before `now` is no silence, since no event was expected.
  void Restart(TimePoint now) { event_time_ = now; }

  void RecordEvent(TimePoint now) {
    const TimePoint previous_time = std::exchange(event_time_, now);
    if (now - previous_time < kMinSilence) return;
    begin_time_ = previous_time;
    end_time_ = now;
  }

  // Returns the part after `start_time` of the last or the present silence,
  // whichever is longer, or zero if that is below kMinSilence.
  Duration GetSilence(TimePoint start_time, TimePoint now) const {
    const Duration silence =
        std::max(end_time_ - std::max(begin_time_, start_time),
                 now - std::max(event_time_, start_time));
    return silence < kMinSilence ? Duration::zero() : silence;
  }

 private:
  TimePoint event_time_;
  TimePoint begin_time_;
  TimePoint end_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_SILENCE_METER_H_
