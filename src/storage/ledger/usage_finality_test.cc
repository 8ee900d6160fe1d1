#include <ctime>
#include <thread>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

class UsageFinalityTest : public LedgerTest {
 protected:
  // Accepts a request that was created in `old_period_`.
  std::string AcceptOldRequest(postgres::Connection& connection) const {
    AcceptItem item{MakeRequest()};
    item.created_time = boundary_time_ - 1;
    EXPECT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
    return item.id;
  }

  PeriodUsage ReadPeriod(postgres::Connection& connection,
                         const Period& period) const {
    return ReadUsage(connection, tenant_id_, period).value();
  }

  const int64_t boundary_time_ = std::time(nullptr) - 7200;
  const Period old_period_{.end_time = boundary_time_};
  const Period open_period_{.start_time = boundary_time_};
};

TEST_F(UsageFinalityTest, LateEvidenceIsAnAdjustmentInTheOpenPeriod) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const std::string id = AcceptOldRequest(connection);
  ReportTokens(connection, id, 3);
  EXPECT_FALSE(ReadPeriod(connection, old_period_).is_final);
  ASSERT_OK(RunMaintenance(connection, options_));

  ReportTokens(connection, id, 10);

  for (const char* stage : {"before the rollup", "after the rollup"}) {
    SCOPED_TRACE(stage);
    const PeriodUsage old_usage = ReadPeriod(connection, old_period_);
    EXPECT_TRUE(old_usage.is_final);
    EXPECT_EQ(old_usage, GetExpectedUsage(3));
    EXPECT_EQ(old_usage.adjustment_expert_calls, 0);
    const PeriodUsage open_usage = ReadPeriod(connection, open_period_);
    EXPECT_FALSE(open_usage.is_final);
    EXPECT_EQ(open_usage, (Usage{.completion_tokens = 7, .expert_calls = 672}));
    EXPECT_EQ(open_usage.adjustment_expert_calls, 672);
    EXPECT_EQ(ReadPeriod(connection, {}), GetExpectedUsage(10));
    ASSERT_OK(RunMaintenance(connection, options_));
  }
}

TEST_F(UsageFinalityTest,
       SettlementThatCommitsAfterFinalizationIsAnAdjustment) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(auto slow_connection, OpenLedger(options_.url));
  AcceptOldRequest(connection);
  // Bills 3 tokens, and commits once the period is final.
  std::jthread slow_writer([&] {
    EXPECT_OK(slow_connection.ExecuteScript(R"(
      UPDATE requests SET reported_tokens = 3;
      SELECT bill_request(streams, 'completed', NULL, NULL) FROM streams;
      SELECT pg_advisory_xact_lock(4242);
      DO $$ BEGIN
        WHILE (SELECT final_time FROM usage_detail) = 0 LOOP
          PERFORM pg_sleep(0.01);
        END LOOP;
      END $$)"));
  });
  EXPECT_TRUE(RunUntil([&] {
    return QueryInteger("SELECT count(*) FROM pg_locks WHERE objid = 4242") > 0;
  }));

  ASSERT_OK(RunMaintenance(connection, options_));
  slow_writer.join();

  EXPECT_EQ(ReadPeriod(connection, old_period_), Usage());
  EXPECT_EQ(ReadPeriod(connection, open_period_), GetExpectedUsage(3));
}

TEST_F(UsageFinalityTest, LongerDelayDoesNotReopenAPeriod) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(RunMaintenance(connection, options_));

  options_.finality_delay = std::chrono::hours(48);
  ASSERT_OK(RunMaintenance(connection, options_));

  EXPECT_TRUE(ReadPeriod(connection, old_period_).is_final);
}

TEST_F(UsageFinalityTest, DeltasOfSchema9StayInTheirPeriod) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 9));
  const std::string id = GenerateRequestId("cmpl-");
  ASSERT_OK(
      AcceptWithoutKeyId(old_connection, id, tenant_id_, boundary_time_ - 1));
  ReportTokens(old_connection, id, 3);

  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(RunMaintenance(connection, options_));
  ReportTokens(old_connection, id, 5);

  EXPECT_EQ(ReadPeriod(connection, old_period_), GetExpectedUsage(3));
  EXPECT_EQ(ReadPeriod(connection, {}), GetExpectedUsage(5));
}

}  // namespace
}  // namespace moeserve
