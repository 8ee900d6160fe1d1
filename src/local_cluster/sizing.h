#ifndef MOESERVE_LOCAL_CLUSTER_SIZING_H_
#define MOESERVE_LOCAL_CLUSTER_SIZING_H_

#include "base/machine.h"

namespace moeserve {

// Returns the cores for the compute threads of process `process_index` among
// `process_count` processes of one role, on a machine with `cores`.
//
// Orchestrators and expert hosts each get all compute cores, so that neither
// role idles while the other is the bottleneck. On a large machine a few cores
// are reserved for the event loops, the gateways and PostgreSQL.
CoreSet ChooseComputeCores(const CoreSet& cores, int process_index,
                           int process_count);

}  // namespace moeserve

#endif  // MOESERVE_LOCAL_CLUSTER_SIZING_H_
