#include "controller/placement/placement_planner.h"

#include <random>
#include <set>

#include "controller/placement/host_selection.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr BlockLayout kLayout{.layer_count = 24,
                              .expert_count = 64,
                              .block_size = 4,
                              .expert_bytes = 100};
const Placement kEmptyPlacement(kLayout.layer_count);

// Five experts of each layer take 60% of its load.
PlacementProblem MakeProblem(int host_count, int hosts_per_machine = 1) {
  PlacementProblem problem{.layout = kLayout, .may_replicate = true};
  for (int host = 0; host < host_count; ++host) {
    problem.hosts.push_back({"host-" + std::to_string(host),
                             std::to_string(host / hosts_per_machine)});
  }
  std::mt19937 random(1);
  for (int layer = 0; layer < kLayout.layer_count; ++layer) {
    const double layer_load = layer == kLayout.layer_count - 1 ? 0.25 : 1;
    const auto loads = std::span(problem.expert_loads.emplace_back())
                           .first(kLayout.expert_count);
    std::ranges::fill(loads, layer_load * 0.4 / 59);
    std::fill_n(loads.begin(), 5, layer_load * 0.6 / 5);
    std::ranges::shuffle(loads, random);
  }
  return problem;
}

int CountReplicas(const Placement& placement) {
  int count = 0;
  for (const LayerReplicas& replicas : placement) count += replicas.size();
  return count;
}

int CountNewReplicas(const Placement& before, const Placement& after) {
  int count = 0;
  for (size_t layer = 0; layer < after.size(); ++layer) {
    for (const Replica& replica : after[layer]) {
      count += FindReplica(before[layer], replica.host) == nullptr;
    }
  }
  return count;
}

TEST(PlacementPlannerTest, BalancesEveryHostCountWithFewReplicas) {
  for (const auto replication :
       {Replication::kWholeLayer, Replication::kHotBlocks}) {
    for (int host_count = 1; host_count <= 100; ++host_count) {
      SCOPED_TRACE(host_count);
      PlacementProblem problem = MakeProblem(host_count);
      problem.replication = replication;

      const Placement placement = PlanPlacement(problem, kEmptyPlacement);

      const PlacementQuality quality = EvaluatePlacement(problem, placement);
      EXPECT_TRUE(quality.is_complete);
      EXPECT_LE(quality.imbalance, 1.08);
      EXPECT_LT(CountReplicas(placement), kLayout.layer_count + host_count);
      EXPECT_EQ(PlanPlacement(problem, placement), placement);
    }
  }
}

TEST(PlacementPlannerTest, GivesEachLayerMinimumReplicaCountOnlyUnderLoad) {
  for (const int min_replica_count : {2, 3}) {
    for (int host_count = 1; host_count <= 60; ++host_count) {
      SCOPED_TRACE(host_count);
      PlacementProblem problem = MakeProblem(host_count);
      const Placement before = PlanPlacement(problem, kEmptyPlacement);
      problem.min_replica_count = min_replica_count;

      const Placement placement = PlanPlacement(problem, before);

      for (const LayerReplicas& replicas : placement) {
        EXPECT_GE(replicas.size(), std::min(min_replica_count, host_count));
      }
      EXPECT_LE(EvaluatePlacement(problem, placement).imbalance, 1.08);
      EXPECT_LT(CountReplicas(placement),
                min_replica_count * kLayout.layer_count + host_count);
      EXPECT_EQ(PlanPlacement(problem, placement), placement);
      problem.may_replicate = false;
      EXPECT_EQ(CountReplicas(PlanPlacement(problem, placement)),
                kLayout.layer_count);
    }
  }
}

