#include "orchestrator/scheduling/prefill_pause.h"

#include <algorithm>

namespace moeserve {
namespace {

// About half of what one paused pass recovers.
constexpr Duration kMinPauseLag = std::chrono::milliseconds(8);
constexpr Duration kMaxRecoveredLag = std::chrono::milliseconds(80);
constexpr Duration kPauseTimeout = std::chrono::milliseconds(50);
// A token bucket limits the paused time.
constexpr double kMaxPausedFraction = 0.5;
constexpr Duration kPauseBudget = std::chrono::milliseconds(100);
// The time of a decode pass beside prefill, over its time during a pause.
constexpr double kPauseSpeedup = 1.45;

}  // namespace

void PrefillPause::RecordPass(double share, Duration lateness, TimePoint now) {
  lag_ = std::clamp(lag_ + FromSeconds(share * ToSeconds(lateness)),
                    -max_credit_, kMaxRecoveredLag);
  const Duration refill =
      FromSeconds(kMaxPausedFraction * ToSeconds(now - record_time_));
  spent_budget_ =
      std::max(Duration::zero(),
               spent_budget_ + GetPausedTime(record_time_, now) - refill);
  record_time_ = now;
  if (lag_ < kMinPauseLag || spent_budget_ > kPauseBudget) return End(now);
  if (end_time_ < now) start_time_ = now;
  end_time_ = now + kPauseTimeout;
}

Duration PrefillPause::EstimateUnpausedTime(Duration pass_time,
                                            TimePoint now) const {
  return pass_time +
         FromSeconds((kPauseSpeedup - 1) *
                     ToSeconds(GetPausedTime(now - pass_time, now)));
}

Duration PrefillPause::GetPausedTime(TimePoint begin, TimePoint end) const {
  return std::max(Duration::zero(),
                  std::min(end, end_time_) - std::max(begin, start_time_));
}

}  // namespace moeserve
