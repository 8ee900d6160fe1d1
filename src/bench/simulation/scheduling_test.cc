// Goodput and isolation with default settings, under overload and faults.

#include <algorithm>
#include <set>
#include <vector>

#include "bench/simulation/scenario_testing.h"
#include "bench/simulation/simulation_report.h"
#include "gmock/gmock.h"
#include "gtest/gtest.h"

namespace moeserve::simulation {
namespace {

using bench::kMinGoodFraction;

Scenario MakeOneMachineScenario(int core_count, double rate) {
  return {.window = {15, 45},
          .cluster = {.core_count = core_count},
          .traffic = {.rate = rate}};
}

using SchedulingTest = LongSimulationTest;

// The rate of `scenario` is its capacity. From `overload_factor` times that on,
// not all requests may be good.
void ExpectNoCollapse(Scenario scenario, double overload_factor = 1.2) {
  const double capacity = scenario.traffic.rate;
  const SimulationResult baseline = RunScenario(scenario);
  EXPECT_GE(SumWorkload(baseline).GetGoodFraction(), kMinGoodFraction);
  double peak_goodput = baseline.GetGoodputPerCore();
  for (const double factor : std::set{1.2, overload_factor, 2.0, 5.0}) {
    SCOPED_TRACE(factor);
    scenario.traffic.rate = factor * capacity;
    const SimulationResult result = RunScenario(scenario);
    peak_goodput = std::max(peak_goodput, result.GetGoodputPerCore());
    const MeanPromptLengths lengths = GetMeanPromptLengths(result);
    if (factor >= overload_factor) {
      EXPECT_LT(SumWorkload(result).GetGoodFraction(), 1)
          << "capacity is too low";
    }
    EXPECT_GE(result.GetGoodputPerCore(), 0.95 * peak_goodput);
    EXPECT_GE(SumWorkload(result).GetAdmittedGoodFraction(), kMinGoodFraction);
    EXPECT_NEAR(lengths.admitted, lengths.offered, 0.1 * lengths.offered);
  }
}

TEST_F(SchedulingTest, OneMachineKeepsGoodputUnderOverload) {
  ExpectNoCollapse(MakeOneMachineScenario(/*core_count=*/8, /*rate=*/22));
}

TEST_F(SchedulingTest, ClusterKeepsGoodputUnderOverload) {
  ExpectNoCollapse(
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/3, /*rate=*/18),
      /*overload_factor=*/1.5);
}

TEST_F(SchedulingTest, AdmittedRequestsAreGoodWhenFewStreamsFillTheMachine) {
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/8, /*rate=*/10);
  scenario.window = {20, 120};
  scenario.cluster.model_preset = "large";
  scenario.cluster.speed = 0.5;
  scenario.traffic.workload.prompt_mean = 250;
  scenario.traffic.workload.output_mean = 50;

  const bench::RequestTotals totals = SumWorkload(RunScenario(scenario));

  EXPECT_GE(totals.usage.requests, 100);
  EXPECT_GE(totals.GetAdmittedGoodFraction(), kMinGoodFraction);
}

TEST_F(SchedulingTest, LargeTenantsShareByWeightAndLeaveOthersGood) {
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/8, /*rate=*/4.4);
  scenario.window = {15, 75};
  scenario.traffic.weighted_tenants = {{.rate = 33, .weight = 1},
                                       {.rate = 33, .weight = 3}};

  const SimulationResult result = RunScenario(scenario);

  const int light_tenant = scenario.traffic.workload.tenant_count;
  EXPECT_GE(SumWorkload(result).GetGoodFraction(), kMinGoodFraction);
  EXPECT_NEAR(1.0 * CountComputedTokens(result, light_tenant + 1) /
                  CountComputedTokens(result, light_tenant),
              3, 0.6);
}

TEST_F(SchedulingTest, LongStreamsOfOneTenantLeaveOthersGood) {
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/4, /*rate=*/3);
  scenario.window = {5, 150};
  scenario.traffic.floods = {{.start_s = 5,
                              .rate = 250,
                              .request_count = 250,
                              .prompt_length = 20,
                              .max_tokens = 4076}};

  EXPECT_GE(SumWorkload(RunScenario(scenario)).GetGoodFraction(),
            kMinGoodFraction);
}

TEST_F(SchedulingTest, SuddenPromptFloodLeavesOthersGoodFromFirstSecond) {
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/8, /*rate=*/8);
  scenario.window = {10, 20};
  scenario.cluster.gateway_count = 2;
  scenario.traffic.workload.tenant_count = 8;
  scenario.traffic.workload.tenant_zipf_exponent = 0;
  scenario.traffic.floods = {{.start_s = 10,
                              .rate = 200,
                              .request_count = 2000,
                              .prompt_length = 3000,
                              .max_tokens = 16}};

  EXPECT_GE(SumWorkload(RunScenario(scenario)).GetGoodFraction(),
            kMinGoodFraction);
}

