#ifndef MOESERVE_MODEL_KERNELS_ROOFLINE_H_
#define MOESERVE_MODEL_KERNELS_ROOFLINE_H_

#include <chrono>

#include "absl/status/statusor.h"
#include "model/kernels/expert.h"

namespace moeserve {

// The hardware limits of one core.
struct CoreLimits {
  // RunExpert() at batch 48, repeated on one expert so that it stays in cache.
  double expert_macs_per_second = 0;
  // Reads of 256 MiB, a sequential stream like that of weights.
  double memory_bytes_per_second = 0;
};

// Returns the mean limits of `thread_count` threads that run at the same time,
// on the cores that the calling thread may use. Each of the two measurements
// takes `duration`. Uses 256 MiB per thread.
absl::StatusOr<CoreLimits> MeasureCoreLimits(
    ExpertShape shape, int thread_count, std::chrono::milliseconds duration);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_ROOFLINE_H_
