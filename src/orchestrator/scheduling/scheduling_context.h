#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULING_CONTEXT_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULING_CONTEXT_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <utility>

#include "orchestrator/execution/layer_pipeline.h"
#include "orchestrator/scheduling/scheduler_options.h"
#include "orchestrator/scheduling/scheduler_statistics.h"

namespace moeserve {

// A cohort whose call has been pending for this long waits for a block load or
// a failover. It uses no core, so it does not keep others from starting.
inline constexpr Duration kCohortStallTime = std::chrono::milliseconds(100);

// What the prefill and the decode scheduler share. The Scheduler owns it.
struct SchedulingContext {
  // `record_pass` runs before `on_pass_complete`.
  LayerPipeline CreatePipeline(
      Priority priority,
      std::function<void(const SegmentList&, Duration sampling_time)>
          record_pass) {
    LayerPipeline::Handlers handlers{
        .on_layer_complete =
            std::bind_front(&CostModel::RecordLayer, &cost_model, priority),
        .on_pass_complete =
            [this, priority, record_pass = std::move(record_pass)](
                const SegmentList& segments, Duration sampling_time) {
              record_pass(segments, sampling_time);
              on_pass_complete(priority, segments);
              if (priority == Priority::kBackground) PrepareOffloads(segments);
            },
        .on_sequence_failure = fail_sequence,
        .on_capacity_available = on_capacity_available};
    return {event_loop, decoder,  expert_client,
            executor,   priority, std::move(handlers)};
  }

  void PrepareOffloads(const SegmentList& prompt_segments) const {
    for (const auto& segment : prompt_segments) {
      if (decode_offload && segment->samples_token &&
          !segment->sequence->is_stopped())
        decode_offload->PrepareSequence(*segment);
    }
  }

  boost::asio::io_context& event_loop;
  const Decoder& decoder;
  ExpertClient& expert_client;
  Executor& executor;
  const SchedulerOptions options;
  // Receives the segments with their sampled tokens.
  const std::function<void(Priority, const SegmentList&)> on_pass_complete;
  const std::function<void(Sequence&, const absl::Status&)> fail_sequence;
  const std::function<void()> on_capacity_available;
  CostModel cost_model{decoder.config(), executor.worker_count()};
  FairQueue fair_queue;
  LayerOffload* decode_offload = nullptr;
  SchedulerStatistics statistics;  // Only the counters are set.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULING_CONTEXT_H_
