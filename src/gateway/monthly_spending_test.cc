#include <gtest/gtest-spi.h>

#include "absl/cleanup/cleanup.h"
#include "base/status_testing.h"
#include "gateway/gateway_fixture_testing.h"
#include "gateway/request_spending.h"
#include "storage/ledger/open_transaction_testing.h"

namespace moeserve {
namespace {

// Maintenance is locked out, so the ledger never reports a cap as reached.
class MonthlySpendingTest : public GatewayFixture {
 protected:
  void SetCap(int64_t call_count) {
    if (!maintenance_lock_) {
      maintenance_lock_.emplace(
          ledger_url_,
          "SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'))");
    }
    ASSERT_OK(PutTestTenant(
        ledger_url_, {.name = "tenant", .monthly_expert_calls = call_count}));
    WaitUntil([&] { return GetTenant().monthly_expert_calls == call_count; });
  }

  Tenant GetTenant() { return ledger_->tenants()->tenants().front(); }

  void WaitFor(Duration duration) {
    const TimePoint end_time = Clock::now() + duration;
    WaitUntil([end_time] { return Clock::now() >= end_time; });
  }

  // Returns a response of 20 tokens, of which the client has received nothing.
  FakeExchange& StartUnreadBody() {
    FakeExchange& client =
        Send("POST", "/v1/completions", MakeBody(20, R"("stream":false)"));
    client.SetAcknowledgementLimit(0);
    WaitUntil([&] { return client.has_response(); });
    return client;
  }

  // Returns once the checkpoint has counted that half.
  void DeliverHalfOfText(FakeExchange& client) {
    const auto get_call_count = [this] {
      return context_->spending.GetCallCount(GetTenant().id);
    };
    const int64_t previous_call_count = get_call_count();
    const std::string& body = client.response().body;
    client.set_delivered_body_size(
        (body.find(R"("text":)") + body.find(R"("logprobs":)")) / 2);
    WaitUntil([&] { return get_call_count() > previous_call_count; });
  }

  // Returns true if the cap's interruption would spare the body of `client`.
  bool MayHaveCrossedCap(FakeExchange& client) {
    return context_->spending.MayHaveCrossedCap(
        GetTenant().id, client.GetHeader("x-request-id"));
  }

  void StartNextMonth() {
    // Shadows the function that the gateway reads PostgreSQL's clock with.
    OpenTransaction(ledger_url_, R"(
    CREATE FUNCTION public.statement_timestamp() RETURNS timestamptz
      RETURN now() + interval '32 days';
    DO $$ BEGIN
      EXECUTE format('ALTER DATABASE %I SET search_path = public, pg_catalog',
                     current_database());
    END $$)")
        .Commit();
    OpenTransaction(
        ledger_url_,
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE "
        "application_name LIKE 'moeserve-tenants-%' AND datname = "
        "current_database()")
        .Commit();
  }

