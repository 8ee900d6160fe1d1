// Measures expert calls between real clients and hosts on loopback, without
// orchestrators. MOESERVE_MODEL_DIR names the model directory.

#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <deque>
#include <iostream>
#include <set>

#include "base/heap.h"
#include "cluster/cluster_testing.h"
#include "expert_client/cluster_expert_client.h"
#include "expert_host/expert_host_testing.h"
#include "model/config_file.h"

namespace moeserve {
namespace {

class TestCluster {
 public:
  // Each layer gets a replica on the first host and a spare on the second.
  TestCluster(int host_count, const ExpertHostOptions& host_options,
              int client_count, const ExpertClientOptions& client_options) {
    TableBuilder table(config_.layer_count, kMaxExpertCount);
    for (int index = 0; index < host_count; ++index) {
      hosts_.emplace_back(host_options, GetModelDirectory());
      table.AddMember(wire::ROLE_EXPERT_HOST, hosts_.back().address());
      if (index < 2) table.AddReplicaToAllLayers(index, index == 0 ? 1 : 0);
    }
    for (int index = 0; index < client_count; ++index) {
      clients_.emplace_back(*runtime_, config_, client_options)
          .UpdateTable(table.table());
    }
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
      while (experts.size() < kExpertsPerToken) {
        experts.insert(distribution(random_));
      }
      std::ranges::copy(experts,
                        reinterpret_cast<ExpertInput*>(inputs.data() + offset)
                            ->experts.data());
    }
    return inputs;
  }

  void StartBatch(int client_index, int layer, const SharedBuffer& inputs,
                  const std::function<void()>& on_complete) {
    const int row_count =
        inputs.size() / ExpertInput::GetByteSize(config_.hidden_size);
    clients_[client_index].CallExperts(
        std::make_shared<ExpertBatch>(
            ExpertBatch{layer, Priority::kUrgent, row_count, inputs}),
        {[on_complete,
          remaining = row_count](std::span<const int> rows) mutable {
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

  // Returns the latency in milliseconds.
  double RunBatch(int layer, const SharedBuffer& inputs) {
    const TimePoint start_time = Clock::now();
    bool is_complete = false;
    StartBatch(0, layer, inputs, [&] { is_complete = true; });
    WaitUntil([&] { return is_complete; });
    return ToMilliseconds(Clock::now() - start_time);
  }

  uint64_t CountBlockLoads() {
    uint64_t count = 0;
    for (auto& host : hosts_) count += host.GetReport().block_loads_total();
    return count;
  }

  const ModelConfig& config() const { return config_; }
  const ClusterExpertClient& first_client() const { return clients_[0]; }

 private:
  static std::filesystem::path GetModelDirectory() {
    const char* directory = std::getenv("MOESERVE_MODEL_DIR");
    return directory != nullptr ? directory : GetTinyModelDirectory();
  }

  const ModelConfig config_ = LoadModelConfig(GetModelDirectory()).value();
  const std::unique_ptr<NodeRuntime> runtime_ = CreateTestRuntime(config_);
  std::mt19937_64 random_{1};
  std::deque<TestExpertHost> hosts_;
  std::deque<ClusterExpertClient> clients_;
};

double GetQuantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values);
  return values[static_cast<size_t>(quantile * (values.size() - 1))];
}

void ConfigureProcess(const benchmark::State& /*state*/) {
  RetainFreedHeapMemory();
  spdlog::set_level(spdlog::level::err);
}

// Cohorts circle through all layers of one warm host. An iteration is one call.
// The CPU time includes both ends of the call.
void BenchmarkWarmCalls(benchmark::State& state) {
  const int row_count = state.range(0);
  const int cohort_count = state.range(2);
  TestCluster cluster(1, {.threads = {static_cast<int>(state.range(1))}}, 1,
                      {});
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
    cluster.StartBatch(0, started_count % config.layer_count,
                       inputs[started_count % inputs.size()],
                       [&] { --active_count; });
    ++started_count;
    cluster.WaitUntil([&] { return active_count < cohort_count; });
  }
  cluster.WaitUntil([&] { return active_count == 0; });
  const double cpu_seconds =
      static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  const double gigamacs = 3e-9 * config.hidden_size * config.intermediate_size *
                          kExpertsPerToken * row_count * started_count;
  state.counters["gmac_per_cpu_second"] = gigamacs / cpu_seconds;
  state.counters["gmac_per_second"] = {gigamacs, benchmark::Counter::kIsRate};
  state.counters["round_trip_us"] =
      1e3 * ToMilliseconds(cluster.first_client().GetNetworkRoundTripTime());
}

BENCHMARK(BenchmarkWarmCalls)
    ->Setup(ConfigureProcess)
    ->ArgNames({"rows", "threads", "cohorts"})
    ->Args({1, 4, 1})
    ->ArgsProduct({{8, 64, 256, 1024}, {1, 4}, {1, 3}})
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

// Five clients pile 5,000 tokens onto one cold block that loads at 150 MB/s,
// while single rows keep calling a warm block of the same host. Use the `large`
// model.
void BenchmarkStampede(benchmark::State& state) {
  constexpr int kClientCount = 5;
  constexpr int kBatchCount = 50;
  TestCluster cluster(
      4, {.threads = {4}, .faults = {.load_bandwidth = 150'000'000}},
      kClientCount,
      {.enable_keep_warm = false,
       .enable_load_awareness = state.range(0) != 0,
       .enable_cold_prefetch = false});
  const SharedBuffer warm_inputs = cluster.MakeSkewedInputs(1);
  cluster.RunBatch(0, cluster.MakeSkewedInputs(1000));
  std::vector<double> idle_latencies(500);
  std::ranges::generate(idle_latencies,
                        [&] { return cluster.RunBatch(0, warm_inputs); });
  const uint64_t initial_load_count = cluster.CountBlockLoads();
  std::vector<double> latencies;
  for ([[maybe_unused]] const auto iteration : state) {
    int active_count = kBatchCount;
    for (int index = 0; index < kBatchCount; ++index) {
      cluster.StartBatch(index % kClientCount, 1,
                         cluster.MakeSkewedInputs(5000 / kBatchCount),
                         [&] { --active_count; });
    }
    while (active_count > 0)
      latencies.push_back(cluster.RunBatch(0, warm_inputs));
  }
  state.counters["loads"] = cluster.CountBlockLoads() - initial_load_count;
  state.counters["warm_p50_before_ms"] = GetQuantile(idle_latencies, 0.5);
  state.counters["warm_p50_ms"] = GetQuantile(latencies, 0.5);
  state.counters["warm_p99_ms"] = GetQuantile(latencies, 0.99);
  state.counters["warm_max_ms"] = GetQuantile(latencies, 1);
}

BENCHMARK(BenchmarkStampede)
    ->Setup(ConfigureProcess)
    ->ArgName("load_awareness")
    ->DenseRange(0, 1)
    ->Iterations(1)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace moeserve
