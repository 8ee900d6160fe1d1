#include <gtest/gtest-spi.h>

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

  // Sends a keyed array, cancels its first `cancel_count` prompts, and returns
  // once the resume window of only those has passed.
  FakeExchange& SendArrayWithExpiredCancels(int cancel_count) {
    orchestrator_->SetTokenLimit(2);
    FakeExchange& client = SendArray(MakeKeyHeader());
    WaitUntil([this] { return context_->owners.size() == 3; });
    OpenTransaction(
        ledger_url_,
        "SELECT cancel_requests(ARRAY[id], ARRAY[tenant_id], '{f}') "
        "FROM (SELECT requests.* FROM requests JOIN payloads USING (id) "
        "ORDER BY payload LIMIT " +
            std::to_string(cancel_count) + ") AS prompts")
        .Commit();
    WaitUntil([&] { return context_->owners.size() == 3 - cancel_count; });
    orchestrator_->SetTokenLimit(4);
    WaitUntil([this] { return responders_->size() == 0; });
    ExpireRequests("cancelled");
    return client;
  }

  void ExpireRequests(const std::string& status) const {
    OpenTransaction(ledger_url_,
                    "UPDATE streams SET ended_at = now() - interval '1 day' "
                    "WHERE id IN (SELECT id FROM requests WHERE status = '" +
                        status + "'); SELECT delete_content('1 hour', 100)")
        .Commit();
  }

  void WaitFor(Duration duration) {
    const TimePoint end_time = Clock::now() + duration;
    WaitUntil([end_time] { return Clock::now() >= end_time; });
  }

  int64_t CountStreamSlots() const {
    const std::vector<QuotaReport> reports = quotas_.ListStreamCounts();
    return reports.empty() ? 0 : reports.front().stream_count;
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

// A peer that loses this gateway refunds only what is reported as unused.
TEST_F(RequestRunnerTest, CallsStayReservedUntilTheAccept) {
  OpenTransaction lock(ledger_url_, "LOCK payloads IN SHARE MODE");
  FakeExchange& client = StartStream(4);
  WaitUntil([this] { return ledger_->HasPendingWrites(); });

  const QuotaReport report = quotas_.TakeReports().at(0);
  EXPECT_EQ(report.expert_call_delta, CountCalls(4));
  EXPECT_EQ(report.unused_call_count, CountCalls(4));

  lock.Commit();
  EXPECT_EQ(WaitForEnd(client).events().size(), 4);
  EXPECT_EQ(quotas_.TakeReports().at(0).expert_call_delta, 0);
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

TEST_F(RequestRunnerTest, ClosedResumeKeepsItsSlotUntilItsLookupReturns) {
  SetQuota(/*max_streams=*/1, /*expert_calls_per_second=*/1000000);
  const auto count_free_slots = [this] {
    return quotas_.GetState(tenant_.tenant.id, 1, Clock::now())
        .remaining_streams;
  };
  const std::string id = WaitForEnd(StartStream(1)).GetHeader("x-request-id");
  OpenTransaction lock(ledger_url_, "LOCK payloads");

  Resume(id, -1).Disconnect();

  WaitUntil([this] { return responders_->size() == 0; });
  EXPECT_EQ(count_free_slots(), 0);
  lock.Commit();
  WaitUntil([&] { return count_free_slots() == 1; });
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

TEST_F(RequestRunnerTest, CancelOfOnePromptDoesNotWaitForItsArray) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& client = SendArray();
  WaitUntil([this] { return context_->owners.size() == 3; });
  const std::string id = context_->owners.begin()->first.first;

  const FakeExchange& cancel =
      WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  EXPECT_EQ(cancel.GetBodyField("/status"), "cancelled");
  orchestrator_->SetTokenLimit(4);
  EXPECT_THAT(WaitForEnd(client).response().body,
              testing::HasSubstr(R"("finish_reason":"cancelled")"));
  EXPECT_EQ(client.GetBodyField("/usage/completion_tokens"), 8);
  ExpectRecord(id, "cancelled", 0);
  EXPECT_EQ(WaitForEnd(Send("GET", "/v1/usage")).GetBodyField("/expert_calls"),
            client.GetBodyField("/usage/expert_calls"));
}

TEST_F(RequestRunnerTest, CancelThatSupersedesOnePromptLeavesItsArray) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& client = SendArray(MakeKeyHeader());
  WaitUntil([this] { return context_->owners.size() == 3; });
  const std::string id = context_->owners.begin()->first.first;

  // As for a gateway that is paused during the cancel.
  OpenTransaction(ledger_url_,
                  "SELECT cancel_requests(ARRAY[id], ARRAY[tenant_id], '{f}') "
                  "FROM requests WHERE id = '" +
                      id +
                      "'; "
                      "SELECT end_without_owner(streams) FROM streams "
                      "WHERE is_cancel_requested")
      .Commit();
  WaitUntil([this] { return context_->owners.size() < 3; });
  ExpectRecord(id, "cancelled", 0);
  orchestrator_->SetTokenLimit(4);

  ASSERT_EQ(WaitForEnd(client).response().status, 200);
  EXPECT_EQ(client.GetBodyField("/usage/completion_tokens"), 8);
}

TEST_F(RequestRunnerTest, RepeatOfAnArrayLeavesOutItsCancelledPrompt) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& original = SendArray(MakeKeyHeader());
  WaitUntil([this] { return context_->owners.size() == 3; });
  const std::string id = context_->owners.begin()->first.first;
  FakeExchange& early_repeat = SendArray(MakeKeyHeader());
  WaitUntil([this] { return metrics_.resumed_requests.Value() == 3; });
  WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  FakeExchange& late_repeat = SendArray(MakeKeyHeader());
  orchestrator_->SetTokenLimit(4);

  for (FakeExchange* client : {&original, &early_repeat, &late_repeat}) {
    ASSERT_EQ(WaitForEnd(*client).response().status, 200);
    EXPECT_EQ(client->GetBodyField("/usage/completion_tokens"), 8);
  }
  ExpectRecord(id, "cancelled", 0);
}

