#include <tuple>

#include "bench/simulation/cluster_simulator.h"
#include "bench/simulation/office_day.h"
#include "gmock/gmock.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

// One simulated host is about half busy with this many streams.
constexpr double kStreamsPerHost = 100;

// Blocks of 302 MB that take 2 s to load.
SimulationOptions MakeSlowLoadOptions(int host_count) {
  SimulationOptions options{.host_count = host_count};
  options.placement.layout.block_size = 64;
  options.placement.layout.expert_bytes = 4'720'000;
  options.host.load_bytes_per_second = 150e6;
  return options;
}

int CountSpares(const Placement& placement) {
  int count = 0;
  for (const LayerReplicas& replicas : placement) {
    count += std::ranges::count_if(replicas, &Replica::is_spare);
  }
  return count;
}

// Returns the busiest host's busy time divided by the mean.
double GetBusyTimeImbalance(const ClusterSimulator& simulator, int host_count) {
  double maximum = 0;
  double sum = 0;
  for (const auto& [address, node] :
       simulator.controller(0).membership().nodes()) {
    if (!node.HasRole(wire::ROLE_EXPERT_HOST)) continue;
    maximum = std::max(maximum, node.rates.busy_seconds);
    sum += node.rates.busy_seconds;
  }
  return maximum * host_count / sum;
}

class SkewTest : public testing::TestWithParam<std::tuple<int, Replication>> {};

TEST_P(SkewTest, BalancesHostsBeforeAndAfterTopicCollapse) {
  const auto [host_count, replication] = GetParam();
  SimulationOptions options{.host_count = host_count};
  options.placement.replication = replication;
  options.placement.autoscaler.min_host_count = host_count;
  ClusterSimulator simulator(options);
  const double stream_count = kStreamsPerHost * host_count;

  simulator.Run(10s, {stream_count});
  const uint64_t cold_call_count = simulator.stats().cold_call_count;
  simulator.Run(5s, {stream_count});
  EXPECT_LE(simulator.GetImbalance(), 1.15);

  simulator.Run(9s, {stream_count, /*topic_count=*/1});
  simulator.Run(1s, {stream_count, /*topic_count=*/1});
  EXPECT_LE(simulator.GetImbalance(), 1.15);
  EXPECT_EQ(simulator.stats().cold_call_count, cold_call_count);
}

INSTANTIATE_TEST_SUITE_P(
    HostCounts, SkewTest,
    testing::Combine(testing::Values(2, 5, 7, 16, 23, 30, 48, 61),
                     testing::Values(Replication::kWholeLayer,
                                     Replication::kHotBlocks)));

class HostSpeedTest : public testing::TestWithParam<int> {};

TEST_P(HostSpeedTest, EqualizesBusyTimeOfUnequalHostsAndSettles) {
  const int host_count = GetParam();
  SimulationOptions options{.host_count = host_count,
                            .orchestrator_count = 1,
                            .host_speeds = {1, 0.4, 1.2, 0.8, 1, 0.9}};
  options.placement.autoscaler.min_host_count = host_count;
  ClusterSimulator simulator(options);
  const Traffic traffic{.stream_count = 180.0 * host_count};
  simulator.Run(20s, traffic);
  const int change_count = simulator.stats().placement_change_count;

  simulator.Run(60s, traffic);

  EXPECT_LE(GetBusyTimeImbalance(simulator, host_count), 1.15);
  EXPECT_LE(simulator.stats().placement_change_count, change_count + 2);
}

INSTANTIATE_TEST_SUITE_P(HostCounts, HostSpeedTest, testing::Values(6, 30, 64));

class SharedMachineTest : public testing::TestWithParam<int> {};

TEST_P(SharedMachineTest, DefaultsBalanceAllHostsAcrossMachinesAndSettle) {
  const int worker_count = GetParam();
  ClusterSimulator simulator({.host = {.thread_count = 10},
                              .host_count = worker_count,
                              .orchestrator_count = worker_count,
                              .host_speeds = {1, 0.5, 1.2, 0.8, 1, 0.9},
                              .has_shared_machines = true});
  const Traffic traffic{.stream_count = 200.0 * worker_count};
  simulator.Run(3s, traffic);
  const uint64_t route_count = simulator.stats().same_machine_route_count;
  simulator.Run(57s, traffic);
  const int change_count = simulator.stats().placement_change_count;

  simulator.Run(100s, traffic);

  EXPECT_EQ(simulator.stats().same_machine_route_count, route_count);
  EXPECT_EQ(simulator.CountServingHosts(), worker_count);
  EXPECT_LE(GetBusyTimeImbalance(simulator, worker_count), 1.15);
  EXPECT_LE(simulator.stats().placement_change_count, change_count + 2);
  EXPECT_LE(simulator.GetResidentCopies(),
            std::max(3.2, 1.5 + worker_count / 24.0));
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, SharedMachineTest,
                         testing::Values(4, 14, 60));

