#include "controller/placement/host_speeds.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace moeserve {
namespace {

constexpr double kMinPeakUtilization = 0.5;
// Beside a half-busy host that is ten times slower, the others are 5% busy.
constexpr double kMinMeasuredUtilization = 0.02;
// A virtual core varies by 20% within seconds, which no move can follow.
constexpr double kSpeedAveragingSeconds = 20;
constexpr double kSpeedDeadBand = 0.06;
// Limits the effect of a wrong measurement, and keeps every host measurable.
constexpr double kMaxSpeedRatio = 4;
// Loads take cores from calls and leave a backlog. Moving layers in response
// would start more loads. A load of 2 s stays above this fraction for 14 s.
constexpr double kMaxLoadTimeFraction = 0.02;

double GetMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// Returns zero if the host is too idle to measure.
double MeasureSpeed(const HostThroughput& host) {
  if (host.utilization < kMinMeasuredUtilization) return 0;
  return host.work_per_thread_second / host.utilization;
}

}  // namespace

void HostSpeeds::Update(std::span<const HostThroughput> hosts, TimePoint now) {
  std::vector<double> measurements;
  double peak_utilization = 0;
  for (const HostThroughput& host : hosts) {
    if (host.load_time_fraction > kMaxLoadTimeFraction) return;
    if (MeasureSpeed(host) == 0) continue;
    peak_utilization = std::max(
        peak_utilization, host.utilization + host.orchestrator_utilization);
    measurements.push_back(MeasureSpeed(host));
  }
  if (measurements.empty() ||
      (speeds_.empty() && peak_utilization < kMinPeakUtilization)) {
    return;
  }
  const double median = GetMedian(std::move(measurements));

  // After a pause in the updates, one sample does not stand for all of it.
  const double weight =
      std::min(ToSeconds(now - std::exchange(update_time_, now)), 1.0) /
      kSpeedAveragingSeconds;
  absl::flat_hash_map<std::string, Speed> speeds;
  for (const HostThroughput& host : hosts) {
    const auto previous = speeds_.find(host.address);
    const bool is_new = previous == speeds_.end();
    Speed& speed = speeds[host.address] = is_new ? Speed{} : previous->second;
    // A host that has become too idle to measure must be able to regain calls.
    const double compute_speed =
        MeasureSpeed(host) == 0 ? 1 : MeasureSpeed(host) / median;
    const double sample =
        std::clamp(compute_speed, 1 / kMaxSpeedRatio, kMaxSpeedRatio);
    speed.average += (is_new ? 1 : weight) * (sample - speed.average);
    if (std::abs(std::log(speed.average / speed.published)) > kSpeedDeadBand) {
      speed.published = speed.average;
    }
  }
  speeds_ = std::move(speeds);
}

double HostSpeeds::GetLowestSpeed() const {
  double lowest_speed = 1;
  for (const auto& [address, speed] : speeds_)
    lowest_speed = std::min(lowest_speed, speed.published);
  return lowest_speed;
}

double HostSpeeds::GetSpeed(const std::string& address) const {
  const auto speed = speeds_.find(address);
  return speed == speeds_.end() ? 1 : speed->second.published;
}

}  // namespace moeserve
