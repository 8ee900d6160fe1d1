#include "base/status_testing.h"
#include "gateway/gateway_fixture_testing.h"
#include "gateway/request_errors.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class RequestRunnerTest : public GatewayFixture {
 protected:
  static HttpHeaders MakeKeyHeader() { return {{"idempotency-key", "key"}}; }

  FakeExchange& SendArray(HttpHeaders headers = {}) {
    return Send("POST", "/v1/completions",
                R"({"prompt":[[1,900],[1,901],[1,902]],"max_tokens":4})",
                std::move(headers));
  }

  int64_t QueryInteger(const std::string& statement) const {
    auto connection = OpenLedger(ledger_url_).value();
    return connection.Execute(statement).value().GetRow(0).ReadInteger();
  }
};

TEST_F(RequestRunnerTest, RepeatThatMeetsAnUndoIsANewRequest) {
  orchestrator_->SetTokenLimit(0);
  FakeExchange& first = StartStream(4, MakeKeyHeader());
  WaitUntil([&] { return first.has_response(); });
  OpenTransaction undo(ledger_url_, OpenTransaction::kUndoAllClaims);
  FakeExchange& repeat = StartStream(4, MakeKeyHeader());
  WaitUntil([&] { return undo.HasWaiter(); });

  undo.Commit();
  first.Disconnect();
  orchestrator_->SetTokenLimit(4);

  ASSERT_EQ(WaitForEnd(repeat).response().status, 200);
  EXPECT_EQ(repeat.events().size(), 4);
  ExpectRecord(repeat.GetHeader("x-request-id"), "completed", CountCalls(4));
  EXPECT_EQ(GetRecordCount(), 1);
}

TEST_F(RequestRunnerTest, RequestRefusedDuringItsAcceptIsNotRecorded) {
  OpenTransaction lock(ledger_url_, "LOCK payloads IN SHARE MODE");
  FakeExchange& client = StartStream(4);
  WaitUntil([this] { return ledger_->HasPendingWrites(); });

  responders_->InterruptAll({403, "suspended", "tenant_suspended"},
                            /*should_wait_for_ledger=*/true);
  lock.Commit();

  EXPECT_EQ(WaitForEnd(client).response().status, 403);
  WaitUntil([this] { return !ledger_->HasPendingWrites(); });
  EXPECT_EQ(GetRecordCount(), 0);
  EXPECT_EQ(WaitForEnd(Send("GET", "/v1/usage")).GetBodyField("/requests"), 0);
}

TEST_F(RequestRunnerTest, RecordHasTheErrorOfItsStream) {
  orchestrator_->SetTokenLimit(1);
  for (const ApiError& error :
       {ApiError{401, "revoked", "invalid_api_key"},
        ApiError{403, "suspended", "tenant_suspended"},
        ApiError{429, "capped", kInsufficientQuota}, MakeDisconnectError()}) {
    FakeExchange& client = StartStream(4);
    WaitForEvents(client, 1);

    responders_->InterruptAll(error, /*should_wait_for_ledger=*/true);

    const std::string id = WaitForEnd(client).GetHeader("x-request-id");
    EXPECT_THAT(WaitForEnd(Send("GET", "/v1/requests/" + id)).response().body,
                testing::HasSubstr(FormatErrorObject(error)));
  }
}

TEST_F(RequestRunnerTest, AcceptsAnArrayInOneTransaction) {
  ASSERT_EQ(WaitForEnd(SendArray()).response().status, 200);

  EXPECT_EQ(QueryInteger("SELECT count(DISTINCT xmin::text) FROM payloads"), 1);
}

TEST_F(RequestRunnerTest, RepeatOfAPartlyRecordedArrayHasOneSeed) {
  const FakeExchange& first = WaitForEnd(SendArray(MakeKeyHeader()));
  WaitUntil([this] { return !ledger_->HasPendingWrites(); });
  OpenTransaction(ledger_url_, "DELETE FROM requests WHERE id <> '" +
                                   first.GetHeader("x-request-id") + "'")
      .Commit();

  const FakeExchange& repeat = WaitForEnd(SendArray(MakeKeyHeader()));

  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests WHERE seed = " +
                         repeat.GetHeader("x-seed")),
            3);
  EXPECT_NE(WaitForEnd(SendArray({{"idempotency-key", "another key"}}))
                .GetHeader("x-seed"),
            repeat.GetHeader("x-seed"));
}

}  // namespace
}  // namespace moeserve
