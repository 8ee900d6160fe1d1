#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SPLIT_POLICY_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SPLIT_POLICY_H_

#include "model/config.h"
#include "orchestrator/scheduling/scheduler_options.h"
#include "orchestrator/scheduling/single_cohort_limit.h"

namespace moeserve {

// The time of a decode pass beyond its round trips, over its nominal cost.
inline constexpr double kLocalDecodeFactor = 2;
inline constexpr double kRemoteDecodeFactor = 5;

// Chooses as few decode cohorts as fit the gap limit. One cohort computes on
// one side at a time, but each further one reads the experts again. See
// journal/cohort-counts.md. Not thread-safe.
class DecodeSplitPolicy {
 public:
  DecodeSplitPolicy(const ModelConfig& config, const SchedulerOptions& options);

  // `decode_cost` is that of one token of each of `row_count` sequences.
  // `available_time` is the target time of a pass without its round trips.
  int ChooseCohortCount(double decode_cost, int row_count,
                        Duration available_time, bool is_remote);

  // The cohort had `share` of `decode_cost`.
  void RecordPass(double share, double decode_cost, Duration pass_time);

  // Lets split cohorts try to merge, if `mean_pass_time` leaves time for that.
  void AdvanceTime(double elapsed_seconds, Duration mean_pass_time);

  // Returns the factor by which a split would certainly shorten the passes of a
  // cohort that has `share` of the decode cost.
  double GetSplitSpeedup(double share) const;

 private:
  int ComputeCohortCount(int row_count, Duration available_time) const;
  bool IsSingleCohort(double share) const;
  // Returns the nominal time that the threads compute in one pass.
  double GetComputeSeconds() const;
  bool HasCoresForSplit() const;
  // Returns the pass time above which a single cohort is split.
  Duration GetSplitPassTime() const;

  const int layer_count_;
  const int worker_count_;
  const int fixed_cohort_count_;
  const double gap_limit_seconds_;
  const double expert_read_seconds_;
  SingleCohortLimit single_cohort_limit_;
  // From the last ChooseCohortCount().
  double decode_cost_ = 0;
  bool is_remote_ = false;
  int cohort_count_ = 1;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SPLIT_POLICY_H_
