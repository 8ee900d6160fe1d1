#include "protocol/cluster/histogram_conversion.h"

#include <prometheus/client_metric.h>

#include <cmath>

namespace moeserve {

wire::Histogram ConvertHistogram(const prometheus::Histogram& histogram) {
  wire::Histogram result;
  uint64_t previous_count = 0;
  const prometheus::ClientMetric metric = histogram.Collect();
  for (const auto& bucket : metric.histogram.bucket) {
    if (std::isfinite(bucket.upper_bound)) {
      result.add_upper_bounds(bucket.upper_bound);
    }
    result.add_bucket_counts(bucket.cumulative_count - previous_count);
    previous_count = bucket.cumulative_count;
  }
  result.set_sum(metric.histogram.sample_sum);
  return result;
}

}  // namespace moeserve
