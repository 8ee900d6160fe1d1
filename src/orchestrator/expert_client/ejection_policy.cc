#include "orchestrator/expert_client/ejection_policy.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;

constexpr int kMinSampleCount = 16;
constexpr int kAveragedSampleCount = 64;
// Samples are clipped to this ratio, so that one long call cannot eject a host.
constexpr double kMaxSampleRatio = 16;
constexpr double kOutlierRatio = 4;
constexpr Duration kMinExcessLatency = 500us;

constexpr Duration kMinStallDuration = 50ms;
constexpr Duration kMaxStallInterval = 3s;
constexpr int kOutlierStallCount = 3;

constexpr Duration kMinEjectionDuration = 2s;
// Below the default idle timeout, so that the host's blocks stay warm.
constexpr Duration kMaxEjectionDuration = 32s;
constexpr Duration kProbationDuration = 10s;

}  // namespace

void HostScore::RecordLatency(Duration latency, Duration expected_latency,
                              TimePoint now) {
  if (IsEjected(now)) return;
  const double expected_seconds = ToSeconds(expected_latency);
  const double ratio = std::clamp(ToSeconds(latency) / expected_seconds,
                                  1 / kMaxSampleRatio, kMaxSampleRatio);
  sample_count_ = std::min(sample_count_ + 1, kAveragedSampleCount);
  log_latency_ratio_ += (std::log(ratio) - log_latency_ratio_) / sample_count_;
  excess_seconds_ +=
      ((ratio - 1) * expected_seconds - excess_seconds_) / sample_count_;
}

void HostScore::RecordStall(Duration duration, TimePoint now) {
  if (duration < kMinStallDuration || IsEjected(now)) return;
  if (now - last_stall_time_ > kMaxStallInterval) stall_count_ = 0;
  ++stall_count_;
  last_stall_time_ = now;
}

std::optional<double> HostScore::GetLatencyRatio() const {
  if (sample_count_ < kMinSampleCount) return std::nullopt;
  return std::exp(log_latency_ratio_);
}

bool HostScore::HasRepeatedStalls(TimePoint now) const {
  return now - last_stall_time_ <= kMaxStallInterval &&
         stall_count_ >= kOutlierStallCount;
}

void HostScore::Eject(TimePoint now) {
  ejection_duration_ = IsOnProbation(now) ? std::min(2 * ejection_duration_,
                                                     kMaxEjectionDuration)
                                          : kMinEjectionDuration;
  ejection_end_time_ = now + ejection_duration_;
  sample_count_ = 0;
  stall_count_ = 0;
}

bool HostScore::IsOnProbation(TimePoint now) const {
  return ejection_duration_ > Duration::zero() &&
         now < ejection_end_time_ + kProbationDuration;
}

std::vector<int> EjectOutliers(std::span<HostScore* const> scores,
                               TimePoint now) {
  const int host_count = scores.size();
  int allowed_count = host_count < 2 ? 0 : std::max(1, host_count / 3);
  std::vector<const HostScore*> measured;
  for (const HostScore* score : scores) {
    allowed_count -= score->IsEjected(now);
    if (score->GetLatencyRatio()) measured.push_back(score);
  }
  // The lower median, which for two hosts is the faster one.
  std::ranges::sort(measured, {}, &HostScore::GetLatencyRatio);
  const HostScore median =
      measured.empty() ? HostScore() : *measured[(measured.size() - 1) / 2];

  std::vector<int> ejected;
  for (int index = 0; index < host_count && allowed_count > 0; ++index) {
    HostScore& score = *scores[index];
    const bool is_slow =
        score.GetLatencyRatio() &&
        *score.GetLatencyRatio() > kOutlierRatio * *median.GetLatencyRatio() &&
        score.GetExcessLatency() - median.GetExcessLatency() >
            kMinExcessLatency;
    if (!is_slow && !score.HasRepeatedStalls(now)) continue;
    score.Eject(now);
    ejected.push_back(index);
    --allowed_count;
  }
  return ejected;
}

}  // namespace moeserve
