#include "gateway/session_client/gateway_group.h"

#include <algorithm>
#include <map>

#include "absl/strings/str_cat.h"
#include "gateway/session_client/fake_fleet_testing.h"
#include "gtest/gtest-spi.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

// Orchestrator `index` is member `index`. Without a port, no address is
// connected to.
wire::ClusterTable MakeGroupTable(int orchestrator_count, int gateway_count) {
  wire::ClusterTable table;
  for (int index = 0; index < orchestrator_count + gateway_count; ++index) {
    wire::Member& member = *table.add_members();
    member.set_address(absl::StrCat("host-", index));
    member.set_role(index < orchestrator_count ? wire::ROLE_ORCHESTRATOR
                                               : wire::ROLE_GATEWAY);
    member.set_state(wire::MEMBER_STATE_ACTIVE);
  }
  return table;
}

TEST(GatewayGroupTest, SmallClusterIsOneGroup) {
  EXPECT_TRUE(ListForeignOrchestrators({}, "new").empty());
  EXPECT_TRUE(ListForeignOrchestrators(MakeGroupTable(107, 36), "new").empty());
  EXPECT_TRUE(ListForeignOrchestrators(MakeGroupTable(500, 10), "new").empty());
}

TEST(GatewayGroupTest, KnownIssueEveryGatewayReachesTheCacheOfAConversation) {
  const wire::ClusterTable table = MakeGroupTable(108, 12);
  int foreign_gateway_count = 0;
  for (int index = 108; index < table.members_size(); ++index) {
    foreign_gateway_count +=
        ListForeignOrchestrators(table, table.members(index).address())
            .contains("host-0");
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(foreign_gateway_count, 0),
                          "foreign_gateway_count");
}

TEST(GatewayGroupTest, LoadStaysEvenWhenGroupLosesItsOrchestrators) {
  constexpr int kCount = 300;
  constexpr int kGatewayCount = 35;
  wire::ClusterTable table = MakeGroupTable(kCount, kGatewayCount);
  const auto survivors = ListForeignOrchestrators(table, "host-300");
  ASSERT_NEAR(survivors.size(), 0.75 * kCount, 10);
  for (int index = 0; index < kCount; ++index) {
    if (!survivors.contains(table.members(index).address()))
      table.mutable_members(index)->set_state(wire::MEMBER_STATE_UNREACHABLE);
  }

  std::map<std::string, double> loads;
  for (int index = kCount; index < kCount + kGatewayCount; ++index) {
    auto own = survivors;
    for (const std::string& address :
         ListForeignOrchestrators(table, table.members(index).address())) {
      own.erase(address);
    }
    EXPECT_NEAR(own.size(), 75, 8);
    for (const std::string& address : own) loads[address] += 1.0 / own.size();
  }

  ASSERT_EQ(loads.size(), survivors.size());
  for (const auto& [address, load] : loads)
    EXPECT_NEAR(load * survivors.size() / kGatewayCount, 1, 0.02) << address;
}

TEST(GatewayGroupTest, LostOrchestratorMovesAtMostOneAtEachBoundary) {
  wire::ClusterTable table = MakeGroupTable(232, 36);
  const auto before = ListForeignOrchestrators(table, "host-232");
  ASSERT_FALSE(before.empty());
  table.mutable_members(7)->set_state(wire::MEMBER_STATE_UNREACHABLE);

  const auto after = ListForeignOrchestrators(table, "host-232");

  EXPECT_LE(std::ranges::count_if(table.members(),
                                  [&](const auto& member) {
                                    return before.contains(member.address()) !=
                                           after.contains(member.address());
                                  }),
            2);
}

TEST(GatewayGroupTest, PoolClosesIdleLinksOfOtherGroups) {
  boost::asio::io_context event_loop;
  FakeFleet fleet(event_loop);
  wire::ClusterTable table = MakeGroupTable(0, 12);
  std::vector<std::unique_ptr<FakeOrchestrator>> orchestrators;
  for (int index = 0; index < 108; ++index) {
    orchestrators.push_back(fleet.AddOrchestrator());
    wire::Member& member = *table.add_members();
    member.set_address(orchestrators.back()->GetAddress());
    member.set_role(wire::ROLE_ORCHESTRATOR);
    member.set_state(wire::MEMBER_STATE_ACTIVE);
  }
  const auto foreign_addresses = ListForeignOrchestrators(table, "host-0");

  fleet.pool().SetMembers(table, "host-0");

  std::vector<std::string> selected_addresses;
  while (selected_addresses.size() < 54) {
    const OrchestratorLink* link =
        fleet.pool().SelectLink({}, selected_addresses);
    ASSERT_NE(link, nullptr);
    EXPECT_FALSE(foreign_addresses.contains(link->address()));
    selected_addresses.push_back(link->address());
  }
  EXPECT_TRUE(RunUntil(event_loop, [&] {
    return !fleet.pool().HasAvailableLink(selected_addresses);
  }));
  EXPECT_TRUE(fleet.pool().HasAvailableLink());
}

TEST(GatewayGroupTest, PoolUsesOtherGroupsWhenItsOwnIsLostWithoutANewTable) {
  boost::asio::io_context event_loop;
  FakeFleet fleet(event_loop);
  wire::ClusterTable table = MakeGroupTable(0, 12);
  std::vector<std::unique_ptr<FakeOrchestrator>> orchestrators;
  for (int index = 0; index < 108; ++index) {
    orchestrators.push_back(fleet.AddOrchestrator());
    wire::Member& member = *table.add_members();
    member.set_address(orchestrators.back()->GetAddress());
    member.set_role(wire::ROLE_ORCHESTRATOR);
    member.set_state(wire::MEMBER_STATE_ACTIVE);
  }
  const auto foreign_addresses = ListForeignOrchestrators(table, "host-0");
  const auto is_own = [&](const auto& orchestrator) {
    return !foreign_addresses.contains(orchestrator->GetAddress());
  };
  std::vector<std::string> own_addresses;
  for (const auto& orchestrator : orchestrators) {
    if (is_own(orchestrator))
      own_addresses.push_back(orchestrator->GetAddress());
  }
  fleet.pool().SetMembers(table, "host-0");
  ASSERT_TRUE(RunUntil(event_loop, [&] {
    return !fleet.pool().HasAvailableLink(own_addresses);
  }));

  std::erase_if(orchestrators, is_own);

  EXPECT_TRUE(RunUntil(event_loop, [&] {
    return fleet.pool().HasAvailableLink(own_addresses);
  }));
}

}  // namespace
}  // namespace moeserve
