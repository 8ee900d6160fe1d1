#ifndef MOESERVE_BENCH_RATE_SEARCH_H_
#define MOESERVE_BENCH_RATE_SEARCH_H_

#include <functional>

#include "bench/run.h"

namespace moeserve::bench {

// Runs one step at `rate`, and returns whether it met the service levels.
using SearchStep =
    std::function<absl::StatusOr<bool>(double rate, RunMode mode)>;

// Returns the highest rate that passes a confirmation run, which is the last
// step. Short probes first bracket and bisect the rate to within 6%.
absl::StatusOr<double> FindHighestRate(double initial_rate,
                                       const SearchStep& run_step);

struct SearchOutput {
  RunResult result;   // Of the confirmation run that passed.
  json::array steps;  // One summary for each step.
};

// Searches with a new seed in each step, starting at `options.settings.rate`
// or, if that is 0, at an estimate from the server's cores. A step with a
// violation ends the search and becomes its result.
absl::StatusOr<SearchOutput> SearchRate(const Deployment& deployment,
                                        const WorkloadOptions& workload_options,
                                        const RunOptions& options);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RATE_SEARCH_H_
