#ifndef MOESERVE_CONTROLLER_CLUSTER_SUMMARY_H_
#define MOESERVE_CONTROLLER_CLUSTER_SUMMARY_H_

#include "controller/traffic_window.h"
#include "protocol/cluster/summary.pb.h"

namespace moeserve {

// Returns what the dashboard shows: current rates instead of counters, and no
// list of all replicas.
wire::ClusterSummary MakeClusterSummary(const wire::ClusterStatus& status,
                                        const TrafficWindow& traffic_window);

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_CLUSTER_SUMMARY_H_
