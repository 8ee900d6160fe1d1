// Invariants that hold for every seed, and checks of the simulation itself.

#include "bench/simulation/simulation.h"

#include <algorithm>
#include <random>
#include <string>

#include "base/status_testing.h"
#include "bench/simulation/simulation_report.h"
#include "gmock/gmock.h"
#include "gtest/gtest.h"

namespace moeserve::simulation {
namespace {

// A short run with overload, scarce memory and each kind of fault.
Scenario DrawScenario(uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_real = [&](double min, double max) {
    return std::uniform_real_distribution(min, max)(random);
  };
  const auto draw_integer = [&](int min, int max) {
    return std::uniform_int_distribution(min, max)(random);
  };
  Scenario scenario{.seed = seed, .window = {0, 6}};
  ClusterOptions& cluster = scenario.cluster;
  cluster.layout = static_cast<Layout>(seed % 3);
  cluster.machine_count = 7;
  cluster.gateway_count = 2;
  cluster.core_count =
      cluster.layout == Layout::kOneMachine ? draw_integer(4, 8) : 2;
  cluster.speed = 0.3;
  cluster.speed_sigma = 0.3;
  cluster.network.retransmission_fraction = draw_real(0, 1e-3);
  cluster.orchestrator.scheduler.gap_limit = std::chrono::milliseconds(120);
  cluster.orchestrator.kv_memory_bytes = size_t{1} << draw_integer(25, 28);
  cluster.expert_host.memory_budget = draw_integer(0, 1) * (size_t{300} << 20);

  TrafficOptions& traffic = scenario.traffic;
  traffic.workload.prompt_mean = 200;
  traffic.workload.output_mean = 15;
  traffic.workload.max_output_length = 40;
  traffic.workload.is_open_ended = seed % 2 == 0;
  traffic.rate = 10;
  traffic.rate_steps = {{draw_real(2, 4), draw_real(20, 100)}};
  traffic.floods = {{draw_real(1, 5), 100, 30, draw_integer(1, 2000), 30}};

  const int last_worker_index = cluster.GetWorkerCount() - 1;
  scenario.steal_times = {{draw_integer(0, last_worker_index), 0.05, 0.01}};
  // Some stalls exceed the liveness timeout of the worker's connections.
  scenario.stalls = {
      {draw_integer(0, last_worker_index), draw_real(0, 2.5), 4}};
  if (last_worker_index > 0) {
    scenario.worker_losses = {
        {draw_integer(0, last_worker_index), draw_real(1, 5)}};
  }
  return scenario;
}

class SeededSimulationTest : public testing::TestWithParam<int> {};

TEST_P(SeededSimulationTest, KeepsInvariantsAndRepeatsExactly) {
  const Scenario scenario = DrawScenario(GetParam());

  ASSERT_OK_AND_ASSIGN(const SimulationResult first, Simulate(scenario));
  ASSERT_OK_AND_ASSIGN(const SimulationResult second, Simulate(scenario));

  EXPECT_THAT(first.run.violations, testing::IsEmpty());
  EXPECT_GT(first.run.totals.received_token_count, 0);
  EXPECT_EQ(FormatSummary(scenario, first), FormatSummary(scenario, second));
  constexpr auto kTokenTimes = &bench::RequestRecord::token_times_s;
  EXPECT_TRUE(std::ranges::equal(first.records, second.records, {}, kTokenTimes,
                                 kTokenTimes));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededSimulationTest, testing::Range(0, 18));

TEST(SimulationTest, StreamAcrossMachinesWaitsForEveryRoundTrip) {
  Scenario scenario{.window = {0, 1}};
  scenario.cluster.layout = Layout::kSeparateRoles;
  scenario.cluster.machine_count = 4;
  scenario.cluster.network.median_delay = std::chrono::milliseconds(2);
  scenario.cluster.network.delay_sigma = 0.01;
  scenario.traffic.rate = 0;
  scenario.traffic.floods = {
      {.rate = 1, .request_count = 1, .prompt_length = 10, .max_tokens = 20}};

  ASSERT_OK_AND_ASSIGN(const SimulationResult result, Simulate(scenario));

  // 24 layers of 4 ms on the network, and under 1 ms on the cores.
  const double gap_ms = result.run.totals.SumTenants().gap.GetPercentileMs(50);
  EXPECT_GT(gap_ms, 24 * 4);
  EXPECT_LT(gap_ms, 24 * 5);
}

TEST(SimulationTest, RejectsFaultOnAbsentWorker) {
  EXPECT_THAT(Simulate({.worker_losses = {{.worker_index = 1}}}),
              HasError(absl::StatusCode::kInvalidArgument,
                       "worker_index of a loss must be in [0, 0]; got 1"));
}

}  // namespace
}  // namespace moeserve::simulation
