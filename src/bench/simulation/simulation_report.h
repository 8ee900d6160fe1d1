#ifndef MOESERVE_BENCH_SIMULATION_SIMULATION_REPORT_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATION_REPORT_H_

#include <string>

#include "bench/simulation/simulation.h"

namespace moeserve::simulation {

// Over the requests that arrived in the window.
struct MeanPromptLengths {
  double offered = 0;
  double admitted = 0;
};
MeanPromptLengths GetMeanPromptLengths(const SimulationResult& result);

// Returns the uncached prompt tokens and the output tokens of `tenant`.
int64_t CountComputedTokens(const SimulationResult& result, int tenant);

// Returns lines of name=value pairs about the window.
std::string FormatSummary(const Scenario& scenario,
                          const SimulationResult& result);

// Returns a table with one row for each second.
std::string FormatTimeline(const SimulationResult& result);

// Returns the autoscaled workers that are starting, running or stopping.
int CountRunningWorkers(const wire::CapacityStatus& capacity);

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATION_REPORT_H_
