#include "storage/ledger/retention_store.h"

#include <ctime>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

class RetentionTest : public LedgerTest {
 protected:
  // The statements of a 0.7.0 gateway.
  static void RunPreviousMaintenance(postgres::Connection& connection,
                                     const std::string& retention) {
    ASSERT_OK(connection.ExecuteScript(
        "SELECT maintain_ledger('12 s', '1 min', '" + retention +
        "', '5 min');"
        "SELECT maintain_archive('1 min', '" +
        retention + "', '0')"));
  }

  void AddEndedRequest(postgres::Connection& connection, int age_days) {
    AcceptItem item{MakeRequest()};
    item.created_time -= int64_t{age_days} * 86400;
    ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
    ReportTokens(connection, item.id, 3);
    // An outage would extend the resume window.
    ASSERT_OK(connection.ExecuteScript(R"(
      UPDATE streams SET ended_at = now() - interval '5 min';
      UPDATE availability SET start_time = now() - interval '1 day',
                              last_renewal_time = now() + interval '1 day')"));
  }

  int64_t CountRequests() const {
    return QueryInteger(
        "SELECT (SELECT count(*) FROM requests) + count(*) FROM "
        "archived_requests");
  }
};

TEST_F(RetentionTest, UpgradeAdoptsTheLongestValuesOfTheGateways) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 17));
  ASSERT_OK(old_connection.ExecuteScript("SELECT renew_lease(1)"));
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AddEndedRequest(connection, /*age_days=*/5);
  AddEndedRequest(connection, /*age_days=*/8);

  RunPreviousMaintenance(old_connection, "1 day");
  EXPECT_EQ(CountRequests(), 2);
  RunPreviousMaintenance(old_connection, "7 days");
  ASSERT_OK(connection.ExecuteScript(R"(
    UPDATE maintenance_clock SET paused_until = now();
    UPDATE retention_settings SET adoption_end = now())"));
  RunPreviousMaintenance(old_connection, "1 day");
  EXPECT_EQ(CountRequests(), 1);

  RunPreviousMaintenance(old_connection, "90 days");
  ASSERT_OK(RunMaintenance(connection, options_));
  ASSERT_OK_AND_ASSIGN(const RetentionPolicy policy,
                       ReadRetentionPolicy(connection));
  EXPECT_EQ(policy.resume_window, std::chrono::minutes(1));
  EXPECT_EQ(policy.retention, std::chrono::days(7));
  EXPECT_EQ(policy.dispute_period, Duration::zero());
  EXPECT_EQ(policy.finality_delay, std::chrono::minutes(5));
}

TEST_F(RetentionTest, GatewayWithALongerFlagDeletesNothingEarlier) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(WriteRetentionPolicy(connection,
                                 {.resume_window = std::chrono::minutes(1),
                                  .retention = std::chrono::days(1),
                                  .dispute_period = Duration::zero()}));
  AddEndedRequest(connection, /*age_days=*/5);

  options_.retention = std::chrono::days(7);
  ASSERT_OK(RunMaintenance(connection, options_));
  EXPECT_EQ(CountRequests(), 1);

  options_.retention.reset();
  ASSERT_OK(RunMaintenance(connection, options_));
  EXPECT_EQ(CountRequests(), 0);
}

// A test cannot set the server's clock, so it replaces now().
TEST_F(RetentionTest, LedgerClockThatStaysAheadExpiresNothing) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK(
      postgres::Connection::Open(options_.url, "test").value().ExecuteScript(R"(
    CREATE FUNCTION public.now() RETURNS timestamptz LANGUAGE sql STABLE
      RETURN transaction_timestamp() + interval '100 days';
    DO $$ BEGIN
      EXECUTE format('ALTER DATABASE %I SET search_path = public, pg_catalog',
                     current_database());
    END $$)"));
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AddEndedRequest(connection, /*age_days=*/0);
  ASSERT_OK(connection.ExecuteScript(
      "UPDATE streams SET ended_at = transaction_timestamp()"));

  ASSERT_OK(RunMaintenance(connection, options_));

  const int64_t current_time = std::time(nullptr);
  EXPECT_FALSE(ReadUsage(connection, tenant_id_, {.end_time = current_time})
                   .value()
                   .is_final);
  EXPECT_TRUE(
      ReadUsage(connection, tenant_id_, {.end_time = current_time - 7200})
          .value()
          .is_final);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 1);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 1);
  EXPECT_LT(QueryInteger("SELECT start_time FROM usage_detail"), current_time);
  EXPECT_LT(QueryInteger("SELECT retained_since FROM archive_state"),
            current_time);
}

}  // namespace
}  // namespace moeserve
