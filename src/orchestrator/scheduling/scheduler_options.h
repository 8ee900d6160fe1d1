#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_OPTIONS_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_OPTIONS_H_

#include "base/task_pool.h"

namespace moeserve {

struct SchedulerOptions {
  ThreadOptions threads;
  // The limit on a stream's mean gap between tokens.
  Duration gap_limit = std::chrono::milliseconds(50);
  // The limit on the time to first token, plus 1 ms per prompt token past
  // 1,000.
  Duration first_token_limit = std::chrono::seconds(1);
  // The fraction of both limits and of the KV memory that admission leaves
  // unused, for changes of speed and for the growth of streams.
  double headroom = 0.08;
  // With no sequence for this long, the prefix cache is released.
  Duration idle_timeout = std::chrono::seconds(60);
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_SCHEDULER_OPTIONS_H_
