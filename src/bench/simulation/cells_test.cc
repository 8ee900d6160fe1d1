// Workers with both roles on shared VMs, through steps of load and faults.

#include <algorithm>

#include "bench/simulation/scenario_testing.h"
#include "bench/simulation/shared_vms.h"
#include "gmock/gmock.h"

namespace moeserve::simulation {
namespace {

// Requests/s of each worker, near the highest rate at which 99% are good.
constexpr double kPeakRatePerWorker = 5;
constexpr double kMinPartitionGoodputFraction = 0.85;

class CellsTest : public LongSimulationTest {
 protected:
  static Scenario MakeScenario(int worker_count, double rate,
                               bench::Window window, int seed = 1) {
    Scenario scenario =
        MakeClusterScenario(Layout::kBothRoles, worker_count, rate);
    scenario.seed = seed;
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

  static void CheckSlowWorker(double rate, int seed = 1) {
    Scenario scenario = MakeScenario(/*worker_count=*/10, rate, {12, 24}, seed);
    const SimulationResult baseline = RunScenario(scenario);
    // Misses without the fault would lower `min_goodput`.
    EXPECT_GE(baseline.run.totals.SumTenants().GetAdmittedGoodFraction(),
              bench::kMinGoodFraction);
    const double min_goodput = 0.9 * baseline.GetGoodputPerCore();
    const int worker_index = GetMedianWorker(scenario);

    scenario.slowdowns.push_back(
        {.worker_index = worker_index, .speed_factor = 0.5, .start_s = 5});
    EXPECT_GE(RunScenario(scenario).GetGoodputPerCore(), min_goodput);

    scenario.slowdowns.back() = {
        .worker_index = worker_index, .added_round_trip_s = 0.01, .start_s = 5};
    EXPECT_GE(RunScenario(scenario).GetGoodputPerCore(), min_goodput);
  }

  static Scenario MakeLossOfTheFastestWorker(double rate, int seed = 1) {
    Scenario scenario = MakeScenario(/*worker_count=*/14, rate, {3, 12}, seed);
    scenario.worker_losses = {
        {.worker_index = GetFastestWorker(scenario), .time_s = 9}};
    return scenario;
  }

  // Returns the fraction of the goodput that remains.
  static double CheckPartitionOfTheFastestWorker(double rate, int seed = 1) {
    Scenario scenario = MakeScenario(/*worker_count=*/10, rate, {20, 40}, seed);
    const double goodput = RunScenario(scenario).GetGoodputPerCore();
    scenario.partitions = {{.worker_index = GetFastestWorker(scenario),
                            .start_s = 5,
                            .duration_s = 30}};

    const SimulationResult result = RunScenario(scenario);

    EXPECT_GE(result.run.totals.SumTenants().GetAdmittedGoodFraction(),
              bench::kMinGoodFraction);
    return result.GetGoodputPerCore() / goodput;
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

TEST_F(CellsTest, StepThatSaturatesTheTunnelsIsRefusedUntilStreamsAreGood) {
  Scenario scenario =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/8, /*rate=*/70);
  scenario.window = {20, 26};
  scenario.cluster.core_count = 8;
  UseSharedVms(scenario);
  scenario.cluster.network.serial_fraction = 0.9;

  const bench::RequestTotals totals = SumWorkload(RunScenario(scenario));

  EXPECT_GE(totals.GetGoodFraction(), 0.3);
  EXPECT_GE(totals.GetAdmittedGoodFraction(), bench::kMinGoodFraction);
}

TEST_F(CellsTest, OneSlowWorkerInTenCostsAtMostTenPercentOfGoodput) {
  CheckSlowWorker(10 * kPeakRatePerWorker);
}

TEST_F(CellsTest, AdmittedRequestsAreGoodInAnOverloadWithShortRoundTrips) {
  for (int seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    const SimulationResult result = RunScenario(
        MakeScenario(/*worker_count=*/14, /*rate=*/280, {10, 20}, seed));
    EXPECT_GE(result.run.totals.SumTenants().GetAdmittedGoodFraction(),
              bench::kMinGoodFraction);
  }
}

TEST_F(CellsTest, AdmittedRequestsAreGoodInAnOverloadWithLongRoundTrips) {
  for (int seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario =
        MakeScenario(/*worker_count=*/14, /*rate=*/280, {10, 20}, seed);
    // The mean round trip becomes 2.9 ms, as in the overloads of docs/scale.md.
    for (Slowdown& slowdown : scenario.slowdowns)
      slowdown.added_round_trip_s += 0.5e-3;
    const SimulationResult result = RunScenario(scenario);
    EXPECT_GE(result.run.totals.SumTenants().GetAdmittedGoodFraction(),
              bench::kMinGoodFraction);
  }
}

TEST_F(CellsTest, LightLoadOnBusyVmsIsGoodUntilItIsCutOff) {
  Scenario scenario =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/7, /*rate=*/12);
  scenario.window = {8, 16};
  scenario.overrun_s = 2;
  UseBusyVms(scenario, /*mean_steal_fraction=*/0.03);

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(SumWorkload(result).GetGoodFraction(), bench::kMinGoodFraction);
  EXPECT_GT(result.records.back().request.arrival_s, scenario.window.end_s);
  EXPECT_TRUE(result.records.back().is_cut_off);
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
  ExpectOnlyShortStallsOfLostStreams(MakeLossOfTheFastestWorker(/*rate=*/62));
}

TEST_F(CellsTest, LossOfTheFastestWorkerNearCapacityStallsOnlyItsStreams) {
  ExpectOnlyShortStallsOfLostStreams(MakeLossOfTheFastestWorker(/*rate=*/70));
}

TEST_F(CellsTest, KnownIssueLossOfTheFastestWorkerNearCapacity) {
  ExpectKnownIssue([](int seed) {
    ExpectOnlyShortStallsOfLostStreams(
        MakeLossOfTheFastestWorker(/*rate=*/70, seed));
  });
}

TEST_F(CellsTest, KeepsGoodputWhileATenthOfTheWorkersIsCutOffAndReturns) {
  EXPECT_GE(CheckPartitionOfTheFastestWorker(10 * kPeakRatePerWorker),
            kMinPartitionGoodputFraction);
}

class CellsSeedTest : public CellsTest,
                      public testing::WithParamInterface<int> {};

// Bounds KnownIssueLossOfTheFastestWorkerNearCapacity.
TEST_P(CellsSeedTest, LossOfTheFastestWorkerNearCapacityMissesOnlySlightly) {
  const SimulationResult result =
      RunScenario(MakeLossOfTheFastestWorker(/*rate=*/70, /*seed=*/GetParam()));

  int miss_count = 0;  // Of the streams that did not move.
  for (const bench::RequestRecord& record : result.records) {
    if (!result.run.settings.window.Contains(record.request.arrival_s))
      continue;
    EXPECT_EQ(record.outcome, bench::Outcome::kCompleted) << record.error;
    EXPECT_LE(GetMaxGapSeconds(record), 2.3) << record.id;
    miss_count += record.resume_count == 0 &&
                  ClassifyRequest(record, 0.12) != bench::Verdict::kGood;
  }
  EXPECT_GE(result.run.totals.resume_count, 10);
  EXPECT_LE(miss_count, 3);
}

TEST_P(CellsSeedTest, KeepsGoodputWhileATenthOfTheWorkersIsCutOffInAnOverload) {
  EXPECT_GE(CheckPartitionOfTheFastestWorker(/*rate=*/70, /*seed=*/GetParam()),
            kMinPartitionGoodputFraction);
}

TEST_P(CellsSeedTest, OneSlowWorkerInTenCostsAtMostTenPercentInAnOverload) {
  CheckSlowWorker(/*rate=*/80, /*seed=*/GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, CellsSeedTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace moeserve::simulation
