#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_

#include <memory>

#include "orchestrator/execution/segment.h"
#include "orchestrator/scheduling/pacing_policy.h"
#include "orchestrator/scheduling/prefill_queue.h"

namespace moeserve {

// Queues prompts and divides them into cohorts.
//
// The prompts of flooding tenants are deferred. They get a small share of each
// ordinary cohort, and cohorts of their own only while no other prefill is
// queued or in flight. See journal/noisy-tenant.md. Not thread-safe.
class PrefillPlanner {
 public:
  // The references must outlive this object.
  PrefillPlanner(const Decoder& decoder, const PacingPolicy& pacing_policy);

  void AddSequence(std::shared_ptr<Sequence> sequence, TimePoint deadline);

  // `sequence` must have stopped. Does nothing if it is not queued.
  void RemoveSequence(const Sequence& sequence);

  // Ends the deferral of the prompts with a deadline up to `max_deadline`.
  void PromoteSequences(TimePoint max_deadline) {
    deferred_queue_.MoveSequences(max_deadline, queue_);
  }

  // Returns no segment if no cohort should start now. `is_decoding` promises
  // that a decode pass will end, after which this is called again.
  SegmentList FormCohort(double in_flight_cost, bool is_decoding,
                         TimePoint now);

  int GetMaxCohortRowCount() const;

  // These two assume the speed of the last passes. The rate is in cost per
  // second.
  Duration PredictPassTime() const;
  double PredictRate() const;

  // Returns the latest end of a pause after which all queued prompts still meet
  // their deadlines.
  TimePoint GetLatestResumeTime() const;

  const PrefillQueue& queue() const { return queue_; }
  double deferred_cost() const { return deferred_queue_.total_cost(); }

 private:
  // Returns segments of up to `window_fraction` of the cost window.
  SegmentList TakeSegments(PrefillQueue& queue, double window_fraction,
                           double in_flight_cost) const;
  std::unique_ptr<Segment> TakeSegment(PrefillQueue& queue) const;
  void AppendDeferredShare(SegmentList& segments);

  const Decoder& decoder_;
  const PacingPolicy& pacing_policy_;
  const CostModel cost_model_;
  PrefillQueue queue_;
  PrefillQueue deferred_queue_;
  TimePoint deferred_launch_time_;  // Of the last deferred cohort.
  // The cost by which deferred segments have exceeded their share.
  double deferred_excess_cost_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_PREFILL_PLANNER_H_
