#ifndef MOESERVE_ORCHESTRATOR_PAIR_PAIR_CONTEXT_H_
#define MOESERVE_ORCHESTRATOR_PAIR_PAIR_CONTEXT_H_

#include "base/executor.h"
#include "model/decoder.h"
#include "net/node/metrics.h"
#include "net/node/node_runtime.h"
#include "orchestrator/kv/kv_memory_manager.h"
#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {

// What the two halves of a WorkerPair share, across changes of the partner.
struct PairContext {
  size_t GetResidualByteSize() const {
    return decoder.config().hidden_size * sizeof(float);
  }

  NodeRuntime& runtime;
  const Decoder& decoder;
  KvCache& kv_cache;
  const KvMemoryManager& kv_memory;
  Executor& executor;
  const CostModel& cost_model;
  int block_size = 1;  // Of the table.
  prometheus::Counter& offloads =
      AddCounter(runtime.metrics(), "pair_offloads_total",
                 "Decode steps that the partner completed.");
  prometheus::Counter& failed_offloads =
      AddCounter(runtime.metrics(), "pair_failed_offloads_total",
                 "Decode steps that the partner did not complete in time.");
  prometheus::Counter& mirrored_bytes =
      AddCounter(runtime.metrics(), "pair_mirrored_bytes_total",
                 "Keys and values sent to the partner.");
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_PAIR_CONTEXT_H_
