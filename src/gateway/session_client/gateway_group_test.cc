#include "gateway/session_client/gateway_group.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/str_cat.h"
#include "gateway/session_client/fake_fleet_testing.h"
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
  EXPECT_TRUE(ListForeignOrchestrators(MakeGroupTable(41, 36), "new").empty());
  EXPECT_TRUE(ListForeignOrchestrators(MakeGroupTable(500, 6), "new").empty());
}

TEST(GatewayGroupTest, LoadStaysEvenWhenGroupLosesItsOrchestrators) {
  constexpr int kCount = 300;
  constexpr int kGatewayCount = 35;
  wire::ClusterTable table = MakeGroupTable(kCount, kGatewayCount);
  const auto survivors = ListForeignOrchestrators(table, "host-300");
  ASSERT_NEAR(survivors.size(), 7.0 / 8 * kCount, 10);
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
    EXPECT_NEAR(own.size(), 34, 5);
    for (const std::string& address : own) loads[address] += 1.0 / own.size();
  }

  ASSERT_EQ(loads.size(), survivors.size());
  for (const auto& [address, load] : loads)
    EXPECT_NEAR(load * survivors.size() / kGatewayCount, 1, 0.03) << address;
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

// A pool whose gateway is in one of two groups.
class GroupedPoolTest : public testing::Test {
 protected:
  GroupedPoolTest() {
    wire::ClusterTable table = MakeGroupTable(0, 8);
    std::vector<std::unique_ptr<FakeOrchestrator>> orchestrators;
    for (int index = 0; index < 42; ++index) {
      orchestrators.push_back(fleet_.AddOrchestrator());
      wire::Member& member = *table.add_members();
      member.set_address(orchestrators.back()->GetAddress());
      member.set_role(wire::ROLE_ORCHESTRATOR);
      member.set_state(wire::MEMBER_STATE_ACTIVE);
    }
    foreign_addresses_ = ListForeignOrchestrators(table, "host-0");
    for (auto& orchestrator : orchestrators) {
      (foreign_addresses_.contains(orchestrator->GetAddress()) ? foreign_
                                                               : own_)
          .push_back(std::move(orchestrator));
    }
    fleet_.pool().SetMembers(table, "host-0");
  }

  bool SelectsForeignLink(const RoutingRequest& request) {
    const OrchestratorLink* link = fleet_.pool().SelectLink(request);
    return link != nullptr && foreign_addresses_.contains(link->address());
  }

  std::vector<std::string> ListOtherAddresses(
      const FakeOrchestrator& orchestrator) {
    std::vector<std::string> addresses;
    for (const auto& [address, connection] : fleet_.pool().ListConnections()) {
      if (address != orchestrator.GetAddress()) addresses.push_back(address);
    }
    return addresses;
  }

  // Returns the selections of a foreign link, out of 100 different requests.
  int CountForeignSelections(bool is_recovery) {
    int count = 0;
    for (uint64_t key = 0; key < 100; ++key) {
      count += SelectsForeignLink(
          {.prefix_key = key, .is_recovery = is_recovery, .id_hash = key});
    }
    return count;
  }

  boost::asio::io_context event_loop_;
  FakeFleet fleet_{event_loop_};
  absl::flat_hash_set<std::string> foreign_addresses_;
  std::vector<std::unique_ptr<FakeOrchestrator>> own_;
  std::vector<std::unique_ptr<FakeOrchestrator>> foreign_;
};

TEST_F(GroupedPoolTest, NewRequestsStayInTheGroupAndReplaysSpread) {
  EXPECT_EQ(CountForeignSelections(/*is_recovery=*/false), 0);
  EXPECT_GT(CountForeignSelections(/*is_recovery=*/true), 10);
}

TEST_F(GroupedPoolTest, ListsOtherGroupsForAReplicaOnlyWithoutItsOwn) {
  const auto connections = fleet_.pool().ListGroupConnections();
  EXPECT_EQ(connections.size(), own_.size());
  EXPECT_TRUE(connections.contains(own_.front()->GetAddress()));

  own_.clear();

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return fleet_.pool().ListGroupConnections().contains(
        foreign_.front()->GetAddress());
  }));
}

