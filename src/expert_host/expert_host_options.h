#ifndef MOESERVE_EXPERT_HOST_EXPERT_HOST_OPTIONS_H_
#define MOESERVE_EXPERT_HOST_EXPERT_HOST_OPTIONS_H_

#include <chrono>
#include <cstddef>

#include "base/task_pool.h"
#include "expert_host/expert_kernels.h"

namespace moeserve {

// All off by default: they only make the host slower. Turn them on to reproduce
// the failures of journal/design/expert-tail-latency.md and
// journal/design/cold-starts.md.
struct FaultInjectionOptions {
  double delay_fraction = 0;  // Of call messages, which wait for `delay`.
  Duration delay = std::chrono::milliseconds(100);
  double slowdown = 1;        // Multiplies the time of every computation.
  size_t load_bandwidth = 0;  // Bytes per second of each block; 0 is no limit.
};

struct ExpertHostOptions {
  ThreadOptions threads;
  int load_thread_count = 24;
  Duration idle_timeout = std::chrono::seconds(60);
  size_t memory_budget = 0;  // Bytes of expert weights; 0 is no limit.
  // Bytes of unanswered calls. Those that wait on loads may use half.
  size_t queue_memory = size_t{256} << 20;
  FaultInjectionOptions faults;
  ExpertKernels kernels;
  // If set, it runs the reads instead of `load_thread_count` threads. It must
  // outlive the host.
  Executor* load_executor = nullptr;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_EXPERT_HOST_OPTIONS_H_
