#include "gateway/quota/quota_tracker.h"

#include "gateway/quota/quota_reservation.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono::seconds;
using Excess = QuotaState::Excess;

constexpr int64_t kTenant = 7;
constexpr TimePoint kStart;

TEST(QuotaTrackerTest, CountsLocalAndRemoteStreams) {
  QuotaTracker tracker(seconds(2));
  tracker.SetLimits(kTenant, {.max_streams = 4}, kStart);
  tracker.AddUsage(kTenant, 1, 0, kStart);
  tracker.ApplyReport(1, {kTenant, 5, 0}, kStart);
  tracker.ApplyReport(1, {kTenant, 2, 0}, kStart);

  EXPECT_EQ(tracker.GetState(kTenant, 1, kStart).excess, Excess::kNone);
  EXPECT_EQ(tracker.GetState(kTenant, 2, kStart).excess, Excess::kStreams);
  tracker.RemovePeer(1);
  EXPECT_EQ(tracker.GetState(kTenant, 1, kStart).remaining_streams, 3);
}

TEST(QuotaTrackerTest, StartingGatewayChargesEachCallOfAPeerOnce) {
  QuotaTracker peer(seconds(2));
  QuotaTracker starting(seconds(2));
  for (QuotaTracker* tracker : {&peer, &starting})
    tracker->SetLimits(kTenant, {.expert_calls_per_second = 500}, kStart);
  peer.AddUsage(kTenant, 1, 700, kStart);
  peer.AddUnusedCalls(kTenant, std::nullopt, 200);
  peer.TakeReports();
  peer.AddUsage(kTenant, 1, 100, kStart);

  starting.AdoptBalance(kTenant, peer.ListBalances(kStart).at(kTenant), kStart);
  starting.ApplyReport(1, peer.ListStreamCounts().at(0), kStart);
  peer.AddUnusedCalls(kTenant, std::nullopt, -200);
  starting.ApplyReport(1, peer.TakeReports().at(0), kStart);

  EXPECT_EQ(starting.GetState(kTenant, 1, kStart).remaining_expert_calls, 200);
}

TEST(QuotaTrackerTest, AllowsOverdraftAndReportsRefillDelay) {
  QuotaTracker tracker(seconds(2));
  tracker.SetLimits(kTenant, {.expert_calls_per_second = 100}, kStart);
  EXPECT_EQ(
      tracker.GetState(kTenant, 1, kStart + seconds(9)).remaining_expert_calls,
      200);

  tracker.AddUsage(kTenant, 0, 500, kStart + seconds(9));
  // An unchanged rate must not refill the bucket.
  tracker.SetLimits(kTenant, {.expert_calls_per_second = 100},
                    kStart + seconds(9));

  const QuotaState state = tracker.GetState(kTenant, 1, kStart + seconds(10));
  EXPECT_EQ(state.excess, Excess::kExpertCalls);
  EXPECT_EQ(state.refill_delay, seconds(2));
  EXPECT_EQ(tracker.GetState(kTenant, 1, kStart + seconds(13)).excess,
            Excess::kNone);
}

TEST(QuotaTrackerTest, ZeroRateAdmitsNothing) {
  QuotaTracker tracker(seconds(2));
  tracker.SetLimits(kTenant, {.expert_calls_per_second = 0}, kStart);

  EXPECT_EQ(tracker.GetState(kTenant, 1, kStart + seconds(99)).excess,
            Excess::kExpertCalls);
}

TEST(QuotaTrackerTest, ReplicasShareOneRate) {
  constexpr int64_t kRate = 100'000;
  constexpr int64_t kRequestCallCount = 3000;
  constexpr int kSeconds = 100;
  std::vector<QuotaTracker> trackers(4, QuotaTracker(seconds(2)));
  for (QuotaTracker& tracker : trackers) {
    tracker.SetLimits(kTenant, {.expert_calls_per_second = kRate}, kStart);
  }
  int64_t admitted_call_count = 0;
  // Each replica is offered 30 times the rate and reports every 6 ms.
  for (int tick = 0; tick < 1000 * kSeconds; ++tick) {
    const TimePoint now = kStart + std::chrono::milliseconds(tick);
    for (size_t index = 0; index < trackers.size(); ++index) {
      if (trackers[index].GetState(kTenant, 1, now).excess == Excess::kNone) {
        trackers[index].AddUsage(kTenant, 0, kRequestCallCount, now);
        admitted_call_count += kRequestCallCount;
      }
      if (tick % 6 != index) continue;
      for (const QuotaReport& report : trackers[index].TakeReports()) {
        for (QuotaTracker& peer : trackers) {
          if (&peer != &trackers[index]) peer.ApplyReport(index, report, now);
        }
      }
    }
  }

  EXPECT_NEAR(admitted_call_count, kRate * (kSeconds + 2), kRate);
}

