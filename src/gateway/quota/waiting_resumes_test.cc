#include "gateway/quota/quota_reservation.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

class WaitingResumesTest : public testing::Test {
 protected:
  static constexpr int64_t kTenantId = 7;
  static constexpr RequestHash kHash = 1;

  void SetLimits(const QuotaLimits& limits) {
    first_.SetLimits(kTenantId, limits, now_);
    second_.SetLimits(kTenantId, limits, now_);
  }

  void ExchangeReports() {
    for (int round = 0; round < 2; ++round) {
      for (const auto& report : first_.TakeReports())
        second_.ApplyReport(1, report, now_);
      for (const auto& report : second_.TakeReports())
        first_.ApplyReport(2, report, now_);
    }
  }

  void AdvanceTime(Duration duration) {
    now_ += duration;
    first_.ExpireResumes(now_);
    ExchangeReports();
  }

  bool CanAdmit(QuotaTracker& tracker,
                std::optional<RequestHash> resume_hash = std::nullopt) {
    return tracker.GetState(kTenantId, 1, now_, resume_hash).excess ==
           QuotaState::Excess::kNone;
  }

  TimePoint now_ = Clock::now();
  QuotaTracker first_{std::chrono::seconds(2)};
  QuotaTracker second_{std::chrono::seconds(2)};
};

TEST_F(WaitingResumesTest, KeepsOneSlotOnAllGatewaysUntilTheAdmission) {
  SetLimits({.max_streams = 2});
  second_.AddUsage(kTenantId, 2, 0, now_);
  ExchangeReports();
  first_.ReserveForResume(kTenantId, kHash, now_);
  second_.ReserveForResume(kTenantId, kHash, now_);
  EXPECT_FALSE(CanAdmit(first_, kHash));

  second_.AddUsage(kTenantId, -2, 0, now_);
  ExchangeReports();
  EXPECT_TRUE(CanAdmit(second_));
  second_.AddUsage(kTenantId, 1, 0, now_);
  EXPECT_FALSE(CanAdmit(second_));
  EXPECT_TRUE(CanAdmit(second_, kHash));

  second_.RecordResumeAdmission(kTenantId, kHash);
  ExchangeReports();
  EXPECT_TRUE(CanAdmit(first_));
  EXPECT_TRUE(CanAdmit(second_));
}

TEST_F(WaitingResumesTest, KeepsTheSlotsOfAllChoicesOnAllGateways) {
  SetLimits({.max_streams = 4});
  second_.AddUsage(kTenantId, 2, 0, now_);
  ExchangeReports();

  first_.ReserveForResume(kTenantId, kHash, now_, /*stream_count=*/3);
  ExchangeReports();

  EXPECT_EQ(second_.GetResumeStreamCount(kTenantId, kHash), 3);
  second_.AddUsage(kTenantId, -1, 0, now_);
  EXPECT_FALSE(CanAdmit(second_));
  second_.AddUsage(kTenantId, -1, 0, now_);
  EXPECT_TRUE(CanAdmit(second_));
}

TEST_F(WaitingResumesTest, KeepsTheBalanceUntilTheBucketIsFull) {
  SetLimits({.expert_calls_per_second = 100});
  first_.AddUsage(kTenantId, 0, 1200, now_);
  ExchangeReports();
  first_.ReserveForResume(kTenantId, kHash, now_);
  EXPECT_FALSE(CanAdmit(first_, kHash));

  AdvanceTime(std::chrono::milliseconds(11990));
  EXPECT_FALSE(CanAdmit(second_));
  EXPECT_TRUE(CanAdmit(second_, kHash));

  AdvanceTime(std::chrono::milliseconds(20));
  EXPECT_TRUE(CanAdmit(second_));
}

TEST_F(WaitingResumesTest, RefundLetsNewRequestsOvertakeAResumeOnce) {
  SetLimits({.max_streams = 1, .expert_calls_per_second = 100});
  const auto refuse_and_refund = [this] {
    first_.AddUsage(kTenantId, 0, 1200, now_);
    first_.ReserveForResume(kTenantId, kHash, now_);
    first_.AddUsage(kTenantId, 0, -1200, now_);
    AdvanceTime(Duration::zero());
  };

  refuse_and_refund();
  EXPECT_TRUE(CanAdmit(first_));
  EXPECT_TRUE(CanAdmit(second_));

  refuse_and_refund();
  AdvanceTime(std::chrono::seconds(12));
  EXPECT_FALSE(CanAdmit(second_));
  EXPECT_TRUE(CanAdmit(second_, kHash));
  AdvanceTime(std::chrono::seconds(2));
  EXPECT_TRUE(CanAdmit(second_));

  refuse_and_refund();
  refuse_and_refund();
  SetLimits({.max_streams = 1, .expert_calls_per_second = 200});
  ExchangeReports();
  EXPECT_TRUE(CanAdmit(second_));
}

TEST_F(WaitingResumesTest, UnusedCallsOfARequestAdmitOnlyItsOwnResume) {
  first_.SetGateways(2, 2);
  SetLimits({.expert_calls_per_second = 100});
  QuotaReservation lost_connection(second_, kTenantId);
  lost_connection.SetUnusedCalls(5000);
  lost_connection.SetOwnedRequest(kHash);
  ExchangeReports();

  EXPECT_TRUE(first_.ReserveForResume(kTenantId, kHash, now_));
  ExchangeReports();

  EXPECT_TRUE(CanAdmit(first_, kHash));
  EXPECT_FALSE(CanAdmit(first_, kHash + 1));
  lost_connection.UseCalls(1000);
  ExchangeReports();
  EXPECT_FALSE(CanAdmit(first_, kHash));
}

TEST_F(WaitingResumesTest, SlotOfARequestAdmitsOnlyItsOwnResume) {
  SetLimits({.max_streams = 1});
  QuotaReservation lost_connection(second_, kTenantId);
  lost_connection.SetOwnedRequest(kHash);
  ExchangeReports();

  first_.ReserveForResume(kTenantId, kHash, now_);
  first_.ReserveForResume(kTenantId, kHash + 1, now_);
  ExchangeReports();

  EXPECT_TRUE(CanAdmit(first_, kHash));
  EXPECT_FALSE(CanAdmit(first_, kHash + 1));
  EXPECT_FALSE(CanAdmit(first_));
  const QuotaReservation resume(first_, kTenantId);
  EXPECT_FALSE(CanAdmit(first_, kHash));
}

TEST_F(WaitingResumesTest, LostPeerReleasesItsReservations) {
  SetLimits({.max_streams = 1});
  first_.AddUsage(kTenantId, 1, 0, now_);
  first_.ReserveForResume(kTenantId, kHash, now_);
  ExchangeReports();

  second_.RemovePeer(1);

  EXPECT_TRUE(CanAdmit(second_));
}

}  // namespace
}  // namespace moeserve
