#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_STATISTICS_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_STATISTICS_H_

#include <cstdint>

#include "orchestrator/execution/layer_pipeline.h"

namespace moeserve {

struct SchedulerStatistics {
  int64_t generated_token_count = 0;
  int64_t prefilled_token_count = 0;
  int64_t cached_token_count = 0;   // Of new requests, without replays.
  int64_t fetched_token_count = 0;  // From other orchestrators.
  int64_t failed_fetch_count = 0;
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
  double min_pass_seconds = 0;      // Of a decode cohort with one row.
  double current_pass_seconds = 0;  // From the last few decode layers.
  // Another request would be admitted only at the expense of another.
  bool is_full = false;
  int64_t free_position_count = 0;  // As in wire::OrchestratorLoad.
  // The fraction of the time that the present streams and prompts need.
  double utilization = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_STATISTICS_H_
