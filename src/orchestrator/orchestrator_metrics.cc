#include "orchestrator/orchestrator_metrics.h"

namespace moeserve {
namespace {

void SetCounter(prometheus::Counter& counter, double total) {
  counter.Increment(total - counter.Value());
}

void FillLayerTimes(const PipelineStatistics& pipeline,
                    wire::LayerTimeReport& report) {
  report.set_calls_total(pipeline.call_count);
  report.set_rows_total(pipeline.call_row_count);
  report.set_step_seconds_total(ToSeconds(pipeline.calling_step_time));
  report.set_step_task_seconds_total(ToSeconds(pipeline.step_task_time));
  report.set_call_seconds_total(ToSeconds(pipeline.call_time));
  report.set_network_seconds_total(ToSeconds(pipeline.network_time));
  report.set_expert_task_seconds_total(ToSeconds(pipeline.expert_task_time));
}

}  // namespace

OrchestratorMetrics::PipelineCounters::PipelineCounters(
    prometheus::Registry& registry, const std::string& phase)
    : steps(AddCounter(registry, "orchestrator_steps_total",
                       "Layer steps of cohorts.", {{"phase", phase}})),
      step_seconds(AddCounter(registry, "orchestrator_step_seconds_total",
                              "Time that cohorts spent in layer steps.",
                              {{"phase", phase}})),
      call_seconds(AddCounter(registry, "orchestrator_call_seconds_total",
                              "Time that cohorts waited for experts.",
                              {{"phase", phase}})) {}

OrchestratorMetrics::OrchestratorMetrics(prometheus::Registry& registry)
    : generated_tokens_(AddCounter(
          registry, "orchestrator_generated_tokens_total", "Tokens sampled.")),
      prefilled_tokens_(AddCounter(registry,
                                   "orchestrator_prefilled_tokens_total",
                                   "Prompt and replay tokens computed.")),
      cached_tokens_(AddCounter(
          registry, "orchestrator_cached_tokens_total",
          "Prompt tokens of new requests that came from the prefix cache.")),
      fetched_tokens_(AddCounter(
          registry, "orchestrator_fetched_tokens_total",
          "Positions whose KV pages came from another orchestrator.")),
      failed_fetches_(
          AddCounter(registry, "orchestrator_failed_fetches_total",
                     "Fetches of KV pages that ended in an error.")),
      admitted_sessions_(AddCounter(registry,
                                    "orchestrator_admitted_sessions_total",
                                    "First sessions of new prompts admitted.")),
      refused_sessions_(AddCounter(registry,
                                   "orchestrator_refused_sessions_total",
                                   "Sessions refused for overload.")),
      preempted_sessions_(AddCounter(registry,
                                     "orchestrator_preempted_sessions_total",
                                     "Sessions paused to free KV memory.")),
      cohorts_(AddCounter(registry, "orchestrator_cohorts_total",
                          "Cohorts launched.")),
      busy_seconds_(AddCounter(registry, "orchestrator_busy_seconds_total",
                               "Compute time, averaged over threads.")),
      round_trip_seconds_(AddGauge(registry, "orchestrator_round_trip_seconds",
                                   "Network time of an expert call.")),
      sessions_(AddGauge(registry, "orchestrator_sessions",
                         "Sessions that are generating.")),
      kv_reserved_bytes_(AddGauge(registry, "orchestrator_kv_reserved_bytes",
                                  "KV memory reserved by sessions.")),
      kv_resident_bytes_(AddGauge(registry, "orchestrator_kv_resident_bytes",
                                  "KV memory not yet returned to the OS.")),
      kv_budget_bytes_(AddGauge(registry, "orchestrator_kv_budget_bytes",
                                "Limit on KV memory.")),
      prefix_cache_bytes_(AddGauge(registry, "orchestrator_prefix_cache_bytes",
                                   "KV memory held by the prefix cache.")),
      prefill_delay_seconds_(AddGauge(registry,
                                      "orchestrator_prefill_delay_seconds",
                                      "Predicted wait of a new prompt.")),
      utilization_ratio_(AddGauge(registry, "orchestrator_utilization_ratio",
                                  "Work in flight over measured capacity.")),
      spool_records_(AddGauge(registry, "orchestrator_spool_records",
                              "Replicated records of gateways' spools.")),
      pipelines_{{registry, "decode"}, {registry, "prefill"}},
      long_gaps_(registry, "orchestrator_long_gaps",
                 "Gaps over 500 ms between two tokens of a session.",
                 "long gap",
                 {"pause", "tenant_share", "queue", "step", "retry",
                  "block_load", "network", "expert_host", "slow_pass"}) {}

void OrchestratorMetrics::RecordLongGap(const std::string& request_id,
                                        const LongGap& gap) {
  const PassDelays& delays = gap.delays;
  long_gaps_.Record(
      gap.GetCause(),
      "request_id={} position={} queue_ms={:.0f} pass_ms={:.0f} "
      "pause_ms={:.0f} "
      "streams={} cohorts={} slow_layers={} step_ms={:.0f} retry_ms={:.0f} "
      "load_ms={:.0f} network_ms={:.0f} host_ms={:.0f} slowest_layer={} "
      "layer_ms={:.0f} late_host={}",
      request_id, gap.position, ToMilliseconds(gap.queue_time),
      ToMilliseconds(gap.pass_time), ToMilliseconds(gap.pause_time),
      gap.stream_count, gap.cohort_count, delays.slow_layer_count,
      ToMilliseconds(delays.step_time), ToMilliseconds(delays.retry_time),
      ToMilliseconds(delays.load_time), ToMilliseconds(delays.network_time),
      ToMilliseconds(delays.host_time), delays.layer,
      ToMilliseconds(delays.layer_time), delays.late_host);
}

void OrchestratorMetrics::Update(wire::OrchestratorReport& report,
                                 const SchedulerStatistics& statistics,
                                 size_t kv_resident_bytes) {
  SetCounter(generated_tokens_, report.generated_tokens_total());
  SetCounter(prefilled_tokens_, report.prefilled_tokens_total());
  SetCounter(cached_tokens_, report.cached_tokens_total());
  SetCounter(fetched_tokens_, statistics.fetched_token_count);
  SetCounter(failed_fetches_, statistics.failed_fetch_count);
  SetCounter(admitted_sessions_, report.admitted_sessions_total());
  SetCounter(refused_sessions_, report.refused_sessions_total());
  SetCounter(preempted_sessions_, statistics.preempted_sequence_count);
  SetCounter(cohorts_, statistics.cohort_count);
  SetCounter(busy_seconds_, report.busy_seconds_total());
  round_trip_seconds_.Set(ToSeconds(statistics.round_trip_time));
  sessions_.Set(report.session_count());
  kv_reserved_bytes_.Set(report.kv_bytes());
  kv_resident_bytes_.Set(kv_resident_bytes);
  kv_budget_bytes_.Set(report.kv_budget_bytes());
  prefix_cache_bytes_.Set(report.prefix_cache_bytes());
  prefill_delay_seconds_.Set(ToSeconds(statistics.prefill_delay));
  utilization_ratio_.Set(statistics.utilization);
  FillLayerTimes(statistics.pipelines.urgent, *report.mutable_decode_layers());
  FillLayerTimes(statistics.pipelines.background,
                 *report.mutable_prefill_layers());
  for (const Priority priority : kPriorities) {
    const PipelineStatistics& pipeline = statistics.pipelines[priority];
    const PipelineCounters& counters = pipelines_[priority];
    SetCounter(counters.steps, pipeline.step_count);
    SetCounter(counters.step_seconds, ToSeconds(pipeline.step_time));
    SetCounter(counters.call_seconds, ToSeconds(pipeline.call_time));
  }
}

}  // namespace moeserve