TEST_F(SchedulingTest, FloodBetweenSmallWorkersGetsNoOtherTenantRefused) {
  Scenario scenario =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/2, /*rate=*/4);
  scenario.window = {6, 36};
  scenario.cluster.core_count = 2;
  scenario.cluster.network = {.median_delay = std::chrono::microseconds(100),
                              .cpu_seconds_per_message = 20e-6,
                              .cpu_seconds_per_byte = 0.5e-9};
  scenario.traffic.workload.tenant_count = 10;
  scenario.traffic.workload.prompt_mean = 280;
  scenario.traffic.workload.output_mean = 20;
  scenario.traffic.floods = {{.start_s = 6,
                              .rate = 60,
                              .request_count = 1800,
                              .prompt_length = 500,
                              .max_tokens = 20}};
  for (const double speed : {0.6, 1.0}) {
    scenario.cluster.speed = speed;
    EXPECT_GE(SumWorkload(RunScenario(scenario)).GetGoodFraction(),
              kMinGoodFraction);
  }
}

TEST_F(SchedulingTest, ThreePercentStealTimeCostsAtMostTenPercentOfGoodput) {
  // This rate keeps 95% of the cores busy.
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/28, /*rate=*/58);
  scenario.cluster.speed = 0.68;
  EXPECT_GE(SumWorkload(RunScenario(scenario)).GetGoodFraction(),
            kMinGoodFraction);

  scenario.steal_times = {{.fraction = 0.03, .burst_s = 0.01}};
  scenario.traffic.rate *= 0.9;

  EXPECT_GE(SumWorkload(RunScenario(scenario)).GetGoodFraction(),
            kMinGoodFraction);
}

TEST_F(SchedulingTest, OpenEndedRequestsUseScarceKvMemoryAsWellAsExactOnes) {
  Scenario scenario = MakeOneMachineScenario(/*core_count=*/8, /*rate=*/30);
  scenario.cluster.orchestrator.kv_memory_bytes = size_t{400} << 20;
  const double exact_goodput = RunScenario(scenario).GetGoodputPerCore();

  scenario.traffic.workload.is_open_ended = true;

  EXPECT_GE(RunScenario(scenario).GetGoodputPerCore(), 0.9 * exact_goodput);
}

TEST_F(SchedulingTest, StallingHostDelaysUnderHalfPercentOfGaps) {
  Scenario scenario = MakeClusterScenario(Layout::kSeparateRoles,
                                          /*worker_count=*/5, /*rate=*/0);
  scenario.window = {0, 1};
  scenario.cluster.orchestrator_count = 1;
  scenario.cluster.orchestrator.scheduler.gap_limit =
      SchedulerOptions().gap_limit;
  scenario.cluster.network = {.median_delay = std::chrono::microseconds(20),
                              .bytes_per_second = 2e9,
                              .cpu_seconds_per_message = 0,
                              .cpu_seconds_per_byte = 0,
                              .retransmission_fraction = 0};
  scenario.traffic.floods = {{.rate = 64,
                              .request_count = 64,
                              .prompt_length = 100,
                              .max_tokens = 1500}};
  scenario.stalls = {{.worker_index = 1, .duration_s = 0.1, .period_s = 0.5}};

  const bench::RequestTotals totals =
      RunScenario(scenario).run.totals.SumTenants();

  EXPECT_EQ(totals.GetGoodFraction(), 1);
  EXPECT_LT(totals.gap.CountAbove(0.09), 0.005 * totals.gap.GetCount());
}

TEST_F(SchedulingTest, LostWorkerFailsNoStreamAndStallsNoneForFiveSeconds) {
  Scenario scenario =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/5, /*rate=*/20);
  // Four workers can serve that rate, and must do so 30 s after the loss.
  scenario.worker_losses = {{.worker_index = 2, .time_s = 15}};
  scenario.window = {45, 55};

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GT(result.run.totals.resume_count, 0);
  EXPECT_GE(SumWorkload(result).GetGoodFraction(), kMinGoodFraction);
  EXPECT_EQ(std::ranges::count(result.records, bench::Outcome::kError,
                               &bench::RequestRecord::outcome),
            0);
  EXPECT_LE(GetMaxGapSeconds(*std::ranges::max_element(
                result.records, {}, bench::GetMaxGapSeconds)),
            5);
}

}  // namespace
}  // namespace moeserve::simulation
