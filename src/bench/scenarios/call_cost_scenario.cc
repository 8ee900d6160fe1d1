#include <fmt/format.h>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

// By role and then by name.
using RoleCounts = std::map<std::string, std::map<std::string, double>>;

// The field of /proc/net/dev after the interface's name.
constexpr int kSentPacketsField = 10;

// The kernel's event counters for some processes and their future threads.
class EventCounters {
 public:
  EventCounters() = default;
  EventCounters(const EventCounters&) = delete;
  EventCounters& operator=(const EventCounters&) = delete;
  ~EventCounters() {
    for (const Counter& counter : counters_) close(counter.descriptor);
  }

  void AddProcess(const std::string& role, pid_t pid) {
    uint64_t tracepoint = 0;
    std::ifstream("/sys/kernel/tracing/events/raw_syscalls/sys_enter/id") >>
        tracepoint;
    for (const pid_t thread_id : ListThreads(pid)) {
      const auto add = [&](const char* name, uint32_t type, uint64_t event) {
        perf_event_attr attributes{
            .type = type, .size = sizeof(attributes), .config = event};
        attributes.inherit = 1;
        const int descriptor = syscall(SYS_perf_event_open, &attributes,
                                       thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC);
        if (descriptor >= 0) counters_.push_back({role, name, descriptor});
      };
      add("cpu_ns", PERF_TYPE_SOFTWARE, PERF_COUNT_SW_TASK_CLOCK);
      add("context_switches", PERF_TYPE_SOFTWARE,
          PERF_COUNT_SW_CONTEXT_SWITCHES);
      if (tracepoint > 0) add("system_calls", PERF_TYPE_TRACEPOINT, tracepoint);
    }
  }

  RoleCounts Read() const {
    RoleCounts counts;
    for (const auto& [role, name, descriptor] : counters_) {
      if (uint64_t count = 0; read(descriptor, &count, sizeof(count)) > 0)
        counts[role][name] += count;
    }
    return counts;
  }

 private:
  struct Counter {
    std::string role;
    std::string name;
    int descriptor;
  };

  std::vector<Counter> counters_;
};

// Returns 0 if the namespace of `pid` has no such interface.
double ReadSentPacketCount(pid_t pid, const std::string& interface) {
  const std::string text =
      ReadFile(fmt::format("/proc/{}/net/dev", pid)).value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    if (fields.size() > kSentPacketsField && fields[0] == interface)
      return std::stod(fields[kSentPacketsField]);
  }
  return 0;
}

}  // namespace

absl::Status RunCallCost(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double rate, runner.GetCapacity({}));
  const Window window = runner.GetWindow();
  EventCounters counters;
  std::vector<pid_t> worker_pids;
  std::vector<std::pair<ServerSnapshot, RoleCounts>> samples;
  const auto add_counters = [&](ScenarioCluster& cluster) {
    counters.AddProcess("forwarder", cluster.GetUpPid());
    for (const ServerProcess& process : cluster.deployment().processes) {
      if (process.role == "orchestrator" || process.role == "expert-host")
        counters.AddProcess(process.role, process.pid);
      if (process.role == "orchestrator" && cluster.has_worker_network())
        worker_pids.push_back(process.pid);
    }
    return absl::OkStatus();
  };
  const auto take_sample = [&](const ServerSnapshot& snapshot) {
    RoleCounts& counts = samples.emplace_back(snapshot, counters.Read()).second;
    for (const pid_t pid : worker_pids)
      counts["network"]["packets"] += ReadSentPacketCount(pid, "eth0");
  };
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase({.name = "call-cost",
                                   .trace = runner.GenerateSteadyTrace(
                                       runner.options().workload, rate, window),
                                   .window = window,
                                   .prepare = add_counters,
                                   .on_snapshot = take_sample,
                                   .snapshot_interval_s = INFINITY}));
  if (samples.size() < 2)
    return absl::UnavailableError("the run ended before its window");
  const double call_count =
      GetCounterGrowth(samples.front().first, samples.back().first,
                       "/orchestrator/call_messages_total");
  json::object per_call;
  for (const auto& [role, counts] : samples.back().second) {
    json::object& figures = per_call[role].emplace_object();
    for (const auto& [name, count] : counts) {
      figures[name] =
          Divide(count - samples.front().second[role][name], call_count);
    }
  }
  runner.AddFigure("per_call", per_call);
  if (const json::value* server = FindJson(result.report, "/server"))
    runner.AddFigure("server", *server);
  return absl::OkStatus();
}

}  // namespace moeserve::bench
