#include <fmt/format.h>

#include <ctime>

#include "gtest/gtest-spi.h"
#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/retention_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

// A test cannot set the server's clock, so it moves the recorded times instead.
class ClockStepTest : public LedgerTest {
 protected:
  static void StepClock(postgres::Connection& connection, const char* step) {
    ASSERT_OK(connection.ExecuteScript(fmt::format(R"(
      UPDATE maintenance_clock SET observed_at = observed_at - interval '{0}',
                                   paused_until = paused_until - interval '{0}';
      UPDATE availability SET start_time = start_time - interval '{0}',
        last_renewal_time = last_renewal_time - interval '{0}';
      UPDATE clock_steps SET end_time = end_time - interval '{0}';
      UPDATE leases SET renewed_at = renewed_at - interval '{0}';
      UPDATE streams SET ended_at = ended_at - interval '{0}')",
                                                   step)));
  }

  // Each run of maintenance follows the last one by less than a step.
  void RunMaintenanceFor(postgres::Connection& connection, int minute_count) {
    for (int minute = 0; minute < minute_count; minute += 4) {
      ASSERT_OK(RunMaintenance(connection, options_));
      StepClock(connection, "4 min");
    }
    ASSERT_OK(RunMaintenance(connection, options_));
  }
};

TEST_F(ClockStepTest, StepForwardFinalizesAndDeletesNothingUntilConfirmed) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AcceptItem item{MakeRequest()};
  item.created_time -= 100 * 86400;
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
  ReportTokens(connection, item.id, 3);
  const Period period{.end_time = item.created_time + 86400};
  StepClock(connection, "100 days");

  // Maintenance keeps running during the 15 minutes of the pause.
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(RunMaintenance(connection, options_));
    EXPECT_FALSE(ReadUsage(connection, tenant_id_, period).value().is_final);
    EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 1);
    EXPECT_EQ(QueryInteger("SELECT retained_since FROM archive_state"), 0);
    EXPECT_EQ(QueryInteger("SELECT start_time FROM usage_detail"), 0);
    StepClock(connection, "230 s");
  }

  RunMaintenanceFor(connection, 80);
  EXPECT_FALSE(ReadUsage(connection, tenant_id_, period).value().is_final);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 0);  // By now, due.
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 1);
  EXPECT_LT(QueryInteger("SELECT start_time FROM usage_detail"),
            item.created_time);
  EXPECT_THAT(DescribeUnconfirmedClock(connection).value(),
              testing::HasSubstr("--confirm-clock"));

  ASSERT_OK(ConfirmClock(connection));

  ASSERT_OK(RunMaintenance(connection, options_));
  EXPECT_TRUE(ReadUsage(connection, tenant_id_, period).value().is_final);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 0);
}

TEST_F(ClockStepTest, ALongResumeWindowLastsForItsElapsedTime) {
  options_.resume_window = std::chrono::minutes(30);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const AcceptItem item{MakeRequest()};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
  ReportTokens(connection, item.id, 3);
  StepClock(connection, "50 min");

  RunMaintenanceFor(connection, 28);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 1);
  RunMaintenanceFor(connection, 4);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 0);
  EXPECT_EQ(DescribeUnconfirmedClock(connection).value(), "");
}

TEST_F(ClockStepTest, ACorrectedStepNeedsNoConfirmation) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(RunMaintenance(connection, options_));
  StepClock(connection, "40 days");
  RunMaintenanceFor(connection, 8);
  EXPECT_NE(DescribeUnconfirmedClock(connection).value(), "");

  StepClock(connection, "-40 days");

  ASSERT_OK(RunMaintenance(connection, options_));
  EXPECT_EQ(DescribeUnconfirmedClock(connection).value(), "");
}

TEST_F(ClockStepTest, KnownIssueArchivesAtOnceAfterADowntime) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AcceptItem item{MakeRequest()};
  item.created_time -= 3000;
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
  ReportTokens(connection, item.id, 3);
  StepClock(connection, "3000 s");
  const auto run_maintenance = [&](int run_count) {
    for (int index = 0; index < run_count; ++index) {
      ASSERT_OK(RunMaintenance(connection, options_));
      StepClock(connection, "230 s");
    }
  };
  const std::string count_query = "SELECT count(*) FROM archived_requests";

  run_maintenance(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(QueryInteger(count_query), 1),
                          "count_query");

  run_maintenance(3);
  EXPECT_EQ(QueryInteger(count_query), 1);
}

TEST_F(ClockStepTest, LeasesAndResumeWindowsEndAfterAStepBack) {
  options_.lease_duration = std::chrono::seconds(2);
  Gateway& lost = AddGateway();
  const Ownership running = Accept(lost);
  ASSERT_OK(Settle(lost, Accept(lost), 1));
  lost.ledger.reset();
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  StepClock(connection, "-40 days");

  EXPECT_TRUE(
      WaitForStatus(AddGateway(), running.request_id, RequestStatus::kFailed));
  EXPECT_EQ(
      QueryInteger("SELECT count(*) FROM streams WHERE ended_at <= now()"), 2);
}

}  // namespace
}  // namespace moeserve
