#include "expert_host/host_metrics.h"

namespace moeserve {

HostMetrics::HostMetrics(prometheus::Registry& registry)
    : expert_calls(AddCounter(registry, "expert_host_expert_calls_total",
                              "Executed pairs of a token and an expert")),
      expert_invocations(AddCounter(registry,
                                    "expert_host_expert_invocations_total",
                                    "Runs of one expert on a group of rows")),
      repeated_tasks(AddCounter(registry, "expert_host_repeated_tasks_total",
                                "Overdue tasks that ran a second time")),
      task_seconds(AddCounter(registry, "expert_host_task_seconds_total",
                              "Time in tasks, summed over the threads")),
      call_messages(AddCounter(registry, "expert_host_call_messages_total",
                               "Call messages received")),
      refused_rows(AddCounter(registry, "expert_host_refused_rows_total",
                              "Rows returned to the caller without a result")),
      received_bytes(AddCounter(registry, "expert_host_received_bytes_total",
                                "Bytes of call messages")),
      sent_bytes(AddCounter(registry, "expert_host_sent_bytes_total",
                            "Bytes of reply messages")),
      busy_seconds(AddCounter(registry, "expert_host_busy_seconds_total",
                              "Time during which a batch was executing")),
      queued_bytes(AddGauge(registry, "expert_host_queued_bytes",
                            "Bytes of unanswered calls")),
      batch_rows(AddHistogram(registry, "expert_host_batch_rows",
                              "Rows per executed batch of one layer",
                              {1, 4, 16, 64, 256, 1024, 4096})),
      block_loads(AddCounter(registry, "expert_host_block_loads_total",
                             "Block loads started")),
      load_failures(AddCounter(registry, "expert_host_load_failures_total",
                               "Experts that were unreadable or corrupt")),
      loaded_bytes(AddCounter(registry, "expert_host_loaded_bytes_total",
                              "Bytes of expert weights loaded")),
      load_seconds(AddCounter(registry, "expert_host_load_seconds_total",
                              "Time during which a load was in progress")),
      resident_bytes(AddGauge(registry, "expert_host_resident_bytes",
                              "Bytes of warm expert weights")),
      resident_byte_seconds(AddCounter(
          registry, "expert_host_resident_byte_seconds_total",
          "Integral of the bytes of warm expert weights over time")) {}

}  // namespace moeserve
