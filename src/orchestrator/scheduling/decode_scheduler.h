#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SCHEDULER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SCHEDULER_H_

#include <memory>

#include "orchestrator/scheduling/decode_planner.h"
#include "orchestrator/scheduling/scheduling_context.h"

namespace moeserve {

// Runs the sequences in State::kDecoding, in urgent cohorts of one token each.
// Use it only on the event loop.
class DecodeScheduler {
 public:
  explicit DecodeScheduler(SchedulingContext& context);

  // Queues the next token of `sequence`, which must have KV memory for it.
  void AddSequence(std::shared_ptr<Sequence> sequence, TimePoint now) {
    planner_.AddSequence(std::move(sequence), now);
  }

  void SetOffload(LayerOffload& offload) {
    context_.decode_offload = &offload;
    pipeline_.set_offload(&offload);
  }

  // Call it when `sequence` stops.
  void RemoveSequence(Sequence& sequence) { planner_.RemoveSequence(sequence); }

  // Launches the cohorts that are due, and returns when the next one is, or
  // TimePoint::max(). With `is_paced`, each is due as late as its deadlines
  // allow.
  TimePoint LaunchCohorts(TimePoint now, bool is_paced, bool is_overloaded);

  const DecodePlanner& planner() const { return planner_; }
  const LayerPipeline& pipeline() const { return pipeline_; }

 private:
  int CountActiveCohorts() const;

  SchedulingContext& context_;
  DecodePlanner planner_;
  LayerPipeline pipeline_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_DECODE_SCHEDULER_H_
