#include "orchestrator/expert_client/replica_router.h"

#include <deque>

#include "gmock/gmock.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/cluster_testing.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""us;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimePoint kRoutingTime(1000s);
constexpr ExpertMask kLayer = 0xffff;
constexpr Priority kUrgent = Priority::kUrgent;
constexpr Priority kBackground = Priority::kBackground;

class ReplicaRouterTest : public testing::Test {
 protected:
  ReplicaRouterTest() {
    for (const char* machine : {"a", "a", "b", "c"}) {
      HostState& host = hosts_.emplace_back(1, 1s);
      host.is_connected = true;
      host.machine = machine;
      table_.AddMember(wire::ROLE_EXPERT_HOST,
                       "host:" + std::to_string(hosts_.size()), machine);
    }
  }

  void AddReplica(int host_index, float weight, ExpertMask experts = kLayer) {
    table_.AddReplica(0, host_index, weight, experts);
    for (ReplicaRouter* router : {&router_, &large_router_}) {
      router->UpdateTable(table_.table(),
                          {&hosts_[0], &hosts_[1], &hosts_[2], &hosts_[3]});
    }
  }

  void SetWarmExperts(int host_index, ExpertMask experts) {
    hosts_[host_index].residency[0] = {experts, 0, kRoutingTime};
  }

  void StallHost(int host_index) {
    hosts_[host_index].liveness.StartPing(/*has_late_call=*/true);
    hosts_[host_index].liveness.AddUnresponsiveTime(
        LivenessMonitor::kStallTimeout);
  }

  // Calls take 2 ms on a typical host.
  void RecordCalls(int host_index, Duration latency,
                   TimePoint now = kRoutingTime) {
    for (int index = 0; index < 100; ++index)
      hosts_[host_index].slowdowns.urgent.RecordLatency(latency, 2ms, now);
  }

  testing::Matcher<const CallTarget&> IsTarget(
      int host_index, ExpertMask experts,
      ColdPolicy policy = ColdPolicy::kLoadAndWait) {
    return testing::FieldsAre(&hosts_[host_index], experts, policy);
  }

  // Returns the host's share of an expert's rows, when few batches are large.
  double MeasureShare(int host_index, ExpertMask expert) {
    double host_row_count = 0;
    double total_row_count = 0;
    for (int index = 0; index < 1000; ++index) {
      const int row_count = index % 10 == 0 ? 1000 : 5;
      total_row_count += row_count;
      for (const CallTarget& target :
           router_.RouteBatch(0, kLayer, row_count, kUrgent, kRoutingTime)) {
        if (target.host == &hosts_[host_index] && (target.experts & expert)) {
          host_row_count += row_count;
        }
      }
    }
    return host_row_count / total_row_count;
  }

  TableBuilder table_{/*layer_count=*/1, /*block_size=*/4};
  std::deque<HostState> hosts_;
  ReplicaRouter router_{{.layer_count = 1, .expert_count = 16}, {}};
  // One thread reads one of its experts in 0.4 ms.
  ReplicaRouter large_router_{{.layer_count = 1,
                               .expert_count = 16,
                               .hidden_size = 1024,
                               .intermediate_size = 1536},
                              {}};
};

TEST_F(ReplicaRouterTest, DividesRowsOfEachExpertByWeight) {
  AddReplica(0, 1);
  AddReplica(1, 3);
  AddReplica(2, 4, 0xf);
  AddReplica(3, 0);

  EXPECT_NEAR(MeasureShare(2, 0x1), 0.5, 0.01);
  EXPECT_NEAR(MeasureShare(0, 0x10), 0.25, 0.01);
  EXPECT_EQ(MeasureShare(3, kLayer), 0);
}

TEST_F(ReplicaRouterTest, DividesRowsAmongReplicasOnOtherMachines) {
  AddReplica(0, 1);
  AddReplica(2, 3);
  AddReplica(3, 4);
  hosts_[3].is_same_machine = true;

  EXPECT_NEAR(MeasureShare(0, kLayer), 0.25, 0.01);
  EXPECT_EQ(MeasureShare(3, kLayer), 0);
}

TEST_F(ReplicaRouterTest, CallsSameMachineOnlyIfNoOtherReplicaIsUsable) {
  AddReplica(3, 1);
  AddReplica(2, 0);
  hosts_[3].is_same_machine = true;
  const std::vector<const HostState*> tried_hosts = {&hosts_[2]};
  EXPECT_EQ(MeasureShare(2, kLayer), 1);
  EXPECT_THAT(router_.RouteHedge(0, tried_hosts, kRoutingTime), IsEmpty());

  StallHost(2);
  EXPECT_EQ(MeasureShare(3, kLayer), 1);
  EXPECT_THAT(router_.RouteHedge(0, tried_hosts, kRoutingTime),
              ElementsAre(IsTarget(3, kLayer, ColdPolicy::kRefuse)));
}

