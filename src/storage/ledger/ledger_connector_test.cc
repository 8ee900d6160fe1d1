#include "storage/ledger/ledger_connector.h"

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using LedgerIdentityTest = LedgerTest;

TEST_F(LedgerIdentityTest, ConnectionNeedsOneOfThePinnedIds) {
  OpenTransaction(options_.url, "INSERT INTO ledger_identities VALUES (1)")
      .Commit();
  LedgerConnector connector(options_.url);
  ASSERT_OK_AND_ASSIGN(auto connection, connector.Open());

  OpenTransaction(options_.url,
                  "UPDATE ledger_identities SET id = 2 WHERE id <> 1")
      .Commit();
  EXPECT_OK(connection.Execute("SELECT"));

  OpenTransaction(options_.url, "DELETE FROM ledger_identities WHERE id = 1")
      .Commit();
  const auto outage =
      HasError(absl::StatusCode::kUnavailable, "another ledger");
  EXPECT_THAT(connection.Execute("SELECT"), outage);
  EXPECT_THAT(connector.Open().value().Execute("SELECT"), outage);
}

TEST_F(LedgerIdentityTest, PeerOfAnotherLedgerServesNoRelayedCall) {
  const std::string url = options_.url;
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  Gateway& peer = AddGateway();
  options_.url = url;
  int refusal_count = 0;
  Gateway& gateway =
      AddGateway([&](const wire::OwnerCall& call, auto callback) {
        peer.ledger->ServeRelayedCall(call, [&, callback](auto reply) {
          refusal_count += absl::IsFailedPrecondition(reply.status());
          callback(std::move(reply));
        });
      });
  const Ownership ownership = Accept(gateway);

  OpenTransaction(url, "UPDATE ledger_identities SET id = -id").Commit();
  gateway.ledger->Settle(ownership, MakeTokens(5), {}, nullptr);
  ASSERT_TRUE(RunUntil([&] { return refusal_count >= 20; }));

  EXPECT_FALSE(gateway.ledger->IsAvailable());
  EXPECT_NE(gateway.ledger->tenants()->FindByName("a"), nullptr);
  OpenTransaction(url, "UPDATE ledger_identities SET id = -id").Commit();
  ASSERT_TRUE(
      WaitForStatus(gateway, ownership.request_id, RequestStatus::kCompleted));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(5));
}

TEST_F(LedgerIdentityTest, SettlementOfAnUnknownRequestIsBilledAfterARestore) {
  options_.spool_slot_count = 1;
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  OpenTransaction(options_.url, R"(
    CREATE TABLE saved_requests AS TABLE requests;
    CREATE TABLE saved_streams AS TABLE streams;
    TRUNCATE requests, streams)")
      .Commit();

  EXPECT_THAT(Settle(gateway, ownership, 5),
              HasError(absl::StatusCode::kUnavailable, "lacks"));
  ASSERT_TRUE(RunUntil(
      [&] { return gateway.ledger->IsAvailable(); }));  // The slot is free.

  // A restore locks the tables, so it commits between two replays.
  OpenTransaction(options_.url, R"(
    LOCK streams IN EXCLUSIVE MODE;
    INSERT INTO requests TABLE saved_requests;
    INSERT INTO streams TABLE saved_streams)")
      .Commit();
  QueryInteger(
      "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity "
      "WHERE application_name LIKE 'moeserve-%'");
  ASSERT_TRUE(
      WaitForStatus(gateway, ownership.request_id, RequestStatus::kCompleted));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(5));
}

}  // namespace
}  // namespace moeserve
