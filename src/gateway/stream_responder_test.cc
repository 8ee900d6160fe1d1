#include <thread>

#include "gateway/gateway_fixture_testing.h"
#include "gateway/request_errors.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

class StreamTest : public GatewayFixture {
 protected:
  // Returns a stream of 10 tokens that waits after the first 6.
  FakeExchange& StartPartialStream(
      uint64_t acknowledged_count = FakeExchange::kNoLimit,
      const std::string& fields = R"("stream":true)") {
    orchestrator_->SetTokenLimit(6);
    FakeExchange& client =
        Send("POST", "/v1/completions", MakeBody(10, fields));
    client.SetAcknowledgementLimit(acknowledged_count);
    WaitForEvents(client, 6);
    id_ = client.GetHeader("x-request-id");
    return client;
  }

  void Disconnect(FakeExchange& client) {
    client.Disconnect();
    WaitForEnd(client);
    orchestrator_->SetTokenLimit(10);
  }

  FakeExchange& Cancel() {
    return WaitForEnd(Send("POST", "/v1/requests/" + id_ + "/cancel"));
  }

  std::string id_;
};

TEST_F(StreamTest, SendsTerminalEventAfterAcknowledgementAndCommit) {
  orchestrator_->cached_token_count = 3;
  FakeExchange& client = StartPartialStream(0);
  orchestrator_->SetTokenLimit(10);
  WaitForEvents(client, 10);
  ExpectRecord(id_, "running", 0);
  EXPECT_EQ(client.terminal_events(), "");
  EXPECT_THAT(orchestrator_->published_output_counts, testing::IsEmpty());

  client.SetAcknowledgementLimit(10);

  EXPECT_THAT(WaitForEnd(client).terminal_events(),
              EndsWith("data: [DONE]\n\n"));
  ExpectRecord(id_, "completed", CountCalls(10, 3));
  WaitUntil([this] { return orchestrator_->session_count() == 0; });
  EXPECT_THAT(orchestrator_->published_output_counts, testing::ElementsAre(9));
}

TEST_F(StreamTest, StarvedGatewayDefersTokenUntilItsDeadline) {
  context_->is_starved = true;
  const TimePoint start_time = Clock::now();
  orchestrator_->SetTokenLimit(1);
  FakeExchange& client = StartStream(10);
  WaitForEvents(client, 1);

  orchestrator_->SetTokenLimit(2);

  WaitForEvents(client, 2);
  EXPECT_GE(Clock::now() - start_time, std::chrono::milliseconds(150));
}

TEST_F(StreamTest, StarvedGatewaySendsDeferredTokensWithTheLastOne) {
  context_->is_starved = true;
  orchestrator_->SetTokenLimit(1);
  FakeExchange& client = StartStream(3);
  WaitForEvents(client, 1);
  const std::string id = client.GetHeader("x-request-id");

  orchestrator_->SetTokenLimit(3);

  EXPECT_THAT(WaitForEnd(client).GetPositions(), ElementsAre(0, 1, 2));
  ExpectRecord(id, "completed", CountCalls(3));
}

TEST_F(StreamTest, PublishesPrefixOnlyAfterFirstTokenIsCommitted) {
  FakeExchange& client = StartPartialStream(0);
  GetPostgres()->Freeze();
  client.SetAcknowledgementLimit(6);
  for (const int token_count : {7, 8, 9}) {
    orchestrator_->SetTokenLimit(token_count);
    WaitForEvents(client, token_count);
  }
  EXPECT_THAT(orchestrator_->published_output_counts, testing::IsEmpty());

  GetPostgres()->Unfreeze();

  WaitUntil([this] {
    return orchestrator_->published_output_counts == std::vector{5};
  });
}

TEST_F(StreamTest, BillsOnlyAcknowledgedTokensAfterDisconnect) {
  FakeExchange& client = StartPartialStream(4);

  client.Disconnect();

  WaitUntil([&] {
    return client.is_released() && orchestrator_->session_count() == 0;
  });
  ExpectRecord(id_, "failed", CountCalls(4));
}

TEST_F(StreamTest, LateTickReadsTheAcknowledgementsOfAllOverdueStreams) {
  std::vector<int> read_counts(7);
  for (size_t index = 0; index < read_counts.size(); ++index)
    StartPartialStream(5);
  std::ranges::transform(clients_, read_counts.begin(),
                         &FakeExchange::offset_read_count);

  std::this_thread::sleep_for(std::chrono::milliseconds(700));
  event_loop_.restart();
  event_loop_.poll();

  for (size_t index = 0; index < read_counts.size(); ++index)
    EXPECT_GT(clients_[index].offset_read_count(), read_counts[index]) << index;
}

