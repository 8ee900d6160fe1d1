#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_PACE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_PACE_H_

#include "base/clock.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// Follows the time of an orchestrator's decode passes, and remembers when it
// was starved: much slower than both the gap limit and the other orchestrators.
// On shared machines that recurs. See journal/design/move-policy.md.
class OrchestratorPace {
 public:
  // Call it every `interval` with the last report. `median_gap_fraction` is
  // that of all available orchestrators.
  void RecordLoad(const wire::OrchestratorLoad& load,
                  double median_gap_fraction, Duration interval);

  // The time of a pass over the gap limit, in the last few tenths of a second.
  double gap_fraction() const { return gap_fraction_; }
  bool is_starved() const { return is_starved_; }

  // Returns the part of its share of streams, in [0, 1), that the orchestrator
  // should not get because it was starved in the last minutes.
  double GetStarvationPenalty() const;

  // Returns the weight, in [0, 1], that its reported prefill time and expert
  // profile still have. Only sessions update them.
  double GetReportWeight() const;

 private:
  double gap_fraction_ = 0;
  bool is_starved_ = false;
  double idle_seconds_ = 0;
  double starved_seconds_ = 0;  // Decays.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_PACE_H_
