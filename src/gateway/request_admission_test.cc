#include "gateway/request_admission.h"

#include "base/status_testing.h"
#include "gateway/gateway_fixture_testing.h"

namespace moeserve {
namespace {

class RequestAdmissionTest : public GatewayFixture {
 protected:
  static constexpr int kChoiceCount = 4;

  FakeExchange& StartChoices(HttpHeaders headers = {}) {
    return Send("POST", "/v1/completions",
                MakeBody(10, R"("n":4,"ignore_eos":true,"stream":true)"),
                std::move(headers));
  }

  // Returns the id of a failed request that has two tokens of each choice.
  std::string InterruptChoices(HttpHeaders headers = {}) {
    orchestrator_->SetTokenLimit(2);
    FakeExchange& client = StartChoices(std::move(headers));
    WaitForEvents(client, size_t{2} * kChoiceCount);
    client.Disconnect();
    return WaitForEnd(client).GetHeader("x-request-id");
  }

  int WaitForStatus(const FakeExchange& client) {
    WaitUntil([&] { return client.has_response(); });
    return client.response().status;
  }

  void AddOtherStreams(int stream_count) {
    quotas_.AddUsage(tenant_.tenant.id, stream_count, 0, Clock::now());
  }

  int64_t CountFreeSlots() {
    return quotas_.GetState(tenant_.tenant.id, 1, Clock::now(), RequestHash{1})
        .remaining_streams;
  }
};

TEST_F(RequestAdmissionTest, RefusedResumeReservesTheSlotsOfAllChoices) {
  SetQuota(8, kUnlimited);
  const std::string id = InterruptChoices();
  AddOtherStreams(5);

  EXPECT_EQ(WaitForStatus(Resume(id, 7)), 429);

  EXPECT_EQ(WaitForStatus(StartStream(10)), 429);
  EXPECT_TRUE(Resume(id, 7).has_response());  // Without another lookup.
  AddOtherStreams(-1);
  EXPECT_EQ(WaitForStatus(StartStream(10)), 429);
  EXPECT_EQ(WaitForStatus(Resume(id, 7)), 200);
  EXPECT_EQ(CountFreeSlots(), 0);
  AddOtherStreams(-1);
  EXPECT_EQ(WaitForStatus(StartStream(10)), 200);
}

TEST_F(RequestAdmissionTest, RefusedRepeatReservesItsSlotsButANewKeyDoesNot) {
  SetQuota(6, kUnlimited);
  InterruptChoices({{"idempotency-key", "old"}});
  AddOtherStreams(3);
  EXPECT_EQ(WaitForStatus(StartChoices({{"idempotency-key", "new"}})), 429);
  EXPECT_EQ(WaitForStatus(StartStream(10)), 200);

  EXPECT_EQ(WaitForStatus(StartChoices({{"idempotency-key", "old"}})), 429);

  AddOtherStreams(-2);
  EXPECT_EQ(WaitForStatus(StartStream(10)), 429);
  EXPECT_EQ(WaitForStatus(StartChoices({{"idempotency-key", "old"}})), 200);
  AddOtherStreams(-1);
  EXPECT_EQ(WaitForStatus(StartStream(10)), 200);
}

TEST_F(RequestAdmissionTest, ChoicesOfAResumeWaitForTheOtherGateways) {
  SetQuota(12, kUnlimited);
  const std::string id = InterruptChoices();
  quotas_.SetGateways(/*gateway_count=*/3, /*heard_count=*/3);
  AddOtherStreams(1);

  const FakeExchange& client = Resume(id, 7);
  WaitUntil([&] { return quotas_.HasSyncWaiter() || client.has_response(); });

  ASSERT_FALSE(client.has_response());
  quotas_.ApplyReport(/*peer=*/1, {tenant_.tenant.id, /*stream_count=*/8},
                      Clock::now());
  while (quotas_.HasSyncWaiter()) {
    quotas_.StartSync();
    quotas_.FinishSync();
  }
  EXPECT_EQ(WaitForStatus(client), 429);
}

TEST_F(RequestAdmissionTest, UnacknowledgedResponseHoldsASlotForEachChoice) {
  SetQuota(5, kUnlimited);
  FakeExchange& client = StartChoices();
  client.SetAcknowledgementLimit(0);
  WaitForEvents(client, size_t{10} * kChoiceCount);

  WaitUntil([&] { return CountFreeSlots() < 5; });

  EXPECT_EQ(CountFreeSlots(), 1);
}

TEST_F(RequestAdmissionTest, RepeatCompletesAfterMaxStreamsFellBelowItsSize) {
  const std::string id = InterruptChoices({{"idempotency-key", "old"}});
  ASSERT_OK(PutTestTenant(ledger_url_, {.name = "tenant", .max_streams = 2}));
  WaitUntil([&] {
    return ledger_->tenants()->FindByName("tenant")->max_streams == 2;
  });
  SetQuota(2, kUnlimited);
  orchestrator_->SetTokenLimit(10);
  AddOtherStreams(1);
  EXPECT_EQ(WaitForStatus(StartChoices({{"idempotency-key", "new"}})), 400);
  EXPECT_EQ(WaitForStatus(StartChoices({{"idempotency-key", "old"}})), 429);
  AddOtherStreams(-1);

  WaitForEnd(StartChoices({{"idempotency-key", "old"}}));

  ExpectRecord(id, "completed", CountCalls(10 * kChoiceCount));
}

}  // namespace
}  // namespace moeserve
