#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_CLUSTER_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_CLUSTER_H_

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "bench/simulation/simulated_disk.h"
#include "bench/simulation/simulated_gateway.h"
#include "bench/simulation/simulated_model.h"
#include "bench/simulation/simulated_network.h"
#include "controller/controller_server.h"
#include "expert_host/expert_host.h"
#include "orchestrator/orchestrator.h"

namespace moeserve::simulation {

enum class Layout {
  kOneMachine,     // Every role on one machine, as `moeserve up` runs them.
  kSeparateRoles,  // A worker runs an orchestrator or an expert host.
  kBothRoles,      // A worker runs both, on the same cores.
};

struct ClusterOptions {
  // Returns the number of machines with orchestrators or expert hosts.
  int GetWorkerCount() const {
    return layout == Layout::kOneMachine ? 1
                                         : machine_count - gateway_count - 1;
  }

  Layout layout = Layout::kOneMachine;
  // With one machine for each gateway, and one for the controller.
  int machine_count = 16;
  int core_count = 4;  // Of each machine.
  // Cores of each worker that its nodes leave out of --cores.
  int spare_core_count = 0;
  int gateway_count = 1;
  // For kSeparateRoles; 0 is half of the workers, rounded down. They are the
  // first workers.
  int orchestrator_count = 0;
  double speed = 1;        // The median over machines.
  double speed_sigma = 0;  // Of its log-normal distribution.
  double disk_bytes_per_second = 2.4e9;
  NetworkOptions network;

  std::string model_preset = "standard";
  // The simulated model has no keys and values to mirror.
  OrchestratorOptions orchestrator{.kv_memory_bytes = size_t{8} << 30,
                                   .pair_mode = PairMode::kNever};
  size_t last_kv_memory_bytes = 0;  // If positive, for the last worker.
  ExpertHostOptions expert_host;
  PlacementOptions placement{.layout = {.block_size = 1}};
  // If positive, only this many workers of kBothRoles run at first, and the
  // controller starts and stops them. A start takes `workers.start_time`.
  int initial_worker_count = 0;
  WorkerOptions workers;  // The cluster sets the machines and the provider.
};

// Sums over the cluster since its start.
struct ClusterCounters {
  double cpu_seconds = 0;  // Without polling.
  double attention_seconds = 0;
  double expert_seconds = 0;
  double prefilled_token_count = 0;
  double call_message_count = 0;
  double hedge_count = 0;
  double expert_call_count = 0;
  double expert_invocation_count = 0;
  double block_load_count = 0;
  double same_machine_call_count = 0;
  double resident_copy_seconds = 0;
  // Of their own machines, with network processing.
  double controller_cpu_seconds = 0;
  double gateway_cpu_seconds = 0;
};
BOOST_DESCRIBE_STRUCT(ClusterCounters, (),
                      (cpu_seconds, attention_seconds, expert_seconds,
                       prefilled_token_count, call_message_count, hedge_count,
                       expert_call_count, expert_invocation_count,
                       block_load_count, same_machine_call_count,
                       resident_copy_seconds, controller_cpu_seconds,
                       gateway_cpu_seconds))

// The production controller, orchestrators, expert hosts and gateway routing,
// on simulated machines. No event may run after its destruction.
class SimulatedCluster {
 public:
  // `options` must be valid. Requests arrive from `start_time` on.
  SimulatedCluster(EventQueue& events, ClusterOptions options,
                   const ModelConfig& config, TimePoint start_time);

  // Sends the request to the next gateway in turn.
  void ScheduleRequest(std::vector<SimulatedPrompt> prompts,
                       double tenant_weight);
  // All clients disconnect at `time`.
  void ScheduleCutOff(TimePoint time);
  bool HasUnfinishedRequest() const;

  Machine& GetWorker(int index) { return machines_[index]; }
  void PauseWorker(int index);
  void ResumeWorker(int index);

  int GetCoreCount() const { return machines_.size() * options_.core_count; }
  ClusterCounters ReadCounters();
  const wire::CapacityStatus& GetCapacity() const {
    return controller_->control_plane().capacity();
  }
  // Describes the sessions, KV memory, queued calls and jobs that the running
  // processes hold.
  std::vector<std::string> ListHeldResources();

 private:
  template <typename Role>
  struct Node {
    Process* process;
    std::unique_ptr<Role> role;
  };

  Machine& AddMachine();
  // Returns the machine for a gateway or the controller.
  Machine& AddSupportMachine();
  Process& AddProcess(Machine& machine, uint16_t port,
                      const ThreadPlacement& threads = {});
  // `process_index` is among the `process_count` of one worker.
  ThreadPlacement PlaceThreads(int process_index, int process_count) const;
  // A stop is a loss of power, and a start creates new processes.
  WorkerOperation StartWorkerOperation(WorkerAction action,
                                       const std::string& name);
  void StartController(Machine& machine);
  void StartOrchestrator(Machine& machine, const ThreadPlacement& threads);
  void StartExpertHost(Machine& machine, const ThreadPlacement& threads);

  EventQueue& events_;
  const ClusterOptions options_;
  const SimulatedDecoder decoder_;
  SimulatedNetwork network_;
  std::deque<Machine> machines_;  // The workers come first.
  std::deque<Process> processes_;
  std::deque<SimulatedDisk> disks_;
  std::vector<Endpoint> controller_endpoints_;
  std::unique_ptr<ControllerServer> controller_;
  std::vector<Node<ExpertHost>> expert_hosts_;
  std::vector<Node<Orchestrator>> orchestrators_;
  std::deque<SimulatedGateway> gateways_;
  size_t request_count_ = 0;
  size_t prompt_count_ = 0;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_CLUSTER_H_