TEST_F(StreamTest, SettlesRequestWhoseClientLeavesDuringCommit) {
  GetPostgres()->Freeze();
  FakeExchange& client = StartStream(3);
  WaitUntil([this] { return metrics_.completion_tokens.Value() == 3; });
  EXPECT_FALSE(client.has_response());

  client.Disconnect();
  GetPostgres()->Unfreeze();

  WaitUntil([this] { return !ledger_->HasPendingWrites(); });
  const FakeExchange& list = WaitForEnd(Send("GET", "/v1/requests"));
  EXPECT_EQ(list.GetBodyField("/data/0/status"), "failed");
  EXPECT_EQ(list.GetBodyField("/data/0/usage/expert_calls"), 0);
}

TEST_F(StreamTest, RecordsNothingWhenOrchestratorRefuses) {
  orchestrator_->is_refusing = true;

  const FakeExchange& client = WaitForEnd(StartStream(3));

  EXPECT_EQ(client.response().status, 503);
  EXPECT_NE(client.GetHeader("Retry-After"), "");
  EXPECT_EQ(GetRecordCount(), 0);
}

TEST_F(StreamTest, ResumesPastRecordedPositionWithOriginalCachedCount) {
  orchestrator_->cached_token_count = 2;
  Disconnect(StartPartialStream(3));
  orchestrator_->cached_token_count = 4;

  const FakeExchange& client = WaitForEnd(Resume(id_, 5));

  EXPECT_THAT(client.GetPositions(), ElementsAre(6, 7, 8, 9));
  EXPECT_EQ(orchestrator_->starts.back().known_tokens_size(), 3);
  ExpectRecord(id_, "completed", CountCalls(10, 2));
}

TEST_F(StreamTest, RegeneratesLogprobsFromClientPosition) {
  FakeExchange& original =
      StartPartialStream(6, R"("stream":true,"logprobs":0)");
  Disconnect(original);

  const FakeExchange& client = WaitForEnd(Resume(id_, 1));

  EXPECT_EQ(client.events().at(0), original.events().at(2));
  EXPECT_EQ(orchestrator_->starts.back().known_tokens_size(), 2);
  ExpectRecord(id_, "completed", CountCalls(10));
}

TEST_F(StreamTest, RereadsCompletedRequestWithoutWorkOrCharge) {
  const FakeExchange& original = WaitForEnd(StartStream(4));
  id_ = original.GetHeader("x-request-id");

  const FakeExchange& client = WaitForEnd(Resume(id_, -1));

  EXPECT_EQ(client.events(), original.events());
  EXPECT_EQ(client.terminal_events(), original.terminal_events());
  EXPECT_EQ(WaitForEnd(Resume(id_, 3)).terminal_events(),
            original.terminal_events());
  EXPECT_EQ(WaitForEnd(Resume(id_, 4)).response().status, 400);
  EXPECT_EQ(orchestrator_->starts.size(), 1);
  ExpectRecord(id_, "completed", CountCalls(4));
}

TEST_F(StreamTest, YieldsEventLoopDuringReread) {
  id_ = WaitForEnd(StartStream(100)).GetHeader("x-request-id");
  FakeExchange& client = Resume(id_, -1);

  while (client.events().empty()) event_loop_.run_one();

  EXPECT_LT(client.events().size(), 100);
  EXPECT_EQ(WaitForEnd(client).events().size(), 100);
}

TEST_F(StreamTest, OnlyValidResumeSupersedesRunningStream) {
  FakeExchange& original = StartPartialStream();
  EXPECT_EQ(WaitForEnd(Resume(id_, 10)).response().status, 400);
  ExpectRecord(id_, "running", 0);

  FakeExchange& client = Resume(id_, 5);

  EXPECT_THAT(WaitForEnd(original).terminal_events(),
              HasSubstr("request_superseded"));
  orchestrator_->SetTokenLimit(10);
  EXPECT_THAT(WaitForEnd(client).GetPositions(), ElementsAre(6, 7, 8, 9));
  ExpectRecord(id_, "completed", CountCalls(10));
}

TEST_F(StreamTest, SupersededStreamBillsWhatOnlyItDelivered) {
  FakeExchange& original = StartPartialStream(0);
  FakeExchange& client = Resume(id_, 1);
  client.SetAcknowledgementLimit(0);
  WaitUntil([&] { return client.has_response(); });
  client.Disconnect();

  original.SetAcknowledgementLimit(6);

  WaitForEnd(original);
  WaitForEnd(client);
  ExpectRecord(id_, "failed", CountCalls(6));
}

