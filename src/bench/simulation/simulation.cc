#include "bench/simulation/simulation.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/status_macros.h"
#include "bench/simulation/scenario_validation.h"
#include "model/generator/presets.h"
#include "protocol/session/limits.h"

namespace moeserve::simulation {
namespace {

// For the nodes to connect and get their first table.
constexpr Duration kStartupTime = std::chrono::seconds(5);
// After the last arrival. A stream of a whole context ends well within it.
constexpr Duration kCompletionTimeout = std::chrono::minutes(30);
// For dead connections to close, and their detached sessions to expire.
constexpr Duration kReleaseTime = 2 * kDetachedSessionLifetime;

void ScheduleStall(EventQueue& events, SimulatedCluster& cluster,
                   const Stall& stall, TimePoint time) {
  events.Schedule(time, [&] { cluster.PauseWorker(stall.worker_index); });
  events.Schedule(time + FromSeconds(stall.duration_s), [&, time] {
    cluster.ResumeWorker(stall.worker_index);
    if (!cluster.HasUnfinishedRequest()) return;
    ScheduleStall(events, cluster, stall, time + FromSeconds(stall.period_s));
  });
}

void ScheduleSlowdown(EventQueue& events, Machine::Condition& condition,
                      const Slowdown& slowdown, TimePoint time) {
  events.Schedule(time, [&] {
    condition.speed *= slowdown.speed_factor;
    condition.added_round_trip_time += FromSeconds(slowdown.added_round_trip_s);
  });
  events.Schedule(time + FromSeconds(slowdown.duration_s), [&] {
    condition.speed /= slowdown.speed_factor;
    condition.added_round_trip_time -= FromSeconds(slowdown.added_round_trip_s);
  });
}

void ScheduleFaults(const Scenario& scenario, EventQueue& events,
                    SimulatedCluster& cluster, TimePoint start_time) {
  for (const StealTime& steal : scenario.steal_times) {
    for (int index = 0; index < scenario.cluster.GetWorkerCount(); ++index) {
      if (steal.worker_index != index &&
          steal.worker_index != StealTime::kAllWorkers)
        continue;
      const TimePoint time = start_time + FromSeconds(steal.start_s);
      cluster.GetWorker(index).ScheduleSteals(
          std::max(time, Clock::now()),
          {.fraction = steal.fraction,
           .mean_burst = FromSeconds(steal.burst_s),
           .has_random_bursts = steal.has_random_bursts,
           .end_time = time + FromSeconds(steal.duration_s)});
    }
  }
  for (const Stall& stall : scenario.stalls)
    ScheduleStall(events, cluster, stall,
                  start_time + FromSeconds(stall.start_s));
  for (const WorkerLoss& loss : scenario.worker_losses) {
    events.Schedule(start_time + FromSeconds(loss.time_s),
                    [&] { cluster.PauseWorker(loss.worker_index); });
    if (loss.duration_s == 0) continue;
    events.Schedule(start_time + FromSeconds(loss.time_s + loss.duration_s),
                    [&] { cluster.ResumeWorker(loss.worker_index); });
  }
  for (const Slowdown& slowdown : scenario.slowdowns) {
    ScheduleSlowdown(events,
                     cluster.GetWorker(slowdown.worker_index).condition(),
                     slowdown, start_time + FromSeconds(slowdown.start_s));
  }
  for (const Partition& partition : scenario.partitions) {
    events.Schedule(start_time + FromSeconds(partition.start_s), [&] {
      cluster.GetWorker(partition.worker_index).condition().partition_end_time =
          Clock::now() + FromSeconds(partition.duration_s);
    });
  }
  for (const DiskSlowdown& slowdown : scenario.disk_slowdowns) {
    events.Schedule(start_time + FromSeconds(slowdown.start_s), [&] {
      auto& condition = cluster.GetWorker(slowdown.worker_index).condition();
      condition.disk_time_factor = slowdown.time_factor;
      condition.disk_slowdown_end_time =
          Clock::now() + FromSeconds(slowdown.duration_s);
    });
  }
}

void ScheduleRequests(const TrafficOptions& traffic, SimulatedCluster& cluster,
                      SimulationResult& result) {
  result.admissions.resize(result.records.size());
  std::map<int, std::vector<SimulatedPrompt>>
      incomplete_requests;  // By tenant.
  for (size_t index = 0; index < result.records.size(); ++index) {
    const int tenant = result.records[index].request.tenant;
    std::vector<SimulatedPrompt>& prompts = incomplete_requests[tenant];
    prompts.push_back({&result.records[index], &result.admissions[index]});
    if (std::ssize(prompts) < traffic.GetPromptCount(tenant)) continue;
    cluster.ScheduleRequest(std::exchange(prompts, {}),
                            traffic.GetTenantWeight(tenant));
  }
}

ClusterCounters SubtractCounters(ClusterCounters end,
                                 const ClusterCounters& start) {
  using Members =
      boost::describe::describe_members<ClusterCounters,
                                        boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { end.*member.pointer -= start.*member.pointer; });
  return end;
}

void AddRequestViolations(SimulationResult& result) {
  for (bench::RequestRecord& record : result.records) {
    if (record.outcome == bench::Outcome::kPending)
      record.AddViolation("the request never ended");
    if (record.violation.empty()) continue;
    result.run.violations.push_back(
        fmt::format("{}: {}", record.id, record.violation));
  }
}

}  // namespace

