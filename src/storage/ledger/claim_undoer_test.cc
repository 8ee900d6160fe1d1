#include <future>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class ClaimUndoerTest : public LedgerTest {
 protected:
  // Accepts a request under a lease that is never renewed.
  RequestReference AcceptOrphan(postgres::Connection& connection,
                                const std::string& key = "") const {
    AcceptItem item{MakeRequest(), /*claim_id=*/7};
    item.idempotency_key = key;
    EXPECT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
    return {tenant_id_, item.id, item.claim_id};
  }

  // Returns the result of `call`, which must wait for an undo of all claims.
  BatchResult CallDuringUndo(const std::function<BatchResult()>& call) {
    OpenTransaction undo(options_.url, OpenTransaction::kUndoAllClaims);
    std::future<BatchResult> result = std::async(std::launch::async, call);
    EXPECT_TRUE(RunUntil([&] { return undo.HasWaiter(); }));
    undo.Commit();
    return result.get();
  }

  // Ends all requests as an expired lease does, and archives them.
  void ArchiveRequests(postgres::Connection& connection) const {
    ASSERT_OK(connection.ExecuteScript(R"(
      SELECT end_without_owner(streams) FROM streams;
      SELECT delete_content('-1 hour', 10);
      SELECT archive_requests(array_agg(id)) FROM requests)"));
    ASSERT_EQ(QueryInteger("SELECT count(*) FROM archived_requests"), 1);
  }
};

TEST_F(ClaimUndoerTest, TakeoverThatWaitsForAnUndoFindsNothing) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const RequestReference item{tenant_id_, AcceptOrphan(connection).id, 8};

  ASSERT_OK_AND_ASSIGN(const auto claims, CallDuringUndo([&] {
                         return TakeOverRequests(2, connection, {&item, 1});
                       }));

  EXPECT_FALSE(claims[0].has_value());
}

TEST_F(ClaimUndoerTest, CancelThatWaitsForAnUndoFindsNothing) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const CancelItem item{AcceptOrphan(connection)};

  ASSERT_OK_AND_ASSIGN(const auto claims, CallDuringUndo([&] {
                         return CancelRequests(connection, {&item, 1});
                       }));

  EXPECT_FALSE(claims[0].has_value());
}

TEST_F(ClaimUndoerTest, AcceptThatWaitsForAnUndoTakesItsKey) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AcceptOrphan(connection, "key");
  AcceptItem item{MakeRequest()};
  item.idempotency_key = "key";

  ASSERT_OK_AND_ASSIGN(const auto claims, CallDuringUndo([&] {
                         return AcceptRequests(2, connection, {&item, 1});
                       }));

  EXPECT_TRUE(claims[0].value().ownership.has_value());
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 1);
}

TEST_F(ClaimUndoerTest, ProgressThatWaitsForAnUndoBillsNothing) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const SpoolRecord item{AcceptOrphan(connection).id, /*lease_id=*/1,
                         /*epoch=*/1, 5, RequestStatus::kFailed};

  ASSERT_OK_AND_ASSIGN(const auto claims, CallDuringUndo([&] {
                         return ReplayDeliveries(connection, {&item, 1});
                       }));

  EXPECT_FALSE(claims[0].has_value());
  EXPECT_EQ(ReadUsage(connection, tenant_id_, {}).value(), Usage());
}

TEST_F(ClaimUndoerTest, RowWithoutAnItemNumberIsAnError) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(connection.ExecuteScript(R"(
    DROP FUNCTION cancel_requests;
    CREATE FUNCTION cancel_requests(text[], bigint[], boolean[])
      RETURNS request_result LANGUAGE sql RETURN NULL::request_result)"));
  const CancelItem item;

  EXPECT_THAT(CancelRequests(connection, {&item, 1}),
              HasError(absl::StatusCode::kInternal, "item_number 0"));
}

TEST_F(ClaimUndoerTest, UndoesOnlyItsOwnAcceptAfterTheResumeWindow) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const RequestReference accept = AcceptOrphan(connection);
  ArchiveRequests(connection);
  const RequestReference other_claim{tenant_id_, accept.id, 8};
  ASSERT_OK(ReleaseClaims(connection, {&other_claim, 1}));
  EXPECT_EQ(ReadUsage(connection, tenant_id_, {}).value(), GetExpectedUsage(0));

  for (int attempt = 0; attempt < 2; ++attempt)
    ASSERT_OK(ReleaseClaims(connection, {&accept, 1}));

  EXPECT_EQ(ReadUsage(connection, tenant_id_, {}).value(), Usage());
  EXPECT_THAT(ReadRequestPage(connection, {tenant_id_}).value().requests,
              testing::IsEmpty());
}

TEST_F(ClaimUndoerTest, LateUndoKeepsARequestThatARepeatTookOver) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const RequestReference accept = AcceptOrphan(connection);
  const RequestReference takeover{tenant_id_, accept.id, 8};
  ASSERT_OK(TakeOverRequests(2, connection, {&takeover, 1}));
  ArchiveRequests(connection);

  ASSERT_OK(ReleaseClaims(connection, {&accept, 1}));

  EXPECT_EQ(ReadUsage(connection, tenant_id_, {}).value(), GetExpectedUsage(0));
}

TEST_F(ClaimUndoerTest, WithdrawnAcceptIsUndoneAfterItsGatewayExits) {
  Gateway& first = AddGateway();
  ASSERT_OK(Settle(first, Accept(first), 1));
  const NewRequest request = MakeRequest();
  ASSERT_TRUE(RunUntil([&] { return first.ledger->IsAvailable(); }));
  first.is_frozen = true;
  first.ledger->Accept(request, [](const auto& /*claim*/) {});
  first.ledger->WithdrawAccept(request.id);
  ASSERT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM requests") == 2; }));
  first.ledger.reset();

  EXPECT_THAT(Find(AddGateway(), request.id),
              HasError(absl::StatusCode::kNotFound, ""));
}

TEST_F(ClaimUndoerTest, GatewayWithoutAConnectionUndoesThroughAPeer) {
  Gateway& peer = AddGateway();
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(connection.ExecuteScript(
      "CREATE ROLE undoing SUPERUSER LOGIN PASSWORD 'password'"));
  const std::string url = options_.url;
  options_.url += "&user=undoing&password=password";
  Gateway& owner =
      AddGateway(std::bind_front(&Ledger::ServeRelayedCall, peer.ledger.get()));
  options_.url = url;
  const auto count_requests = [this] {
    return QueryInteger("SELECT count(*) FROM requests");
  };
  const NewRequest request = MakeRequest();
  ASSERT_TRUE(RunUntil([&] { return owner.ledger->IsAvailable(); }));
  owner.is_frozen = true;
  owner.ledger->Accept(request, [](const auto& /*claim*/) {});
  owner.ledger->WithdrawAccept(request.id);
  ASSERT_TRUE(RunUntil([&] { return count_requests() == 1; }));

  ASSERT_OK(connection.ExecuteScript("ALTER ROLE undoing NOLOGIN"));
  ASSERT_OK(connection.ExecuteScript(
      "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity "
      "WHERE usename = 'undoing'"));
  owner.is_frozen = false;

  EXPECT_TRUE(RunUntil([&] { return count_requests() == 0; }));
}

}  // namespace
}  // namespace moeserve
