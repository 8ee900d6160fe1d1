#ifndef MOESERVE_NET_NODE_METRICS_H_
#define MOESERVE_NET_NODE_METRICS_H_

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>

namespace moeserve {

// Each returns the series `moeserve_<name>{labels}`, registering it if needed.
// Keep the reference: the lookup is slow, and updates are thread-safe.
prometheus::Counter& AddCounter(prometheus::Registry& registry,
                                const std::string& name,
                                const std::string& help,
                                const prometheus::Labels& labels = {});
prometheus::Gauge& AddGauge(prometheus::Registry& registry,
                            const std::string& name, const std::string& help,
                            const prometheus::Labels& labels = {});
prometheus::Histogram& AddHistogram(
    prometheus::Registry& registry, const std::string& name,
    const std::string& help,
    const prometheus::Histogram::BucketBoundaries& boundaries);

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_METRICS_H_
