#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_PLANNER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_PLANNER_H_

#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "orchestrator/execution/sequence.h"
#include "orchestrator/scheduling/cost_model.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {

// How one token of every stream passes through the layers.
struct DecodePlan {
  int cohort_count = 1;
  double pass_seconds = 0;
  double busy_seconds = 0;  // Of all cohorts.
};

// Gives each stream's next token a deadline, and forms decode cohorts. Performs
// no I/O. The references must outlive it.
class DecodePlanner {
 public:
  DecodePlanner(const CostModel& cost_model, const FairQueue& fair_queue,
                const SchedulerOptions& options);

  // Queues the next token of `sequence`, which has just sampled one.
  void AddSequence(std::shared_ptr<Sequence> sequence, TimePoint now);

  // Call it when `sequence` stops.
  void RemoveSequence(Sequence& sequence);

  // In an overload, prompts need the time that further slack would cost.
  void set_is_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Chooses the cohort count for the present streams.
  const DecodePlan& UpdatePlan();

  // Returns the latest launch time that meets every queued deadline if
  // `is_paced`, and otherwise the earliest that is worth a pass.
  TimePoint GetLaunchTime(bool is_paced) const;

  // Returns whether a stream that waited any longer for a cohort in flight
  // would exceed the limit on one gap.
  bool IsLaunchOverdue(TimePoint now) const;

  // Removes the streams of the next cohort from the queue. A tenant over its
  // share gets only some of its streams in, if other tenants need the time.
  std::vector<std::shared_ptr<Sequence>> TakeCohort(TimePoint now);

  // Returns whether the last cohort limited the streams of `account`.
  bool IsSlowed(const TenantAccount& account) const {
    return !account.decode_load.empty() && row_limits_.contains(&account);
  }

  // Returns the plan by which IsFeasible() judges `load`.
  DecodePlan PlanLoad(RowLoad load) const {
    return MakePlan(load, GetMaxPassSeconds());
  }

  // Returns whether streams of that load would meet the gap limit. With
  // `uses_headroom`, most of the margin for changes of speed is waived.
  bool IsFeasible(RowLoad load, bool uses_headroom = false) const;

  // Returns the service time per period that no tenant's streams are cut below.
  double GetMinShareSeconds() const;

  // Returns whether `tenant_load`, a part of `total_load`, is large enough to
  // be cut for other tenants.
  bool IsAboveMinShare(const TenantAccount& account, RowLoad tenant_load,
                       RowLoad total_load) const;

  // Returns the fraction of this machine's time that paced decoding takes.
  double GetUtilization() const {
    return load_.empty() ? 0 : plan_.busy_seconds / GetPeriodSeconds();
  }

  int GetMaxCohortRowCount() const;
  const DecodePlan& plan() const { return plan_; }
  bool empty() const { return queue_.empty(); }

 private:
  using RowLimits = absl::flat_hash_map<const TenantAccount*, double>;

  double GetGapLimitSeconds() const;
  // Returns the planned time between a stream's tokens.
  double GetPeriodSeconds() const;
  // Returns the slack that each token should build beyond the headroom.
  double GetDriftSeconds() const;
  double GetMaxPassSeconds() const;  // Of a feasible load.
  DecodePlan MakePlan(RowLoad load, double max_pass_seconds,
                      double gain_factor = 1) const;
  DecodePlan DivideLoad(RowLoad load, int cohort_count) const;
  void SetDecodeLoad(Sequence& sequence, RowLoad load);
  void SetNextDeadline(Sequence& sequence, TimePoint now) const;
  // Returns the rows per cohort of the tenants that must be slowed.
  RowLimits UpdateRowLimits();

  const CostModel& cost_model_;
  const FairQueue& fair_queue_;
  const SchedulerOptions& options_;
  std::vector<std::shared_ptr<Sequence>> queue_;
  TimePoint earliest_deadline_ = TimePoint::max();
  TimePoint last_launch_time_;
  Duration lateness_{};         // Of the latest stream in the last launch.
  RowLoad load_;                // Queued or in flight.
  double served_fraction_ = 1;  // The part of `load_` in one period.
  RowLimits row_limits_;        // Of the last cohort.
  DecodePlan plan_;
  bool is_overloaded_ = false;
  // The latest SequenceRequest::tenant_stream_fraction of tenants with streams.
  absl::flat_hash_map<const TenantAccount*, double> stream_fractions_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_PLANNER_H_
