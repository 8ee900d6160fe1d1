#ifndef MOESERVE_BENCH_HISTOGRAM_H_
#define MOESERVE_BENCH_HISTOGRAM_H_

#include <boost/describe/class.hpp>
#include <cstdint>
#include <vector>

namespace moeserve::bench {

// Counts durations in logarithmic buckets that are under 0.8% wide. The bucket
// bounds are fixed, so adding the counts of two histograms merges them exactly.
struct Histogram {
  friend bool operator==(const Histogram&, const Histogram&) = default;

  void Record(double seconds);

  int64_t GetCount() const;

  // Returns the number of durations in the buckets above that of `seconds`.
  int64_t CountAbove(double seconds) const;

  // Returns the upper bound of the bucket that holds the nearest-rank
  // percentile, so it never understates. Returns 0 if empty.
  double GetPercentileMs(double percent) const;

  std::vector<int64_t> counts;
};
BOOST_DESCRIBE_STRUCT(Histogram, (), (counts))

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_HISTOGRAM_H_
