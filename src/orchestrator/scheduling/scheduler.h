#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_

#include <memory>
#include <utility>

#include "base/timer.h"
#include "orchestrator/kv/kv_memory_manager.h"
#include "orchestrator/kv/prefix_publisher.h"
#include "orchestrator/scheduling/capacity_model.h"
#include "orchestrator/scheduling/decode_scheduler.h"
#include "orchestrator/scheduling/prefill_scheduler.h"
#include "orchestrator/transfer/kv_exchange.h"

namespace moeserve {

// Continuous batching in two phases that share the threads: urgent cohorts of
// decode tokens, and background cohorts of prefill chunks that use all the time
// that is left. It moves each sequence between the components that own its
// states. Use it only on the event loop.
class Scheduler {
 public:
  // Without `peers`, it transfers no KV pages.
  Scheduler(boost::asio::io_context& event_loop, const Decoder& decoder,
            KvCache& kv_cache, ExpertClient& expert_client, Executor& executor,
            const SchedulerOptions& options,
            std::unique_ptr<KvPeers> peers = nullptr);
  ~Scheduler() { context_.executor.Drain(); }  // Tasks use the cohorts.

  // Queues `request`, which must be valid for the model, for admission, after
  // any PendingPrefixes that it extends. Its handlers never run in this call.
  std::shared_ptr<Sequence> StartSequence(SequenceRequest request);

  // Stops `sequence` and its handlers. Its KV memory is freed once no cohort
  // pins it.
  void ReleaseSequence(Sequence& sequence);

  // Decodes further tokens of a paused sequence. If memory is lacking,
  // `on_failure` runs inside this call.
  void ContinueSequence(const std::shared_ptr<Sequence>& sequence);

  // Adds the prompt of a sequence that has produced a token, and the computed
  // ones of its first `output_token_count` output tokens, to the prefix cache.
  void PublishPrefix(Sequence& sequence, size_t output_token_count) {
    publisher_.Publish(sequence, output_token_count);
  }

  // Returns the arrival time from which on all sequences without a token have
  // advanced since the last call, by their own prefill or by one ahead of it.
  TimePoint TakeMinAdvancedArrivalTime() {
    return std::exchange(min_advanced_arrival_time_, TimePoint::max());
  }

  // `offload` is not used by the destructor.
  void SetDecodeOffload(LayerOffload& offload) { decode_.SetOffload(offload); }
  const CostModel& cost_model() const { return context_.cost_model; }
  const KvMemoryManager& memory() const { return memory_; }

  // Requires `peers`.
  KvExchange& kv_exchange() { return *exchange_; }

  SchedulerStatistics GetStatistics() const;

  SchedulerCapacity GetCapacity(bool shares_machine_with_host) const {
    return PredictCapacity(context_.cost_model, decode_.planner(),
                           memory_.load(), memory_.GetMaxPositionCount(),
                           shares_machine_with_host);
  }

 private:
  void FetchPrefix(const std::shared_ptr<Sequence>& sequence);
  void ShareComputedPrefix(Sequence& sequence);
  void QueueSequence(const std::shared_ptr<Sequence>& sequence);
  // `state` is kPaused or a later one.
  void StopSequence(Sequence& sequence, Sequence::State state);
  void FailSequence(Sequence& sequence, const absl::Status& status);
  void PreemptSequence(Sequence& sequence);
  void ScheduleLaunch(TimePoint time);
  void LaunchCohorts();
  bool IsLimitedByRoundTrips() const;
  void CompletePass(Priority priority, const SegmentList& segments);
  void RecordPrefill(const Segment& segment);
  void ReportLongGap(const Segment& segment, TimePoint now) const;
  void EnqueueDecode(const std::shared_ptr<Sequence>& sequence, TimePoint now);
  void RunMaintenance();

  SchedulingContext context_;
  KvMemoryManager memory_;
  PrefixPublisher publisher_;
  std::unique_ptr<KvExchange> exchange_;
  TimePoint last_activity_time_;
  TimePoint last_expiry_time_ = Clock::now();
  TimePoint min_advanced_arrival_time_ = TimePoint::max();
  Timer launch_timer_;
  TimePoint launch_time_ = TimePoint::max();  // Of the pending timer.
  PeriodicTimer maintenance_timer_;
  DecodeScheduler decode_{context_};
  PrefillScheduler prefill_{context_, memory_, decode_.planner()};
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_H_
