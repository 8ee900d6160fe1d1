#include "gateway/capacity_gossip.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "net/rpc/event_loop_testing.h"

namespace moeserve {
namespace {

class CapacityGossipTest : public testing::Test {
 protected:
  struct Node {
    std::unique_ptr<PeerMesh> mesh;
    std::string address;
    std::optional<CapacityGossip> gossip;
  };

  // Gateway 0 is starved before it has a connection, and sheds on return.
  void StartGateways(int gateway_count) {
    wire::ClusterTable table;
    for (int index = 0; index < gateway_count; ++index) {
      Node& node = nodes_.emplace_back();
      node.mesh =
          PeerMesh::Listen(event_loop_, {"127.0.0.1", 0},
                           {.liveness_timeout = std::chrono::seconds(60)})
              .value();
      node.address = Endpoint{"127.0.0.1", node.mesh->GetPort()}.ToString();
      node.gossip.emplace(*node.mesh, node.address);
      table.add_members()->set_peer_address(node.address);
      SetStarved(index, index == 0);
    }
    for (Node& node : nodes_) node.mesh->SetMembers(table, node.address);
    WaitForShedding(0, true);
  }

  void SetStarved(int index, bool is_starved) {
    nodes_[index].gossip->SetState(/*is_healthy=*/true, is_starved);
  }

  bool CanShedLoad(int index) { return nodes_[index].gossip->CanShedLoad(); }

  void WaitForShedding(int index, bool is_expected) {
    ASSERT_TRUE(RunUntil(event_loop_,
                         [&] { return CanShedLoad(index) == is_expected; }));
  }

  boost::asio::io_context event_loop_;
  std::deque<Node> nodes_;
};

TEST_F(CapacityGossipTest, ShedsOnlyWhileHalfOfTheGatewaysHaveCapacity) {
  StartGateways(4);
  SetStarved(1, true);
  WaitForShedding(1, true);
  EXPECT_FALSE(CanShedLoad(2));

  nodes_[2].gossip->SetState(/*is_healthy=*/false, /*is_starved=*/false);

  WaitForShedding(0, false);
  WaitForShedding(1, false);
}

TEST_F(CapacityGossipTest, IgnoresReportFromBeforeItsStarvation) {
  StartGateways(2);
  SetStarved(0, false);
  SetStarved(1, true);
  WaitForShedding(1, true);
  SetStarved(1, false);
  SetStarved(0, true);
  WaitForShedding(0, true);

  // Neither has received the other's change.
  SetStarved(0, false);
  SetStarved(0, true);
  SetStarved(1, true);

  EXPECT_FALSE(CanShedLoad(0));
  EXPECT_FALSE(CanShedLoad(1));
}

TEST_F(CapacityGossipTest, StopsSheddingWhenThePeerDisconnects) {
  StartGateways(2);

  nodes_.pop_back();

  WaitForShedding(0, false);
}

}  // namespace
}  // namespace moeserve