TEST_F(RequestRunnerTest, ArrayCanBeRepeatedAfterItsCancelledPromptExpires) {
  FakeExchange& original = SendArrayWithExpiredCancels(/*cancel_count=*/1);

  FakeExchange& repeat = WaitForEnd(SendArray(MakeKeyHeader()));

  EXPECT_EQ(repeat.response().status, 200);
  EXPECT_EQ(repeat.response().body, original.response().body);
  EXPECT_EQ(repeat.GetHeader("x-seed"), original.GetHeader("x-seed"));
  ExpectRecord(original.GetHeader("x-request-id"), "cancelled", 0);
  EXPECT_EQ(GetRecordCount(), 3);
  ExpireRequests("completed");
  EXPECT_EQ(WaitForEnd(SendArray(MakeKeyHeader())).response().status, 410);
}

TEST_F(RequestRunnerTest, ArrayOfOnlyCancelledPromptsExpires) {
  SendArrayWithExpiredCancels(/*cancel_count=*/3);

  EXPECT_EQ(WaitForEnd(SendArray(MakeKeyHeader())).response().status, 410);
}

TEST_F(RequestRunnerTest, StoresTheStopStringsOfAnArrayOnce) {
  const std::string stop_string(256, 'x');
  const FakeExchange& client =
      WaitForEnd(Send("POST", "/v1/completions",
                      R"({"prompt":[[1],[1],[1]],"max_tokens":1,"stop":")" +
                          stop_string + R"("})"));
  ASSERT_EQ(client.response().status, 200);

  const int64_t copy_count =
      QueryInteger(
          "SELECT sum(length(payload)) FROM (SELECT payload FROM payloads "
          "UNION ALL "
          "SELECT payload FROM shared_payloads) AS stored") /
      std::ssize(stop_string);

  EXPECT_EQ(copy_count, 1);
}

