// Workers with both roles on shared VMs, through steps of load and faults.

#include <algorithm>

#include "bench/simulation/scenario_testing.h"
#include "bench/simulation/shared_vms.h"
#include "gmock/gmock.h"

namespace moeserve::simulation {
namespace {

// Requests/s of each worker, near the highest rate at which 99% are good.
constexpr double kPeakRatePerWorker = 5;

class CellsTest : public LongSimulationTest {
 protected:
  static Scenario MakeScenario(int worker_count, double rate,
                               bench::Window window) {
    Scenario scenario =
        MakeClusterScenario(Layout::kBothRoles, worker_count, rate);
    scenario.window = window;
    scenario.traffic.workload.output_mean = 80;
    scenario.traffic.workload.output_sigma = 0.2;
    UseSharedVms(scenario);
    return scenario;
  }

  // UseSharedVms() lists the workers in ascending order of their delay.
  static int GetMedianWorker(const Scenario& scenario) {
    return scenario.slowdowns[scenario.slowdowns.size() / 2].worker_index;
  }
  // Decode calls prefer its host, so its failure affects the most streams.
  static int GetFastestWorker(const Scenario& scenario) {
    return scenario.slowdowns[0].worker_index;
  }
};

TEST_F(CellsTest, StepFromIdleIsGoodWithinThreeSecondsAndCrossesMachines) {
  Scenario scenario = MakeScenario(/*worker_count=*/60, /*rate=*/480, {3, 5});
  scenario.traffic.workload.prompt_mean = 400;
  scenario.traffic.workload.output_mean = 30;

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(result.run.totals.SumTenants().GetGoodFraction(),
            bench::kMinGoodFraction);
  EXPECT_THAT(result.second_counters,
              testing::Each(testing::Field(
                  &ClusterCounters::same_machine_call_count, 0)));
}

TEST_F(CellsTest, OneSlowWorkerInTenCostsAtMostTenPercentOfGoodput) {
  Scenario scenario =
      MakeScenario(/*worker_count=*/10, 10 * kPeakRatePerWorker, {12, 24});
  const double min_goodput = 0.9 * RunScenario(scenario).GetGoodputPerCore();
  const int worker_index = GetMedianWorker(scenario);

  scenario.slowdowns.push_back(
      {.worker_index = worker_index, .speed_factor = 0.5, .start_s = 5});
  EXPECT_GE(RunScenario(scenario).GetGoodputPerCore(), min_goodput);

  scenario.slowdowns.back() = {
      .worker_index = worker_index, .added_round_trip_s = 0.01, .start_s = 5};
  EXPECT_GE(RunScenario(scenario).GetGoodputPerCore(), min_goodput);
}

TEST_F(CellsTest, LossOfTheFastestHostMakesNoStreamMiss) {
  Scenario scenario = MakeScenario(/*worker_count=*/16, /*rate=*/40, {3, 16});
  scenario.cluster.layout = Layout::kSeparateRoles;
  const auto host = std::ranges::find_if(
      scenario.slowdowns,
      [](const Slowdown& slowdown) { return slowdown.worker_index >= 8; });
  scenario.worker_losses = {{.worker_index = host->worker_index, .time_s = 12}};

  EXPECT_EQ(SumWorkload(RunScenario(scenario)).GetGoodFraction(), 1);
}

TEST_F(CellsTest, LossOfTheFastestWorkerStallsOnlyItsStreamsForTwoSeconds) {
  Scenario scenario = MakeScenario(/*worker_count=*/14, /*rate=*/62, {3, 12});
  scenario.worker_losses = {
      {.worker_index = GetFastestWorker(scenario), .time_s = 9}};

  ExpectOnlyShortStallsOfLostStreams(scenario);
}

TEST_F(CellsTest, KeepsGoodputWhileATenthOfTheWorkersIsCutOffAndReturns) {
  Scenario scenario =
      MakeScenario(/*worker_count=*/10, 10 * kPeakRatePerWorker, {20, 40});
  const double goodput = RunScenario(scenario).GetGoodputPerCore();
  scenario.partitions = {{.worker_index = GetFastestWorker(scenario),
                          .start_s = 5,
                          .duration_s = 30}};

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(result.GetGoodputPerCore(), 0.85 * goodput);
  EXPECT_GE(result.run.totals.SumTenants().GetAdmittedGoodFraction(),
            bench::kMinGoodFraction);
}

}  // namespace
}  // namespace moeserve::simulation
