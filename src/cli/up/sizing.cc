#include "cli/up/sizing.h"

#include <algorithm>
#include <span>

namespace moeserve {
namespace {

// An event loop's core serves only its own process, so it idles at times.
constexpr int kMinCoresPerEventLoopCore = 4;

// `event_loop_cores` is empty or has one core for each process.
std::vector<CoreSet> DivideCores(std::span<const int> compute_cores,
                                 std::span<const int> event_loop_cores,
                                 size_t process_count) {
  std::vector<CoreSet> processes(process_count);
  for (size_t index = 0; index < process_count; ++index) {
    const size_t begin = compute_cores.size() * index / process_count;
    const size_t end =
        std::max(begin + 1, compute_cores.size() * (index + 1) / process_count);
    processes[index] = {compute_cores.begin() + begin,
                        compute_cores.begin() + end};
    if (!event_loop_cores.empty())
      processes[index].insert(event_loop_cores[index]);
  }
  return processes;
}

}  // namespace

CoreLayout PlanCoreLayout(const CoreSet& cores, int orchestrator_count,
                          int expert_host_count, int gateway_count) {
  const std::vector<int> core_list(cores.begin(), cores.end());
  const int process_count = orchestrator_count + expert_host_count;
  const bool has_event_loop_cores =
      cores.size() >= kMinCoresPerEventLoopCore * process_count;
  // The last ones, because the first take most interrupts.
  const auto event_loop_cores =
      std::span(core_list).last(has_event_loop_cores ? process_count : 0);
  const auto remaining_cores =
      std::span(core_list).first(core_list.size() - event_loop_cores.size());
  const bool has_gateway_cores =
      cores.size() >=
      kMinCoresPerEventLoopCore * (process_count + gateway_count);
  const auto gateway_cores =
      remaining_cores.last(has_gateway_cores ? gateway_count : 0);
  const auto compute_cores =
      remaining_cores.first(remaining_cores.size() - gateway_cores.size());
  const int split_index = has_event_loop_cores ? orchestrator_count : 0;
  return {DivideCores(compute_cores, event_loop_cores.first(split_index),
                      orchestrator_count),
          DivideCores(compute_cores, event_loop_cores.subspan(split_index),
                      expert_host_count),
          {compute_cores.begin(), compute_cores.end()},
          {gateway_cores.begin(), gateway_cores.end()}};
}

CoreLayout PlanSingleThreadedLayout(const CoreSet& cores,
                                    int orchestrator_count,
                                    int expert_host_count) {
  CoreLayout layout{.other_cores = cores};
  for (int index = 0; index < orchestrator_count + expert_host_count; ++index) {
    const int core =
        layout.other_cores.extract(layout.other_cores.begin()).value();
    (index < orchestrator_count ? layout.orchestrators : layout.expert_hosts)
        .push_back({core});
  }
  return layout;
}

}  // namespace moeserve