TEST(PlacementPlannerTest, StaysBalancedAndSettlesUnderRandomHostChanges) {
  std::mt19937 random(2);
  Placement placement = kEmptyPlacement;
  for (int round = 0; round < 300; ++round) {
    SCOPED_TRACE(round);
    PlacementProblem problem = MakeProblem(1 + random() % 60);
    problem.replication = static_cast<Replication>(random() % 2);
    problem.needs_spares = random() % 2;
    for (auto& host : problem.hosts) host.thread_count = 1 + random() % 8;

    placement = PlanPlacement(problem, placement);

    const PlacementQuality quality = EvaluatePlacement(problem, placement);
    EXPECT_TRUE(quality.is_complete);
    EXPECT_LE(quality.imbalance, 1.14);
    for (const LayerReplicas& replicas : placement) {
      std::set<std::string> hosts;
      for (const Replica& replica : replicas) hosts.insert(replica.host);
      EXPECT_EQ(hosts.size(), replicas.size());
      EXPECT_LE(std::ranges::count_if(replicas, &Replica::is_spare), 1);
    }
    placement = PlanPlacement(problem, placement);
    EXPECT_EQ(PlanPlacement(problem, placement), placement);
  }
}

TEST(PlacementPlannerTest, GivesEachLayerOneHostWithoutReplication) {
  for (const int host_count : {3, 16, 48}) {
    PlacementProblem problem = MakeProblem(host_count);
    const Placement replicated = PlanPlacement(problem, kEmptyPlacement);
    problem.may_replicate = false;

    EXPECT_EQ(CountReplicas(PlanPlacement(problem, replicated)),
              kLayout.layer_count);
  }
}

TEST(PlacementPlannerTest, MovesOnlyWhatAJoiningOrFailingHostRequires) {
  const Placement on_five = PlanPlacement(MakeProblem(5), kEmptyPlacement);

  EXPECT_LE(CountNewReplicas(on_five, PlanPlacement(MakeProblem(6), on_five)),
            5);
  EXPECT_LE(CountNewReplicas(on_five, PlanPlacement(MakeProblem(4), on_five)),
            5);
}

TEST(PlacementPlannerTest, PutsSparesOnOtherMachines) {
  PlacementProblem problem = MakeProblem(6, /*hosts_per_machine=*/3);
  problem.needs_spares = true;

  for (const auto& replicas : PlanPlacement(problem, kEmptyPlacement)) {
    std::set<std::string> machines;
    for (const Replica& replica : replicas) {
      machines.insert(std::ranges::find(problem.hosts, replica.host,
                                        &PlacementHost::address)
                          ->machine);
    }
    EXPECT_EQ(machines.size(), 2);
  }
}

TEST(PlacementPlannerTest, GivesEachOrchestratorTwoCopiesOnOtherMachines) {
  std::mt19937 random(4);
  for (int host_count = 3; host_count <= 64; ++host_count) {
    SCOPED_TRACE(host_count);
    PlacementProblem problem = MakeProblem(host_count);
    problem.needs_spares = true;
    for (PlacementHost& host : problem.hosts)
      host.same_machine_call_fraction = 1.0 / host_count;
    Placement placement = PlanPlacement(problem, kEmptyPlacement);
    EXPECT_LE(EvaluatePlacement(problem, placement).imbalance, 1.08);
    for (PlacementHost& host : problem.hosts)
      host.speed = std::uniform_real_distribution(0.6, 1.2)(random);

    placement = PlanPlacement(problem, PlanPlacement(problem, placement));

    for (const LayerReplicas& replicas : placement)
      EXPECT_GE(replicas.size(), 3);
    const PlacementQuality quality = EvaluatePlacement(problem, placement);
    EXPECT_LE(quality.imbalance, 1.11);
    EXPECT_LT(quality.serving_bytes / kLayout.GetLayerBytes(),
              kLayout.layer_count + host_count);
    EXPECT_EQ(PlanPlacement(problem, placement), placement);
  }
}

