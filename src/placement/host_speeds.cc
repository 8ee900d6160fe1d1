#include "placement/host_speeds.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace moeserve {
namespace {

constexpr double kMinPeakUtilization = 0.5;
constexpr double kMinMeasuredUtilization = 0.1;
constexpr double kSpeedDeadBand = 0.06;
// Limits the effect of a wrong measurement, and keeps every host measurable.
constexpr double kMaxSpeedRatio = 4;

// Returns zero if the host is too idle to measure.
double MeasureSpeed(const HostThroughput& host) {
  if (host.utilization < kMinMeasuredUtilization) return 0;
  return host.work_per_thread_second / host.utilization;
}

}  // namespace

void HostSpeeds::Update(std::span<const HostThroughput> hosts) {
  std::vector<double> measurements;
  double peak_utilization = 0;
  for (const HostThroughput& host : hosts) {
    peak_utilization = std::max(peak_utilization, host.utilization);
    if (MeasureSpeed(host) > 0) measurements.push_back(MeasureSpeed(host));
  }
  if (measurements.empty() ||
      (speeds_.empty() && peak_utilization < kMinPeakUtilization)) {
    return;
  }
  std::ranges::sort(measurements);
  const size_t count = measurements.size();
  const double median =
      (measurements[(count - 1) / 2] + measurements[count / 2]) / 2;

  absl::flat_hash_map<std::string, double> speeds;
  for (const HostThroughput& host : hosts) {
    const double previous = GetSpeed(host.address);
    const double speed = std::clamp(MeasureSpeed(host) / median,
                                    1 / kMaxSpeedRatio, kMaxSpeedRatio);
    const bool has_changed =
        MeasureSpeed(host) > 0 &&
        std::abs(std::log(speed / previous)) > kSpeedDeadBand;
    speeds[host.address] = has_changed ? speed : previous;
  }
  speeds_ = std::move(speeds);
}

double HostSpeeds::GetSpeed(const std::string& address) const {
  const auto speed = speeds_.find(address);
  return speed == speeds_.end() ? 1 : speed->second;
}

}  // namespace moeserve
