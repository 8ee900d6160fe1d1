#include "orchestrator/expert_client/ejection_policy.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;

// A smaller excess costs a token too little to give up a host.
constexpr Duration kMinExcessLatency = 500us;
// One or two stalls may be retransmissions, which do not recur.
constexpr int kOutlierStallCount = 3;
// Rarer stalls cost a few hedges each, which is less than an ejection costs.
constexpr Duration kMaxStallInterval = 3s;
// A wrong ejection overloads the spares only briefly.
constexpr Duration kMinEjectionDuration = 2s;
// Bounds the time for which a host that has recovered stays unused.
constexpr Duration kMaxEjectionDuration = 32s;

}  // namespace

void HostScore::RecordLatency(Duration latency, Duration expected_latency,
                              TimePoint now) {
  if (IsEjected(now)) return;
  latency_seconds_.AddSample(ToSeconds(latency));
  latency_ratio_.AddSample(ToSeconds(latency) / ToSeconds(expected_latency));
}

void HostScore::RecordStall(Duration duration, TimePoint now) {
  if (duration < kMinStallDuration || IsEjected(now)) return;
  if (now - last_stall_time_ > kMaxStallInterval) stall_count_ = 0;
  ++stall_count_;
  last_stall_time_ = now;
}

std::optional<double> HostScore::GetLatencyRatio() const {
  if (!latency_ratio_.IsSettled()) return std::nullopt;
  return latency_ratio_.GetMean();
}

Duration HostScore::GetExcessLatency() const {
  return FromSeconds(latency_seconds_.GetMean() *
                     (1 - 1 / GetLatencyRatio().value_or(1)));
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
  latency_seconds_ = latency_ratio_ = {};
  stall_count_ = 0;
}

bool HostScore::IsOnProbation(TimePoint now) const {
  return ejection_duration_ > Duration::zero() &&
         now < ejection_end_time_ + kOutlierStallCount * kMaxStallInterval;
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