TEST_F(RequestRunnerTest, ConcurrentRepeatsOfAnArrayAllGetItsBody) {
  orchestrator_->SetTokenLimit(2);
  std::vector<FakeExchange*> clients(4);
  for (FakeExchange*& client : clients) client = &SendArray(MakeKeyHeader());
  WaitUntil([this] {
    return metrics_.resumed_requests.Value() == 9 &&
           context_->owners.size() == 3;
  });
  EXPECT_EQ(CountStreamSlots(), 3);

  orchestrator_->SetTokenLimit(4);

  for (FakeExchange* client : clients) {
    ASSERT_EQ(WaitForEnd(*client).response().status, 200);
    EXPECT_EQ(client->response().body, clients.front()->response().body);
  }
  EXPECT_EQ(metrics_.resumed_requests.Value(), 9);
  EXPECT_EQ(
      QueryInteger(
          "SELECT sum(billed_tokens) FROM requests WHERE status = 'completed'"),
      12);
}

TEST_F(RequestRunnerTest, ArrayThatLosesOnePromptEndsWithARetryableError) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& client = SendArray(MakeKeyHeader());
  WaitUntil([this] { return context_->owners.size() == 3; });

  Resume(context_->owners.begin()->first.first, -1);

  EXPECT_EQ(WaitForEnd(client).response().status, 503);
  orchestrator_->SetTokenLimit(4);
  EXPECT_EQ(WaitForEnd(SendArray(MakeKeyHeader())).response().status, 200);
}

TEST_F(RequestRunnerTest, LostBodyTakesNoRequestBackFromAResume) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& lost = Send("POST", "/v1/completions",
                            MakeBody(4, R"("stream":false)"), MakeKeyHeader());
  lost.SetAcknowledgementLimit(0);
  WaitUntil([this] { return context_->owners.size() == 1; });
  FakeExchange& resume = Resume(context_->owners.begin()->first.first, -1);
  resume.SetWriteLimit(1);
  WaitUntil(
      [&] { return resume.has_response() && context_->owners.size() == 1; });

  orchestrator_->SetTokenLimit(3);
  resume.Disconnect();

  EXPECT_EQ(WaitForEnd(lost).response().status, 503);
  EXPECT_EQ(lost.GetHeader("x-should-retry"), "");
  EXPECT_EQ(metrics_.resumed_requests.Value(), 1);
}

TEST_F(RequestRunnerTest, SupersededBodyPublishesItsPrefix) {
  FakeExchange& original =
      Send("POST", "/v1/completions", MakeBody(4, R"("stream":false)"));
  original.SetAcknowledgementLimit(0);
  WaitUntil([&] { return original.has_response(); });
  orchestrator_->SetTokenLimit(1);
  FakeExchange& resume = Resume(original.GetHeader("x-request-id"), -1);
  resume.SetAcknowledgementLimit(0);
  WaitForEvents(resume, 1);
  EXPECT_THAT(orchestrator_->published_output_counts, testing::IsEmpty());

  original.SetAcknowledgementLimit(FakeExchange::kNoLimit);

  WaitUntil([this] {
    return orchestrator_->published_output_counts == std::vector{3};
  });
}

TEST_F(RequestRunnerTest, SupersededStreamHoldsNoQuota) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& original = StartStream(10, MakeKeyHeader());
  WaitForEvents(original, 2);
  WaitForEvents(StartStream(10, MakeKeyHeader()), 2);
  WaitUntil([this] { return context_->owners.size() == 1; });
  EXPECT_LE(context_->quotas.TakeReports().at(0).unused_call_count,
            CountCalls(10) - CountCalls(2));
  EXPECT_EQ(CountStreamSlots(), 1);
  original.SetAcknowledgementLimit(2);

  orchestrator_->SetTokenLimit(10);

  WaitForEvents(original, 10);
  WaitFor(std::chrono::milliseconds(700));  // Past the flush timeout.
  EXPECT_EQ(CountStreamSlots(), 0);
  EXPECT_THAT(orchestrator_->published_output_counts, testing::Contains(9));
}