TEST(ScalingTest, KeepsEqualHostsBalancedWhenSmallBatchesSaturateThem) {
  SimulationOptions options{.host_count = 64, .orchestrator_count = 128};
  options.placement.autoscaler.min_host_count = 64;
  ClusterSimulator simulator(options);

  simulator.Run(40s, {20'000});
  simulator.Run(5s, {20'000});

  EXPECT_LE(simulator.GetImbalance(), 1.15);
}

TEST(ScalingTest, HotBlockReplicationUsesLessMemory) {
  const auto get_resident_copies = [](Replication replication) {
    SimulationOptions options{.host_count = 30};
    options.placement.layout.block_size = 1;
    options.placement.replication = replication;
    options.placement.autoscaler.min_host_count = 30;
    ClusterSimulator simulator(options);
    simulator.Run(10s, {30 * kStreamsPerHost});
    return simulator.GetResidentCopies();
  };

  EXPECT_LT(get_resident_copies(Replication::kHotBlocks),
            0.75 * get_resident_copies(Replication::kWholeLayer));
}

TEST(ScalingTest, ColdStampedeStartsAtMostTwoCopiesOfEachBlock) {
  ClusterSimulator simulator(MakeSlowLoadOptions(/*host_count=*/48));
  simulator.Run(1s, {});

  for (int step = 0; step < 12; ++step) {
    simulator.Run(ClusterSimulator::kStep, {5000});
    std::vector<int> copy_counts(24);
    for (const auto& [address, node] : simulator.nodes()) {
      for (const auto& layer : node.heartbeat.expert_host().layers()) {
        copy_counts[layer.layer()] +=
            (GetResidentExperts(layer) | GetLoadingExperts(layer)) != 0;
      }
    }
    ASSERT_THAT(copy_counts, testing::Each(testing::AnyOf(1, 2)));
  }
}

// The parameters are the seconds with and without traffic.
class SettlingTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(SettlingTest, StopsChangingPlacementAndRepeatsNoLoad) {
  const auto [on_seconds, off_seconds] = GetParam();
  SimulationOptions options{.host_count = 16};
  options.placement.layout.block_size = 16;
  options.placement.autoscaler.spare_policy = SparePolicy::kUnderLoad;
  ClusterSimulator simulator(options);
  const auto run_periods = [&, on = on_seconds, off = off_seconds] {
    for (int time = 0; time < 300; time += on + off) {
      simulator.Run(std::chrono::seconds(on), {300});
      simulator.Run(std::chrono::seconds(off), {});
    }
  };

  run_periods();
  const int change_count = simulator.stats().placement_change_count;
  run_periods();

  EXPECT_EQ(simulator.stats().placement_change_count, change_count);
  EXPECT_EQ(simulator.CountRepeatedLoads(), 0);
}

INSTANTIATE_TEST_SUITE_P(Periods, SettlingTest,
                         testing::Values(std::tuple(60, 0), std::tuple(20, 20),
                                         std::tuple(5, 53), std::tuple(2, 60),
                                         std::tuple(5, 62)));

TEST(ScalingTest, KeepsSparesUnderLoadOneCopyAtNightAndNoneInSilence) {
  SimulationOptions options;
  options.placement.autoscaler.spare_policy = SparePolicy::kUnderLoad;
  ClusterSimulator simulator(options);

  simulator.Run(70s, {400});
  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 24);
  EXPECT_NEAR(simulator.GetResidentCopies(), 2, 0.1);

  simulator.Run(160s, {1});
  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 0);
  EXPECT_LE(simulator.GetResidentCopies(), 1);

  simulator.Run(60s, {});
  EXPECT_EQ(simulator.GetResidentCopies(), 0);
}

TEST(ScalingTest, AddsSparesAutomaticallyWhenCallsStall) {
  ClusterSimulator simulator({});
  simulator.Run(10s, {400});
  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 0);

  simulator.Run(10s, {.stream_count = 400, .stalled_token_fraction = 0.02});
  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 24);
}

TEST(ScalingTest, ListsSparesWithinASecondOfOneStallOfManyStreams) {
  SimulationOptions options;
  options.placement.layout.block_size = 1;
  ClusterSimulator simulator(options);
  simulator.Run(30s, {64});
  ASSERT_EQ(CountSpares(simulator.GetRoutedPlacement()), 0);

  // One of each stream's five tokens in this step.
  simulator.Run(ClusterSimulator::kStep,
                {.stream_count = 64, .stalled_token_fraction = 0.2});
  simulator.Run(1s, {64});

  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 24);
}

TEST(ScalingTest, AddsSparesAutomaticallyWhenLoadsAreSlow) {
  ClusterSimulator simulator(MakeSlowLoadOptions(/*host_count=*/24));

  simulator.Run(10s, {400});

  EXPECT_EQ(CountSpares(simulator.GetRoutedPlacement()), 24);
}

TEST(ScalingTest, PacksFallingLoadAndSpreadsRisingLoadWithoutColdCalls) {
  ClusterSimulator simulator({.host_count = 16, .orchestrator_count = 8});
  simulator.Run(10s, {1600});
  EXPECT_EQ(simulator.CountServingHosts(), 16);
  const ScalingDecision peak = simulator.controller(0).scaling();
  const uint64_t cold_call_count = simulator.stats().cold_call_count;

  simulator.Run(100s, {20});
  const ScalingDecision valley = simulator.controller(0).scaling();
  EXPECT_LE(simulator.CountServingHosts(), 4);
  EXPECT_EQ(simulator.CountServingHosts(), valley.needed_host_count);
  EXPECT_LT(valley.needed_host_count, peak.needed_host_count);

  simulator.Run(4s, {1600});
  EXPECT_EQ(simulator.CountServingHosts(), 16);
  EXPECT_EQ(simulator.stats().cold_call_count, cold_call_count);
}

TEST(ScalingTest, OfficeDayNeedsAtMostSixtyPercentOfTwoCopies) {
  SimulationOptions options;
  options.placement.layout.block_size = 16;
  ClusterSimulator simulator(options);

  EXPECT_LE(RunOfficeDay(simulator, 400), 0.6 * 2);
  EXPECT_EQ(simulator.CountRepeatedLoads(), 0);
}

}  // namespace
}  // namespace moeserve
