#include "bench/simulation/simulated_cluster.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "bench/simulation/cpu_time.h"
#include "model/tensor_specs.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::simulation {
namespace {

constexpr uint16_t kControllerPort = 7400;
constexpr uint16_t kOrchestratorPort = 7500;
constexpr uint16_t kExpertHostPort = 7600;
constexpr uint16_t kFirstGatewayPort = 8000;

// As in CoreArbiter and `moeserve up`, event loops reserve cores if a machine
// has this many for the event loop of each role.
constexpr int kCoresPerEventLoopCore = 4;
constexpr int kRoleCount = 2;

const Tokenizer& GetGeneratedTokenizer() {
  static const Tokenizer tokenizer =
      Tokenizer::Parse(GenerateTokenizerModel()).value();
  return tokenizer;
}

NetworkOptions ScaleExpertMessages(NetworkOptions options,
                                   const ModelConfig& config) {
  options.expert_message_scale = GetExpertMessageScale(config);
  return options;
}

}  // namespace

SimulatedCluster::SimulatedCluster(EventQueue& events, ClusterOptions options,
                                   const ModelConfig& config,
                                   TimePoint start_time)
    : events_(events),
      options_(std::move(options)),
      decoder_(config),
      network_(events, ScaleExpertMessages(options_.network, config)) {
  const int worker_count = options_.GetWorkerCount();
  for (int index = 0; index < worker_count; ++index) AddMachine();
  StartController(AddSupportMachine());
  const int orchestrator_count = options_.orchestrator_count > 0
                                     ? options_.orchestrator_count
                                     : worker_count / 2;
  const int running_count = options_.initial_worker_count > 0
                                ? options_.initial_worker_count
                                : worker_count;
  for (int index = 0; index < running_count; ++index) {
    if (options_.layout != Layout::kSeparateRoles) {
      StartOrchestrator(machines_[index], PlaceThreads(0, 2));
      StartExpertHost(machines_[index], PlaceThreads(1, 2));
    } else if (index < orchestrator_count) {
      StartOrchestrator(machines_[index], PlaceThreads(0, 1));
    } else {
      StartExpertHost(machines_[index], PlaceThreads(0, 1));
    }
  }
  for (int index = 0; index < options_.gateway_count; ++index) {
    gateways_.emplace_back(
        AddProcess(AddSupportMachine(), kFirstGatewayPort + index), config,
        start_time);
  }
  // No core ran the constructors, or the destructors of an earlier cluster.
  TakeChargedCpuSeconds();
  for (Process& process : processes_) process.Post([] {});
}

Machine& SimulatedCluster::AddMachine() {
  const double speed =
      options_.speed * std::exp(options_.speed_sigma *
                                std::normal_distribution()(events_.random()));
  return machines_.emplace_back(events_,
                                fmt::format("machine{}", machines_.size()),
                                options_.core_count, speed);
}

Machine& SimulatedCluster::AddSupportMachine() {
  return options_.layout == Layout::kOneMachine ? machines_.front()
                                                : AddMachine();
}

Process& SimulatedCluster::AddProcess(Machine& machine, uint16_t port,
                                      const ThreadPlacement& threads) {
  return processes_.emplace_back(
      events_, machine, threads,
      NodeOptions{.listen = {machine.name(), port},
                  .machine = machine.name(),
                  .controllers = controller_endpoints_,
                  .network = &network_});
}

ThreadPlacement SimulatedCluster::PlaceThreads(int process_index,
                                               int process_count) const {
  int spare_core_count = options_.spare_core_count;
  const int reservable_count =
      (options_.core_count - spare_core_count) / kCoresPerEventLoopCore;
  const bool has_event_loop_cores = reservable_count >= kRoleCount;
  if (options_.layout == Layout::kOneMachine &&
      reservable_count >= kRoleCount + options_.gateway_count) {
    spare_core_count += options_.gateway_count;
  }
  ThreadPlacement threads;
  if (has_event_loop_cores)
    threads.event_loop_core = spare_core_count + process_index;
  for (int core = spare_core_count + (has_event_loop_cores ? process_count : 0);
       core < options_.core_count; ++core) {
    threads.compute_cores.push_back(core);
  }
  return threads;
}