TEST_F(RequestRunnerTest, FollowersOfATenantAreLimited) {
  ASSERT_OK(PutTestTenant(ledger_url_, {.name = "tenant", .max_streams = 2}));
  WaitUntil([this] {
    return ledger_->tenants()->FindByName("tenant")->max_streams == 2;
  });
  orchestrator_->SetTokenLimit(1);
  std::vector<FakeExchange*> clients(18);
  for (FakeExchange*& client : clients) {
    client = &StartStream(4, MakeKeyHeader());
    WaitUntil(
        [&] { return client->has_response() && context_->owners.size() == 1; });
  }

  EXPECT_THAT(WaitForEnd(*clients[16]).terminal_events(),
              testing::HasSubstr("request_superseded"));
  orchestrator_->SetTokenLimit(4);
  EXPECT_EQ(WaitForEnd(*clients[15]).events().size(), 4);
}

// The parameter is whether a stream slot is free when the request completes.
class LogprobsFollowerTest : public RequestRunnerTest,
                             public testing::WithParamInterface<bool> {};

TEST_P(LogprobsFollowerTest, GeneratesOnlyInAFreeSlot) {
  const std::string body = MakeBody(10, R"("stream":true,"logprobs":0)");
  orchestrator_->SetTokenLimit(2);
  FakeExchange& original =
      Send("POST", "/v1/completions", body, MakeKeyHeader());
  WaitForEvents(original, 2);
  FakeExchange& repeat = Send("POST", "/v1/completions", body, MakeKeyHeader());
  WaitUntil(
      [&] { return repeat.has_response() && context_->owners.size() == 1; });
  SetQuota(/*max_streams=*/GetParam() ? 1 : 0, kUnlimited);

  orchestrator_->SetTokenLimit(10);

  WaitForEnd(repeat);
  WaitForEnd(original);
  if (GetParam()) {
    EXPECT_EQ(original.events(), repeat.events());
    EXPECT_EQ(original.terminal_events(), repeat.terminal_events());
  } else {
    EXPECT_THAT(original.terminal_events(),
                testing::HasSubstr("rate_limit_exceeded"));
  }
  ExpectRecord(repeat.GetHeader("x-request-id"), "completed", CountCalls(10));
}

INSTANTIATE_TEST_SUITE_P(HasFreeSlot, LogprobsFollowerTest, testing::Bool());

TEST_F(RequestRunnerTest, RereadGeneratesNoLogprobsBeyondMaxStreams) {
  SetQuota(/*max_streams=*/1, kUnlimited);
  FakeExchange& original = Send("POST", "/v1/completions",
                                MakeBody(4, R"("stream":true,"logprobs":0)"));
  original.SetAcknowledgementLimit(0);
  WaitForEvents(original, 4);
  const std::string id = original.GetHeader("x-request-id");
  orchestrator_->SetTokenLimit(1);
  FakeExchange& owner = Resume(id, -1);
  WaitForEvents(owner, 1);
  original.SetAcknowledgementLimit(4);
  WaitForEnd(original);

  FakeExchange& reread = Resume(id, -1);

  WaitUntil([&] { return reread.has_response(); });
  EXPECT_EQ(reread.response().status, 429);
  orchestrator_->SetTokenLimit(4);
  WaitForEnd(owner);
  EXPECT_EQ(WaitForEnd(Resume(id, -1)).events().size(), 4);
}

