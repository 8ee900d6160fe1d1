#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_SCHEDULER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_SCHEDULER_H_

#include <memory>
#include <vector>

#include "orchestrator/admission/admission_policy.h"
#include "orchestrator/kv/kv_memory_manager.h"
#include "orchestrator/scheduling/prefill_planner.h"
#include "orchestrator/scheduling/scheduling_context.h"

namespace moeserve {

// Admits or refuses queued sequences, and runs them up to their first token, in
// background cohorts. Use it only on the event loop.
class PrefillScheduler {
 public:
  PrefillScheduler(SchedulingContext& context, KvMemoryManager& memory,
                   const DecodePlanner& decode_planner);

  // Queues `sequence`. Its deadline counts from `start_time`.
  void AddSequence(const std::shared_ptr<Sequence>& sequence,
                   TimePoint start_time, TimePoint now);

  // Call it before the next two.
  void UpdatePlan() { planner_.UpdatePlan(); }
  // Returns whether prompts need the time that pacing the streams would save.
  bool HasBacklog() const { return planner_.HasBacklog(GetActivity().load); }
  // Also refuses the sequences that can no longer meet their deadlines.
  void LaunchCohorts(TimePoint now);

  // Returns whether a new request would be launched within `slack`.
  bool HasCapacity(Duration slack) const;

  // Queues `sequence` for an immediate refusal, and returns true, if it is so
  // unlikely to be admitted that a fetch of its pages would be wasted.
  bool TryRefuseBeforeFetch(const std::shared_ptr<Sequence>& sequence,
                            TimePoint now);

  void ExpireRefusals() { planner_.ExpireRefusals(); }

  const PrefillPlanner& planner() const { return planner_; }
  const LayerPipeline& pipeline() const { return pipeline_; }

 private:
  LayerPipeline::Activity GetActivity() const {
    return pipeline_.GetActivity(kCohortStallTime);
  }
  // Returns the time by a clock that stops while calls wait for block loads.
  TimePoint GetPrefillClockTime(TimePoint now) const {
    return now - pipeline_.load_wait_time();
  }
  AdmissionPolicy MakeAdmissionPolicy(bool is_last_resort) const;
  AdmissionPolicy::Verdict CheckSequence(const AdmissionPolicy& policy,
                                         const Sequence& sequence) const;
  bool CanAdmit(const AdmissionPolicy& policy, const Sequence& sequence) const;
  bool TryAdmitSequence(const std::shared_ptr<Sequence>& sequence,
                        TimePoint now);
  void ClearMemoryWaits();
  bool TryLaunchCohort(TimePoint now);
  SegmentList FormCohort(RowLoad active_load, TimePoint now,
                         Duration max_slack);
  void RefuseExpiredSequences(TimePoint now);

  SchedulingContext& context_;
  KvMemoryManager& memory_;
  const DecodePlanner& decode_planner_;
  PrefillPlanner planner_;
  // Those with `is_waiting_for_memory`.
  std::vector<std::shared_ptr<TenantAccount>> memory_waiters_;
  LayerPipeline pipeline_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_SCHEDULER_H_
