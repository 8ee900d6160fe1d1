#ifndef MOESERVE_BENCH_ROOFLINE_H_
#define MOESERVE_BENCH_ROOFLINE_H_

#include "base/json/json_fields.h"
#include "bench/process_stats.h"
#include "bench/workload.h"
#include "model/kernels/roofline.h"

namespace moeserve::bench {

// Returns the output tokens/s that one core could produce if it only multiplied
// matrices from cache and read the KV cache from memory, with every shared
// prefix cached.
double ComputeRoofline(const ModelConfig& config,
                       const WorkloadOptions& workload,
                       const CoreLimits& limits);

// Measures the limits with all of `cores` busy, which must otherwise be idle,
// and relates `goodput_per_core` to them.
absl::StatusOr<json::object> MeasureRoofline(const ModelConfig& config,
                                             const WorkloadOptions& workload,
                                             const CoreSet& cores,
                                             double goodput_per_core);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_ROOFLINE_H_
