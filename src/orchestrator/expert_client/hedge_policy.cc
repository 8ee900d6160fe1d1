#include "orchestrator/expert_client/hedge_policy.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace moeserve {
namespace {

constexpr int kHedgeAveragedSampleCount = 32;
// Samples are clipped to this ratio, so that stalls barely move the average.
constexpr double kHedgeMaxSampleRatio = 4;
constexpr double kLatencyMultiplier = 1.5;
constexpr double kUnmeasuredDelaySeconds = 0.25;

constexpr double kMinMarginSeconds = 0.002;
constexpr double kInitialMarginSeconds = 0.020;
constexpr double kMaxMarginSeconds = 0.040;
// The margin settles where this fraction of calls ends in (delay, 2 * delay).
constexpr double kWastedHedgeFraction = 0.004;
constexpr double kMarginStep = 0.15;

constexpr double kMaxMessageCredit = 32;
constexpr double kMaxRowCredit = 8192;

int GetBucketIndex(int row_count) {
  return static_cast<int>(2 * std::log2(row_count));
}

}  // namespace

HedgePolicy::HedgePolicy(double budget)
    : budget_(budget),
      margin_seconds_(kInitialMarginSeconds),
      message_credit_(budget > 0 ? kMaxMessageCredit : 0),
      row_credit_(kMaxRowCredit) {}

std::optional<Duration> HedgePolicy::GetExpectedLatency(int row_count) const {
  const int index = GetBucketIndex(row_count);
  // An unmeasured size takes at most as long as a larger one, and at most
  // proportionally longer than a smaller one.
  for (int distance = 0; distance < kBucketCount; ++distance) {
    const int larger = index + distance;
    const int smaller = index - distance;
    if (larger < kBucketCount && buckets_[larger].sample_count > 0) {
      return FromSeconds(std::exp(buckets_[larger].log_seconds));
    }
    if (smaller >= 0 && buckets_[smaller].sample_count > 0) {
      return FromSeconds(std::exp(buckets_[smaller].log_seconds +
                                  distance * std::numbers::ln2 / 2));
    }
  }
  return std::nullopt;
}

Duration HedgePolicy::GetHedgeDelay(int row_count) const {
  const std::optional<Duration> latency = GetExpectedLatency(row_count);
  return FromSeconds(latency ? kLatencyMultiplier * ToSeconds(*latency) +
                                   margin_seconds_
                             : kUnmeasuredDelaySeconds);
}

void HedgePolicy::RecordLatency(int row_count, Duration latency) {
  const Duration delay = GetHedgeDelay(row_count);
  const bool is_hedge_wasted = latency > delay && latency < 2 * delay;
  margin_seconds_ = std::clamp(
      margin_seconds_ *
          std::exp(kMarginStep * (is_hedge_wasted - kWastedHedgeFraction)),
      kMinMarginSeconds, kMaxMarginSeconds);

  Bucket& bucket = buckets_[GetBucketIndex(row_count)];
  double step =
      std::log(std::max(ToSeconds(latency), 1e-6)) - bucket.log_seconds;
  if (bucket.sample_count > 0)
    step = std::min(step, std::log(kHedgeMaxSampleRatio));
  bucket.sample_count =
      std::min(bucket.sample_count + 1, kHedgeAveragedSampleCount);
  bucket.log_seconds += step / bucket.sample_count;
}

void HedgePolicy::RecordCall(int row_count) {
  message_credit_ = std::min(message_credit_ + budget_, kMaxMessageCredit);
  row_credit_ = std::min(row_credit_ + budget_ * row_count, kMaxRowCredit);
}

bool HedgePolicy::AcquireHedge(int row_count) {
  if (message_credit_ < 1 || row_credit_ < row_count) return false;
  message_credit_ -= 1;
  row_credit_ -= row_count;
  return true;
}

}  // namespace moeserve
