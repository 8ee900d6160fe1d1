#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_PASS_DELAYS_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_PASS_DELAYS_H_

#include <string>

#include "base/clock.h"

namespace moeserve {

// The time that one decode pass has lost in unusually slow layers.
struct PassDelays {
  int slow_layer_count = 0;
  // Sums over those layers.
  Duration step_time{};
  Duration retry_time{};    // Before the answering call was sent.
  Duration load_time{};     // Of blocks.
  Duration network_time{};  // Of the answering call.
  Duration host_time{};     // The rest: its queue and computation.
  // Of the slowest layer.
  int layer = -1;
  Duration layer_time{};
  std::string late_host;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_PASS_DELAYS_H_