TEST_F(ReplicaRouterTest, LoadsOnAFallbackIfTheTableAvoidsSameMachineCalls) {
  table_.table().set_avoids_same_machine_calls(true);
  AddReplica(3, 1);
  hosts_[3].is_same_machine = true;
  SetWarmExperts(3, kLayer);
  EXPECT_THAT(
      router_.RouteRetry(0, 0xf, kRoutingTime),
      ElementsAre(IsTarget(GetFallbackHosts(table_.table(), 0)[0], 0xf)));

  for (const int index : {0, 1, 2}) hosts_[index].is_connected = false;
  EXPECT_THAT(router_.RouteRetry(0, 0xf, kRoutingTime),
              ElementsAre(IsTarget(3, 0xf)));
}

TEST_F(ReplicaRouterTest, SendsPrefillToHostsThatDecodeAvoids) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  RecordCalls(0, 2ms);
  RecordCalls(2, 3ms);

  int spare_call_count = 0;
  for (int index = 0; index < 100; ++index) {
    spare_call_count +=
        router_.RouteBatch(0, kLayer, 256, kBackground, kRoutingTime)[0].host ==
        &hosts_[2];
  }

  EXPECT_GT(spare_call_count, 95);
  EXPECT_EQ(MeasureShare(0, kLayer), 1);
}

TEST_F(ReplicaRouterTest, KeepsTableWeightsWhileLatenciesAreSimilar) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  RecordCalls(0, 2050us);
  RecordCalls(2, 2ms);

  EXPECT_EQ(MeasureShare(0, kLayer), 1);
}

TEST_F(ReplicaRouterTest, MovesFewCallsOfASlightlySlowerHost) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  RecordCalls(0, 2150us);
  RecordCalls(2, 2ms);

  EXPECT_NEAR(MeasureShare(2, kLayer), 0.25, 0.1);
}

TEST_F(ReplicaRouterTest, MovesMostCallsOfOnePriorityToTheFastestCopy) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  AddReplica(3, 0);
  RecordCalls(0, 5ms);
  RecordCalls(2, 5ms);
  RecordCalls(3, 2ms);

  EXPECT_GT(MeasureShare(3, kLayer), 0.8);
  EXPECT_THAT(router_.RouteBatch(0, kLayer, 1, kBackground, kRoutingTime),
              ElementsAre(IsTarget(0, kLayer)));
}

TEST_F(ReplicaRouterTest, ReturnsToAHostWhoseSlowCallsAreOld) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  RecordCalls(0, 20ms, kRoutingTime - 20s);

  EXPECT_EQ(MeasureShare(0, kLayer), 1);
}

TEST_F(ReplicaRouterTest, PrefersSpareThenStalledReplicaThenFallback) {
  AddReplica(0, 1);
  AddReplica(1, 0);
  StallHost(0);
  EXPECT_THAT(router_.RouteRetry(0, 0xf, kRoutingTime),
              ElementsAre(IsTarget(1, 0xf)));

  hosts_[1].is_connected = false;
  EXPECT_THAT(router_.RouteRetry(0, 0xf, kRoutingTime),
              ElementsAre(IsTarget(0, 0xf)));

  hosts_[0].liveness.AddUnresponsiveTime(1s);
  EXPECT_THAT(
      router_.RouteRetry(0, 0xf, kRoutingTime),
      ElementsAre(IsTarget(GetFallbackHosts(table_.table(), 0)[0], 0xf)));

  hosts_[2].is_connected = hosts_[3].is_connected = false;
  EXPECT_THAT(router_.RouteRetry(0, 0xf, kRoutingTime), IsEmpty());
}

TEST_F(ReplicaRouterTest, FallsBackToHostOfOtherBlocks) {
  AddReplica(0, 1, 0x00ff);
  AddReplica(1, 1, 0xff00);
  for (const int index : {0, 2, 3}) hosts_[index].is_connected = false;

  EXPECT_THAT(router_.RouteRetry(0, 0xf, kRoutingTime),
              ElementsAre(IsTarget(1, 0xf)));
}

TEST_F(ReplicaRouterTest, WaitsOnLoadOnlyForExpertsThatAreWarmNowhere) {
  AddReplica(0, 1);
  SetWarmExperts(3, 0xf);
  EXPECT_THAT(router_.RouteRetry(0, 0xff, kRoutingTime),
              ElementsAre(IsTarget(0, 0xff, ColdPolicy::kLoadAndRefuse)));

  EXPECT_THAT(
      router_.RouteColdRows(0, 0xff, kRoutingTime),
      ElementsAre(IsTarget(3, 0xf, ColdPolicy::kRefuse), IsTarget(0, 0xf0)));
}

