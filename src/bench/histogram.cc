#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace moeserve::bench {

namespace {

// Each power of two of microseconds has 2^kMantissaBits buckets.
constexpr int kMantissaBits = 7;

size_t GetBucketIndex(double seconds) {
  const auto microseconds =
      static_cast<uint64_t>(std::ceil(std::max(seconds, 0.0) * 1e6));
  const int shift = std::max<int>(
      static_cast<int>(std::bit_width(microseconds)) - kMantissaBits - 1, 0);
  return (static_cast<size_t>(shift) << kMantissaBits) +
         (microseconds >> shift);
}

double GetUpperBoundMs(size_t index) {
  const int shift = std::max(static_cast<int>(index >> kMantissaBits) - 1, 0);
  const uint64_t mantissa =
      index - (static_cast<size_t>(shift) << kMantissaBits);
  return static_cast<double>(((mantissa + 1) << shift) - 1) / 1e3;
}

}  // namespace

void Histogram::Record(double seconds) {
  const size_t index = GetBucketIndex(seconds);
  if (index >= counts.size()) counts.resize(index + 1);
  ++counts[index];
}

int64_t Histogram::GetCount() const {
  return std::accumulate(counts.begin(), counts.end(), int64_t{0});
}

int64_t Histogram::CountAbove(double seconds) const {
  const size_t first = std::min(GetBucketIndex(seconds) + 1, counts.size());
  return std::accumulate(counts.begin() + first, counts.end(), int64_t{0});
}

double Histogram::GetPercentileMs(double percent) const {
  const double rank = std::max(GetCount() * percent / 100, 1.0);
  int64_t cumulative_count = 0;
  for (size_t index = 0; index < counts.size(); ++index) {
    cumulative_count += counts[index];
    if (cumulative_count >= rank) return GetUpperBoundMs(index);
  }
  return 0;
}

}  // namespace moeserve::bench
