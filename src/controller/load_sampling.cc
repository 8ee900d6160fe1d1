#include "controller/load_sampling.h"

#include <algorithm>
#include <set>

namespace moeserve {
namespace {

constexpr double kEfficientBatchSize = 24;
// Per second, averaged over 10 s. One stall of a few streams is not worth a
// copy of the experts.
constexpr double kMinStalledTokenRate = 5;
// Each stream has its own calls up to this many on one orchestrator, and more
// share them. Those calls occupy about one host.
constexpr double kMaxCohortCount = 4;
constexpr double kMaxLoadSeconds = 1e6;
constexpr Duration kRecentCallAge = std::chrono::milliseconds(500);

// Returns the busy time that a host would have at kEfficientBatchSize.
double EstimateEfficientBusyTime(const NodeRates& rates) {
  if (rates.expert_calls == 0) return 0;
  const double batch_size =
      rates.expert_calls / std::max(rates.expert_invocations, 1e-9);
  return rates.busy_seconds *
         std::min(1.0, (1 + kWeightStreamingRowCount / kEfficientBatchSize) /
                           (1 + kWeightStreamingRowCount / batch_size));
}

Duration EstimateModelLoadTime(const BlockLayout& layout,
                               const ExpertTracker& tracker) {
  double rate_sum = 0;
  int host_count = 0;
  for (const auto& [address, host] : tracker.hosts()) {
    rate_sum += host.load_bytes_per_second;
    host_count += host.load_bytes_per_second > 0;
  }
  if (host_count == 0) return {};
  return FromSeconds(std::min(layout.GetModelBytes() * host_count / rate_sum,
                              kMaxLoadSeconds));
}

}  // namespace

std::map<std::string, MachineOrchestrators> SampleOrchestrators(
    const Membership& membership) {
  std::map<std::string, MachineOrchestrators> machines;
  double thread_count = 0;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_ORCHESTRATOR)) continue;
    MachineOrchestrators& machine = machines[node.member.machine()];
    machine.call_fraction += node.member.thread_count();
    machine.utilization =
        std::max(machine.utilization, node.rates.busy_seconds);
    thread_count += node.member.thread_count();
  }
  for (auto& [name, machine] : machines) machine.call_fraction /= thread_count;
  return machines;
}

LoadSample SampleLoad(const BlockLayout& layout, const Membership& membership,
                      const ExpertTracker& tracker, TimePoint now) {
  LoadSample sample;
  double host_count = 0;
  double thread_count = 0;
  double stalled_token_rate = 0;
  auto orchestrators = SampleOrchestrators(membership);
  std::set<std::string> host_machines;
  for (const auto& [address, node] : membership.nodes()) {
    if (node.IsConnectedAs(wire::ROLE_EXPERT_HOST)) {
      const int threads = node.member.thread_count();
      ++host_count;
      host_machines.insert(node.member.machine());
      sample.has_network_calls |= node.rates.network_seconds > 0;
      sample.available_host_count +=
          node.member.state() == wire::MEMBER_STATE_ACTIVE;
      thread_count += threads;
      sample.resident_copy_count +=
          static_cast<double>(node.heartbeat.expert_host().resident_bytes()) /
          layout.GetModelBytes();
      sample.busy_host_count += threads * node.rates.busy_seconds;
      sample.efficient_host_count +=
          threads * EstimateEfficientBusyTime(node.rates);
    } else if (node.IsConnectedAs(wire::ROLE_ORCHESTRATOR)) {
      const wire::OrchestratorReport& report = node.heartbeat.orchestrator();
      sample.stream_count += node.rates.sessions;
      sample.messaging_host_count +=
          std::min(report.session_count() / kMaxCohortCount, 1.0);
      sample.token_rate += node.rates.generated_tokens;
      stalled_token_rate += node.rates.stalled_tokens;
    }
  }
  if (host_count > 0) {
    sample.busy_host_count *= host_count / thread_count;
    sample.efficient_host_count *= host_count / thread_count;
  }
  if (host_machines.size() > 1) {
    for (const std::string& machine : host_machines) {
      sample.has_shared_machines |= orchestrators[machine].call_fraction > 0;
      sample.orchestrator_utilization +=
          orchestrators[machine].utilization / host_machines.size();
    }
  }
  if (stalled_token_rate >= kMinStalledTokenRate) {
    sample.stalled_token_fraction =
        stalled_token_rate / std::max(sample.token_rate, stalled_token_rate);
  }
  sample.model_load_time = EstimateModelLoadTime(layout, tracker);
  // Calls reach the last layer only after a cold start has passed the others.
  sample.has_calls =
      tracker.layers().back().call_times.GetExpertsAfter(now - kRecentCallAge);
  return sample;
}

std::vector<HostThroughput> SampleHostThroughputs(
    const Membership& membership) {
  auto orchestrators = SampleOrchestrators(membership);
  std::vector<HostThroughput> hosts;
  for (const auto& [address, node] : membership.nodes()) {
    if (!node.IsConnectedAs(wire::ROLE_EXPERT_HOST)) continue;
    // Calls alone would make a host with fewer calls, and so smaller batches,
    // look slower, and it would lose even more calls.
    const double work =
        node.rates.smoothed_expert_calls +
        kWeightStreamingRowCount * node.rates.smoothed_expert_invocations;
    hosts.push_back(
        {.address = address,
         .work_per_thread_second = work / node.member.thread_count(),
         .utilization = node.rates.smoothed_busy_seconds,
         .orchestrator_utilization =
             orchestrators[node.member.machine()].utilization,
         .load_time_fraction = node.rates.load_seconds});
  }
  return hosts;
}

}  // namespace moeserve