WorkerOperation SimulatedCluster::StartWorkerOperation(
    WorkerAction action, const std::string& name) {
  const int index =
      std::ranges::find(machines_, name, &Machine::name) - machines_.begin();
  if (action == WorkerAction::kStop) {
    events_.Schedule(Clock::now(), [this, index] { PauseWorker(index); });
  } else {
    events_.Schedule(Clock::now() + options_.workers.start_time, [this, index] {
      StartOrchestrator(machines_[index], PlaceThreads(0, 2));
      StartExpertHost(machines_[index], PlaceThreads(1, 2));
      TakeChargedCpuSeconds();
      orchestrators_.back().process->Post([] {});
      expert_hosts_.back().process->Post([] {});
    });
  }
  return [] { return absl::OkStatus(); };
}

void SimulatedCluster::StartController(Machine& machine) {
  // The only controller leads from the start.
  class PermanentLease final : public LeaderLease {
    bool IsHeld(TimePoint /*now*/) const override { return true; }
    void RestartCandidacy() override {}
    void Resign(std::function<void()> on_done) override { on_done(); }
  };
  const ModelConfig& config = decoder_.config();
  ControllerOptions options{.model_name = config.name,
                            .placement = options_.placement,
                            .workers = options_.workers};
  options.workers.provider =
      std::bind_front(&SimulatedCluster::StartWorkerOperation, this);
  if (options_.initial_worker_count > 0) {
    for (int index = 0; index < options_.GetWorkerCount(); ++index) {
      options.workers.machines.push_back(machines_[index].name());
    }
  }
  options.placement.layout.layer_count = config.layer_count;
  options.placement.layout.expert_count = config.expert_count;
  options.placement.layout.expert_bytes = GetExpertTensorByteSize(config);
  options.create_lease = [](boost::asio::io_context& event_loop,
                            const LeaderLeaseOptions& lease_options,
                            std::function<void(const Leadership&)> on_change)
      -> absl::StatusOr<std::unique_ptr<LeaderLease>> {
    boost::asio::post(event_loop,
                      std::bind_front(std::move(on_change),
                                      Leadership{1, lease_options.address,
                                                 /*is_leader=*/true}));
    return std::make_unique<PermanentLease>();
  };
  controller_ = ControllerServer::Start(
                    AddProcess(machine, kControllerPort).runtime(), options)
                    .value();
  controller_endpoints_ = {{machine.name(), kControllerPort}};
}

void SimulatedCluster::StartOrchestrator(Machine& machine,
                                         const ThreadPlacement& threads) {
  Process& process = AddProcess(machine, kOrchestratorPort, threads);
  OrchestratorOptions options = options_.orchestrator;
  if (options_.last_kv_memory_bytes > 0 &&
      &machine == &machines_[options_.GetWorkerCount() - 1]) {
    options.kv_memory_bytes = options_.last_kv_memory_bytes;
  }
  options.scheduler.threads.count = process.executor().worker_count();
  auto orchestrator = std::make_unique<Orchestrator>(
      process.runtime(), options, decoder_, GetGeneratedTokenizer(),
      KvPagePool::Create(decoder_.GetKvPageShape(), options.kv_memory_bytes)
          .value(),
      process.executor());
  orchestrator->Start().IgnoreError();  // A simulated Listen() cannot fail.
  orchestrators_.push_back({&process, std::move(orchestrator)});
}

void SimulatedCluster::StartExpertHost(Machine& machine,
                                       const ThreadPlacement& threads) {
  Process& process = AddProcess(machine, kExpertHostPort, threads);
  ExpertHostOptions options = options_.expert_host;
  SimulatedDisk& disk = disks_.emplace_back(process, decoder_.config(),
                                            options_.disk_bytes_per_second,
                                            options.load_thread_count);
  options.threads.count = process.executor().worker_count();
  options.kernels = GetSimulatedExpertKernels();
  options.load_executor = &disk;
  expert_hosts_.push_back(
      {&process,
       ExpertHost::Start(process.runtime(), disk, options, process.executor())
           .value()});
}

