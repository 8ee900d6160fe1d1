#include "orchestrator/expert_client/client_metrics.h"

namespace moeserve {

ClientMetrics::ClientMetrics(prometheus::Registry& registry)
    : call_messages(AddCounter(registry, "expert_client_call_messages_total",
                               "Call messages, with hedges and retries")),
      same_machine_calls(
          AddCounter(registry, "expert_client_same_machine_calls_total",
                     "Call messages to a host with the same --machine")),
      datagram_calls(AddCounter(registry, "expert_client_datagram_calls_total",
                                "Call messages that were sent over UDP")),
      hedges(AddCounter(registry, "expert_client_hedges_total",
                        "Call messages that duplicated a late call")),
      retries(
          AddCounter(registry, "expert_client_retries_total",
                     "Call messages that replaced a failed or refused one")),
      late_calls(AddCounter(registry, "expert_client_late_calls_total",
                            "Call messages that were due a hedge")),
      stalled_calls(AddCounter(
          registry, "expert_client_stalled_calls_total",
          "Decode calls with no reply 50 ms after the expected latency")),
      load_waits(AddCounter(registry, "expert_client_load_waits_total",
                            "Call messages with rows that waited on a load")),
      failed_batches(AddCounter(registry, "expert_client_failed_batches_total",
                                "Batches that missed the expert deadline")),
      call_seconds(AddHistogram(
          registry, "expert_client_call_duration_seconds",
          "Round-trip time of call messages that did not wait on a load",
          {0.00025, 0.0005, 0.001, 0.002, 0.004, 0.008, 0.016, 0.032, 0.064,
           0.128, 0.256, 1})) {}

}  // namespace moeserve
