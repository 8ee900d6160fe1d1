#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PAUSE_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PAUSE_H_

#include <algorithm>

#include "base/clock.h"

namespace moeserve {

// Pauses prefill while decoding is behind its schedule. Decode steps then wait
// for no prefill task or message, but leave cores idle. A slowdown thus fills
// the prefill queue instead of breaking the gap limit. See
// journal/prefill-pauses.md. Not thread-safe.
class PrefillPause {
 public:
  // Records a decode pass that had `share` of all streams and ended at `now`,
  // `lateness` after its target time. Starts, extends or ends the pause.
  void RecordPass(double share, Duration lateness, TimePoint now);

  // Early passes offset up to this much later lateness.
  void set_max_credit(Duration credit) { max_credit_ = credit; }

  // The next pass may start another pause.
  void End(TimePoint now) { end_time_ = std::min(end_time_, now); }

  // Returns about the time that a pass that ends at `now` would have taken
  // without the latest pause.
  Duration EstimateUnpausedTime(Duration pass_time, TimePoint now) const;

  // A pause ends by itself, so a stalled decode call does not stall prefill.
  TimePoint end_time() const { return end_time_; }

 private:
  Duration GetPausedTime(TimePoint begin, TimePoint end) const;

  Duration max_credit_{};
  Duration lag_{};
  Duration spent_budget_{};
  TimePoint record_time_;
  TimePoint start_time_;
  TimePoint end_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PAUSE_H_