TEST_F(GroupedPoolTest, ReportsSlowAndUnreachableOrchestrators) {
  const std::set<std::string> expected = {own_.front()->GetAddress(),
                                          own_.back()->GetAddress()};
  own_.front()->min_gap_fraction = 2;
  own_.front()->SetPrefillDelay(0);
  own_.pop_back();

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    wire::GatewayReport report;
    fleet_.pool().FillReport(report);
    const auto& addresses = report.avoided_orchestrator_addresses();
    return std::set(addresses.begin(), addresses.end()) == expected;
  }));
}

TEST_F(GroupedPoolTest, ProbesNoDrainingOrchestrator) {
  FakeOrchestrator& draining = *own_.front();
  FakeOrchestrator& active = *own_.back();
  wire::ClusterTable table;
  for (FakeOrchestrator* orchestrator : {&draining, &active}) {
    wire::Member& member = *table.add_members();
    member.set_address(orchestrator->GetAddress());
    member.set_role(wire::ROLE_ORCHESTRATOR);
    member.set_state(orchestrator == &active ? wire::MEMBER_STATE_ACTIVE
                                             : wire::MEMBER_STATE_DRAINING);
    orchestrator->min_gap_fraction = 2;
    orchestrator->SetPrefillDelay(0);
  }
  fleet_.pool().SetMembers(table, "host-0");

  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    fleet_.pool().RecordOfferedPrompt(1);
    return active.starts.size() >= 2;
  }));

  EXPECT_TRUE(draining.starts.empty());
}

TEST_F(GroupedPoolTest, NextTurnReachesItsCacheInAnotherGroup) {
  const std::vector<TokenId> prompt(1000, 5);
  RoutingRequest request{.token_count = 1000,
                         .prompt = prompt,
                         .page_hashes = ComputePageHashes(1, prompt)};
  FakeOrchestrator& holder = *foreign_.front();
  holder.sends_routing_reports = true;
  holder.page_hashes.assign(request.page_hashes.begin(),
                            request.page_hashes.begin() + 14);
  holder.SetPrefillDelay(0.1);

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return fleet_.pool().SelectLink(request)->address() == holder.GetAddress();
  }));

  // The same pages are only a shared prefix of this prompt.
  request.token_count = 3000;
  EXPECT_FALSE(SelectsForeignLink(request));
}

TEST_F(GroupedPoolTest, OnlyUnusedLinksToOtherGroupsBecomeIdle) {
  FakeOrchestrator& foreign = *foreign_.back();

  ASSERT_TRUE(RunUntil(event_loop_, [&] { return foreign.is_idle; }));

  EXPECT_FALSE(own_.front()->is_idle);
  OrchestratorLink* link =
      fleet_.pool().SelectLink({}, ListOtherAddresses(foreign));
  ASSERT_NE(link, nullptr);
  link->CloseSession(1);
  EXPECT_TRUE(RunUntil(event_loop_, [&] { return !foreign.is_idle; }));
}

TEST_F(GroupedPoolTest, IdleLinkStaysAvailableUntilItsPeerCanAnswerACommand) {
  FakeOrchestrator& foreign = *foreign_.back();
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return foreign.is_idle; }));
  OrchestratorLink* link =
      fleet_.pool().SelectLink({}, ListOtherAddresses(foreign));
  ASSERT_NE(link, nullptr);
  // Between the silence limits of an active and an idle link of FakeFleet.
  const TimePoint later_time = Clock::now() + std::chrono::minutes(10);
  ASSERT_TRUE(link->IsAvailable(later_time));

  link->CloseSession(1);

  EXPECT_TRUE(link->IsAvailable(later_time));
  foreign.SetPrefillDelay(0);
  EXPECT_TRUE(
      RunUntil(event_loop_, [&] { return !link->IsAvailable(later_time); }));
}

TEST_F(GroupedPoolTest, UsesOtherGroupsWhenItsOwnIsLostWithoutANewTable) {
  own_.clear();

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return CountForeignSelections(/*is_recovery=*/false) == 100;
  }));
}

TEST(GatewayGroupTest, PartialPageIdentifiesANextTurnWithAShortHistory) {
  EXPECT_TRUE(IsWorthLeavingGroup(1000, 0, 130));
  EXPECT_FALSE(IsWorthLeavingGroup(1000, 0, 128));
  EXPECT_FALSE(IsWorthLeavingGroup(1000, 130, 130));
}

}  // namespace
}  // namespace moeserve