TEST_F(ReplicaRouterTest, HedgesToWarmListedReplicasOnOtherMachinesFirst) {
  AddReplica(0, 1);
  AddReplica(1, 1);
  AddReplica(2, 0);
  SetWarmExperts(1, 0xff);

  const std::vector<const HostState*> tried_hosts = {&hosts_[0]};
  EXPECT_THAT(router_.RouteHedge(0, tried_hosts, kRoutingTime),
              ElementsAre(IsTarget(2, kLayer, ColdPolicy::kRefuse),
                          IsTarget(1, 0xff, ColdPolicy::kRefuse)));
}

TEST_F(ReplicaRouterTest, DividesEachPriorityByWeight) {
  AddReplica(0, 1);
  AddReplica(1, 1);
  int urgent_count = 0;
  for (int index = 0; index < 100; ++index) {
    urgent_count +=
        router_.RouteBatch(0, kLayer, 64, kUrgent, kRoutingTime)[0].host ==
        &hosts_[0];
    router_.RouteBatch(0, kLayer, 64, kBackground, kRoutingTime);
  }

  EXPECT_EQ(urgent_count, 50);
}

TEST_F(ReplicaRouterTest, SplitsLargeExpertsAmongWarmReplicasByWeight) {
  AddReplica(0, 1);
  AddReplica(1, 3);
  AddReplica(2, 4);  // Cold.
  AddReplica(3, 0);
  for (const int index : {0, 1, 3}) SetWarmExperts(index, kLayer);

  int first_expert_count = 0;
  for (int index = 0; index < 100; ++index) {
    const CallTargets targets =
        large_router_.RouteBatch(0, kLayer, 8, kUrgent, kRoutingTime);
    ASSERT_EQ(targets.size(), 2);
    EXPECT_EQ(targets[1].host, &hosts_[1]);
    EXPECT_EQ(targets[0].experts ^ targets[1].experts, kLayer);
    EXPECT_NEAR(CountExperts(targets[0].experts), 4, 1);
    first_expert_count += targets[0].experts & 1;
  }
  EXPECT_NEAR(first_expert_count, 25, 5);
}

TEST_F(ReplicaRouterTest, SplitsOnlyBatchesThatWaitLongForWeights) {
  for (const int index : {0, 1}) {
    AddReplica(index, 1);
    SetWarmExperts(index, kLayer);
  }
  const auto count_targets = [&](ExpertMask experts, int row_count) {
    return large_router_
        .RouteBatch(0, experts, row_count, kUrgent, kRoutingTime)
        .size();
  };

  EXPECT_EQ(count_targets(kLayer, 8), 2);
  EXPECT_EQ(count_targets(kLayer, 100), 1);
  EXPECT_EQ(count_targets(0x3, 1), 1);
  for (HostState& host : hosts_) host.thread_count = 8;
  EXPECT_EQ(count_targets(kLayer, 8), 1);
}

TEST_F(ReplicaRouterTest, DoesNotSplitIfOneReplicaWouldKeepMostExperts) {
  AddReplica(0, 4);
  AddReplica(1, 1);
  for (const int index : {0, 1}) SetWarmExperts(index, kLayer);

  EXPECT_THAT(large_router_.RouteBatch(0, kLayer, 8, kUrgent, kRoutingTime),
              ElementsAre(IsTarget(0, kLayer)));
}

TEST_F(ReplicaRouterTest, PrefetchesRecentExpertsOrAllWithoutSpares) {
  AddReplica(0, 1);
  AddReplica(1, 0);
  EXPECT_THAT(router_.RoutePrefetch(0, 0xff, kRoutingTime), IsEmpty());

  router_.RouteBatch(0, 0x30, 1, kUrgent, kRoutingTime);
  EXPECT_THAT(router_.RoutePrefetch(0, 0xff, kRoutingTime + 3600s),
              ElementsAre(IsTarget(0, 0x30)));
  // Three of the four blocks.
  EXPECT_THAT(router_.RoutePrefetch(0, 0x111, kRoutingTime),
              ElementsAre(IsTarget(0, kLayer)));
}

TEST_F(ReplicaRouterTest, WaitsForFirstConnectionUnlessAnotherCopyIsWarm) {
  AddReplica(0, 1);
  AddReplica(2, 0);
  hosts_[0].is_connected = false;
  hosts_[0].connect_deadline = kRoutingTime + 1s;
  EXPECT_THAT(router_.RouteRetry(0, kLayer, kRoutingTime),
              ElementsAre(IsTarget(0, kLayer)));
  EXPECT_THAT(router_.RouteRetry(0, kLayer, kRoutingTime + 1s),
              ElementsAre(IsTarget(2, kLayer)));

  SetWarmExperts(2, kLayer);

  EXPECT_THAT(router_.RouteRetry(0, kLayer, kRoutingTime),
              ElementsAre(IsTarget(2, kLayer)));
}

}  // namespace
}  // namespace moeserve
