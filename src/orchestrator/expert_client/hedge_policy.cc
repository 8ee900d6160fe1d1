#include "orchestrator/expert_client/hedge_policy.h"

#include <algorithm>
#include <cmath>

#include "orchestrator/expert_client/expert_client.h"

namespace moeserve {
namespace {

// Calls in one bucket differ in size by up to this ratio, rounded up.
constexpr double kLatencyMultiplier = 1.5;
// Covers the first connection and the start of a host's threads.
constexpr double kUnmeasuredDelaySeconds = 0.25;

// Above the scheduling jitter of an idle machine. Two hedges in one token then
// cost it under 10 ms.
constexpr double kMinMarginSeconds = 0.002;
// Keeps a stall of 100 ms outside (delay, 2 * delay), where it would raise the
// margin.
constexpr double kMaxMarginSeconds = 0.040;
// The margin settles where this fraction of calls ends in (delay, 2 * delay).
// It is a tenth of the default budget.
constexpr double kWastedHedgeFraction = 0.004;
// Logarithmic: five wasted hedges double the margin.
constexpr double kMarginStep = 0.15;

// In messages: every cohort in flight can be hedged when one host stalls.
constexpr double kMaxMessageCredit = 32;

int GetBucketIndex(int row_count) {
  return static_cast<int>(2 * std::log2(row_count));
}

}  // namespace

HedgePolicy::HedgePolicy(double budget)
    : budget_(budget),
      margin_seconds_(kMaxMarginSeconds / 2),
      message_credit_(budget > 0 ? kMaxMessageCredit : 0),
      row_credit_(kMaxExpertBatchRowCount) {}

std::optional<Duration> HedgePolicy::GetExpectedLatency(int row_count) const {
  const int index = GetBucketIndex(row_count);
  // An unmeasured size takes at most as long as a larger one, and at most
  // proportionally longer than a smaller one.
  for (int distance = 0; distance < kBucketCount; ++distance) {
    const int larger = index + distance;
    const int smaller = index - distance;
    if (larger < kBucketCount && buckets_[larger].HasSamples()) {
      return FromSeconds(buckets_[larger].GetMean());
    }
    if (smaller >= 0 && buckets_[smaller].HasSamples()) {
      return FromSeconds(buckets_[smaller].GetMean() *
                         std::exp2(distance / 2.0));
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

  buckets_[GetBucketIndex(row_count)].AddSample(ToSeconds(latency));
}

void HedgePolicy::RecordCall(int row_count) {
  message_credit_ = std::min(message_credit_ + budget_, kMaxMessageCredit);
  row_credit_ = std::min<double>(row_credit_ + budget_ * row_count,
                                 kMaxExpertBatchRowCount);
}

bool HedgePolicy::AcquireHedge(int row_count) {
  if (message_credit_ < 1 || row_credit_ < row_count) return false;
  message_credit_ -= 1;
  row_credit_ -= row_count;
  return true;
}

}  // namespace moeserve
