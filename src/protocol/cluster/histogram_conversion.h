#ifndef MOESERVE_PROTOCOL_CLUSTER_HISTOGRAM_CONVERSION_H_
#define MOESERVE_PROTOCOL_CLUSTER_HISTOGRAM_CONVERSION_H_

#include <prometheus/histogram.h>

#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Returns the current buckets of `histogram`, for a heartbeat. Thread-safe.
wire::Histogram ConvertHistogram(const prometheus::Histogram& histogram);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_HISTOGRAM_CONVERSION_H_