TEST(QuotaTrackerTest, DistinguishesFloodFromRetries) {
  QuotaTracker tracker(seconds(2));
  const auto offer_requests = [&](int refusals_per_admission) {
    for (int index = 0; index < 100; ++index) {
      for (int count = 0; count < refusals_per_admission; ++count) {
        tracker.RecordRefusal(kTenant, kStart);
      }
      tracker.AddUsage(kTenant, 1, 0, kStart);
    }
  };

  offer_requests(20);
  EXPECT_TRUE(tracker.IsFlooding(kTenant, kStart));
  EXPECT_FALSE(tracker.IsFlooding(kTenant + 1, kStart));
  EXPECT_FALSE(tracker.IsFlooding(kTenant, kStart + seconds(6)));
  offer_requests(5);
  EXPECT_FALSE(tracker.IsFlooding(kTenant, kStart));
}

// `peer_` has lost `tracker_`, whose request had used 300 of 1500 calls.
class LostGatewayTest : public testing::Test {
 protected:
  void SetUp() override {
    peer_.SetLimits(kTenant, {.expert_calls_per_second = 1000}, kStart);
    reservation_->SetUnusedCalls(1500);
    reservation_->UseCalls(300);
    ASSERT_EQ(ApplyReports(tracker_.TakeReports()), 500);
    peer_.RemovePeer(1);
  }

  // Returns the balance of `peer_`.
  int64_t ApplyReports(const std::vector<QuotaReport>& reports) {
    for (const auto& report : reports) peer_.ApplyReport(1, report, kStart);
    return peer_.GetState(kTenant, 1, kStart).remaining_expert_calls;
  }

  QuotaTracker tracker_{seconds(2)};
  QuotaTracker peer_{seconds(2)};
  std::optional<QuotaReservation> reservation_{std::in_place, tracker_,
                                               kTenant};
};

TEST_F(LostGatewayTest, PeerRefundsUnusedCallsOnce) {
  EXPECT_EQ(ApplyReports({}), 1700);
  // The gateway was alive, and reconnects twice.
  reservation_->UseCalls(100);
  EXPECT_EQ(ApplyReports(tracker_.ListStreamCounts()), 1700);
  peer_.RemovePeer(1);
  EXPECT_EQ(ApplyReports(tracker_.ListStreamCounts()), 1700);
  reservation_.reset();
  EXPECT_EQ(ApplyReports(tracker_.TakeReports()), 2000 - 300 - 100);
}

TEST_F(LostGatewayTest, PeerRefundsALaterRequest) {
  EXPECT_EQ(ApplyReports(tracker_.ListStreamCounts()), 1700);
  std::optional<QuotaReservation> later(std::in_place, tracker_, kTenant);
  later->SetUnusedCalls(1000);
  later->UseCalls(50);
  EXPECT_EQ(ApplyReports(tracker_.TakeReports()), 700);
  later.reset();
  EXPECT_EQ(ApplyReports(tracker_.TakeReports()), 1650);
}

TEST_F(LostGatewayTest, PeerChargesTheUsedCallsOfOverlappingRequests) {
  ApplyReports(tracker_.ListStreamCounts());
  QuotaReservation later(tracker_, kTenant);
  later.SetUnusedCalls(1400);
  ApplyReports(tracker_.TakeReports());
  reservation_.reset();
  ApplyReports(tracker_.TakeReports());
  later.UseCalls(1400);
  EXPECT_EQ(ApplyReports(tracker_.TakeReports()), 2000 - 300 - 1400);
}

TEST(QuotaReservationTest, ChargesOnlyUsedCallsAfterRelease) {
  QuotaTracker tracker(seconds(2));
  {
    QuotaReservation reservation(tracker, kTenant);
    reservation.SetUnusedCalls(1000);
    reservation.UseCalls(900);
    EXPECT_THAT(tracker.ListStreamCounts(),
                testing::ElementsAre(QuotaReport{kTenant, 1, 0}));
    reservation.UseCalls(300);
  }

  EXPECT_THAT(tracker.TakeReports(),
              testing::ElementsAre(QuotaReport{kTenant, 0, 1200}));
  EXPECT_THAT(tracker.TakeReports(), testing::IsEmpty());
}

}  // namespace
}  // namespace moeserve
