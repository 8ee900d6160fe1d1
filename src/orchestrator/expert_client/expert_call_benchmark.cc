// Measures expert calls between real clients and hosts on loopback, without
// orchestrators. MOESERVE_MODEL_DIR names the model directory.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <set>

#include "base/heap.h"
#include "expert_host/expert_host_testing.h"
#include "model/config_file.h"
#include "orchestrator/expert_client/cluster_expert_client.h"
#include "protocol/cluster/cluster_testing.h"

namespace moeserve {
namespace {

class TestCluster {
 public:
  explicit TestCluster(int thread_count)
      : host_({.threads = {thread_count}}, GetModelDirectory()) {
    TableBuilder table(config_.layer_count, config_.expert_count);
    table.AddReplicaToAllLayers(
        table.AddMember(wire::ROLE_EXPERT_HOST, host_.address()), 1);
    client_.UpdateTable(table.table());
  }

  // Returns inputs in which 5 experts take about 60% of the calls.
  SharedBuffer MakeSkewedInputs(int row_count) {
    SharedBuffer inputs =
        MakeRandomInputs(config_, row_count, kAllExperts, random_);
    std::vector<double> weights(config_.expert_count, 1);
    std::fill_n(weights.begin(), 5, 24);
    std::discrete_distribution<int> distribution(weights.begin(),
                                                 weights.end());
    for (size_t offset = 0; offset < inputs.size();
         offset += inputs.size() / row_count) {
      std::set<uint8_t> experts;
      while (experts.size() < config_.experts_per_token) {
        experts.insert(distribution(random_));
      }
      std::ranges::copy(experts, ExpertRowLayout(config_)
                                     .GetInput(inputs.data() + offset, 0)
                                     .experts.begin());
    }
    return inputs;
  }

  void StartBatch(int layer, const SharedBuffer& inputs,
                  const std::function<void()>& on_complete) {
    const int row_count =
        inputs.size() / ExpertRowLayout(config_).input_byte_size();
    const auto batch = std::make_shared<ExpertBatch>(
        ExpertBatch{layer, Priority::kUrgent, row_count, inputs});
    client_.CallExperts(
        batch, {[this, batch, on_complete,
                 remaining = row_count](std::span<const int> rows) mutable {
                  network_seconds_.AddSample(
                      std::max(ToSeconds(batch->timing.network_time), 1e-6));
                  if ((remaining -= rows.size()) == 0) on_complete();
                },
                [](const absl::Status& error) {
                  std::cerr << error << "\n";
                  std::abort();
                }});
  }

  void WaitUntil(const std::function<bool()>& condition) {
    while (!condition()) runtime_->event_loop().run_one();
  }

  void RunBatch(int layer, const SharedBuffer& inputs) {
    bool is_complete = false;
    StartBatch(layer, inputs, [&] { is_complete = true; });
    WaitUntil([&] { return is_complete; });
  }

  const ModelConfig& config() const { return config_; }
  double GetNetworkSeconds() const { return network_seconds_.GetMean(); }

 private:
  static std::filesystem::path GetModelDirectory() {
    const char* directory = std::getenv("MOESERVE_MODEL_DIR");
    return directory != nullptr ? directory : GetTinyModelDirectory();
  }

  const ModelConfig config_ = LoadModelConfig(GetModelDirectory()).value();
  const std::unique_ptr<NodeRuntime> runtime_ = CreateTestRuntime(config_);
  std::mt19937_64 random_{1};
  LatencyAverage network_seconds_;
  TestExpertHost host_;
  ClusterExpertClient client_{*runtime_, config_, {}};
};

void ConfigureProcess(const benchmark::State& /*state*/) {
  RetainFreedHeapMemory();
  spdlog::set_level(spdlog::level::err);
}

// Cohorts circle through all layers of one warm host. An iteration is one call.
// The CPU time includes both ends of the call.
void BenchmarkWarmCalls(benchmark::State& state) {
  const int row_count = state.range(0);
  const int cohort_count = state.range(2);
  TestCluster cluster(state.range(1));
  const ModelConfig& config = cluster.config();
  std::vector<SharedBuffer> inputs(101);
  std::ranges::generate(inputs,
                        [&] { return cluster.MakeSkewedInputs(row_count); });
  for (int layer = 0; layer < config.layer_count; ++layer) {
    cluster.RunBatch(layer, cluster.MakeSkewedInputs(1000));
  }
  int64_t started_count = 0;
  int active_count = 0;
  const std::clock_t start_cpu_time = std::clock();
  for ([[maybe_unused]] const auto iteration : state) {
    ++active_count;
    cluster.StartBatch(started_count % config.layer_count,
                       inputs[started_count % inputs.size()],
                       [&] { --active_count; });
    ++started_count;
    cluster.WaitUntil([&] { return active_count < cohort_count; });
  }
  cluster.WaitUntil([&] { return active_count == 0; });
  const double cpu_seconds =
      static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  const double gigamacs = 3e-9 * config.hidden_size * config.intermediate_size *
                          config.experts_per_token * row_count * started_count;
  state.counters["gmac_per_cpu_second"] = gigamacs / cpu_seconds;
  state.counters["gmac_per_second"] = {gigamacs, benchmark::Counter::kIsRate};
  state.counters["round_trip_us"] = 1e6 * cluster.GetNetworkSeconds();
}

BENCHMARK(BenchmarkWarmCalls)
    ->Setup(ConfigureProcess)
    ->ArgNames({"rows", "threads", "cohorts"})
    ->Args({1, 4, 1})
    ->ArgsProduct({{8, 64, 256, 1024}, {1, 4}, {1, 3}})
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace moeserve
