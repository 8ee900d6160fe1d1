#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/clock.h"
#include "orchestrator/admission/overload_meter.h"

namespace moeserve {

// What each resource would be if a request were admitted; 1 is its limit.
struct ResourcePressure {
  double prefill = 0;  // Predicted time to first token over its limit.
  double decode = 0;   // Decode cost over the cost window.
  double kv_memory = 0;
  // The time to prefill all that is queued, over the limit for a short prompt.
  // It counts only under overload. Long prompts have later deadlines, so they
  // would otherwise take all of the queue.
  double backlog = 0;
  // Decode cost over the sustainable cost. It counts only under overload.
  double sustained_decode = 0;
};

// Decides which requests an orchestrator takes.
//
// A request is admitted if no resource would pass its limit. As in fair
// queueing, a virtual time advances with the busiest tenants' work per unit of
// weight. Under overload, a tenant's limits shrink with the work by which it
// leads the virtual time. Competing tenants then alternate at low limits,
// which shares capacity by weight, and the headroom above admits everyone else.
//
// A burst may use all of the measured capacity. A severe overload would hold
// the load there, and every slowdown would then break the latency limits of
// admitted requests, so the requests in excess get limits that leave a margin.
// See journal/admission.md. Not thread-safe.
class AdmissionPolicy {
 public:
  struct Request {
    int64_t tenant = 0;
    double weight = 1;  // Positive.
    double work = 0;    // The most expert calls that it can make.
    // Its refusal only moves it to another orchestrator, and is not counted.
    bool has_alternative = false;
    double gateway_refused_fraction = 0;  // As in wire::StartSession.
  };

  // Returns ResourceExhausted, naming the resource, to refuse the request.
  absl::Status AdmitRequest(const Request& request,
                            const ResourcePressure& pressure, TimePoint now);

  // For a request that was accepted earlier and takes `prefill_time` to replay.
  // Refuses it only if its tenant has replayed more than a failover explains,
  // and `prefill_delay` leaves no headroom for other tenants.
  absl::Status AdmitReplay(const Request& request, Duration prefill_time,
                           Duration prefill_delay, TimePoint now);

  // Replaces the `work` of an admitted request with its `actual_work`.
  void CorrectWork(const Request& request, double actual_work);

  double GetOverloadSeverity() const { return overload_meter_.GetSeverity(); }

 private:
  struct TenantState {
    double finish_time = 0;  // The virtual time at which its work is served.
    double replay_seconds = 0;
    double demand = 0;
  };

  // In expert calls. A tenant at its maximum lead has the lowest limits.
  double GetLead(const Request& request) const;
  double GetMaxLead(const Request& request) const;
  // Returns the recently offered work of the tenant, with that of `request`.
  double GetDemand(const Request& request) const;
  absl::Status RecordDecision(const Request& request,
                              const char* exhausted_resource);
  void AddWork(const Request& request, double work);
  void DecayState(TimePoint now);

  // In expert calls per unit of weight. DecayState() shifts it back to 0.
  double virtual_time_ = 0;
  absl::flat_hash_map<int64_t, TenantState> tenants_;
  OverloadMeter overload_meter_;
  double last_prefill_pressure_ = 0;
  double mean_prefill_pressure_ = 0;  // Over the recent time.
  TimePoint last_decay_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_
