#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/file.h"
#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"
#include "model/generator/presets.h"
#include "model/tensor_specs.h"

namespace moeserve::bench {
namespace {

constexpr double kMebibyte = 1 << 20;
constexpr double kMaxIdleHostMebibytes = 32;
constexpr int kBurstRequestCount = 4;
constexpr int kCycleCount = 20;
constexpr double kCycleSeconds = 5;
constexpr std::chrono::seconds kIdleCpuInterval(10);

Trace GenerateBursts(const ScenarioRunner& runner, int burst_count,
                     double interval_s) {
  WorkloadOptions options = runner.options().workload;
  options.prompt_mean = 256;
  options.output_mean = 16;
  options.prompt_sigma = options.output_sigma = 0;
  const Workload workload = runner.CreateWorkload(options);
  Trace trace;
  for (int i = 0; i < burst_count * kBurstRequestCount; ++i) {
    const int burst_index = i / kBurstRequestCount;
    trace.push_back(workload.GenerateRequest(i));
    trace.back().arrival_s = burst_index * interval_s;
  }
  return trace;
}

// Returns the bytes of the weight files that are in the page cache.
absl::StatusOr<double> MeasurePageCache(
    const std::filesystem::path& model_directory) {
  const size_t page_size = sysconf(_SC_PAGESIZE);
  double page_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(model_directory)) {
    if (entry.path().extension() != ".safetensors") continue;
    ASSIGN_OR_RETURN(const File file, File::Open(entry.path(), O_RDONLY));
    const size_t size = entry.file_size();
    void* mapping =
        mmap(nullptr, size, PROT_READ, MAP_SHARED, file.descriptor(), 0);
    std::vector<unsigned char> pages((size + page_size - 1) / page_size);
    const bool has_failed =
        mapping == MAP_FAILED || mincore(mapping, size, pages.data()) != 0;
    const int error = errno;
    munmap(mapping, size);
    if (has_failed) return absl::ErrnoToStatus(error, entry.path().string());
    page_count +=
        std::ranges::count_if(pages, [](int page) { return page & 1; });
  }
  return page_count * page_size;
}

double GetLargestHostMebibytes(const Deployment& deployment) {
  double bytes = 0;
  for (const ServerProcess& process : deployment.processes) {
    if (process.role != "expert-host") continue;
    bytes =
        std::max(bytes, ReadProcessUsage(process.pid, false).resident_bytes);
  }
  return bytes / kMebibyte;
}

double MeasureBusiestProcessCores(const Deployment& deployment) {
  std::vector<double> cpu_seconds;
  for (const ServerProcess& process : deployment.processes) {
    cpu_seconds.push_back(ReadProcessUsage(process.pid, true).cpu_seconds);
  }
  std::this_thread::sleep_for(kIdleCpuInterval);
  for (size_t i = 0; i < cpu_seconds.size(); ++i) {
    cpu_seconds[i] =
        ReadProcessUsage(deployment.processes[i].pid, true).cpu_seconds -
        cpu_seconds[i];
  }
  return std::ranges::max(cpu_seconds) / ToSeconds(kIdleCpuInterval);
}

absl::Status RunSilenceCase(ScenarioRunner& runner) {
  const Deployment* deployment = nullptr;
  double initial_page_cache = 0;
  absl::StatusOr<double> page_cache;
  double release_time_s = INFINITY;  // Since when all hosts have been small.
  ServerSnapshot last;
  double busiest_process_cores = 0;
  Case silence{.name = "silence",
               .trace = GenerateBursts(runner, 1, 0),
               .window = {0, runner.GetIdleTimeout() + 10},
               .snapshot_interval_s = 0.2};
  silence.prepare = [&](ScenarioCluster& cluster) {
    deployment = &cluster.deployment();
    ASSIGN_OR_RETURN(initial_page_cache,
                     MeasurePageCache(deployment->model_directory));
    return absl::OkStatus();
  };
  silence.on_snapshot = [&](const ServerSnapshot& snapshot) {
    last = snapshot;
    page_cache = MeasurePageCache(deployment->model_directory);
    release_time_s =
        GetLargestHostMebibytes(*deployment) < kMaxIdleHostMebibytes
            ? std::min(release_time_s, snapshot.time_s)
            : INFINITY;
  };
  double host_mebibytes = 0;
  silence.inspect = [&](const Deployment& idle_deployment) {
    host_mebibytes = GetLargestHostMebibytes(idle_deployment);
    busiest_process_cores = MeasureBusiestProcessCores(idle_deployment);
    return page_cache.status();
  };
  ASSIGN_OR_RETURN(const CaseResult result, runner.RunCase(std::move(silence)));

  const double last_token_time_s =
      std::ranges::max(result.output.records, {}, &RequestRecord::end_time_s)
          .end_time_s;
  runner.ExpectAtMost("host memory released after the last token, s",
                      release_time_s - last_token_time_s,
                      runner.GetIdleTimeout() + 1);
  runner.ExpectAtMost("resident weights, bytes",
                      GetJsonNumber(last.status, "/resident_bytes"), 0);
  runner.ExpectAtMost("largest expert host, MiB", host_mebibytes,
                      kMaxIdleHostMebibytes);
  runner.ExpectAtMost("growth of the page cache, MiB",
                      (*page_cache - initial_page_cache) / kMebibyte, 0);
  runner.ExpectAtMost(
      "KV and prefix caches, bytes",
      SumNodeField(last, "/orchestrator/kv_bytes") +
          SumNodeField(last, "/orchestrator/prefix_cache_bytes"),
      0);
  runner.ExpectAtMost("busiest idle process, cores", busiest_process_cores,
                      0.01);
  runner.AddFigure(
      "idle orchestrators, MiB",
      last.usage_by_role["orchestrator"].resident_bytes / kMebibyte);
  return absl::OkStatus();
}

absl::Status RunCyclesCase(ScenarioRunner& runner) {
  // The least memory of each role in each cycle.
  std::map<std::string, std::map<int, double>> idle_bytes;
  const auto on_snapshot = [&](const ServerSnapshot& snapshot) {
    const int cycle = static_cast<int>(snapshot.time_s / kCycleSeconds);
    for (const auto& [role, usage] : snapshot.usage_by_role) {
      double& bytes =
          idle_bytes[role].try_emplace(cycle, INFINITY).first->second;
      bytes = std::min(bytes, usage.resident_bytes);
    }
  };
  const int cycle_count =
      std::max(static_cast<int>(runner.Scale(kCycleCount)), 4);
  RETURN_IF_ERROR(
      runner
          .RunCase({.name = "wake and idle cycles",
                    .cluster = {.idle_timeout_s = 1},
                    .trace = GenerateBursts(runner, cycle_count, kCycleSeconds),
                    .window = {0, cycle_count * kCycleSeconds},
                    .on_snapshot = on_snapshot,
                    .snapshot_interval_s = 0.5})
          .status());
  for (const char* role : {"expert-host", "orchestrator"}) {
    // The first cycles page in the program and size its buffers.
    runner.ExpectAtMost(
        fmt::format("{} growth over the cycles, MiB", role),
        (idle_bytes[role][cycle_count - 1] - idle_bytes[role][1]) / kMebibyte,
        4);
  }
  return absl::OkStatus();
}

absl::Status RunMemoryBudgetCase(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const ModelConfig config,
                   GetPresetConfig(runner.options().preset));
  const int64_t model_bytes = GetExpertTensorByteSize(config) *
                              config.expert_count * config.layer_count;
  const int64_t budget_bytes = model_bytes / 4;
  double max_resident_bytes = 0;
  const auto on_snapshot = [&](const ServerSnapshot& snapshot) {
    max_resident_bytes = std::max(
        max_resident_bytes, GetJsonNumber(snapshot.status, "/resident_bytes"));
  };
  const ClusterSpec cluster = {
      .flags = {
          "--expert-hosts=1",
          fmt::format("--expert-host-flag=--memory-budget={}", budget_bytes)}};
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase({.name = "a quarter of the model fits",
                                   .cluster = cluster,
                                   .trace = GenerateBursts(runner, 1, 0),
                                   .window = {0, 5},
                                   .on_snapshot = on_snapshot,
                                   .snapshot_interval_s = 0.25}));
  runner.ExpectAtMost("resident weights over the budget",
                      max_resident_bytes / budget_bytes, 1);
  runner.ExpectAtLeast("requests completed within the budget",
                       result.CountCompletedRequests(), kBurstRequestCount);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunScaleToZero(ScenarioRunner& runner) {
  RETURN_IF_ERROR(RunSilenceCase(runner));
  RETURN_IF_ERROR(RunCyclesCase(runner));
  return RunMemoryBudgetCase(runner);
}

}  // namespace moeserve::bench