double SimulationResult::GetGoodputPerCore() const {
  const bench::Window window = run.settings.window;
  int64_t token_count = 0;
  for (const bench::RequestRecord& record : records) {
    if (ClassifyRequest(record, run.settings.gap_limit_ms / 1e3) !=
        bench::Verdict::kGood)
      continue;
    token_count += std::ranges::count_if(
        record.token_times_s,
        [&](double time_s) { return window.Contains(time_s); });
  }
  return token_count / window.GetSeconds() / run.server_cores;
}

absl::StatusOr<SimulationResult> Simulate(const Scenario& scenario) {
  ASSIGN_OR_RETURN(const ModelConfig config,
                   GetPresetConfig(scenario.cluster.model_preset));
  RETURN_IF_ERROR(ValidateScenario(scenario, config));
  SimulationResult result;
  TrafficOptions traffic = scenario.traffic;
  traffic.workload.seconds_per_token =
      ToSeconds(scenario.cluster.orchestrator.scheduler.gap_limit);
  for (bench::TraceRequest& request :
       GenerateTraffic(traffic, scenario.GetEndSeconds(), scenario.seed)) {
    result.records.push_back({.request = std::move(request)});
  }

  EventQueue events(scenario.seed);
  const TimePoint start_time = Clock::now() + kStartupTime;
  const TimePoint end_time = start_time + FromSeconds(scenario.GetEndSeconds());
  SimulatedCluster cluster(events, scenario.cluster, config, start_time);
  ScheduleRequests(scenario.traffic, cluster, result);
  ScheduleFaults(scenario, events, cluster, start_time);
  for (const double time_s : {scenario.window.start_s, scenario.window.end_s}) {
    events.Schedule(start_time + FromSeconds(time_s), [&] {
      result.window_counters =
          SubtractCounters(cluster.ReadCounters(), result.window_counters);
    });
  }
  if (scenario.overrun_s > 0) cluster.ScheduleCutOff(end_time);
  events.RunUntil(start_time);
  while (Clock::now() < end_time ||
         (cluster.HasUnfinishedRequest() &&
          Clock::now() < end_time + kCompletionTimeout)) {
    const ClusterCounters previous = cluster.ReadCounters();
    events.RunUntil(Clock::now() + std::chrono::seconds(1));
    result.second_counters.push_back(
        SubtractCounters(cluster.ReadCounters(), previous));
    result.second_capacities.push_back(cluster.GetCapacity());
    spdlog::info("simulated second {}: call_messages={} block_loads={}",
                 result.second_counters.size(),
                 result.second_counters.back().call_message_count,
                 result.second_counters.back().block_load_count);
  }
  const TimePoint release_deadline = Clock::now() + kReleaseTime;
  while (!cluster.ListHeldResources().empty() &&
         Clock::now() < release_deadline)
    events.RunUntil(Clock::now() + std::chrono::seconds(1));

  result.run.violations = cluster.ListHeldResources();
  AddRequestViolations(result);
  const Duration gap_limit = scenario.cluster.orchestrator.scheduler.gap_limit;
  result.run.settings.window = scenario.window;
  result.run.settings.tenant_count = scenario.traffic.workload.tenant_count;
  result.run.settings.gap_limit_ms = ToMilliseconds(gap_limit);
  result.run.server_cores = cluster.GetCoreCount();
  result.run.totals = bench::SummarizeRecords(result.records, scenario.window,
                                              ToSeconds(gap_limit));
  return result;
}

}  // namespace moeserve::simulation