TEST_F(StreamTest, PausedRepeatBillsTokensAcknowledgedDuringItsPause) {
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(10, {{"idempotency-key", "key"}});
  original.SetAcknowledgementLimit(0);
  WaitForEvents(original, 6);
  id_ = original.GetHeader("x-request-id");
  FakeExchange& client = Resume(id_, 1);
  client.SetAcknowledgementLimit(0);
  WaitUntil(
      [&] { return client.has_response() && context_->owners.size() == 1; });

  original.SetAcknowledgementLimit(6);
  original.Disconnect();
  WaitForEnd(original);
  Disconnect(client);

  ExpectRecord(id_, "failed", CountCalls(6));
}

TEST_F(StreamTest, RetryOfAbandonedResumeSkipsRegeneratedTokens) {
  Disconnect(StartPartialStream(1));
  orchestrator_->SetTokenLimit(5);
  FakeExchange& abandoned = Resume(id_, 7);
  WaitUntil([this] { return metrics_.completion_tokens.Value() == 6 + 4; });
  ASSERT_FALSE(abandoned.has_response());

  Disconnect(abandoned);

  ExpectRecord(id_, "failed", CountCalls(5));
  EXPECT_THAT(WaitForEnd(Resume(id_, 7)).GetPositions(), ElementsAre(8, 9));
  EXPECT_EQ(orchestrator_->starts.back().known_tokens_size(), 5);
}

TEST_F(StreamTest, ResumeSkipsTokensThatThePreviousOwnerCommitsLate) {
  orchestrator_->SetTokenLimit(50);
  FakeExchange& original = StartStream(100);
  original.SetAcknowledgementLimit(0);
  WaitForEvents(original, 50);
  orchestrator_->SetTokenLimit(0);
  FakeExchange& client = Resume(original.GetHeader("x-request-id"), 49);
  WaitUntil([this] { return orchestrator_->starts.size() == 2; });
  EXPECT_EQ(orchestrator_->starts[1].unpaced_token_count(), 30);

  original.SetAcknowledgementLimit(50);

  WaitUntil([&] { return client.has_response(); });
  EXPECT_EQ(client.response().status, 200);
  orchestrator_->SetTokenLimit(100);
  EXPECT_EQ(WaitForEnd(client).GetPositions().front(), 50);
}

TEST_F(StreamTest, FollowerOfALostClientGetsARetryableError) {
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(10, {{"idempotency-key", "key"}});
  WaitForEvents(original, 6);
  FakeExchange& lost = StartStream(10, {{"idempotency-key", "key"}});
  lost.SetWriteLimit(0);
  WaitUntil(
      [&] { return lost.has_response() && context_->owners.size() == 1; });
  orchestrator_->SetTokenLimit(10);

  lost.Disconnect();  // As at the send timeout.

  EXPECT_THAT(WaitForEnd(original).terminal_events(),
              HasSubstr(R"("retryable":true)"));
  id_ = original.GetHeader("x-request-id");
  ExpectRecord(id_, "failed", CountCalls(6));
  EXPECT_THAT(WaitForEnd(Resume(id_, 5)).GetPositions(),
              ElementsAre(6, 7, 8, 9));
}

TEST_F(StreamTest, FollowerStreamsTheTokensThatTheOwnerHasDelivered) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& original = StartStream(10, {{"idempotency-key", "key"}});
  WaitForEvents(original, 2);
  FakeExchange& repeat = StartStream(10, {{"idempotency-key", "key"}});
  repeat.SetAcknowledgementLimit(7);
  WaitUntil(
      [&] { return repeat.has_response() && context_->owners.size() == 1; });

  orchestrator_->SetTokenLimit(10);

  WaitForEvents(original, 7);
  EXPECT_EQ(original.events().size(), 7);
  repeat.SetAcknowledgementLimit(FakeExchange::kNoLimit);
  EXPECT_EQ(WaitForEnd(original).events(), WaitForEnd(repeat).events());
  EXPECT_EQ(original.terminal_events(), repeat.terminal_events());
  ExpectRecord(original.GetHeader("x-request-id"), "completed", CountCalls(10));
}