TEST_F(RequestRunnerTest, ResumeReplacesNoSlotBeyondMaxStreams) {
  orchestrator_->SetTokenLimit(4);
  StartStream(20);
  FakeExchange& running = StartStream(10);
  FakeExchange& unacknowledged = StartStream(4);
  unacknowledged.SetAcknowledgementLimit(0);
  SetQuota(/*max_streams=*/2, kUnlimited);
  WaitForEvents(unacknowledged, 4);
  const std::string id = unacknowledged.GetHeader("x-request-id");
  WaitUntil([this] { return quotas_.IsOverStreamLimit(tenant_.tenant.id); });

  FakeExchange& refused = Resume(id, -1);

  EXPECT_EQ(WaitForEnd(refused).response().status, 429);
  orchestrator_->SetTokenLimit(10);
  WaitForEnd(running);
  WaitUntil([&] {
    return quotas_
               .GetState(tenant_.tenant.id, 1, Clock::now(), HashRequestId(id))
               .excess == QuotaState::Excess::kNone;
  });
  EXPECT_EQ(WaitForEnd(Resume(id, -1)).events().size(), 4);
}

TEST_F(RequestRunnerTest, SupersededDeliveryOfTheLastTokenCompletesARequest) {
  FakeExchange& original = StartStream(4);
  original.SetAcknowledgementLimit(0);
  WaitForEvents(original, 4);
  const std::string id = original.GetHeader("x-request-id");
  FakeExchange& resume = Resume(id, -1);
  resume.SetAcknowledgementLimit(0);
  WaitUntil([&] { return resume.has_response(); });

  original.SetAcknowledgementLimit(4);
  resume.Disconnect();

  EXPECT_THAT(WaitForEnd(original).terminal_events(),
              testing::EndsWith("[DONE]\n\n"));
  ExpectRecord(id, "completed", CountCalls(4));
}

TEST_F(RequestRunnerTest, SupersededPostWithoutAKeyGetsAStatusWithoutRetries) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& client =
      Send("POST", "/v1/completions", MakeBody(4, R"("stream":false)"));
  WaitUntil([this] { return context_->owners.size() == 1; });

  Resume(context_->owners.begin()->first.first, -1);

  EXPECT_EQ(WaitForEnd(client).response().status, 423);
  EXPECT_EQ(client.GetBodyField("/error/code"), "request_superseded");
}

TEST_F(RequestRunnerTest, EachPromptOfAnArrayCountsAgainstTheStreamShare) {
  orchestrator_->SetTokenLimit(0);
  SendArray();
  WaitUntil([this] { return context_->owners.size() == 3; });

  EXPECT_FALSE(responders_->HasCapacity(tenant_.tenant.id, /*capacity=*/3));
}

TEST_F(RequestRunnerTest, RereadsTakeTurnsWithTheBacklogOfAnotherTenant) {
  const std::string id = WaitForEnd(StartStream(400)).GetHeader("x-request-id");
  std::vector<FakeExchange*> rereads(20);
  for (FakeExchange*& reread : rereads) reread = &Resume(id, -1);
  // The events of all rereads at each turn of the other tenant.
  size_t event_count = 0;
  size_t max_events_per_turn = 0;
  std::function<void()> take_turn = [&] {
    const size_t previous_count = std::exchange(event_count, 0);
    for (const FakeExchange* reread : rereads)
      event_count += reread->events().size();
    max_events_per_turn =
        std::max(max_events_per_turn, event_count - previous_count);
    if (event_count < 400 * rereads.size())
      context_->backlog_queue->AddTask(take_turn, tenant_.tenant.id + 1);
  };

  take_turn();

  WaitUntil([&] { return event_count == 400 * rereads.size(); });
  EXPECT_LE(max_events_per_turn, 16);
}

