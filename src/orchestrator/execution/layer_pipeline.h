#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_PIPELINE_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_PIPELINE_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "base/silence_meter.h"
#include "net/rpc/periodic_timer.h"
#include "orchestrator/execution/layer_offload.h"
#include "orchestrator/execution/layer_step.h"
#include "orchestrator/execution/straggler_set.h"
#include "orchestrator/expert_client/expert_client.h"

namespace moeserve {

// Sums over all steps of all cohorts.
struct PipelineStatistics {
  int64_t step_count = 0;
  Duration step_time{};    // From submission to completion.
  Duration call_time{};    // From the expert call to its last result.
  Duration inline_time{};  // Of the steps that ran on the event loop.
  // Of the steps whose expert call is complete.
  int64_t call_count = 0;
  int64_t call_row_count = 0;
  Duration calling_step_time{};
  Duration step_task_time{};
  Duration network_time{};
  Duration expert_task_time{};
};

// Moves cohorts of segments through the layers, alternating between a LayerStep
// on the executor and an expert call.
//
// Cohorts are independent. If part of a call is slow, the segments that have
// their results go on as a cohort of their own, and cohorts that meet at a
// layer merge. Use it only on the event loop.
class LayerPipeline {
 public:
  // The cohorts in flight, without those that a pending call has stalled, and
  // without the segments that wait behind these.
  struct Activity {
    int cohort_count = 0;
    RowLoad load;
  };

  struct Handlers {
    std::function<void(const LayerSample&)> on_layer_complete;
    // The segments have passed all layers, and hold their sampled tokens.
    std::function<void(const SegmentList&, Duration sampling_time)>
        on_pass_complete;
    // Must stop the sequence.
    std::function<void(Sequence&, const absl::Status&)> on_sequence_failure;
    // GetActivity() may have fallen.
    std::function<void()> on_capacity_available;
  };

  // `executor` must be drained first, because its tasks use the cohorts.
  LayerPipeline(boost::asio::io_context& event_loop, const Decoder& decoder,
                ExpertClient& expert_client, Executor& executor,
                Priority priority, Handlers handlers);

  // Segments of one sequence must be launched in position order. Those of
  // stopped sequences are dropped at the next layer, except that a decode
  // segment finishes its pass unless it stalls.
  void Launch(SegmentList segments);

  // Cohorts stop merging once they have `row_count` rows.
  void set_max_row_count(int row_count) { max_row_count_ = row_count; }

  // Only for urgent cohorts.
  void set_offload(LayerOffload* offload) { offload_ = offload; }

  Activity GetActivity(Duration stall_time) const;

  RowLoad in_flight_load() const { return in_flight_load_; }
  // The total time in which some call had a long ExpertCallTiming::load_time.
  Duration load_wait_time() const { return load_wait_time_; }
  // Measures pauses of the event loop while segments are in flight.
  const SilenceMeter& pause_meter() const { return pause_meter_; }
  const PipelineStatistics& statistics() const { return statistics_; }

 private:
  struct Cohort {
    std::unique_ptr<LayerStep> step;
    RowLoad load;
    TimePoint start_time = Clock::now();
    Duration task_time{};  // Of the step, once it has run.
    // Set once the step has run and its expert call is pending.
    std::optional<TimePoint> call_time;
    std::optional<TimePoint> first_result_time;
    // Of the segments that wait for the call: their load, and the sequences
    // that can have a later one.
    RowLoad pending_load;
    std::vector<const Sequence*> continued_sequences;
    std::vector<bool> is_row_complete;
    int complete_row_count = 0;
    bool is_offloaded = false;  // Also after the offload has failed.
    // The call whose results the segments take on: the step's, or that of the
    // next layer after an offload.
    std::shared_ptr<ExpertBatch> batch;
  };

  struct Layer {
    SegmentList ready_segments;
    bool is_computing = false;
  };

  void StartSteps();
  void StartStep(int layer);
  SegmentList TakeRunnableSegments(int layer);
  void FinishStep(const std::shared_ptr<Cohort>& cohort);
  static void UpdatePendingSegments(Cohort& cohort);
  bool TryOffload(const std::shared_ptr<Cohort>& cohort);
  void CallExperts(const std::shared_ptr<Cohort>& cohort);
  void RecordLoadWait(Duration load_time);
  void RecordCompleteCall(const Cohort& cohort);
  void ForwardCompleteSegments(const std::shared_ptr<Cohort>& cohort);
  static void RecordSlowLayer(const Cohort& cohort, Segment& segment,
                              TimePoint now);
  void FailCohort(const std::shared_ptr<Cohort>& cohort,
                  const absl::Status& status);
  void DropIfStopped(std::unique_ptr<Segment>& segment);
  void CheckStragglers();

  boost::asio::io_context& event_loop_;
  const Decoder& decoder_;
  ExpertClient& expert_client_;
  Executor& executor_;
  const Priority priority_;
  const Handlers handlers_;
  std::vector<Layer> layers_;  // The last entry is the output head.
  std::vector<std::shared_ptr<Cohort>> cohorts_;
  StragglerSet stragglers_{priority_, decoder_.config().layer_count};
  LayerOffload* offload_ = nullptr;
  int max_row_count_ = kMaxExpertBatchRowCount;
  int64_t launch_count_ = 0;
  int skipped_check_count_ = 0;  // Until stopped sequences are searched again.
  RowLoad in_flight_load_;
  Duration load_wait_time_{};
  TimePoint load_wait_end_time_;
  PipelineStatistics statistics_;
  std::optional<PeriodicTimer> straggler_timer_;
  SilenceMeter pause_meter_;  // By that timer.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_PIPELINE_H_
