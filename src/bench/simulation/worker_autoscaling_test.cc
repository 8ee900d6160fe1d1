#include "bench/office_load.h"
#include "bench/simulation/fleet_simulator.h"
#include "bench/simulation/scenario_testing.h"
#include "gtest/gtest-spi.h"

namespace moeserve::simulation {
namespace {

using WorkerAutoscalingTest = LongSimulationTest;

TEST_F(WorkerAutoscalingTest, FleetFollowsTheOfficeDay) {
  constexpr double kPeakRate = 150;
  constexpr int kSecondsPerHour = 300;
  const int static_count = FindStaticWorkerCount(kPeakRate, /*seed=*/1);
  FleetSimulator simulator(2 * static_count, 2, /*should_autoscale=*/true,
                           /*seed=*/1);

  const auto [totals, ramp_good_fraction] =
      RunFleetDay(simulator, kPeakRate, kSecondsPerHour);

  EXPECT_LE(totals.worker_seconds,
            0.6 * static_count * bench::kHoursPerDay * kSecondsPerHour);
  EXPECT_LE(totals.refused_count, 0.01 * totals.request_count);
  EXPECT_GE(ramp_good_fraction, 0.95);
  EXPECT_EQ(totals.broken_stream_count, 0);
}

TEST_F(WorkerAutoscalingTest, FleetThatStartsIn20SecondsFollowsASevenfoldRamp) {
  FleetSimulator simulator(150, 17, /*should_autoscale=*/true, /*seed=*/1,
                           /*start_time=*/std::chrono::seconds(20));

  EXPECT_LE(RunSevenfoldRamp(simulator, /*initial_rate=*/60), 0.05);
  EXPECT_EQ(simulator.totals().broken_stream_count, 0);
}

TEST_F(WorkerAutoscalingTest, KnownIssueFleetFollowsASevenfoldRamp) {
  FleetSimulator simulator(20, 2, /*should_autoscale=*/true, /*seed=*/1);

  const double refused_fraction =
      RunSevenfoldRamp(simulator, /*initial_rate=*/6);

  EXPECT_EQ(simulator.totals().broken_stream_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(refused_fraction, 0.05),
                          "refused_fraction");
}

TEST_F(WorkerAutoscalingTest, ConstantLoadChangesNothing) {
  FleetSimulator simulator(20, 2, /*should_autoscale=*/true, /*seed=*/1);
  simulator.Run(600, 50);
  const int operation_count = simulator.totals().operation_count;
  EXPECT_GE(simulator.CountRunningWorkers(), 11);

  simulator.Run(1800, 50);

  EXPECT_EQ(simulator.totals().operation_count, operation_count);
}

TEST_F(WorkerAutoscalingTest, LoadIsAccurateOneMinuteAfterAnIdlePeriod) {
  for (const double rate : {40, 200}) {
    FleetSimulator simulator(12, 12, /*should_autoscale=*/false, /*seed=*/1);
    simulator.Run(300, 0.01);
    simulator.Run(60, rate);
    const double early_load = simulator.capacity().worker_load();
    double steady_load = 0;
    for (int sample = 0; sample < 10; ++sample) {
      simulator.Run(100, rate);
      steady_load += simulator.capacity().worker_load() / 10;
    }

    EXPECT_NEAR(early_load / steady_load, 1, 0.15);
  }
}

TEST_F(WorkerAutoscalingTest, ControllerWithoutStateKeepsTheNeededWorkers) {
  FleetSimulator simulator(20, 13, /*should_autoscale=*/true, /*seed=*/1);
  FleetSimulator undisturbed(20, 13, /*should_autoscale=*/true, /*seed=*/1);
  const int static_count = FindStaticWorkerCount(50, /*seed=*/1);
  for (int restart = 0; restart < 5; ++restart) {
    for (int second = 0; second < 200; ++second) {
      simulator.Run(1, 50);
      ASSERT_GE(simulator.CountRunningWorkers(), static_count);
    }
    undisturbed.Run(200, 50);
    EXPECT_LE(simulator.CountRunningWorkers(),
              undisturbed.CountRunningWorkers() + 2);
    simulator.RestartController();
  }
  EXPECT_LE(simulator.totals().refused_count,
            0.01 * simulator.totals().request_count);
}

TEST_F(WorkerAutoscalingTest,
       CountThatAnOverloadNeedsServesItWithLittleExcess) {
  constexpr double kRate = 45;
  const auto get_good_fraction = [](int worker_count) {
    return SumWorkload(RunScenario(MakeClusterScenario(Layout::kBothRoles,
                                                       worker_count, kRate)))
        .GetGoodFraction();
  };
  const SimulationResult overload =
      RunScenario(MakeClusterScenario(Layout::kBothRoles, 2, kRate));
  ASSERT_LT(SumWorkload(overload).GetGoodFraction(), 0.5);
  const int needed_count = overload.second_capacities[49].needed_worker_count();

  EXPECT_GE(get_good_fraction(needed_count - 1), 0.99);
  EXPECT_LT(get_good_fraction(std::ceil(needed_count / 1.25) - 2), 0.99);
}

TEST_F(WorkerAutoscalingTest, WorkersJoinAndLeaveWithoutHarmingStreams) {
  Scenario scenario = MakeClusterScenario(Layout::kBothRoles, 6, 24);
  scenario.traffic.rate_steps = {{40, 3}};
  scenario.window = {20, 130};
  scenario.cluster.initial_worker_count = 2;
  scenario.cluster.workers.start_time = std::chrono::seconds(3);
  scenario.cluster.workers.stop_delay = std::chrono::seconds(16);

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(CountRunningWorkers(result.second_capacities[39]), 4);
  EXPECT_EQ(CountRunningWorkers(result.second_capacities[129]), 2);
  EXPECT_GE(SumWorkload(result).GetGoodFraction(), 0.99);
  EXPECT_LT(SumWorkload(result).gap.GetPercentileMs(100), 500);
}

}  // namespace
}  // namespace moeserve::simulation
