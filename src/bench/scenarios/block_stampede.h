#ifndef MOESERVE_BENCH_SCENARIOS_BLOCK_STAMPEDE_H_
#define MOESERVE_BENCH_SCENARIOS_BLOCK_STAMPEDE_H_

#include <cstdint>

#include "absl/status/statusor.h"
#include "bench/histogram.h"
#include "net/client/deployment.h"
#include "orchestrator/expert_client/expert_client_options.h"

namespace moeserve::bench {

struct BlockStampedeResult {
  double duration_s = 0;  // From the first row sent to the last result.
  // Latencies of single rows to the warm block.
  Histogram warm_latency_before;
  Histogram warm_latency_during;
  int wrong_row_count = 0;
  // Of all dispatchers.
  double hedge_count = 0;
};

// Sends 5,000 tokens at once to one cold layer of a local cluster, while single
// tokens call a warm layer of the same host. Every request passes through all
// layers, so no request could tell these apart. The calls therefore come from
// five dispatchers, which join the cluster as orchestrators.
absl::StatusOr<BlockStampedeResult> RunBlockStampede(
    const Deployment& deployment, const ExpertClientOptions& options,
    uint64_t seed);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_BLOCK_STAMPEDE_H_
