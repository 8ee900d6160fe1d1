#ifndef MOESERVE_PROTOCOL_SESSION_REFUSAL_METER_H_
#define MOESERVE_PROTOCOL_SESSION_REFUSAL_METER_H_

#include "base/clock.h"

namespace moeserve {

// Measures the refused fraction of the recently offered work. The unit of work
// must be at most one request. Not thread-safe.
class RefusalMeter {
 public:
  void RecordOffer(double work, bool is_refused);

  // Returns the factor by which the admitted and the refused work have decayed.
  double AdvanceTime(TimePoint now);

  // Rises over several seconds, but falls faster once refusals stop.
  double GetRefusedFraction() const;

  double admitted_work() const { return long_term_work_.admitted; }
  double refused_work() const { return long_term_work_.refused; }

 private:
  struct WorkSums {
    double GetRefusedFraction() const;
    void Scale(double factor);

    double admitted = 0;
    double refused = 0;
  };

  WorkSums long_term_work_;
  WorkSums short_term_work_;
  TimePoint update_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_REFUSAL_METER_H_
