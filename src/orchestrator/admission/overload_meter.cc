#include "orchestrator/admission/overload_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace moeserve {
namespace {

struct Ramp {
  // Maps [begin, end] to [0, 1], and clamps other values.
  constexpr double Normalize(double value) const {
    return std::clamp((value - begin) / (end - begin), 0.0, 1.0);
  }

  double begin;
  double end;
};

// Refused fractions of the offered work.
constexpr Ramp kLevelRamp = {0.02, 0.06};
constexpr Ramp kSeverityRamp = {0.1, 0.3};
// The offered work of the tenants up to a demand, over all admitted work.
constexpr Ramp kExcessRamp = {0.4, 0.9};
constexpr double kDemandBucketsPerDoubling = 3;

}  // namespace

void OverloadMeter::RecordOffer(const Offer& offer, bool is_refused) {
  refusal_meter_.RecordOffer(offer.work, is_refused);
  offered_work_by_demand_[GetDemandBucket(offer.tenant_demand)] += offer.work;
  if (is_refused) refused_work_per_weight_ += offer.work / offer.weight;
}

void OverloadMeter::AdvanceTime(TimePoint now) {
  const double factor = refusal_meter_.AdvanceTime(now);
  refused_work_per_weight_ *= factor;
  for (double& work : offered_work_by_demand_) work *= factor;
}

double OverloadMeter::GetLevel() const {
  return kLevelRamp.Normalize(refusal_meter_.GetRefusedFraction());
}

double OverloadMeter::GetSeverity() const {
  return kSeverityRamp.Normalize(
      std::max(refusal_meter_.GetRefusedFraction(), gateway_refused_fraction_));
}

double OverloadMeter::GetExcess(double tenant_demand) const {
  const double offered_work = std::accumulate(
      offered_work_by_demand_.begin(),
      offered_work_by_demand_.begin() + GetDemandBucket(tenant_demand) + 1,
      0.0);
  return GetSeverity() *
         kExcessRamp.Normalize(offered_work /
                               (refusal_meter_.admitted_work() + 1));
}

double OverloadMeter::GetRelativeWeight(double weight) const {
  return weight * refused_work_per_weight_ /
         (refusal_meter_.refused_work() + 1);
}

int OverloadMeter::GetDemandBucket(double tenant_demand) {
  return std::min<double>(
      kDemandBucketsPerDoubling * std::log2(tenant_demand + 1),
      kDemandBucketCount - 1);
}

}  // namespace moeserve
