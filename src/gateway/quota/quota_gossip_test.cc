#include "gateway/quota/quota_gossip.h"

#include <deque>

#include "base/status_testing.h"
#include "net/rpc/event_loop_testing.h"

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
  auto sender_gossip =
      std::make_unique<QuotaGossip>(*sender, sender_tracker, "sender:1");
  const QuotaGossip receiver_gossip(*receiver, receiver_tracker, "receiver:1");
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

class QuotaSyncTest : public testing::Test {
 protected:
  static constexpr int kGatewayCount = 4;
  static constexpr int64_t kRequestCallCount = 1000;

  struct Gateway {
    QuotaTracker tracker{std::chrono::hours(1000)};
    std::unique_ptr<PeerMesh> mesh;
    std::string address;
    std::unique_ptr<QuotaGossip> gossip;
    int frame_count = 0;
  };

  // The last `silent_count` gateways are connected, but answer no sync.
  void StartGateways(const QuotaLimits& limits, Duration sync_timeout,
                     int silent_count = 0) {
    wire::ClusterTable table;
    for (int index = 0; index < kGatewayCount; ++index) {
      Gateway& gateway = gateways_.emplace_back();
      gateway.tracker.SetLimits(kGossipTenant, limits, Clock::now());
      ASSERT_OK_AND_ASSIGN(
          gateway.mesh,
          PeerMesh::Listen(event_loop_, {"127.0.0.1", 0},
                           {.liveness_timeout = std::chrono::seconds(60)}));
      gateway.address =
          Endpoint{"127.0.0.1", gateway.mesh->GetPort()}.ToString();
      table.add_members()->set_peer_address(gateway.address);
      gateway.mesh->AddHandlers({.on_frame = [&gateway](auto&, const auto&) {
        ++gateway.frame_count;
        return absl::OkStatus();
      }});
      if (index >= kGatewayCount - silent_count) continue;
      gateway.gossip = std::make_unique<QuotaGossip>(
          *gateway.mesh, gateway.tracker, gateway.address, sync_timeout);
    }
    for (Gateway& gateway : gateways_) {
      gateway.mesh->SetMembers(table, gateway.address);
    }
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return std::ranges::all_of(gateways_, [&](const Gateway& gateway) {
        return gateway.mesh->ListConnections().size() == kGatewayCount - 1 &&
               (!gateway.gossip ||
                gateway.frame_count >= kGatewayCount - 1 - silent_count);
      });
    }));
  }

  void OfferRequest(QuotaTracker& tracker, bool has_waited = false) {
    const auto offer_again = [this, &tracker] { OfferRequest(tracker, true); };
    if (!has_waited &&
        tracker.MayPeersFreeSlots(kGossipTenant, 1, Clock::now()))
      return tracker.WaitForPeerSlots(kGossipTenant, offer_again);
    const QuotaState state = tracker.GetState(kGossipTenant, 1, Clock::now());
    if (state.needs_sync) return tracker.WaitForSync(offer_again);
    ++decided_count_;
    if (state.excess != QuotaState::Excess::kNone) return;
    ++admitted_count_;
    tracker.AddUsage(kGossipTenant, 1, kRequestCallCount, Clock::now());
  }

  // Offers the requests at one instant, and returns how many are admitted.
  int OfferBurst(const std::vector<int>& request_counts_by_gateway) {
    int request_count = decided_count_;
    for (size_t index = 0; index < request_counts_by_gateway.size(); ++index) {
      for (int count = 0; count < request_counts_by_gateway[index]; ++count) {
        ++request_count;
        OfferRequest(gateways_[index].tracker);
      }
    }
    EXPECT_TRUE(
        RunUntil(event_loop_, [&] { return decided_count_ == request_count; }));
    return admitted_count_;
  }

  boost::asio::io_context event_loop_;
  std::deque<Gateway> gateways_;
  int decided_count_ = 0;
  int admitted_count_ = 0;
};

TEST_F(QuotaSyncTest, BurstExceedsStreamQuotaByOneRequestPerPeer) {
  StartGateways({.max_streams = 50}, std::chrono::minutes(1));

  EXPECT_THAT(OfferBurst({100, 100, 7, 100}),
              testing::AllOf(testing::Ge(50), testing::Le(53)));
}