TEST_F(StreamTest, ResumeEndsTheEarlierConnectionBeforeItsReplay) {
  FakeExchange& original = StartPartialStream();

  FakeExchange& client = Resume(id_, 7);

  EXPECT_THAT(WaitForEnd(original).terminal_events(),
              HasSubstr("request_superseded"));
  EXPECT_FALSE(client.has_response());
}

TEST_F(StreamTest, CancelEndsStreamWithUsageAndForbidsResume) {
  FakeExchange& client = StartPartialStream();

  EXPECT_EQ(Cancel().GetBodyField("/status"), "cancelled");

  EXPECT_THAT(WaitForEnd(client).terminal_events(),
              HasSubstr(R"("completion_tokens":6)"));
  EXPECT_EQ(WaitForEnd(Resume(id_, 0)).response().status, 409);
  ExpectRecord(id_, "cancelled", CountCalls(6));
}

TEST_F(StreamTest, CancelResetsClientThatIsNotReading) {
  FakeExchange& client = StartPartialStream(2);

  Cancel();

  EXPECT_FALSE(WaitForEnd(client).IsConnected());
  ExpectRecord(id_, "cancelled", CountCalls(2));
}

TEST_F(StreamTest, InterruptionIsRetryableAndBilled) {
  FakeExchange& client = StartPartialStream();

  responders_->InterruptAll(MakeUnavailableError("test_code", "interrupted"),
                            /*should_wait_for_ledger=*/true);

  EXPECT_THAT(WaitForEnd(client).terminal_events(),
              HasSubstr(R"("retryable":true)"));
  ExpectRecord(id_, "failed", CountCalls(6));
}

TEST_F(StreamTest, InterruptionEndsWaitForSettlement) {
  FakeExchange& client = StartPartialStream();
  GetPostgres()->Freeze();
  orchestrator_->SetTokenLimit(10);
  WaitForEvents(client, 10);

  responders_->InterruptAll(MakeUnavailableError("test_code", "interrupted"),
                            /*should_wait_for_ledger=*/false);

  EXPECT_THAT(client.terminal_events(), HasSubstr("test_code"));
  GetPostgres()->Unfreeze();
  WaitUntil([this] { return !ledger_->HasPendingWrites(); });
  ExpectRecord(id_, "completed", CountCalls(10));
}

TEST_F(StreamTest, PausesGenerationWhileClientIsNotReading) {
  FakeExchange& client = StartStream(1000);
  client.SetWriteLimit(5);
  orchestrator_->SetTokenLimit(500);
  WaitUntil([&] {
    return client.events().size() == 5 && orchestrator_->session_count() == 0;
  });

  orchestrator_->SetTokenLimit(1000);
  client.SetWriteLimit(FakeExchange::kNoLimit);

  const std::vector<int> positions = WaitForEnd(client).GetPositions();
  ASSERT_EQ(positions.size(), 1000);
  EXPECT_EQ(positions.back(), 999);
  ExpectRecord(client.GetHeader("x-request-id"), "completed", CountCalls(1000));
}

TEST_F(StreamTest, FollowerGeneratesNothing) {
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(1000, {{"idempotency-key", "key"}});
  original.SetAcknowledgementLimit(0);
  WaitForEvents(original, 6);
  FakeExchange& client = Resume(original.GetHeader("x-request-id"), 1);
  WaitUntil(
      [&] { return client.has_response() && context_->owners.size() == 1; });

  orchestrator_->SetTokenLimit(500);

  WaitUntil([&] {
    return client.events().size() == 498 && orchestrator_->session_count() == 1;
  });
  orchestrator_->SetTokenLimit(1000);
  WaitForEnd(client);
  EXPECT_LE(metrics_.completion_tokens.Value(), 1000 + 6);
  original.SetAcknowledgementLimit(FakeExchange::kNoLimit);
  EXPECT_EQ(WaitForEnd(original).GetPositions().size(), 1000);
  ExpectRecord(client.GetHeader("x-request-id"), "completed", CountCalls(1000));
}

TEST_F(StreamTest, SettlesAfterLedgerOutage) {
  FakeExchange& client = StartPartialStream();
  GetPostgres()->Kill();

  orchestrator_->SetTokenLimit(10);

  EXPECT_THAT(WaitForEnd(client).terminal_events(),
              HasSubstr("ledger_unavailable"));
  EXPECT_EQ(client.events().size(), 10);
  ASSERT_TRUE(GetPostgres()->Restart().ok());
  WaitUntil([this] {
    return ledger_->IsAvailable() && !ledger_->HasPendingWrites();
  });
  ExpectRecord(id_, "completed", CountCalls(10));
}

}  // namespace
}  // namespace moeserve
