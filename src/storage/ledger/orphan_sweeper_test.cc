#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using OrphanSweeperTest = LedgerTest;

TEST_F(OrphanSweeperTest, BillsOnlyTheRequestWhoseSettlementWasLost) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  Gateway& gateway = AddGateway();
  const Ownership owned = Accept(gateway);
  const Ownership settled = Accept(gateway);
  CommitCheckpoint(gateway, settled, 3);
  ASSERT_OK(connection.ExecuteScript(R"(
    CREATE TEMPORARY TABLE old_streams AS TABLE streams;
    CREATE TEMPORARY TABLE old_requests AS TABLE requests)"));
  ASSERT_OK(Settle(gateway, settled, 5));

  ASSERT_OK(connection.ExecuteScript(R"(
    SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));
    DELETE FROM usage_deltas; DELETE FROM usage_rollups;
    DELETE FROM streams; INSERT INTO streams TABLE old_streams;
    DELETE FROM requests; INSERT INTO requests TABLE old_requests)"));

  ASSERT_TRUE(
      WaitForStatus(gateway, settled.request_id, RequestStatus::kFailed));
  EXPECT_EQ(GetUsage(gateway).expert_calls, GetExpectedUsage(3).expert_calls);
  EXPECT_EQ(Find(gateway, owned.request_id)->status, RequestStatus::kRunning);
  EXPECT_TRUE(TakeOver(gateway, settled.request_id).ownership.has_value());
}

}  // namespace
}  // namespace moeserve
