#ifndef MOESERVE_CLI_UP_SIZING_H_
#define MOESERVE_CLI_UP_SIZING_H_

#include <vector>

#include "base/machine.h"

namespace moeserve {

// Where the processes of one machine run.
struct CoreLayout {
  // The cores of each process. Its event loop takes one that no other has.
  std::vector<CoreSet> orchestrators;
  std::vector<CoreSet> expert_hosts;
  // For gateways, controllers and PostgreSQL: all but the event loops' cores.
  CoreSet other_cores;
  // Empty, or the core of each gateway's event loop.
  std::vector<int> gateway_cores;
};

// Orchestrators divide the compute cores among themselves, and so do expert
// hosts, so that neither role idles while the other is the bottleneck. If there
// are enough `cores`, each of their event loops gets one of its own, and with
// more, so does each gateway's.
CoreLayout PlanCoreLayout(const CoreSet& cores, int orchestrator_count,
                          int expert_host_count, int gateway_count);

// Each orchestrator and expert host is only an event loop, on a core of its
// own. `cores` must have at least one more.
CoreLayout PlanSingleThreadedLayout(const CoreSet& cores,
                                    int orchestrator_count,
                                    int expert_host_count);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_SIZING_H_
