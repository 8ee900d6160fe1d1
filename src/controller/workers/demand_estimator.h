#ifndef MOESERVE_CONTROLLER_WORKERS_DEMAND_ESTIMATOR_H_
#define MOESERVE_CONTROLLER_WORKERS_DEMAND_ESTIMATOR_H_

#include <map>
#include <optional>
#include <string>

#include "controller/membership.h"
#include "controller/workers/avoided_workers.h"
#include "controller/workers/worker_provider.h"

namespace moeserve {

struct DemandEstimate {
  double requests_per_second = 0;  // Offered.
  // The number of average workers that serve the offered demand in time.
  double load = 0;
  // False if no usable orchestrator reports a capacity.
  bool is_load_known = true;
  // The same after WorkerOptions::start_time, if the demand keeps rising.
  double forecast_load = 0;
  // The standard deviation of `load` at a constant demand, relative to it.
  double relative_error = 0;
  double offered_over_admitted = 1;
  // By machine, relative to each other.
  std::map<std::string, double> capacities;
};

// Compares the demand that the gateways are offered with the capacities that
// the orchestrators report. See journal/design/worker-autoscaling.md. Performs
// no I/O.
class DemandEstimator {
 public:
  explicit DemandEstimator(const WorkerOptions& options);

  DemandEstimate Update(const Membership& membership,
                        const AvoidedWorkers& avoided_workers, TimePoint now);

 private:
  // Counters, or their sums with exponentially decaying weights.
  struct Counts {
    void AddScaled(const Counts& other, double factor);

    double offered_requests = 0;
    double offered_prompt_tokens = 0;
    double admitted_requests = 0;
    double prefilled_tokens = 0;
    double cached_tokens = 0;
    double output_tokens = 0;
  };

  struct RequestRate {
    void AddSample(double new_count, double new_seconds, double decay);
    double GetRate() const { return count == 0 ? 0 : count / seconds; }

    double count = 0;
    double seconds = 0;
  };

  struct Node {
    uint64_t process_id = 0;
    Counts counters;  // Of the last heartbeat.
    Counts sums;
    double seconds = 0;             // The weight of `sums`.
    wire::CapacityReport capacity;  // A moving average.
  };

  static Counts ReadCounters(const wire::Heartbeat& heartbeat);
  // Returns the fraction of `demand`, which is per second, that saturates
  // `node`.
  static double GetCapacityFraction(const Node& node, const Counts& demand);
  // Returns the requests/s by which the recent rate exceeds the mean rate and
  // its noise.
  double GetSurgeRate() const;
  // Returns the requests/s by which the rate has risen in the averaging time of
  // the recent rate, or 0 if that could be noise.
  double GetSignificantRise() const;
  void AddSamples(const Membership& membership, double seconds);

  const double averaging_seconds_;
  const double start_seconds_;
  std::optional<TimePoint> update_time_;
  std::map<std::string, Node> nodes_;  // By address.
  Counts sums_;
  double seconds_ = 0;
  RequestRate mean_rate_;
  RequestRate recent_rate_;
  RequestRate lagging_rate_;  // The same average of `recent_rate_`.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_DEMAND_ESTIMATOR_H_
