#include "gateway/body_budget.h"

#include <deque>

#include "gateway/gateway_fixture_testing.h"

namespace moeserve {
namespace {

class BodyBudgetTest : public GatewayFixture {
 protected:
  FakeExchange& SendBody(int max_tokens, const std::string& fields) {
    return Send("POST", "/v1/completions",
                MakeBody(max_tokens, R"("logprobs":0,)" + fields));
  }
};

TEST_F(BodyBudgetTest, RefusesABodyThatIsKnownToBeTooLargeBeforeItsAccept) {
  context_->body_budget = BodyBudget(10000);

  const FakeExchange& client =
      WaitForEnd(SendBody(1000, R"("ignore_eos":true)"));

  EXPECT_EQ(client.response().status, 400);
  EXPECT_EQ(client.GetBodyField("/error/code"), "response_too_large");
  EXPECT_EQ(GetRecordCount(), 0);
  EXPECT_TRUE(orchestrator_->starts.empty());
  EXPECT_EQ(WaitForEnd(SendBody(1000, R"("ignore_eos":true,"stream":true)"))
                .events()
                .size(),
            1000);
}

TEST_F(BodyBudgetTest, BodyThatTurnsOutTooLargeIsUnbilledAndCanBeResumed) {
  context_->body_budget = BodyBudget(10000);

  const FakeExchange& client = WaitForEnd(SendBody(1000, R"("n":1)"));

  EXPECT_EQ(client.GetBodyField("/error/code"), "response_too_large");
  const std::string id = client.GetHeader("x-request-id");
  ExpectRecord(id, "failed", 0);
  WaitForEnd(Resume(id, -1));
  ExpectRecord(id, "completed", CountCalls(1000));
}

TEST_F(BodyBudgetTest,
       LargeBodyWaitsForTheDeliveryOfAnotherButASmallOneDoesNot) {
  context_->body_budget = BodyBudget(64000);
  FakeExchange& first = SendBody(1000, R"("n":1)");
  first.SetAcknowledgementLimit(0);
  WaitUntil([&] { return first.has_response(); });
  ASSERT_GT(first.response().body.size(), 32000);

  FakeExchange& second = SendBody(1000, R"("n":1)");
  WaitUntil([&] { return metrics_.completion_tokens.Value() == 2000; });
  EXPECT_EQ(WaitForEnd(SendBody(1, R"("n":1)")).response().status, 200);

  EXPECT_FALSE(second.has_response());
  first.SetAcknowledgementLimit(1);
  EXPECT_EQ(WaitForEnd(second).response().status, 200);
}

TEST_F(BodyBudgetTest, CancelEndsABodyThatWaitsForMemory) {
  context_->body_budget = BodyBudget(64000);
  BodyBudget::Reservation other(context_->body_budget, tenant_.tenant.id + 1);
  ASSERT_TRUE(other.TryReserve(60000));
  FakeExchange& client = SendBody(1000, R"("n":1)");
  WaitUntil([&] {
    return metrics_.completion_tokens.Value() == 1000 &&
           !context_->owners.empty();
  });
  const std::string id = context_->owners.begin()->first.first;

  WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  EXPECT_EQ(WaitForEnd(client).GetBodyField("/error/code"),
            "request_cancelled");
  ExpectRecord(id, "cancelled", 0);
}

TEST_F(BodyBudgetTest, BodyAboveItsEstimateWaitsForItsRealSize) {
  context_->body_budget = BodyBudget(64000);
  BodyBudget::Reservation other(context_->body_budget, tenant_.tenant.id + 1);
  ASSERT_TRUE(other.TryReserve(35000));
  FakeExchange& client = SendBody(1000, R"("n":1)");  // Estimated at 21,000.
  WaitUntil([&] { return metrics_.completion_tokens.Value() == 1000; });
  EXPECT_EQ(WaitForEnd(SendBody(1, R"("n":1)")).response().status, 200);
  EXPECT_FALSE(client.has_response());

  other.Release();

  ExpectRecord(WaitForEnd(client).GetHeader("x-request-id"), "completed",
               CountCalls(1000));
}

TEST(BodyReservationTest, SmallBodiesCountAndLeaveAShareForOtherTenants) {
  constexpr int64_t kBufferSize = 256 << 20;
  constexpr int64_t kBodySize = 1 << 20;
  BodyBudget budget(kBufferSize);
  std::deque<BodyBudget::Reservation> reservations;
  const auto count_bodies = [&](TenantId tenant_id) {
    int count = 0;
    while (count < 1000 &&
           reservations.emplace_back(budget, tenant_id).TryReserve(kBodySize)) {
      ++count;
    }
    return count;
  };

  int body_count = count_bodies(1);
  EXPECT_EQ(body_count, 124);
  for (TenantId tenant_id = 2; tenant_id < 20; ++tenant_id)
    body_count += count_bodies(tenant_id);

  EXPECT_EQ(body_count, 248);
}

}  // namespace
}  // namespace moeserve
