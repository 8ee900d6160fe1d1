#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_POLICY_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_POLICY_H_

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/clock.h"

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
};

// Decides which new requests an orchestrator takes.
//
// A request is admitted if no resource would pass its limit. Under sustained
// overload the limits shrink for the tenants with the most recent work per unit
// of weight. They then take turns at the lower limits, which shares capacity by
// weight, and the headroom above admits everyone else. Not thread-safe.
class AdmissionPolicy {
 public:
  struct Request {
    int64_t tenant = 0;
    double weight = 1;  // Positive.
    double work = 0;    // In expert calls.
    // Its refusal only moves it to another orchestrator, and is not counted.
    bool has_alternative = false;
  };

  // Returns ResourceExhausted, naming the resource, to refuse the request.
  absl::Status AdmitRequest(const Request& request,
                            const ResourcePressure& pressure, TimePoint now);

 private:
  void DecayUsage(TimePoint now);

  // All sums decay exponentially.
  absl::flat_hash_map<int64_t, double> weighted_usage_by_tenant_;
  double max_weighted_usage_ = 0;
  double offered_work_ = 0;
  double refused_work_ = 0;
  TimePoint last_decay_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_POLICY_H_
