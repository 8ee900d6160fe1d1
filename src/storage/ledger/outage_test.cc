#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using enum RequestStatus;

wire::RequestProgress MakeProgress(const Ownership& ownership,
                                   int start_position,
                                   const std::vector<TokenId>& tokens,
                                   const char* status = nullptr) {
  wire::RequestProgress progress;
  progress.set_request_id(ownership.request_id);
  progress.set_epoch(ownership.epoch);
  progress.set_start_position(start_position);
  progress.mutable_tokens()->Add(tokens.begin(), tokens.end());
  if (status != nullptr) progress.set_status(status);
  return progress;
}

class OutageTest : public LedgerTest {
 protected:
  void SetUp() override {
    LedgerTest::SetUp();
    options_.timeout = options_.settlement_timeout = std::chrono::seconds(2);
  }

  bool WaitForRecovery(Gateway& gateway) {
    return RunUntil([&] {
      return gateway.ledger->IsAvailable() &&
             !gateway.ledger->HasPendingWrites();
    });
  }

  // Makes every commit wait for a standby that does not exist, or stops that.
  void SetCommitsBlocked(bool is_blocked) {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
    ASSERT_OK(connection.ExecuteScript(
        std::string("ALTER SYSTEM SET synchronous_standby_names = ") +
        (is_blocked ? "absent" : "''")));
    ASSERT_OK(connection.ExecuteScript("SELECT pg_reload_conf()"));
  }
};

TEST_F(OutageTest, SettlementLandsAfterACrashOfPostgres) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  CommitCheckpoint(gateway, ownership, 2);

  postgres_->Kill();
  gateway.ledger->Checkpoint(ownership, MakeTokens(4));
  EXPECT_TRUE(RunUntil([&] { return !gateway.ledger->IsAvailable(); }));
  const auto unavailable = HasError(StatusCode::kUnavailable, "");
  EXPECT_THAT(Call<Claim>(gateway, &Ledger::Accept, MakeRequest()),
              unavailable);
  EXPECT_THAT(Settle(gateway, ownership, 6), unavailable);
  EXPECT_NE(gateway.ledger->tenants()->FindByName("a"), nullptr);

  ASSERT_OK(postgres_->Restart());
  ASSERT_TRUE(WaitForRecovery(gateway));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(6));
  EXPECT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(6));
}

TEST_F(OutageTest, OnlyACompletedRequestWaitsForTheWholeSettlementTimeout) {
  options_.settlement_timeout = std::chrono::minutes(10);
  Gateway& gateway = AddGateway();
  const Ownership completed = Accept(gateway);
  const Ownership cancelled = Accept(gateway);
  postgres_->Kill();
  std::optional<absl::Status> completion_status;
  gateway.ledger->Settle(completed, MakeTokens(1), {.status = kCompleted},
                         [&](const absl::StatusOr<Outcome>& outcome) {
                           completion_status = outcome.status();
                         });

  EXPECT_THAT(Settle(gateway, cancelled, 1, kCancelled),
              HasError(StatusCode::kUnavailable, "in time"));

  ASSERT_OK(postgres_->Restart());
  ASSERT_TRUE(WaitForRecovery(gateway));
  EXPECT_EQ(completion_status, absl::OkStatus());
  EXPECT_EQ(Find(gateway, cancelled.request_id)->status, kCancelled);
}

TEST_F(OutageTest, ClaimsThatTimeOutOnAFrozenServerAreUndone) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK(Settle(gateway, ownership, 1, kFailed));
  NewRequest request = MakeRequest();
  request.idempotency_key = "key";

  postgres_->Freeze();
  EXPECT_THAT(Call<Claim>(gateway, &Ledger::Accept, request),
              HasError(StatusCode::kUnavailable, "deadline"));
  postgres_->Unfreeze();
  ASSERT_TRUE(WaitForRecovery(gateway));
  EXPECT_THAT(Find(gateway, request.id), HasError(StatusCode::kNotFound, ""));

  postgres_->Freeze();
  EXPECT_THAT(TryTakeOver(gateway, ownership.request_id),
              HasError(StatusCode::kUnavailable, "deadline"));
  postgres_->Unfreeze();
  ASSERT_TRUE(WaitForRecovery(gateway));
  EXPECT_EQ(Find(gateway, ownership.request_id)->status, kFailed);
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(1));
  request.id = GenerateRequestId("cmpl-");
  Accept(gateway, request);  // The idempotency key is free.
}

