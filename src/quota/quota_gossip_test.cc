#include "quota/quota_gossip.h"

#include "base/status_testing.h"
#include "rpc/event_loop_testing.h"

namespace moeserve {
namespace {

constexpr int64_t kGossipTenant = 7;

TEST(QuotaGossipTest, SharesStreamsUntilPeerDisconnects) {
  boost::asio::io_context event_loop;
  const ConnectionOptions options{.liveness_timeout = std::chrono::seconds(60)};
  QuotaTracker sender_tracker(std::chrono::seconds(1));
  QuotaTracker receiver_tracker(std::chrono::seconds(1));
  sender_tracker.SetLimits(kGossipTenant, {.max_streams = 10}, Clock::now());
  receiver_tracker.SetLimits(kGossipTenant, {.max_streams = 10}, Clock::now());
  ASSERT_OK_AND_ASSIGN(auto sender,
                       PeerMesh::Listen(event_loop, {"127.0.0.1", 0}, options));
  ASSERT_OK_AND_ASSIGN(auto receiver,
                       PeerMesh::Listen(event_loop, {"127.0.0.1", 0}, options));
  auto sender_gossip = std::make_unique<QuotaGossip>(*sender, sender_tracker);
  const QuotaGossip receiver_gossip(*receiver, receiver_tracker);
  const auto wait_for_remaining_streams = [&](int expected_count) {
    return RunUntil(event_loop, [&] {
      return receiver_tracker.GetState(kGossipTenant, 1, Clock::now())
                 .remaining_streams == expected_count;
    });
  };
  // These streams predate the connection.
  sender_tracker.AddUsage(kGossipTenant, 3, 0, Clock::now());
  sender_tracker.TakeReports();
  wire::ClusterTable table;
  table.add_members()->set_peer_address(
      Endpoint{"127.0.0.1", receiver->GetPort()}.ToString());

  sender->SetMembers(table, "sender:1");
  EXPECT_TRUE(wait_for_remaining_streams(7));

  sender->SetMembers({}, "sender:1");
  sender_tracker.AddUsage(kGossipTenant, 2, 0, Clock::now());
  EXPECT_TRUE(wait_for_remaining_streams(5));

  sender_gossip.reset();
  sender.reset();
  EXPECT_TRUE(wait_for_remaining_streams(10));
}

}  // namespace
}  // namespace moeserve