  std::optional<OpenTransaction> maintenance_lock_;
};

TEST_F(MonthlySpendingTest, DeliveriesOfAllStreamsReachTheCap) {
  SetCap(2 * CountCalls(3));
  orchestrator_->SetTokenLimit(3);
  FakeExchange& first = StartStream(100);
  WaitForEvents(first, 3);

  FakeExchange& second = StartStream(100);

  for (FakeExchange* client : {&first, &second}) {
    EXPECT_THAT(WaitForEnd(*client).terminal_events(),
                testing::HasSubstr(kInsufficientQuota));
    EXPECT_EQ(client->events().size(), 3);
  }
  EXPECT_EQ(WaitForEnd(StartStream(1)).response().status, 429);
}

TEST_F(MonthlySpendingTest, RemembersAStreamThatStalls) {
  SetCap(2 * CountCalls(3));
  orchestrator_->SetTokenLimit(3);
  FakeExchange& stalled = StartStream(100);
  WaitForEvents(stalled, 3);
  WaitFor(std::chrono::seconds(7));  // Over the interval of the usage reads.
  EXPECT_FALSE(context_->spending.IsCapReached(GetTenant()));
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.

  WaitForEnd(StartStream(3));

  EXPECT_TRUE(context_->spending.IsCapReached(GetTenant()));
}

TEST_F(MonthlySpendingTest, OnlyTheBodyThatCrossesTheCapContinues) {
  SetCap(1);
  FakeExchange& crossing = StartUnreadBody();
  FakeExchange& unread = StartUnreadBody();

  DeliverHalfOfText(crossing);

  EXPECT_FALSE(WaitForEnd(unread).IsConnected());
  ExpectRecord(unread.GetHeader("x-request-id"), "failed", 0);
  WaitFor(std::chrono::seconds(1));  // Over the flush timeout.
  EXPECT_TRUE(crossing.IsConnected());
  crossing.SetAcknowledgementLimit(FakeExchange::kNoLimit);
  ExpectRecord(WaitForEnd(crossing).GetHeader("x-request-id"), "completed",
               CountCalls(20));
}

TEST_F(MonthlySpendingTest, OnlyTheLastRecentBodyMayHaveCrossedTheLedgersCap) {
  SetCap(CountCalls(1000));
  FakeExchange& last = StartUnreadBody();
  FakeExchange& stalled = StartUnreadBody();
  DeliverHalfOfText(stalled);
  DeliverHalfOfText(last);

  EXPECT_TRUE(MayHaveCrossedCap(last));
  EXPECT_FALSE(MayHaveCrossedCap(stalled));
  WaitFor(std::chrono::seconds(8));  // kMaxCrossingAge.
  EXPECT_FALSE(MayHaveCrossedCap(last));
}

TEST_F(MonthlySpendingTest, LoweredCapResetsABody) {
  SetCap(CountCalls(1000));
  FakeExchange& client = StartUnreadBody();
  DeliverHalfOfText(client);

  SetCap(1);
  responders_->InterruptUnauthorized();  // As a gateway does after a change.

  EXPECT_FALSE(WaitForEnd(client).IsConnected());
}

TEST_F(MonthlySpendingTest, StreamThatCrossesTheCapResetsABody) {
  SetCap(CountCalls(20));
  FakeExchange& client = StartUnreadBody();
  DeliverHalfOfText(client);

  WaitForEnd(StartStream(20));

  EXPECT_FALSE(WaitForEnd(client).IsConnected());
}

TEST_F(MonthlySpendingTest, StartsFromTheRecordedUsage) {
  WaitForEnd(StartStream(5));
  SetCap(CountCalls(5) + CountCalls(2));
  EXPECT_FALSE(context_->spending.IsCapReached(GetTenant()));
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.

  WaitForEnd(Send("POST", "/v1/completions", MakeBody(2, R"("stream":false)")));

  EXPECT_EQ(WaitForEnd(StartStream(1)).response().status, 429);
}

TEST_F(MonthlySpendingTest, RestoreLowersTheCountOfABusyTenant) {
  WaitForEnd(StartStream(5));
  SetCap(CountCalls(1000));
  const auto wait_for_count = [this](int64_t call_count) {
    WaitUntil([&] {
      return !context_->spending.IsCapReached(GetTenant()) &&
             context_->spending.GetCallCount(GetTenant().id) == call_count;
    });
  };
  wait_for_count(CountCalls(5));
  orchestrator_->SetTokenLimit(3);
  StartStream(100);
  wait_for_count(CountCalls(5) + CountCalls(3));

  OpenTransaction(ledger_url_,
                  "DELETE FROM usage_deltas; DELETE FROM usage_rollups")
      .Commit();

  wait_for_count(CountCalls(3));
}

TEST_F(MonthlySpendingTest, ReadAtTheEndOfAnOutageKeepsTheCount) {
  SetCap(500);
  MonthlySpending& spending = context_->spending;
  ASSERT_FALSE(spending.IsCapReached(GetTenant()));
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.
  GetPostgres()->Freeze();
  spending.AddCalls(GetTenant().id, std::time(nullptr), 500);
  WaitFor(std::chrono::seconds(6));  // The interval of usage reads is 5 s.
  WaitUntil([this] { return !ledger_->IsAvailable(); });

  spending.RefreshReachedCaps();
  GetPostgres()->Unfreeze();
  WaitForEnd(Send("GET", "/v1/usage"));

  EXPECT_EQ(spending.GetCallCount(GetTenant().id), 500);
}

TEST_F(MonthlySpendingTest, CountsNoPositionTwice) {
  SetCap(CountCalls(8) + 1);
  orchestrator_->SetTokenLimit(1);
  FakeExchange& original = StartStream(8);
  WaitForEvents(original, 1);
  orchestrator_->SetTokenLimit(6);
  WaitForEvents(original, 6);
  const std::string id = original.GetHeader("x-request-id");

  FakeExchange& resume = Resume(id, -1);
  WaitForEnd(original);
  orchestrator_->SetTokenLimit(8);

  EXPECT_EQ(WaitForEnd(resume).events().size(), 8);
  EXPECT_EQ(WaitForEnd(Resume(id, -1)).events().size(), 8);
  EXPECT_FALSE(context_->spending.IsCapReached(GetTenant()));
}

TEST_F(MonthlySpendingTest, CountsTheWholeBillOfARequestAfterEachTakeover) {
  SetCap(CountCalls(1000));
  orchestrator_->SetTokenLimit(6);
  for (int index = 0; index < 3; ++index) {
    WaitForEvents(StartStream(8, {{"idempotency-key", "key"}}), 6);
    WaitUntil([this] { return context_->owners.size() == 1; });

    EXPECT_EQ(context_->spending.GetCallCount(GetTenant().id), CountCalls(6));
  }
}

TEST_F(MonthlySpendingTest, CountsARequestThatReturnsFromAnotherGatewayOnce) {
  SetCap(CountCalls(1000));
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(8);
  WaitForEvents(original, 6);
  OpenTransaction(ledger_url_,
                  "SELECT take_over_requests(2, ARRAY[id], '{5}', "
                  "ARRAY[tenant_id]) FROM requests")
      .Commit();
  WaitUntil([this] { return responders_->size() == 0; });
  orchestrator_->SetTokenLimit(7);

  WaitForEvents(Resume(original.GetHeader("x-request-id"), 5), 1);

  EXPECT_EQ(context_->spending.GetCallCount(GetTenant().id), CountCalls(7));
}

TEST_F(MonthlySpendingTest, CountsARequestWhoseSettlementTimedOutOnce) {
  SetCap(CountCalls(1000));
  orchestrator_->SetTokenLimit(6);
  WaitForEvents(StartStream(8), 6);  // Keeps reads from replacing the count.
  FakeExchange& original = StartStream(8);
  WaitForEvents(original, 6);
  const std::string id = original.GetHeader("x-request-id");
  OpenTransaction takeover(ledger_url_,
                           "SELECT take_over_requests(2, ARRAY[id], '{5}', "
                           "ARRAY[tenant_id]) FROM requests WHERE id = '" +
                               id + "'");
  original.Disconnect();
  WaitUntil([this] { return responders_->size() == 1; });
  takeover.Commit();
  WaitUntil([this] {
    return ledger_->IsAvailable() && !ledger_->HasPendingWrites();
  });

  WaitForEvents(Resume(id, 4), 1);

  EXPECT_EQ(context_->spending.GetCallCount(GetTenant().id), 2 * CountCalls(6));
}

TEST_F(MonthlySpendingTest, UsageReadKeepsTheCallsOfAReturningRequest) {
  SetCap(CountCalls(1000));
  const Tenant tenant = GetTenant();
  MonthlySpending& spending = context_->spending;
  ASSERT_FALSE(spending.IsCapReached(tenant));
  spending.AddCalls(tenant.id, std::time(nullptr), 500);
  spending.SetUnconfirmedCalls(tenant.id, "id", 500);
  WaitFor(std::chrono::seconds(6));  // The interval of usage reads is 5 s.

  const auto request =
      RequestSpending::AcquireInstance(*context_, tenant.id, {.id = "id"});
  ASSERT_FALSE(spending.IsCapReached(tenant));
  bool has_read = false;
  ledger_->GetUsage(tenant.id, {}, [&](const auto&) { has_read = true; });
  WaitUntil([&] { return has_read; });

  EXPECT_EQ(spending.GetCallCount(tenant.id), 500);
}

TEST_F(MonthlySpendingTest, KeepsOnlyTheNewestUnconfirmedRequests) {
  constexpr int kLimit = MonthlySpending::kMaxUnconfirmedRequestCount;
  SetCap(CountCalls(1000));
  const Tenant tenant = GetTenant();
  MonthlySpending& spending = context_->spending;
  ASSERT_FALSE(spending.IsCapReached(tenant));

  for (int index = 0; index <= kLimit; ++index) {
    spending.SetUnconfirmedCalls(tenant.id, std::to_string(index), 400);
    spending.SetUnconfirmedCalls(tenant.id, std::to_string(index), 500);
  }

  EXPECT_EQ(spending.GetUnconfirmedCalls(tenant.id, "0"), 0);
  EXPECT_EQ(spending.GetUnconfirmedCalls(tenant.id, "1"), 500);
  EXPECT_EQ(spending.GetUnconfirmedCalls(tenant.id, std::to_string(kLimit)),
            500);
}

TEST_F(MonthlySpendingTest, ResumeOfABilledRequestAddsOnlyNewPositions) {
  SetCap(CountCalls(1000));
  orchestrator_->SetTokenLimit(6);
  FakeExchange& original = StartStream(8);
  WaitForEvents(original, 6);
  original.Disconnect();
  WaitUntil([this] { return responders_->size() == 0; });
  orchestrator_->SetTokenLimit(7);

  WaitForEvents(Resume(original.GetHeader("x-request-id"), 2), 4);

  EXPECT_EQ(context_->spending.GetCallCount(GetTenant().id), CountCalls(7));
}

TEST_F(MonthlySpendingTest, NewMonthOfTheLedgerLiftsTheCap) {
  SetCap(CountCalls(3));
  WaitForEnd(StartStream(3));
  ASSERT_TRUE(context_->spending.IsCapReached(GetTenant()));

  StartNextMonth();

  WaitUntil([this] { return !context_->spending.IsCapReached(GetTenant()); });
}

class PastMonthSpendingTest : public MonthlySpendingTest {
 protected:
  // Returns the resume of a request that the previous month was billed 6 tokens
  // for. That month is open unless `is_final`.
  FakeExchange& ResumePastRequest(int64_t cap, bool is_final = false) {
    orchestrator_->SetTokenLimit(6);
    FakeExchange& original = StartStream(100);
    WaitForEvents(original, 6);
    SetCap(cap);
    OpenTransaction(ledger_url_,
                    "UPDATE requests SET created_time = get_month_start() - 1; "
                    "UPDATE usage_detail SET final_time = 0")
        .Commit();
    original.Disconnect();
    WaitUntil([this] {
      return responders_->size() == 0 && !ledger_->HasPendingWrites() &&
             ledger_->IsAvailable();
    });
    if (is_final) {
      OpenTransaction(ledger_url_,
                      "SELECT roll_up_usage(); "
                      "UPDATE usage_detail SET final_time = get_month_start()")
          .Commit();
    }
    FakeExchange& resume = Resume(original.GetHeader("x-request-id"), 5);
    WaitUntil([&] { return resume.has_response(); });
    WaitForEnd(
        Send("GET", "/v1/usage"));  // It follows the gateway's own reads.
    return resume;
  }

