#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PACING_POLICY_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PACING_POLICY_H_

#include "base/priority.h"
#include "model/config.h"
#include "orchestrator/scheduling/cost_window.h"
#include "orchestrator/scheduling/decode_split_policy.h"
#include "orchestrator/scheduling/prefill_pause.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {

// Decides how much work is launched, and when. Costs are those of CostModel.
//
// Every pass of a cohort reads nearly all expert weights, whatever its size. So
// while prefill is waiting, decoding runs only as often as the gap limit
// requires, and prefill runs in a few large, slow cohorts. Not thread-safe.
class PacingPolicy {
 public:
  PacingPolicy(const ModelConfig& config, const SchedulerOptions& options);

  // `prefill_cost` is the prefill that is queued or in flight.
  void Update(Duration round_trip_time, double prefill_cost, TimePoint now);

  // From 0 to 1. Under overload, streams run ahead of the gap limit, so that
  // they have time left for a slowdown.
  void SetOverloadSeverity(double severity);

  // See CostWindow::RecordPass().
  void RecordPass(Priority priority, double cohort_cost, double in_flight_cost,
                  Duration pass_time, TimePoint now);

  // Returns the time that a pass of a cohort should stay within.
  Duration GetTargetPassTime(Priority priority) const;

  // Returns the cost that may be in flight.
  double GetWindow(Priority priority) const {
    return windows_[priority].size();
  }

  // Returns the decode cost that leaves a margin at the mean speed of the last
  // seconds.
  double GetSustainableDecodeCost() const;

  // Returns true if recent decode passes left little of the gap limit unused.
  bool IsNearGapLimit() const;

  // Returns the prefill cost that is completed per second.
  double GetPrefillRate() const;
  double prefill_row_cost() const { return prefill_row_cost_; }

  // Returns the time of the last prefill passes over their target; at least 1.
  // After a slowdown, the window and the rate need several passes to follow.
  double GetPrefillSlowdown() const;

  // Returns the time from one pass of a stream to the next, if passes are
  // faster.
  Duration GetDecodePeriod() const;

  // Returns the latest time from which a stream may wait one decode period, if
  // its `token_count` remaining tokens are to meet `deadline`. Returns the
  // maximum if they cannot meet it at all. A short output needs this, because
  // it has few gaps over which to spread its wait for a cohort or a late pass.
  TimePoint GetLatestPacingTime(int token_count, TimePoint deadline,
                                TimePoint now) const;

  // `decode_cost` is that of one token of each of `row_count` sequences.
  int ChooseDecodeCohortCount(double decode_cost, int row_count);

  // No prefill step may start before this time.
  TimePoint GetPrefillResumeTime() const { return prefill_pause_.end_time(); }
  void EndPrefillPause(TimePoint now) { prefill_pause_.End(now); }

  int GetPrefillCohortCount() const;
  int GetMaxPrefillRowCount() const;

 private:
  // Updates the mean times and costs, the cohort limit and the pause.
  void RecordDecodePass(double share, double in_flight_cost, Duration pass_time,
                        TimePoint now);
  // `relative_time` is the variable part of a pass over its target.
  void RecordRelativeTime(Priority priority, double share,
                          double in_flight_cost, double relative_time);
  // Returns true if round trips are too long for loopback or a fast network.
  bool IsRemote() const;

  const int layer_count_;
  const SchedulerOptions options_;
  const double prefill_row_cost_;  // Of a typical row.
  const double local_prefill_seconds_;
  // The round trips of one pass: at present, and without congestion.
  Duration network_time_{};
  Duration base_network_time_{};
  double mean_decode_seconds_ = 0;
  double mean_decode_cost_ = 0;
  double prefill_cost_ = 0;
  TimePoint update_time_;
  // What a split and a sustainable share of pauses would make of
  // `mean_decode_seconds_`.
  double mean_attainable_seconds_ = 0;
  // Means over several seconds of decode passes.
  double long_term_decode_cost_ = 0;
  double long_term_relative_time_ = 0;
  bool is_decode_congested_ = false;  // At some time in this overload.
  double prefill_relative_time_ = 1;
  double overload_severity_ = 0;
  PrefillPause prefill_pause_;
  DecodeSplitPolicy split_policy_;
  ByPriority<CostWindow> windows_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PACING_POLICY_H_
