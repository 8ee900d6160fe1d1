#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_

#include <deque>
#include <memory>

#include "absl/status/statusor.h"
#include "base/timer.h"
#include "orchestrator/admission/admission_policy.h"
#include "orchestrator/execution/layer_pipeline.h"
#include "orchestrator/kv/kv_cache.h"
#include "orchestrator/scheduling/pacing_policy.h"
#include "orchestrator/scheduling/prefill_planner.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {

struct SchedulerStatistics {
  int64_t generated_token_count = 0;
  int64_t prefilled_token_count = 0;
  int64_t cached_token_count = 0;
  int64_t admitted_request_count = 0;
  int64_t refused_request_count = 0;
  int64_t cohort_count = 0;  // Launched so far.
  int running_sequence_count = 0;
  ByPriority<PipelineStatistics> pipelines;
  Duration busy_time{};  // Of all threads.
  // The predicted wait of a new prompt before its prefill starts.
  Duration prefill_delay{};
  double prefill_seconds_per_token = 0;
  // Another stream would probably be refused, or miss the gap limit.
  bool is_full = false;
  // The fraction of the measured capacity that is in use.
  double utilization = 0;
};

// Continuous batching in two pipelines that share the threads: urgent cohorts
// of decode tokens, and background cohorts of prefill chunks that use all the
// time that is left. Use it only on the event loop.
class Scheduler {
 public:
  Scheduler(boost::asio::io_context& event_loop, const Decoder& decoder,
            KvCache& kv_cache, ExpertClient& expert_client, Executor& executor,
            const SchedulerOptions& options);
  ~Scheduler() { executor_.Drain(); }  // Tasks use the cohorts.

  // Returns ResourceExhausted if the request would break a limit of `options`
  // or the KV memory. `request` must be valid for the model. Its handlers never
  // run inside this call.
  absl::StatusOr<std::shared_ptr<Sequence>> StartSequence(
      SequenceRequest request);

  // Idempotent. The KV memory is freed with the last reference to `sequence`.
  void StopSequence(Sequence& sequence);

  // Decodes further tokens of a sequence whose `on_token` has returned false.
  void ContinueSequence(const std::shared_ptr<Sequence>& sequence);

  // Adds the prompt of a sequence that has produced a token to the prefix
  // cache.
  void PublishPrefix(const Sequence& sequence);

  SchedulerStatistics GetStatistics() const;

 private:
  LayerPipeline CreatePipeline(boost::asio::io_context& event_loop,
                               Priority priority);
  absl::Status CheckAdmission(const SequenceRequest& request,
                              const AdmissionPolicy::Request& charge,
                              int cached_token_count, TimePoint deadline,
                              TimePoint now);
  // Returns about the expert calls of positions [begin, end).
  double GetWork(int begin, int end) const;
  void LaunchCohorts();
  void LaunchDecodeCohorts();
  void LaunchPrefillCohorts();
  bool CanLaunchCohort(Priority priority, int cohort_count) const;
  void CompletePass(Priority priority, const SegmentList& segments);
  void UpdatePrefillPause(TimePoint now);
  void EnqueueDecode(const std::shared_ptr<Sequence>& sequence);
  Duration GetPrefillDelay() const;
  double GetDecodeCapacity() const;
  void UpdateDecodeCost(Sequence& sequence);
  void ReleaseUnusedMemory();

  const Decoder& decoder_;
  KvCache& kv_cache_;
  ExpertClient& expert_client_;
  Executor& executor_;
  const SchedulerOptions options_;
  const CostModel cost_model_;
  PacingPolicy pacing_policy_;
  AdmissionPolicy admission_policy_;
  PrefillPlanner prefill_planner_;
  std::deque<std::unique_ptr<Segment>> decode_queue_;  // By pacing time.
  double decode_cost_ = 0;  // Of one token of every running sequence.
  TimePoint last_activity_time_;
  SchedulerStatistics statistics_;
  Timer decode_timer_;
  PeriodicTimer memory_timer_;
  ByPriority<LayerPipeline> pipelines_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