  // Kills PostgreSQL until the result is destroyed.
  auto StartOutage() {
    GetPostgres()->Kill();
    WaitUntil([this] { return !ledger_->IsAvailable(); });
    return absl::Cleanup([] { EXPECT_OK(GetPostgres()->Restart()); });
  }

  // Returns once the gateway has counted `token_count` tokens of `resume`.
  void DeliverTokens(const FakeExchange& resume, int token_count) {
    orchestrator_->SetTokenLimit(6 + token_count);
    WaitForEvents(resume, token_count);
    for (const auto& [key, runner] : context_->owners)
      runner->Checkpoint(6 + token_count);
  }

  bool ShouldStop(int64_t created_time = 0) {
    return context_->spending.ShouldStopInOutage(GetTenant().id, created_time);
  }

  void ExpectStopAfterTokens(FakeExchange& resume, int token_count) {
    DeliverTokens(resume, token_count - 1);
    EXPECT_FALSE(ShouldStop());

    DeliverTokens(resume, token_count);

    EXPECT_THAT(
        WaitForEnd(resume).terminal_events(),
        testing::AllOf(testing::HasSubstr("monthly_expert_calls may be"),
                       testing::HasSubstr(R"("retryable":true)")));
  }
};

TEST_F(PastMonthSpendingTest, OutageStopsARequestAtTheCapOfItsOpenMonth) {
  FakeExchange& resume = ResumePastRequest(/*cap=*/CountCalls(9));
  const auto outage = StartOutage();

  ExpectStopAfterTokens(resume, 3);

  EXPECT_FALSE(ShouldStop(std::time(nullptr)));
  EXPECT_FALSE(context_->spending.IsCapReached(GetTenant()));
}

TEST_F(PastMonthSpendingTest, CappedMonthUsesTheCapOfThisMonth) {
  FakeExchange& resume =
      ResumePastRequest(/*cap=*/CountCalls(11) - CountCalls(6));
  const auto outage = StartOutage();

  ExpectStopAfterTokens(resume, 5);

  EXPECT_TRUE(ShouldStop(std::time(nullptr)));
}

TEST_F(PastMonthSpendingTest, FinalMonthUsesTheCapOfThisMonth) {
  FakeExchange& resume = ResumePastRequest(
      /*cap=*/CountCalls(26) - CountCalls(6), /*is_final=*/true);
  const auto outage = StartOutage();

  ExpectStopAfterTokens(resume, 20);
}

TEST_F(PastMonthSpendingTest, RunningRequestKeepsItsCountInTheNextMonth) {
  SetCap(CountCalls(9));
  orchestrator_->SetTokenLimit(6);
  FakeExchange& client = StartStream(100);
  WaitUntil([this] {
    return context_->spending.GetCallCount(GetTenant().id) == CountCalls(6);
  });
  StartNextMonth();
  WaitUntil([this] {
    return !context_->spending.IsCapReached(GetTenant()) &&
           context_->spending.GetCallCount(GetTenant().id) == 0;
  });
  const auto outage = StartOutage();

  orchestrator_->SetTokenLimit(9);

  EXPECT_THAT(WaitForEnd(client).terminal_events(),
              testing::HasSubstr("monthly_expert_calls may be"));
  EXPECT_EQ(client.events().size(), 9);
}

TEST_F(PastMonthSpendingTest, RunningRequestClosesItsMonthBeforeAnOutage) {
  FakeExchange& resume = ResumePastRequest(/*cap=*/CountCalls(9));
  DeliverTokens(resume, 3);
  WaitFor(std::chrono::seconds(6));  // The interval of usage reads is 5 s.
  DeliverTokens(resume, 4);
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.

  const auto outage = StartOutage();

  EXPECT_FALSE(ShouldStop());
}

TEST_F(PastMonthSpendingTest, KnownIssueCountsTheCallsThatMoveToTheNewMonth) {
  SetCap(CountCalls(9));
  MonthlySpending& spending = context_->spending;
  orchestrator_->SetTokenLimit(6);
  StartStream(100);
  WaitUntil(
      [&] { return spending.GetCallCount(GetTenant().id) == CountCalls(6); });
  StartNextMonth();
  WaitUntil([&] {
    return !spending.IsCapReached(GetTenant()) &&
           spending.GetCallCount(GetTenant().id) == 0;
  });
  // The request alone now has the whole cap, whichever month pays.
  spending.AddCalls(GetTenant().id, /*created_time=*/0,
                    CountCalls(9) - CountCalls(6));
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.

  const auto outage = StartOutage();

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ShouldStop()), "ShouldStop");
}