void SimulatedCluster::ScheduleRequest(std::vector<SimulatedPrompt> prompts,
                                       double tenant_weight) {
  for (const SimulatedPrompt& prompt : prompts)
    prompt.record->id = fmt::format("request-{}", prompt_count_++);
  gateways_[request_count_++ % gateways_.size()].ScheduleRequest(
      std::move(prompts), tenant_weight);
}

void SimulatedCluster::ScheduleCutOff(TimePoint time) {
  for (SimulatedGateway& gateway : gateways_) gateway.ScheduleCutOff(time);
}

bool SimulatedCluster::HasUnfinishedRequest() const {
  return std::ranges::any_of(gateways_, [](const SimulatedGateway& gateway) {
    return gateway.unfinished_request_count() > 0;
  });
}

void SimulatedCluster::PauseWorker(int index) {
  for (Process& process : processes_) {
    if (&process.machine() == &machines_[index]) process.Pause();
  }
}

void SimulatedCluster::ResumeWorker(int index) {
  for (Process& process : processes_) {
    if (&process.machine() == &machines_[index]) process.Resume();
  }
}

ClusterCounters SimulatedCluster::ReadCounters() {
  ClusterCounters counters;
  const int controller_index = options_.GetWorkerCount();
  for (int index = 0; index < std::ssize(machines_); ++index) {
    const double seconds = ToSeconds(machines_[index].busy_time());
    counters.cpu_seconds += seconds;
    if (index == controller_index) counters.controller_cpu_seconds = seconds;
    if (index > controller_index) counters.gateway_cpu_seconds += seconds;
  }
  const ModelConfig& config = decoder_.config();
  const double model_bytes = GetExpertTensorByteSize(config) *
                             config.expert_count * config.layer_count;
  for (const auto& [process, orchestrator] : orchestrators_) {
    wire::OrchestratorReport report;
    orchestrator->FillReport(report);
    counters.attention_seconds += ToSeconds(process->executor().GetBusyTime());
    counters.prefilled_token_count += report.prefilled_tokens_total();
    counters.call_message_count += report.call_messages_total();
    counters.hedge_count += report.hedges_total();
    counters.same_machine_call_count += report.same_machine_calls_total();
  }
  for (const auto& [process, host] : expert_hosts_) {
    const wire::ExpertHostReport report = host->MakeReport();
    counters.expert_seconds += ToSeconds(process->executor().GetBusyTime());
    counters.expert_call_count += report.expert_calls_total();
    counters.expert_invocation_count += report.expert_invocations_total();
    counters.block_load_count += report.block_loads_total();
    counters.resident_copy_seconds +=
        report.resident_byte_seconds_total() / model_bytes;
  }
  return counters;
}

std::vector<std::string> SimulatedCluster::ListHeldResources() {
  std::vector<std::string> descriptions;
  const auto add_if_held = [&](const Process& process, const char* name,
                               uint64_t amount) {
    if (amount == 0 || !process.is_running()) return;
    descriptions.push_back(fmt::format(
        "{} has {}={}", process.runtime().options().listen.ToString(), name,
        amount));
  };
  for (const auto& [process, orchestrator] : orchestrators_) {
    wire::OrchestratorReport report;
    orchestrator->FillReport(report);
    add_if_held(*process, "session_count", report.session_count());
    add_if_held(*process, "kv_bytes", report.kv_bytes());
  }
  for (const auto& [process, host] : expert_hosts_)
    add_if_held(*process, "queued_bytes", host->MakeReport().queued_bytes());
  for (Process& process : processes_)
    add_if_held(process, "job_count", process.executor().GetJobCount());
  return descriptions;
}

}  // namespace moeserve::simulation
