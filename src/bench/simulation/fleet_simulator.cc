#include "bench/simulation/fleet_simulator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bench/office_load.h"

namespace moeserve {
namespace {

// A request of the `peak` workload between VMs.
constexpr double kMeanPromptTokenCount = 1000;
constexpr double kMeanPrefilledTokenCount = 600;
constexpr double kMeanOutputTokenCount = 200;
constexpr double kMeanStreamSeconds = 20;
constexpr double kArrivalDispersionIndex = 3;
constexpr double kMaxWaitSeconds = 0.6;
// Saturation rates are uniform in this range, but for every tenth worker.
constexpr double kMinWorkerRate = 4;
constexpr double kMaxWorkerRate = 7;
constexpr double kSlowWorkerRate = 0.5;

wire::Heartbeat MakeFleetHeartbeat(const std::string& machine,
                                   wire::Role role) {
  wire::Heartbeat heartbeat;
  wire::Member& member = *heartbeat.mutable_member();
  member.set_address(fmt::format("{}:{}", machine, static_cast<int>(role)));
  member.set_role(role);
  member.set_machine(machine);
  member.set_thread_count(SimulatedHostOptions().thread_count);
  return heartbeat;
}

std::string GetMachineName(const std::string& address) {
  return address.substr(0, address.find(':'));
}

}  // namespace

FleetSimulator::FleetSimulator(int worker_count, int running_count,
                               bool should_autoscale, uint64_t seed,
                               Duration start_time)
    : placement_options_{.layout = {.layer_count = 24,
                                    .expert_count = 4,
                                    .block_size = 4,
                                    .expert_bytes = 6'400'000}},
      worker_options_{
          .provider = std::bind_front(&FleetSimulator::StartOperation, this),
          .start_time = start_time},
      random_(seed),
      gateway_heartbeat_(MakeFleetHeartbeat("gateway", wire::ROLE_GATEWAY)) {
  gateway_heartbeat_.mutable_gateway()->set_is_ledger_available(true);
  std::mt19937_64 speed_random(~seed);
  for (int index = 0; index < worker_count; ++index) {
    const std::string machine = fmt::format("worker-{:03}", index);
    Worker& worker = workers_[machine];
    worker.requests_per_second =
        index % 10 == 9 ? kSlowWorkerRate
                        : std::uniform_real_distribution(
                              kMinWorkerRate, kMaxWorkerRate)(speed_random);
    if (index < running_count) worker.ready_time = now_;
    if (should_autoscale) worker_options_.machines.push_back(machine);
  }
  RestartController();
}

void FleetSimulator::RestartController() {
  controller_ =
      std::make_unique<ControlPlane>(placement_options_, worker_options_);
  controller_->StartLeading(++epoch_, now_);
}

WorkerOperation FleetSimulator::StartOperation(WorkerAction action,
                                               const std::string& machine) {
  Worker& worker = workers_.at(machine);
  const bool is_start = action == WorkerAction::kStart;
  totals_.operation_count += is_start != worker.ready_time.has_value();
  if (is_start) {
    worker.ready_time =
        worker.ready_time.value_or(now_ + worker_options_.start_time);
  } else {
    worker.ready_time.reset();
  }
  return [] { return absl::OkStatus(); };
}

void FleetSimulator::BootWorker(const std::string& machine, Worker& worker) {
  worker = {worker.requests_per_second, worker.ready_time,
            SimulatedHost(placement_options_.layout, {}),
            MakeFleetHeartbeat(machine, wire::ROLE_ORCHESTRATOR),
            MakeFleetHeartbeat(machine, wire::ROLE_EXPERT_HOST)};
  // Prompts and streams each take half of the time.
  const double seconds = 0.5 / worker.requests_per_second;
  wire::CapacityReport& capacity =
      *worker.orchestrator_heartbeat.mutable_orchestrator()->mutable_capacity();
  capacity.set_seconds_per_output_token(seconds / kMeanOutputTokenCount);
  capacity.set_seconds_per_prompt_token(seconds / kMeanPrefilledTokenCount);
  capacity.set_max_output_tokens_per_second(kMeanOutputTokenCount / seconds);
}

int FleetSimulator::CountRunningWorkers() const {
  return std::ranges::count_if(workers_, [](const auto& entry) {
    return entry.second.ready_time.has_value();
  });
}

void FleetSimulator::Run(int seconds, double requests_per_second) {
  for (int second = 0; second < seconds; ++second) {
    now_ += std::chrono::seconds(1);
    for (auto& [machine, worker] : workers_) {
      if (worker.ready_time && !worker.host && now_ >= *worker.ready_time) {
        BootWorker(machine, worker);
      } else if (!worker.ready_time && worker.host) {
        totals_.broken_stream_count +=
            worker.orchestrator_heartbeat.orchestrator().session_count();
        for (const wire::Heartbeat* heartbeat :
             {&worker.orchestrator_heartbeat, &worker.host_heartbeat}) {
          controller_->HandleDisconnect(heartbeat->member().address(), now_);
        }
        worker.host.reset();
      }
    }
    ServeRequests(requests_per_second);
    ExchangeMessages();
    totals_.worker_seconds += CountRunningWorkers();
  }
}

void FleetSimulator::ServeRequests(double requests_per_second) {
  const double arrival_count =
      std::gamma_distribution(requests_per_second / kArrivalDispersionIndex,
                              kArrivalDispersionIndex)(random_);
  totals_.request_count += arrival_count;
  wire::GatewayReport& gateway = *gateway_heartbeat_.mutable_gateway();
  gateway.set_offered_prompts_total(totals_.request_count);
  gateway.set_offered_prompt_tokens_total(totals_.request_count *
                                          kMeanPromptTokenCount);
  const auto get_rate = [](const Worker& worker) {
    return worker.host && !worker.orchestrator_heartbeat.is_cordoned()
               ? worker.requests_per_second
               : 0;
  };
  double total_rate = 0;
  for (const auto& [machine, worker] : workers_) total_rate += get_rate(worker);
  const double admitted_count =
      std::min(waiting_count_ + arrival_count, total_rate);
  const double excess_count = waiting_count_ + arrival_count - admitted_count;
  waiting_count_ = std::min(excess_count, kMaxWaitSeconds * total_rate);
  totals_.refused_count += excess_count - waiting_count_;

  double token_count = 0;
  for (auto& [machine, worker] : workers_) {
    if (!worker.host) continue;
    const double new_count = admitted_count * get_rate(worker) / total_rate;
    const double ended_count = worker.stream_count / kMeanStreamSeconds;
    worker.stream_count += new_count - ended_count;
    worker.admitted_count += new_count;
    worker.token_count += ended_count * kMeanOutputTokenCount;
    token_count += ended_count * kMeanOutputTokenCount +
                   new_count * kMeanPrefilledTokenCount;
    wire::OrchestratorReport& report =
        *worker.orchestrator_heartbeat.mutable_orchestrator();
    report.set_session_count(std::lround(worker.stream_count));
    report.set_admitted_sessions_total(worker.admitted_count);
    report.set_generated_tokens_total(worker.token_count);
    report.set_prefilled_tokens_total(worker.admitted_count *
                                      kMeanPrefilledTokenCount);
    report.set_cached_tokens_total(
        worker.admitted_count *
        (kMeanPromptTokenCount - kMeanPrefilledTokenCount));
    report.mutable_capacity()->set_full_fraction(excess_count > 0 ? 1 : 0);
  }
  CallExperts(token_count);
}

void FleetSimulator::CallExperts(double token_count) {
  const Placement& placement = controller_->placement();
  for (int layer = 0; layer < std::ssize(placement); ++layer) {
    const double total_weight = SumWeights(placement[layer])[0];
    for (const Replica& replica : placement[layer]) {
      std::optional<SimulatedHost>& host =
          workers_.at(GetMachineName(replica.host)).host;
      if (!host || replica.is_spare()) continue;
      const double row_count = 1 + token_count * replica.weight / total_weight;
      ForEachExpert(replica.experts, [&](int expert) {
        host->CallExpert(layer, expert, row_count,
                         row_count / kWeightStreamingRowCount, now_);
      });
    }
  }
  double copy_count = 0;
  for (auto& [machine, worker] : workers_) {
    if (!worker.host) continue;
    worker.host->FinishStep(std::chrono::seconds(1), now_);
    wire::ExpertHostReport& report =
        *worker.host_heartbeat.mutable_expert_host();
    report = worker.host->report();
    report.set_network_seconds_total(report.busy_seconds_total());
    copy_count += 1.0 * report.resident_bytes() /
                  placement_options_.layout.GetModelBytes();
  }
  totals_.copy_seconds += copy_count;
  totals_.peak_copy_count = std::max(totals_.peak_copy_count, copy_count);
}

void FleetSimulator::ExchangeMessages() {
  std::map<std::string, wire::Heartbeat*> heartbeats;  // By address.
  const auto send_heartbeat = [&](wire::Heartbeat& heartbeat) {
    heartbeat.set_uptime_seconds(heartbeat.uptime_seconds() + 1);
    heartbeats[heartbeat.member().address()] = &heartbeat;
    controller_->HandleHeartbeat(heartbeat, now_).value();
  };
  send_heartbeat(gateway_heartbeat_);
  for (auto& [machine, worker] : workers_) {
    if (!worker.host) continue;
    send_heartbeat(worker.orchestrator_heartbeat);
    send_heartbeat(worker.host_heartbeat);
  }
  for (const auto& [addresses, message] : controller_->Update(now_)) {
    for (const std::string& address : addresses) {
      if (message.has_directive()) {
        workers_.at(GetMachineName(address))
            .host.value()
            .ApplyDirective(message.directive(), now_);
      } else if (message.has_should_cordon()) {
        wire::Heartbeat& heartbeat = *heartbeats.at(address);
        heartbeat.set_is_cordoned(message.should_cordon());
        heartbeat.mutable_member()->set_state(message.should_cordon()
                                                  ? wire::MEMBER_STATE_DRAINING
                                                  : wire::MEMBER_STATE_ACTIVE);
      }
    }
  }
}

FleetDay RunFleetDay(FleetSimulator& simulator, double peak_rate,
                     int seconds_per_hour) {
  const auto run_hours = [&](int start_hour, int end_hour) {
    for (int second = start_hour * seconds_per_hour;
         second < end_hour * seconds_per_hour; ++second) {
      simulator.Run(
          1, peak_rate * bench::GetOfficeLoad(1.0 * second / seconds_per_hour));
    }
    return simulator.totals();
  };
  const FleetTotals before = run_hours(0, bench::kRampStartHour);
  const FleetTotals after =
      run_hours(bench::kRampStartHour, bench::kRampEndHour);
  return {run_hours(bench::kRampEndHour, bench::kHoursPerDay),
          1 - (after.refused_count - before.refused_count) /
                  (after.request_count - before.request_count)};
}

double RunSevenfoldRamp(FleetSimulator& simulator, double initial_rate) {
  constexpr int kRampSeconds = 120;
  simulator.Run(600, initial_rate);
  const FleetTotals before = simulator.totals();
  for (int second = 1; second <= kRampSeconds; ++second)
    simulator.Run(1, initial_rate + 6 * initial_rate * second / kRampSeconds);
  const FleetTotals& after = simulator.totals();
  return (after.refused_count - before.refused_count) /
         (after.request_count - before.request_count);
}

int FindStaticWorkerCount(double requests_per_second, uint64_t seed) {
  int failing_count = requests_per_second / kMaxWorkerRate;
  int passing_count = 2 * failing_count + 4;
  while (passing_count > failing_count + 1) {
    const int count = (failing_count + passing_count) / 2;
    FleetSimulator simulator(count, count, /*should_autoscale=*/false, seed);
    simulator.Run(300, requests_per_second);
    const FleetTotals& totals = simulator.totals();
    (totals.refused_count <= 0.01 * totals.request_count ? passing_count
                                                         : failing_count) =
        count;
  }
  return passing_count;
}

}  // namespace moeserve