TEST(PlacementPlannerTest, PutsSparesOnOtherHostsOfTheOnlyMachine) {
  PlacementProblem problem = MakeProblem(2, /*hosts_per_machine=*/2);
  problem.needs_spares = true;

  EXPECT_EQ(CountReplicas(PlanPlacement(problem, kEmptyPlacement)),
            2 * kLayout.layer_count);
}

TEST(PlacementPlannerTest, RespectsMemoryBudgetsThatHoldTheModel) {
  for (const auto& [host_count, budget_layers] :
       {std::pair(4, 6.0), std::pair(5, 4.9), std::pair(16, 1.6),
        std::pair(32, 0.9), std::pair(60, 0.5)}) {
    SCOPED_TRACE(host_count);
    PlacementProblem problem = MakeProblem(host_count);
    problem.needs_spares = true;
    for (PlacementHost& host : problem.hosts) {
      host.memory_budget_bytes = budget_layers * kLayout.GetLayerBytes();
    }

    const Placement placement = PlanPlacement(problem, kEmptyPlacement);

    const PlacementQuality quality = EvaluatePlacement(problem, placement);
    EXPECT_TRUE(quality.is_complete);
    EXPECT_EQ(quality.over_budget_bytes, 0);
    EXPECT_EQ(PlanPlacement(problem, placement), placement);
  }
}

TEST(PlacementPlannerTest, MemoryBudgetsOutrankTheMinimumReplicaCount) {
  std::mt19937 random(3);
  Placement placement = kEmptyPlacement;
  for (int round = 0; round < 300; ++round) {
    PlacementProblem problem = MakeProblem(3 + random() % 3);
    problem.min_replica_count = 2 + random() % 2;
    for (PlacementHost& host : problem.hosts) {
      host.thread_count = 1 + random() % 8;
      host.memory_budget_bytes = (8 + random() % 17) * kLayout.GetLayerBytes();
    }

    placement = PlanPlacement(problem, placement);

    ASSERT_EQ(EvaluatePlacement(problem, placement).over_budget_bytes, 0)
        << round;
  }
}

TEST(PlacementPlannerTest, SpreadsAModelThatExceedsAllBudgetsEvenly) {
  PlacementProblem problem = MakeProblem(4);
  for (PlacementHost& host : problem.hosts) {
    host.memory_budget_bytes = 2 * kLayout.GetLayerBytes();
  }

  const Placement placement = PlanPlacement(problem, kEmptyPlacement);

  EXPECT_EQ(CountReplicas(placement), kLayout.layer_count);
  EXPECT_LE(EvaluatePlacement(problem, placement).imbalance, 1.11);
}

TEST(PlacementPlannerTest, StripingLeavesHostsUnbalanced) {
  PlacementProblem problem = MakeProblem(16);
  problem.replication = Replication::kNone;

  const PlacementQuality quality =
      EvaluatePlacement(problem, PlanPlacement(problem, kEmptyPlacement));

  EXPECT_TRUE(quality.is_complete);
  EXPECT_GT(quality.imbalance, 1.15);
}

TEST(HostSelectionTest, PrefersServingHostsButUsesTwoMachines) {
  const PlacementProblem problem = MakeProblem(6, /*hosts_per_machine=*/3);
  const Placement current = {{{"host-4", 1, 1}, {"host-5", 2, 1}}};

  const auto hosts = SelectHosts(problem.hosts, current, 2, /*min_bytes=*/1);

  ASSERT_EQ(hosts.size(), 2);
  EXPECT_EQ(hosts[0].address, "host-0");
  EXPECT_EQ(hosts[1].address, "host-4");
}

TEST(HostSelectionTest, AddsHostsUntilTheirMemorySuffices) {
  PlacementProblem problem = MakeProblem(8);
  for (PlacementHost& host : problem.hosts) host.memory_budget_bytes = 10;

  EXPECT_EQ(SelectHosts(problem.hosts, {}, 2, /*min_bytes=*/45).size(), 5);
}

}  // namespace
}  // namespace moeserve
