#include "net/node/metrics.h"

namespace moeserve {
namespace {

template <typename Builder>
auto& RegisterFamily(Builder builder, prometheus::Registry& registry,
                     const std::string& name, const std::string& help) {
  return builder.Name("moeserve_" + name).Help(help).Register(registry);
}

}  // namespace

prometheus::Counter& AddCounter(prometheus::Registry& registry,
                                const std::string& name,
                                const std::string& help,
                                const prometheus::Labels& labels) {
  return RegisterFamily(prometheus::BuildCounter(), registry, name, help)
      .Add(labels);
}

prometheus::Gauge& AddGauge(prometheus::Registry& registry,
                            const std::string& name, const std::string& help,
                            const prometheus::Labels& labels) {
  return RegisterFamily(prometheus::BuildGauge(), registry, name, help)
      .Add(labels);
}

prometheus::Histogram& AddHistogram(
    prometheus::Registry& registry, const std::string& name,
    const std::string& help,
    const prometheus::Histogram::BucketBoundaries& boundaries) {
  return RegisterFamily(prometheus::BuildHistogram(), registry, name, help)
      .Add({}, boundaries);
}

}  // namespace moeserve