TEST_F(OutageTest, AVisibleButUnreplicatedSettlementIsNotConfirmed) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  SetCommitsBlocked(true);
  ASSERT_TRUE(RunUntil([&] { return !gateway.ledger->IsAvailable(); }));

  // Each reconnect ends the wait of the last attempt, which makes it visible.
  EXPECT_THAT(Settle(gateway, ownership, 3),
              HasError(StatusCode::kUnavailable, ""));
  EXPECT_TRUE(RunUntil([&] {
    return QueryInteger("SELECT count(billed_tokens) FROM requests") == 1;
  }));
  EXPECT_TRUE(gateway.ledger->HasPendingWrites());

  // A repeat changes no row, and must still wait for the standby.
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  connection.set_deadline(Clock::now() + options_.timeout);
  const auto repeat = MakeProgress(ownership, 0, MakeTokens(3), "completed");
  EXPECT_THAT(RecordProgress(connection, {&repeat, 1}),
              HasError(StatusCode::kUnavailable, "deadline"));

  SetCommitsBlocked(false);
  ASSERT_TRUE(WaitForRecovery(gateway));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(3));
}

TEST_F(OutageTest, RepeatedStatementsChangeNothing) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AcceptItem accept{MakeRequest(), /*claim_id=*/1};
  accept.idempotency_key = "key";
  const RequestReference takeover{tenant_id_, accept.id, 2};
  const std::vector<wire::RequestProgress> progress = {
      MakeProgress({takeover.id, 2}, 0, {100, 101}),
      MakeProgress({takeover.id, 2}, 1, {101, 102}, "completed")};

  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK_AND_ASSIGN(auto claims,
                         AcceptRequests(1, connection, {&accept, 1}));
    EXPECT_EQ(claims[0].value().ownership.value().epoch, 1);
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_OK_AND_ASSIGN(auto claims,
                         TakeOverRequests(1, connection, {&takeover, 1}));
    EXPECT_EQ(claims[0].value().ownership.value().epoch, 2);
  }
  for (const int index : {0, 0, 1, 1, 0}) {
    ASSERT_OK_AND_ASSIGN(auto claims,
                         RecordProgress(connection, {&progress[index], 1}));
    EXPECT_EQ(claims[0].has_value(), index == 1);
  }

  EXPECT_EQ(ReadUsage(connection, tenant_id_, {}).value(), GetExpectedUsage(3));
  EXPECT_EQ(Find(AddGateway(), takeover.id)->tokens, MakeTokens(3));
}

TEST_F(OutageTest, LeasesGetAGracePeriodAfterAnOutage) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const AcceptItem accept{MakeRequest()};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&accept, 1}));
  options_.lease_duration = std::chrono::minutes(5);
  const auto count_failed_after = [&](const std::string& script) {
    EXPECT_OK(connection.ExecuteScript(script));
    EXPECT_OK(RunMaintenance(connection, options_));
    return QueryInteger(
        "SELECT count(*) FROM requests WHERE status = 'failed'");
  };

  EXPECT_EQ(count_failed_after(R"(
    INSERT INTO leases VALUES (1, now() - interval '10 min');
    UPDATE availability SET start_time = now() - interval '20 min',
      last_renewal_time = now() - interval '10 min')"),
            0);
  EXPECT_EQ(count_failed_after("SELECT renew_lease(2)"), 0);
  EXPECT_EQ(count_failed_after(R"(
    UPDATE availability SET start_time = now() - interval '6 min',
      last_renewal_time = 'tomorrow'::timestamptz + interval '1 day')"),
            1);
}

TEST_F(OutageTest, CancelCountsTheSilenceOfAnOwnerFromTheEndOfAnOutage) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const AcceptItem accept{MakeRequest()};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&accept, 1}));
  CancelItem item{{tenant_id_, accept.id}};
  const auto cancel_after = [&](const std::string& script) {
    EXPECT_OK(connection.ExecuteScript(script));
    const auto claims = CancelRequests(connection, {&item, 1});
    return claims.value().at(0).value().record.status;
  };

  // An outage that was too short to be detected has aged the lease.
  EXPECT_EQ(cancel_after(R"(
    INSERT INTO leases VALUES (1, now() - interval '10 min');
    UPDATE availability SET start_time = now() - interval '20 min',
      last_renewal_time = now() + interval '1 day')"),
            kRunning);
  // The owner may still be reconnecting. A script has one value of now().
  EXPECT_OK(connection.ExecuteScript(R"(
    UPDATE availability SET start_time = now() - interval '3 s';
    SELECT cancel_requests(ARRAY[id], ARRAY[tenant_id], ARRAY[true])
    FROM requests)"));
  EXPECT_EQ(
      QueryInteger("SELECT count(*) FROM requests WHERE status = 'running'"),
      1);
  item.can_supersede = true;
  EXPECT_EQ(
      cancel_after(
          "UPDATE availability SET start_time = now() - interval '3.001 s'"),
      kCancelled);
}

TEST_F(OutageTest, StartsWhilePostgresIsDown) {
  postgres_->Kill();
  Gateway& gateway = AddGateway();
  EXPECT_FALSE(gateway.ledger->IsAvailable());
  EXPECT_EQ(gateway.ledger->tenants(), nullptr);

  ASSERT_OK(postgres_->Restart());
  EXPECT_TRUE(RunUntil([&] { return gateway.ledger->tenants() != nullptr; }));
  Accept(gateway);
}

}  // namespace
}  // namespace moeserve
