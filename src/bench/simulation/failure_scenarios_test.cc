#include "bench/simulation/cluster_simulator.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

constexpr Traffic kTraffic{.stream_count = 1600};
constexpr char kHost[] = "expert-host-003:7000";

class FailureTest : public testing::Test {
 protected:
  static SimulationOptions MakeOptions() {
    SimulationOptions options{.host_count = 16, .controller_count = 2};
    options.placement.autoscaler.spare_policy = SparePolicy::kUnderLoad;
    return options;
  }

  FailureTest() {
    simulator_.Run(20s, kTraffic);
    initial_stats_ = simulator_.stats();
  }

  bool IsListed(const std::string& host) const {
    return std::ranges::any_of(
        simulator_.GetRoutedPlacement(),
        [&](const auto& replicas) { return FindReplica(replicas, host); });
  }

  uint64_t CountColdCalls() const {
    return simulator_.stats().cold_call_count - initial_stats_.cold_call_count;
  }

  // Expects that all nodes follow `epoch`, and that nothing else has changed.
  void ExpectUndisturbedUnder(uint64_t epoch) const {
    EXPECT_EQ(simulator_.stats().placement_change_count,
              initial_stats_.placement_change_count);
    EXPECT_EQ(CountColdCalls(), 0);
    for (const auto& [address, node] : simulator_.nodes()) {
      if (node.is_cut_off) continue;
      EXPECT_EQ(node.heartbeat.highest_epoch(), epoch) << address;
      if (node.host) continue;
      EXPECT_EQ(node.table->version().epoch(), epoch) << address;
      EXPECT_EQ(node.table->members_size(), simulator_.nodes().size());
    }
  }

  ClusterSimulator simulator_{MakeOptions()};
  SimulationStats initial_stats_;
};

TEST_F(FailureTest, StandbyContinuesPlacement) {
  simulator_.RestartController(0);
  simulator_.GrantLease(1, 2);
  simulator_.Run(30s, kTraffic);

  ExpectUndisturbedUnder(2);
}

TEST_F(FailureTest, LeaderWithEmptyStateContinuesPlacement) {
  simulator_.RestartController(0);
  simulator_.GrantLease(0, 2);
  simulator_.Run(30s, kTraffic);

  ExpectUndisturbedUnder(2);
}

TEST_F(FailureTest, OldLeaderStopsWhenNodesFollowSuccessor) {
  simulator_.GrantLease(1, 2);
  simulator_.Run(5s, kTraffic);

  EXPECT_FALSE(simulator_.controller(0).is_leader());
  ExpectUndisturbedUnder(2);
}

TEST_F(FailureTest, LeaderRaisesEpochThatLedgerHasLost) {
  simulator_.RestartController(0);
  simulator_.GrantLease(1, 7);
  simulator_.Run(5s, kTraffic);
  simulator_.RestartController(0);
  simulator_.RestartController(1);
  simulator_.GrantLease(0, 2);
  simulator_.Run(5s, kTraffic);

  ExpectUndisturbedUnder(8);
}

TEST_F(FailureTest, HostThatOrchestratorsStillReachKeepsItsReplicas) {
  simulator_.CutOffNode(kHost);
  simulator_.Run(10s, kTraffic);

  EXPECT_TRUE(IsListed(kHost));
  ExpectUndisturbedUnder(1);
}

TEST_F(FailureTest, ReplacesFailedHostWithinTwoSeconds) {
  simulator_.KillNode(kHost);
  simulator_.Run(2s, kTraffic);
  EXPECT_FALSE(IsListed(kHost));

  simulator_.Run(3s, kTraffic);
  simulator_.Run(2s, kTraffic);
  EXPECT_LE(simulator_.GetImbalance(), 1.15);
}

TEST_F(FailureTest, DrainsHostWithoutColdServingCalls) {
  simulator_.DrainNode(kHost);
  simulator_.Run(3s, kTraffic);

  EXPECT_FALSE(simulator_.nodes().at(kHost).is_alive);
  EXPECT_FALSE(IsListed(kHost));
  EXPECT_EQ(simulator_.controller(0).membership().FindNode(kHost), nullptr);
  EXPECT_EQ(CountColdCalls(), 0);
}

TEST_F(FailureTest, GivesLoadToHostsThatJoin) {
  std::string address;
  for (int index = 0; index < 4; ++index) {
    address = simulator_.AddNode(wire::ROLE_EXPERT_HOST);
  }
  simulator_.Run(3s, kTraffic);
  simulator_.Run(2s, kTraffic);

  EXPECT_TRUE(IsListed(address));
  EXPECT_LE(simulator_.GetImbalance(), 1.15);
  EXPECT_EQ(CountColdCalls(), 0);
}

TEST(JoinTest, HostThatJoinsJustAfterAnotherDoesNotWaitForItsLoads) {
  ClusterSimulator simulator(
      {.host = {.load_bytes_per_second = 60e6}, .host_count = 1});
  simulator.Run(40s, kTraffic);

  simulator.AddNode(wire::ROLE_EXPERT_HOST);
  simulator.Run(2 * ClusterSimulator::kStep, kTraffic);
  simulator.AddNode(wire::ROLE_EXPERT_HOST);
  simulator.Run(8s, kTraffic);

  EXPECT_EQ(simulator.CountServingHosts(), 3);
}

}  // namespace
}  // namespace moeserve
