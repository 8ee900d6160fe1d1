#include "protocol/cluster/cell.h"

#include <spdlog/fmt/fmt.h>

#include <map>
#include <random>
#include <set>

#include "gtest/gtest.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/cluster_testing.h"

namespace moeserve {
namespace {

constexpr int kCellLayerCount = 24;

std::string GetOrchestratorAddress(int worker_index) {
  return fmt::format("worker{:03}:7500", worker_index);
}

// Each worker runs both roles, and serves one layer with a random weight.
wire::ClusterTable MakeWorkerTable(int worker_count, int serving_count) {
  TableBuilder builder(kCellLayerCount, /*block_size=*/1);
  std::mt19937_64 random(1);
  for (int index = 0; index < worker_count; ++index) {
    const std::string machine = fmt::format("worker{:03}", index);
    builder.AddMember(wire::ROLE_ORCHESTRATOR, GetOrchestratorAddress(index),
                      machine);
    const int host =
        builder.AddMember(wire::ROLE_EXPERT_HOST, machine + ":7600", machine);
    if (index >= serving_count) continue;
    builder.AddReplica(index % kCellLayerCount, host,
                       std::uniform_real_distribution(1.0F, 2.0F)(random));
  }
  return builder.table();
}

std::set<std::string> ListCellHosts(const wire::ClusterTable& table,
                                    int worker_index) {
  const wire::ClusterTable cell =
      SelectCell(table, GetOrchestratorAddress(worker_index));
  std::set<std::string> addresses;
  for (const wire::Member& member : cell.members())
    addresses.insert(member.address());
  return addresses;
}

void AddHostWeights(const wire::ClusterTable& table,
                    std::map<std::string, double>& weights) {
  for (const wire::LayerPlacement& layer : table.layers()) {
    for (const wire::Replica& replica : layer.replicas())
      weights[table.members(replica.member_index()).address()] +=
          replica.weight();
  }
}

class CellSizeTest : public testing::TestWithParam<int> {};

TEST_P(CellSizeTest, BoundsCellsAndKeepsTheWeightOfEachHost) {
  const int worker_count = GetParam();
  const wire::ClusterTable table = MakeWorkerTable(worker_count, worker_count);
  std::map<std::string, double> weight_sums;
  for (int index = 0; index < worker_count; ++index) {
    const wire::ClusterTable cell =
        SelectCell(table, GetOrchestratorAddress(index));
    ASSERT_TRUE(ValidateTable(cell).ok());
    EXPECT_LE(cell.members_size(), kLatencyChoiceCount * kCellLayerCount + 1);
    for (const wire::LayerPlacement& layer : cell.layers())
      EXPECT_GE(layer.replicas_size(), kLatencyChoiceCount);
    AddHostWeights(cell, weight_sums);
  }

  std::map<std::string, double> expected_weights;
  AddHostWeights(table, expected_weights);
  for (const auto& [address, weight] : expected_weights)
    EXPECT_NEAR(weight_sums[address] / worker_count, weight, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, CellSizeTest,
                         testing::Values(170, 243, 500));

TEST(CellTest, LossOfAWorkerReplacesFewHosts) {
  const wire::ClusterTable before = MakeWorkerTable(243, 243);
  const wire::ClusterTable after = MakeWorkerTable(242, 242);

  int new_host_count = 0;
  for (int index = 0; index < 242; ++index) {
    const std::set<std::string> old_hosts = ListCellHosts(before, index);
    for (const std::string& address : ListCellHosts(after, index))
      new_host_count += !old_hosts.contains(address);
  }

  EXPECT_LT(new_host_count, 0.006 * 242 * ListCellHosts(after, 0).size());
}

TEST(CellTest, AllCellsOfOneCopyHaveTheSameFallbackHosts) {
  const wire::ClusterTable table = MakeWorkerTable(243, kCellLayerCount);

  const std::set<std::string> hosts = ListCellHosts(table, 0);

  EXPECT_EQ(ListCellHosts(table, 100), hosts);
  EXPECT_LE(hosts.size(), 2 * kCellLayerCount);
  for (int layer = 0; layer < kCellLayerCount; ++layer)
    EXPECT_TRUE(hosts.contains(
        table.members(GetFallbackHosts(table, layer)[0]).address()));
}

TEST(CellTest, SmallClusterIsOneCellAlsoForAnUnlistedOrchestrator) {
  EXPECT_EQ(ListCellHosts(MakeWorkerTable(14, 2), 3).size(), 14);
  EXPECT_EQ(ListCellHosts(MakeWorkerTable(14, 2), 99).size(), 14);
}

}  // namespace
}  // namespace moeserve