TEST_F(QuotaSyncTest, FreedSlotIsAvailableOnAnotherGatewayAtOnce) {
  StartGateways({.max_streams = 1}, std::chrono::minutes(1));
  ASSERT_EQ(OfferBurst({1}), 1);
  ASSERT_TRUE(RunUntil(event_loop_, [this] {
    return gateways_[1]
               .tracker.GetState(kGossipTenant, 1, Clock::now())
               .remaining_streams == 0;
  }));

  gateways_[0].tracker.AddUsage(kGossipTenant, -1, 0, Clock::now());

  EXPECT_EQ(OfferBurst({0, 1}), 2);
}

TEST_F(QuotaSyncTest, PeerReleasesADeliveredSlotBeforeARefusal) {
  StartGateways({.max_streams = 1}, std::chrono::minutes(1));
  ASSERT_EQ(OfferBurst({1}), 1);
  ASSERT_TRUE(RunUntil(event_loop_, [this] {
    return gateways_[1].tracker.MayPeersFreeSlots(kGossipTenant, 1,
                                                  Clock::now());
  }));
  ASSERT_EQ(OfferBurst({0, 1}), 1);

  gateways_[0].tracker.set_slot_releaser([this](int64_t tenant_id) {
    gateways_[0].tracker.AddUsage(tenant_id, -1, 0, Clock::now());
  });

  EXPECT_EQ(OfferBurst({0, 1}), 2);
}

TEST_F(QuotaSyncTest, OnlyUseNearALimitIsUrgent) {
  StartGateways({.max_streams = 100}, std::chrono::minutes(1));
  QuotaTracker& tracker = gateways_[0].tracker;
  int urgent_count = 0;
  tracker.set_on_urgent_report([&] { ++urgent_count; });

  EXPECT_EQ(OfferBurst({15}), 15);
  EXPECT_EQ(urgent_count, 0);
  EXPECT_EQ(OfferBurst({10}), 25);
  EXPECT_GT(urgent_count, 0);
}

TEST_F(QuotaSyncTest, PeriodicReportsRenewTheShare) {
  StartGateways({.max_streams = 100}, std::chrono::minutes(1));
  const auto needs_sync = [this] {
    return gateways_[0]
        .tracker.GetState(kGossipTenant, 1, Clock::now())
        .needs_sync;
  };
  ASSERT_EQ(OfferBurst({25}), 25);
  ASSERT_TRUE(needs_sync());

  EXPECT_TRUE(RunUntil(event_loop_, [&] { return !needs_sync(); }));
}

TEST_F(QuotaSyncTest, BurstExceedsBucketByOneRequestPerGateway) {
  // The bucket holds 36 requests.
  StartGateways({.expert_calls_per_second = 0.01}, std::chrono::minutes(1));

  EXPECT_THAT(OfferBurst({100, 100, 100, 100}),
              testing::AllOf(testing::Ge(36), testing::Le(40)));
}

TEST_F(QuotaSyncTest, OneGatewayCanUseTheWholeQuota) {
  StartGateways({.max_streams = 50}, std::chrono::minutes(1));

  EXPECT_EQ(OfferBurst({100}), 50);
}

TEST_F(QuotaSyncTest, ShareOfASilentPeerStaysUnused) {
  StartGateways({.max_streams = 48}, std::chrono::minutes(1),
                /*silent_count=*/1);

  EXPECT_EQ(OfferBurst({100}), 36);
}

TEST_F(QuotaSyncTest, SyncsThatTimeOutAdmitOnlyTheQuota) {
  StartGateways({.max_streams = 48}, Duration::zero());

  EXPECT_THAT(OfferBurst({100, 100, 100, 100}),
              testing::AllOf(testing::Ge(48), testing::Le(51)));
}

TEST_F(QuotaSyncTest, LateAnswersRestoreTheWholeQuota) {
  StartGateways({.max_streams = 48}, Duration::zero());
  const int admitted_count = OfferBurst({100});

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return gateways_[0]
               .tracker.GetState(kGossipTenant, 1, Clock::now())
               .remaining_streams == 48 - admitted_count;
  }));
}

TEST_F(QuotaSyncTest, GatewaysThatHearNoPeerAdmitOnlyTheirShareOfTheBucket) {
  // The bucket holds 36 requests.
  StartGateways({.expert_calls_per_second = 0.01}, std::chrono::minutes(1),
                /*silent_count=*/3);

  EXPECT_THAT(OfferBurst({100}),
              testing::AllOf(testing::Ge(9), testing::Le(10)));
}

}  // namespace
}  // namespace moeserve
