#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_

#include <memory>
#include <vector>

#include "base/timer.h"
#include "orchestrator/admission/admission_policy.h"
#include "orchestrator/admission/reservations.h"
#include "orchestrator/execution/layer_pipeline.h"
#include "orchestrator/kv/kv_cache.h"
#include "orchestrator/scheduling/capacity_model.h"
#include "orchestrator/scheduling/pending_prefixes.h"
#include "orchestrator/scheduling/prefill_planner.h"
#include "orchestrator/scheduling/scheduler_options.h"

namespace moeserve {

struct SchedulerStatistics {
  int64_t generated_token_count = 0;
  int64_t prefilled_token_count = 0;
  int64_t cached_token_count = 0;  // Of new requests, without replays.
  int64_t admitted_request_count = 0;
  int64_t refused_request_count = 0;
  int64_t preempted_sequence_count = 0;
  int64_t cohort_count = 0;        // Launched so far.
  int running_sequence_count = 0;  // Admitted and not stopped.
  Duration
      round_trip_time{};  // Of a decode call, without its time on the host.
  ByPriority<PipelineStatistics> pipelines;
  Duration busy_time{};  // Of all threads.
  // The predicted wait of a new prompt before its prefill starts.
  Duration prefill_delay{};
  double prefill_seconds_per_token = 0;
  // The streams of the present mean length whose task time is the gap limit.
  double stream_capacity = 0;
  double min_pass_seconds = 0;  // Of a decode cohort with one row.
  // Another request would be admitted only at the expense of another.
  bool is_full = false;
  int64_t free_position_count = 0;  // As in wire::OrchestratorLoad.
  // The fraction of the time that the present streams and prompts need.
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

  // Queues `request`, which must be valid for the model, for admission, after
  // any PendingPrefixes that it extends. Its handlers never run in this call.
  std::shared_ptr<Sequence> StartSequence(SequenceRequest request);

  // Stops `sequence` and its handlers. Its KV memory is freed with the last
  // reference to it.
  void ReleaseSequence(Sequence& sequence);

  // Decodes further tokens of a sequence whose `on_token` has returned false.
  // If memory is lacking, `on_failure` runs inside this call.
  void ContinueSequence(const std::shared_ptr<Sequence>& sequence);

  // Adds the prompt of a sequence that has produced a token, and the computed
  // ones of its first `output_token_count` output tokens, to the prefix cache.
  void PublishPrefix(Sequence& sequence, size_t output_token_count);

  SchedulerStatistics GetStatistics() const;

  SchedulerCapacity GetCapacity(bool shares_machine_with_host) const {
    return PredictCapacity(cost_model_, decode_planner_, reservations_.load(),
                           GetMaxPositionCount(), shares_machine_with_host);
  }

 private:
  LayerPipeline CreatePipeline(boost::asio::io_context& event_loop,
                               Priority priority);
  // Returns false if the sequence must wait for a pending prefix.
  bool TryQueueSequence(const std::shared_ptr<Sequence>& sequence);
  void ScheduleDeferredSequences(Duration delay = {});
  void AddPendingPrefix(const std::shared_ptr<Sequence>& sequence);
  double GetMaxPositionCount() const {
    return (1 - options_.headroom) * kv_cache_.GetPositionCapacity();
  }
  int64_t CountFreePositions() const;
  AdmissionPolicy MakeAdmissionPolicy() const;
  AdmissionPolicy::Verdict CheckSequence(const AdmissionPolicy& policy,
                                         const Sequence& sequence) const;
  bool CanAdmit(const AdmissionPolicy& policy, const Sequence& sequence) const;
  bool HasCapacity(Duration slack) const;
  PrefixCache::Match FindPrefix(Sequence& sequence, TimePoint now);
  bool ShouldAwaitHeadroom(const Sequence& sequence, TimePoint now) const;
  bool IsAboveMinShare(const TenantAccount& account) const;  // Of KV memory.
  Reservations::Result TryAdmitSequence(
      const std::shared_ptr<Sequence>& sequence, TimePoint now);
  void MarkWaitingForMemory(const std::shared_ptr<TenantAccount>& account);
  void ClearMemoryWaits();
  // Returns the waiting sequence for which others were preempted, or null.
  std::shared_ptr<Sequence> GetPreemptor() const;
  void StopSequence(Sequence& sequence);
  void FailSequence(Sequence& sequence, const absl::Status& status);
  void PreemptSequence(Sequence& sequence);
  void RefuseExpiredSequences(TimePoint now);
  void ScheduleLaunch(TimePoint time);
  void LaunchCohorts();
  void LaunchDecodeCohorts(TimePoint now);
  void LaunchPrefillCohorts(TimePoint now);
  SegmentList FormPrefillCohort(RowLoad active_load, TimePoint now,
                                Duration max_slack);
  LayerPipeline::Activity GetActivity(Priority priority) const;
  bool IsLimitedByRoundTrips() const;
  void CompletePass(Priority priority, const SegmentList& segments,
                    Duration sampling_time);
  void EnqueueDecode(const std::shared_ptr<Sequence>& sequence, TimePoint now);
  TimePoint GetPrefillClockTime(TimePoint now) const;
  void ExpireHistory();
  void ReleaseUnusedMemory();

  const Decoder& decoder_;
  KvCache& kv_cache_;
  ExpertClient& expert_client_;
  Executor& executor_;
  const SchedulerOptions options_;
  CostModel cost_model_;
  FairQueue fair_queue_;
  Reservations reservations_;
  DecodePlanner decode_planner_{cost_model_, fair_queue_, options_};
  PrefillPlanner prefill_planner_{cost_model_, fair_queue_, decode_planner_,
                                  options_};
  PendingPrefixes pending_prefixes_{kv_cache_.prefix_cache()};
  std::vector<std::shared_ptr<Sequence>> deferred_sequences_;
  // Those with `is_waiting_for_memory`, as of the last prefill cohort.
  std::vector<std::shared_ptr<TenantAccount>> memory_waiters_;
  bool is_backfill_blocked_ = false;  // No request may pass those tenants'.
  std::weak_ptr<Sequence> preemptor_;
  TimePoint last_activity_time_;
  TimePoint last_expiry_time_ = Clock::now();
  SchedulerStatistics statistics_;
  Timer launch_timer_;
  TimePoint launch_time_ = TimePoint::max();  // Of the pending timer.
  Timer deferral_timer_;
  PeriodicTimer memory_timer_;
  ByPriority<LayerPipeline> pipelines_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
