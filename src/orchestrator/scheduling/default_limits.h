#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_DEFAULT_LIMITS_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_DEFAULT_LIMITS_H_

#include "base/clock.h"
#include "model/config.h"

namespace moeserve {

struct DefaultLimits {
  Duration gap;
  Duration first_token;
};

// Returns the latency limits of SchedulerOptions, scaled for an imported model.
// They depend only on `config`, so all orchestrators of a cluster agree.
DefaultLimits GetDefaultLimits(const ModelConfig& config);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_DEFAULT_LIMITS_H_
