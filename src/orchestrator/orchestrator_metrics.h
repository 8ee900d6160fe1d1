#ifndef MOESERVE_ORCHESTRATOR_ORCHESTRATOR_METRICS_H_
#define MOESERVE_ORCHESTRATOR_ORCHESTRATOR_METRICS_H_

#include "net/node/event_log.h"
#include "net/node/metrics.h"
#include "orchestrator/scheduling/scheduler.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// The Prometheus series of an orchestrator's scheduler and KV cache.
class OrchestratorMetrics {
 public:
  explicit OrchestratorMetrics(prometheus::Registry& registry);

  // Also adds the layer times to `report`.
  void Update(wire::OrchestratorReport& report,
              const SchedulerStatistics& statistics, size_t kv_resident_bytes);
  void RecordLongGap(const std::string& request_id, const LongGap& gap);
  void SetSpoolRecordCount(size_t count) { spool_records_.Set(count); }

 private:
  struct PipelineCounters {
    PipelineCounters(prometheus::Registry& registry, const std::string& phase);

    prometheus::Counter& steps;
    prometheus::Counter& step_seconds;
    prometheus::Counter& call_seconds;
  };

  prometheus::Counter& generated_tokens_;
  prometheus::Counter& prefilled_tokens_;
  prometheus::Counter& cached_tokens_;
  prometheus::Counter& fetched_tokens_;
  prometheus::Counter& failed_fetches_;
  prometheus::Counter& admitted_sessions_;
  prometheus::Counter& refused_sessions_;
  prometheus::Counter& preempted_sessions_;
  prometheus::Counter& cohorts_;
  prometheus::Counter& busy_seconds_;
  prometheus::Gauge& round_trip_seconds_;
  prometheus::Gauge& sessions_;
  prometheus::Gauge& kv_reserved_bytes_;
  prometheus::Gauge& kv_resident_bytes_;
  prometheus::Gauge& kv_budget_bytes_;
  prometheus::Gauge& prefix_cache_bytes_;
  prometheus::Gauge& prefill_delay_seconds_;
  prometheus::Gauge& utilization_ratio_;
  prometheus::Gauge& spool_records_;
  ByPriority<PipelineCounters> pipelines_;
  EventLog<LongGapCause> long_gaps_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ORCHESTRATOR_METRICS_H_
