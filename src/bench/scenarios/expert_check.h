#ifndef MOESERVE_BENCH_SCENARIOS_EXPERT_CHECK_H_
#define MOESERVE_BENCH_SCENARIOS_EXPERT_CHECK_H_

#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "model/expert_store.h"
#include "orchestrator/expert_client/expert_client.h"

namespace moeserve::bench {

// Computes complete batches of one layer in this process. Returns the number of
// rows whose result differs.
absl::StatusOr<int> CountWrongRows(
    const ExpertStore& store,
    std::span<const std::shared_ptr<ExpertBatch>> batches);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_EXPERT_CHECK_H_
