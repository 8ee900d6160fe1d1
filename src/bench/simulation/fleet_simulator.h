#ifndef MOESERVE_BENCH_SIMULATION_FLEET_SIMULATOR_H_
#define MOESERVE_BENCH_SIMULATION_FLEET_SIMULATOR_H_

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>

#include "bench/simulation/simulated_host.h"
#include "controller/control_plane.h"

namespace moeserve {

// Sums over the simulated seconds.
struct FleetTotals {
  double request_count = 0;
  double refused_count = 0;
  double broken_stream_count = 0;  // Their worker was stopped.
  double worker_seconds = 0;       // From each start command to its stop.
  double copy_seconds = 0;         // Resident copies of the experts.
  double peak_copy_count = 0;
  int operation_count = 0;  // Starts and stops that had an effect.
};

// Runs a real ControlPlane against a fluid model of unequal four-core workers,
// in steps of one second, so that a day of hundreds of workers is affordable.
// The workers report their true capacities, and all admitted requests are good.
class FleetSimulator {
 public:
  // The first `running_count` workers run at the start. Without
  // `should_autoscale`, that never changes.
  FleetSimulator(int worker_count, int running_count, bool should_autoscale,
                 uint64_t seed,
                 Duration start_time = WorkerOptions().start_time);

  void Run(int seconds, double requests_per_second);

  // Replaces the leader with one that has no state.
  void RestartController();

  int CountRunningWorkers() const;
  const wire::CapacityStatus& capacity() const {
    return controller_->capacity();
  }
  const FleetTotals& totals() const { return totals_; }

 private:
  struct Worker {
    double requests_per_second = 0;       // At saturation.
    std::optional<TimePoint> ready_time;  // Absent while it is stopped.
    std::optional<SimulatedHost> host;    // Present while it runs.
    wire::Heartbeat orchestrator_heartbeat;
    wire::Heartbeat host_heartbeat;
    double stream_count = 0;
    double admitted_count = 0;
    double token_count = 0;
  };

  WorkerOperation StartOperation(WorkerAction action,
                                 const std::string& machine);
  void BootWorker(const std::string& machine, Worker& worker);
  void ServeRequests(double requests_per_second);
  void CallExperts(double token_count);
  void ExchangeMessages();

  const PlacementOptions placement_options_;
  WorkerOptions worker_options_;
  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(std::chrono::hours(1));
  std::map<std::string, Worker> workers_;  // By machine.
  wire::Heartbeat gateway_heartbeat_;
  double waiting_count_ = 0;
  uint64_t epoch_ = 0;
  std::unique_ptr<ControlPlane> controller_;
  FleetTotals totals_;
};

struct FleetDay {
  FleetTotals totals;
  double ramp_good_fraction = 0;
};

// Runs the day of bench/office_load.h on a new simulator.
FleetDay RunFleetDay(FleetSimulator& simulator, double peak_rate,
                     int seconds_per_hour);

// Runs ten minutes at `initial_rate`, and a linear rise to seven times that in
// two minutes. Returns the refused fraction of the latter's requests.
double RunSevenfoldRamp(FleetSimulator& simulator, double initial_rate);

// Returns the fewest workers that refuse at most 1% of the requests.
int FindStaticWorkerCount(double requests_per_second, uint64_t seed);

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SIMULATION_FLEET_SIMULATOR_H_
