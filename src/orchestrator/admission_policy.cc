#include "orchestrator/admission_policy.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

constexpr auto kDecayInterval = std::chrono::milliseconds(100);
constexpr double kUsageTimeConstantSeconds = 3;
constexpr double kNegligibleUsageFraction = 1e-4;
// The refused fraction of recent work that counts as sustained overload.
constexpr double kOverloadRefusedFraction = 0.05;
// Leaves room for the cost of a typical prompt.
constexpr double kMaxOverloadBacklog = 0.8;
// The part of each limit that the heaviest tenant cannot use under overload.
constexpr double kPrefillHeadroom = 0.5;
constexpr double kStreamHeadroom = 0.1;

}  // namespace

absl::Status AdmissionPolicy::AdmitRequest(const Request& request,
                                           const ResourcePressure& pressure,
                                           TimePoint now) {
  DecayUsage(now);
  double& usage = weighted_usage_by_tenant_[request.tenant];
  const bool is_overloaded =
      refused_work_ > kOverloadRefusedFraction * offered_work_;
  // Steep near the heaviest tenant, so that competing tenants equalize.
  const double penalty =
      is_overloaded && usage > 0 ? std::pow(usage / max_weighted_usage_, 3) : 0;
  const double prefill_pressure =
      is_overloaded
          ? std::max(pressure.prefill, pressure.backlog / kMaxOverloadBacklog)
          : pressure.prefill;

  const char* exhausted_resource = nullptr;
  if (pressure.kv_memory > 1 - kStreamHeadroom * penalty) {
    exhausted_resource = "KV memory is full";
  } else if (pressure.decode > 1 - kStreamHeadroom * penalty) {
    exhausted_resource = "decode capacity is exhausted";
  } else if (prefill_pressure > 1 - kPrefillHeadroom * penalty) {
    exhausted_resource = "the prefill queue is full";
  }
  const double counted_work =
      exhausted_resource != nullptr && request.has_alternative ? 0
                                                               : request.work;
  offered_work_ += counted_work;
  if (exhausted_resource != nullptr) {
    refused_work_ += counted_work;
    return absl::ResourceExhaustedError(exhausted_resource);
  }
  usage += request.work / request.weight;
  max_weighted_usage_ = std::max(max_weighted_usage_, usage);
  return absl::OkStatus();
}

void AdmissionPolicy::DecayUsage(TimePoint now) {
  if (now - last_decay_time_ < kDecayInterval) return;
  const double factor =
      std::exp(-ToSeconds(now - last_decay_time_) / kUsageTimeConstantSeconds);
  last_decay_time_ = now;
  absl::erase_if(weighted_usage_by_tenant_, [&](const auto& entry) {
    return entry.second <= kNegligibleUsageFraction * max_weighted_usage_;
  });
  for (auto& [tenant, usage] : weighted_usage_by_tenant_) usage *= factor;
  max_weighted_usage_ *= factor;
  offered_work_ *= factor;
  refused_work_ *= factor;
}

}  // namespace moeserve
