#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_

#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/latency_limits.h"
#include "base/round_robin_queue.h"
#include "orchestrator/admission/flood_detector.h"
#include "orchestrator/scheduling/decode_planner.h"
#include "protocol/session/overload_detector.h"

namespace moeserve {

// Orders the prompts that have positions to launch. A request is admitted only
// when its first chunk is launched, so no prediction of its wait can refuse it.
// It plans a bounded number of them, and the others wait in an overflow queue.
// Performs no I/O. The references must outlive it.
class PrefillPlanner {
 public:
  using Predicate = absl::FunctionRef<bool(const Sequence&)>;

  PrefillPlanner(const CostModel& cost_model, const FairQueue& fair_queue,
                 const DecodePlanner& decode_planner,
                 const SchedulerOptions& options);

  // Returns the deadline of the first token of `request`.
  TimePoint ComputeDeadline(const SequenceRequest& request,
                            TimePoint now) const;

  // With `should_redirect`, the sequence expires at once, unless its group is
  // committed first.
  void AddSequence(std::shared_ptr<Sequence> sequence, bool should_redirect);

  // Call it when a prompt of a request with several is admitted. While its
  // sequence exists, the others do not expire, even if they arrive later.
  void CommitGroup(uint64_t group_id);

  // The ratio of these calls distinguishes a burst from an overload.
  void RecordAdmission();
  void RecordRefusal() { overload_detector_.RecordRefusal(); }
  // Call it periodically; see OverloadDetector.
  void ExpireRefusals() { overload_detector_.ExpireRefusals(); }
  bool IsOverloaded() const { return overload_detector_.IsOverloaded(); }
  // Returns whether a gateway has recently reported the overload. Only then
  // does admission between machines give up capacity for margins.
  bool IsSeverelyOverloaded() const {
    return IsOverloaded() && severe_admission_count_ > 0;
  }

  // Returns whether a late request would delay no other prompt.
  bool HasIdlePrefill(RowLoad in_flight_load) const;

  // Recomputes the limits below and the latest start times, and removes the
  // sequences that are stopped or fully launched.
  void UpdatePlan();

  // Returns the most slack with which a prompt may be launched beside the
  // active cohorts, or nothing if none may.
  std::optional<Duration> GetMaxLaunchSlack(int active_cohort_count,
                                            RowLoad active_load,
                                            TimePoint now) const;
  void RecordLaunch(RowLoad load, TimePoint now);

  // Returns the sequence to launch next, or null: the next of the fair queue
  // in an overload, and otherwise of the order that refuses the fewest.
  // A waiting sequence must satisfy `can_admit`.
  std::shared_ptr<Sequence> SelectSequence(
      Predicate can_admit, RowLoad in_flight_load, TimePoint now,
      Duration max_slack = Duration::max()) const;

  // Returns whether `sequence` must be selected again to add to `cohort_load`.
  bool ShouldYield(const Sequence& sequence, RowLoad cohort_load) const;

  // Returns whether prompts need the time that pacing the streams would save.
  bool HasBacklog(RowLoad in_flight_load) const;

  // Returns the waiting sequences that can no longer meet their deadlines.
  std::vector<std::shared_ptr<Sequence>> ListExpiredSequences(
      Predicate can_admit, RowLoad in_flight_load, TimePoint now) const;

  // Returns the predicted time until a prompt that arrives now is launched.
  Duration PredictWaitTime(RowLoad in_flight_load) const;

  // Returns a likely bound on the time from a prompt's first launch to its
  // first token.
  Duration PredictPrefillTime(RowLoad load) const;

  double GetServiceSeconds(RowLoad load) const {
    return cost_model_.GetMarginalSeconds(Priority::kBackground, load);
  }

  // Service times: of all queued positions, and the most to have in flight and
  // in one cohort.
  double queued_seconds() const { return queued_seconds_; }
  double window_seconds() const { return window_seconds_; }
  double cohort_seconds() const { return GetServiceSeconds(cohort_load_); }
  int cohort_row_count() const { return cohort_load_.row_count; }
  double service_rate() const { return service_rate_; }  // Seconds per second.
  // Of the waiting sequences that cannot expire and do not wait for memory.
  int64_t committed_position_count() const { return committed_position_count_; }

 private:
  struct Entry {
    std::shared_ptr<Sequence> sequence;
    bool can_expire = false;
    bool should_redirect = false;
    bool has_wait_limit = false;  // It arrived during an overload.
    // Its tenant is below its share, in an overload that others cause.
    bool is_protected = false;
    double service_seconds = 0;
    TimePoint latest_start_time;
    Duration launch_duration{};  // From its first cohort to the next prompt's.
  };
  using EntryList = std::vector<const Entry*>;
  using OverflowKey = std::pair<TenantId, wire::StartReason>;

  static OverflowKey GetOverflowKey(const Entry& entry) {
    return {entry.sequence->request.tenant, entry.sequence->request.reason};
  }
  bool IsGroupCommitted(uint64_t group_id) const;
  // `sign` is 1 for an entry that enters `overflow_`, and -1 for one that
  // leaves.
  void CountOverflow(const Entry& entry, int sign);
  void PromoteOverflow();
  void UpdateWindow();
  // Returns by how much an overload advances the latest start time of `entry`.
  Duration GetOverloadMargin(const Entry& entry) const;
  // Returns for how long after its latest start time a prompt may still start.
  Duration GetGraceTime() const;
  bool IsLate(const Entry& entry, TimePoint now) const;
  bool IsNearlyIdle(RowLoad in_flight_load) const;
  bool HasExcessBacklog(const TenantAccount& account) const;
  // Returns whether `entries`, launched in order from `start_time`, are all
  // likely to meet their deadlines.
  bool CanMeetDeadlines(const EntryList& entries, TimePoint start_time) const;
  // `candidates` are in the order of their deadlines.
  static const Entry* SelectForFewestRefusals(const EntryList& candidates,
                                              TimePoint start_time);
  const Entry* SelectByFairShare(const EntryList& candidates,
                                 TimePoint now) const;
  double GetFairRank(const Entry& entry, TimePoint now) const;

  const CostModel& cost_model_;
  const FairQueue& fair_queue_;
  const DecodePlanner& decode_planner_;
  const SchedulerOptions& options_;
  std::vector<Entry> entries_;
  RoundRobinQueue<OverflowKey, Entry> overflow_;
  // Its parts of the sums below. They include sequences that have stopped.
  struct OverflowSums {
    double queued_seconds = 0;
    double committed_seconds = 0;
    int64_t committed_position_count = 0;
  } overflow_sums_;
  // An admitted sequence of each committed group, by group id.
  absl::flat_hash_map<uint64_t, std::weak_ptr<Sequence>> committed_groups_;
  double queued_seconds_ = 0;
  double committed_seconds_ = 0;  // The part that cannot expire.
  double runnable_seconds_ = 0;   // The part that does not wait for memory.
  int64_t committed_position_count_ = 0;
  double window_seconds_ = 0;
  RowLoad cohort_load_;
  double service_rate_ = 1;
  TimePoint paced_launch_time_;
  OverloadDetector overload_detector_;
  int severe_admission_count_ = 0;  // Until the last report ends.
  FloodDetector flood_detector_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_