TEST_F(PastMonthSpendingTest, KnownIssueCountsAPausedRequestOfAClosedMonth) {
  constexpr int64_t kCap = 1'000'000;
  ResumePastRequest(kCap, /*is_final=*/true);
  MonthlySpending& spending = context_->spending;
  spending.AddCalls(GetTenant().id, /*created_time=*/0, kCap - 1);
  WaitFor(std::chrono::seconds(6));  // The interval of usage reads is 5 s.
  ASSERT_FALSE(spending.IsCapReached(GetTenant()));
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.
  const auto outage = StartOutage();

  spending.AddCalls(GetTenant().id, /*created_time=*/0, 1);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ShouldStop()), "ShouldStop");
}

TEST_F(PastMonthSpendingTest, KnownIssueOmitsCallsSettledInThePastMonth) {
  constexpr int64_t kCap = 1'000'000;
  FakeExchange& resume = ResumePastRequest(kCap);
  MonthlySpending& spending = context_->spending;
  DeliverTokens(resume, 3);
  resume.Disconnect();
  WaitUntil([this] {
    return responders_->size() == 0 && !ledger_->HasPendingWrites();
  });
  WaitFor(std::chrono::seconds(6));  // The interval of usage reads is 5 s.
  // Another request closes the past month, but stays below this month's cap.
  spending.AddCalls(GetTenant().id, /*created_time=*/0, kCap - 1);
  WaitForEnd(Send("GET", "/v1/usage"));  // It follows the gateway's own read.

  const auto outage = StartOutage();

  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(ShouldStop()), "ShouldStop");
}

TEST_F(PastMonthSpendingTest, EstimateStopsNothingWhileTheLedgerIsAvailable) {
  ResumePastRequest(/*cap=*/CountCalls(9));

  context_->spending.AddCalls(GetTenant().id, /*created_time=*/0,
                              CountCalls(9));

  WaitUntil([this] { return !ShouldStop(); });  // A stall counts as an outage.
  EXPECT_FALSE(context_->spending.IsCapReached(GetTenant()));
  const auto outage = StartOutage();
  EXPECT_TRUE(ShouldStop());
}

}  // namespace
}  // namespace moeserve
