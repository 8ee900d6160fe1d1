#ifndef MOESERVE_BENCH_SIMULATION_CLUSTER_SIMULATOR_H_
#define MOESERVE_BENCH_SIMULATION_CLUSTER_SIMULATOR_H_

#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "bench/simulation/simulated_host.h"
#include "controller/control_plane.h"

namespace moeserve {

struct SimulationOptions {
  // The defaults describe the `standard` model.
  PlacementOptions placement{.layout = {.layer_count = 24,
                                        .expert_count = 64,
                                        .block_size = 4,
                                        .expert_bytes = 400'000}};
  SimulatedHostOptions host;
  int host_count = 4;
  int orchestrator_count = 2;
  int gateway_count = 1;
  int controller_count = 1;
  int tenant_count = 0;                   // In each gateway's heartbeat.
  std::vector<double> host_speeds = {1};  // Assigned to the hosts in turn.
  // Orchestrator i runs on the machine of host i. Needs equal counts.
  bool has_shared_machines = false;
  uint64_t seed = 1;
};

struct Traffic {
  double stream_count = 0;
  int topic_count = 32;  // Streams use topics [0, topic_count).
  double stalled_token_fraction = 0;
};

struct SimulatedNode {
  wire::Heartbeat heartbeat;
  std::shared_ptr<const wire::ClusterTable> table;
  std::optional<SimulatedHost> host;
  bool is_alive = true;
  bool is_cut_off = false;  // From the controllers only.
};

// Cumulative over the run.
struct SimulationStats {
  uint64_t call_count = 0;
  uint64_t cold_call_count = 0;  // Calls that found their block not resident.
  // Steps, by orchestrator and layer, in which calls stayed on their machine.
  uint64_t same_machine_route_count = 0;
  uint64_t heartbeat_bytes = 0;  // To one controller.
  uint64_t controller_sent_bytes = 0;
  int placement_change_count = 0;  // As the first orchestrator sees them.
  Duration controller_time{};      // Real time in the first controller.
  Duration max_update_time{};
};

// Runs real ControlPlanes against modeled nodes and traffic in simulated time.
// Controller 0 leads at the start.
class ClusterSimulator {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(250);

  explicit ClusterSimulator(const SimulationOptions& options);

  void Run(Duration duration, const Traffic& traffic);

  // Returns the address of the new node.
  std::string AddNode(wire::Role role);
  void KillNode(const std::string& address);
  void CutOffNode(const std::string& address);
  // The node exits when the leader completes the drain.
  void DrainNode(const std::string& address);
  // Replaces a controller with a standby that has no state.
  void RestartController(int index);
  void GrantLease(int index, uint64_t epoch);

  // Returns the placement by which the first orchestrator routes.
  Placement GetRoutedPlacement() const;
  // Returns the busiest host's calls and weight reads in the last Run() divided
  // by the mean of the live hosts; with `only_used_hosts`, of those that serve
  // in the table.
  double GetImbalance(bool only_used_hosts = false) const;
  int CountServingHosts() const;
  // Return memory in copies of the model's experts.
  double GetResidentCopies() const;
  double GetResidentCopySeconds() const;
  int CountRepeatedLoads() const;

  const ControlPlane& controller(int index) const {
    return *controllers_[index];
  }
  const std::map<std::string, SimulatedNode>& nodes() const { return nodes_; }
  const SimulationStats& stats() const { return stats_; }
  TimePoint now() const { return now_; }

 private:
  void CallLayer(int layer, const LayerReplicas& listed_replicas,
                 const ExpertValues& probabilities, const Traffic& traffic);
  // Returns the replicas that an orchestrator on `machine` calls.
  LayerReplicas SelectReplicas(LayerReplicas replicas,
                               const std::string& machine) const;
  void UpdateReports(const Traffic& traffic);
  void ExchangeMessages(ControlPlane& controller);
  void DeliverMessage(ControlPlane& controller,
                      const OutgoingMessage& outgoing);
  std::vector<ExpertValues> MakeExpertProbabilities(int topic_count) const;

  const SimulationOptions options_;
  const BlockLayout& layout_;
  std::mt19937_64 random_;
  TimePoint now_ = TimePoint(std::chrono::hours(1));
  std::vector<std::unique_ptr<ControlPlane>> controllers_;
  std::map<std::string, SimulatedNode> nodes_;
  const SimulatedNode* first_orchestrator_ = nullptr;
  std::map<std::string, double> run_loads_;  // By host.
  SimulationStats stats_;
};

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SIMULATION_CLUSTER_SIMULATOR_H_