TEST_F(RequestRunnerTest, GeneratedTokensDoNotWaitForTheBacklogQueue) {
  boost::asio::io_context stopped_loop;
  context_->backlog_queue =
      std::make_shared<TimeSlicedQueue>(stopped_loop, Duration::zero());
  OpenTransaction lock(ledger_url_, "LOCK payloads IN SHARE MODE");
  FakeExchange& client = StartStream(100);
  WaitUntil([&] {
    return lock.HasWaiter() && metrics_.generating_stream_count == 0;
  });

  lock.Commit();

  EXPECT_EQ(WaitForEnd(client).events().size(), 100);
}

TEST_F(RequestRunnerTest, PauseOfASlowReaderIsNotChargedToTheQuota) {
  orchestrator_->SetTokenLimit(200);
  FakeExchange& client = StartStream(300);
  client.SetWriteLimit(1);
  WaitUntil([this] {
    return orchestrator_->starts.size() == 1 &&
           orchestrator_->session_count() == 0;
  });

  orchestrator_->SetTokenLimit(300);
  client.SetWriteLimit(FakeExchange::kNoLimit);

  WaitForEnd(client);
  EXPECT_EQ(quotas_.TakeReports().at(0).expert_call_delta, CountCalls(300));
}

TEST_F(RequestRunnerTest, CachedPrefixOfAResumeIsRefunded) {
  orchestrator_->SetTokenLimit(2);
  FakeExchange& client = StartStream(4);
  WaitForEvents(client, 2);
  client.Disconnect();
  const std::string id = WaitForEnd(client).GetHeader("x-request-id");
  quotas_.TakeReports();
  orchestrator_->SetTokenLimit(4);
  orchestrator_->cached_token_count = kPromptTokenCount + 1;

  WaitForEnd(Resume(id, 1));

  EXPECT_EQ(quotas_.TakeReports().at(0).expert_call_delta,
            CountCalls(4) - CountCalls(2));
}

TEST_F(RequestRunnerTest, KeyedConnectionLeavesADeliveringResume) {
  constexpr int kRecordedCount = 400;
  orchestrator_->SetTokenLimit(kRecordedCount);
  FakeExchange& original = StartStream(2 * kRecordedCount, MakeKeyHeader());
  WaitForEvents(original, kRecordedCount);
  FakeExchange& resume = Resume(original.GetHeader("x-request-id"), -1);
  resume.SetWriteLimit(1);
  WaitUntil(
      [&] { return resume.has_response() && context_->owners.size() == 1; });
  orchestrator_->SetTokenLimit(kRecordedCount + 1);

  for (int count = 2; count < 30; ++count) {
    resume.SetWriteLimit(count);
    WaitFor(std::chrono::milliseconds(100));
  }

  EXPECT_EQ(resume.terminal_events(), "");
  EXPECT_EQ(metrics_.resumed_requests.Value(), 1);
}

// The parameter is the number of the 6 tokens that the first connection has
// acknowledged: it is either lost, or has nothing more to deliver.
class PausedConnectionTest : public RequestRunnerTest,
                             public testing::WithParamInterface<int> {};

TEST_P(PausedConnectionTest, DoesNotSupersedeAStalledResume) {
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(10, MakeKeyHeader());
  original.SetAcknowledgementLimit(GetParam());
  WaitForEvents(original, 6);
  FakeExchange& resume = Resume(original.GetHeader("x-request-id"), 2);
  WaitUntil(
      [&] { return resume.has_response() && context_->owners.size() == 1; });

  WaitFor(std::chrono::seconds(4));
  orchestrator_->SetTokenLimit(10);

  EXPECT_THAT(WaitForEnd(resume).terminal_events(),
              testing::EndsWith("[DONE]\n\n"));
  original.SetAcknowledgementLimit(FakeExchange::kNoLimit);
  EXPECT_EQ(WaitForEnd(original).events().size(), 10);
}

INSTANTIATE_TEST_SUITE_P(Acknowledged, PausedConnectionTest,
                         testing::Values(3, 6));

}  // namespace
}  // namespace moeserve
