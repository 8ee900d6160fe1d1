#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_OVERLOAD_METER_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_OVERLOAD_METER_H_

#include <array>

#include "protocol/session/refusal_meter.h"

namespace moeserve {

// Derives the degree of an overload, and which requests cause it, from the
// recent admission decisions. Not thread-safe.
class OverloadMeter {
 public:
  struct Offer {
    double work = 0;  // In expert calls.
    double weight = 1;
    // All that its tenant has recently offered, including `work`.
    double tenant_demand = 0;
  };

  void RecordOffer(const Offer& offer, bool is_refused);
  void AdvanceTime(TimePoint now);

  // An orchestrator that gateways try first, such as one that has just joined,
  // sees no final refusal itself.
  void set_gateway_refused_fraction(double fraction) {
    gateway_refused_fraction_ = fraction;
  }

  // Returns 0 below capacity, and 1 once tenants compete.
  double GetLevel() const;

  // Returns 0 for a burst, and 1 if demand is enough to hold any limit.
  double GetSeverity() const;

  // Returns 0 if the tenants with up to `tenant_demand` together need little of
  // the capacity, and the severity if they need all of it.
  double GetExcess(double tenant_demand) const;

  // Returns `weight` over the harmonic mean weight of the refused work.
  double GetRelativeWeight(double weight) const;

 private:
  static constexpr int kDemandBucketCount = 120;

  static int GetDemandBucket(double tenant_demand);

  RefusalMeter refusal_meter_;
  double gateway_refused_fraction_ = 0;
  // These decay like the sums of `refusal_meter_`.
  double refused_work_per_weight_ = 0;
  std::array<double, kDemandBucketCount> offered_work_by_demand_{};
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_OVERLOAD_METER_H_
