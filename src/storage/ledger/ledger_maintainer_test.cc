#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using LedgerMaintainerTest = LedgerTest;

TEST_F(LedgerMaintainerTest, OneOfManyGatewaysSkipsOnlyRecentMaintenance) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  // Nine other gateways, of which one has always just run maintenance.
  ASSERT_OK(connection.ExecuteScript(R"(
    INSERT INTO leases SELECT generate_series(1, 9), now() + interval '1 hour';
    ALTER TABLE maintenance_clock RENAME TO stored_clock;
    CREATE TABLE run_age AS SELECT interval '0' AS age;
    CREATE VIEW maintenance_clock AS
      SELECT now() - age AS observed_at, paused_until FROM stored_clock, run_age;
    CREATE TABLE runs ();
    CREATE RULE count_run AS ON UPDATE TO maintenance_clock
      DO INSTEAD INSERT INTO runs DEFAULT VALUES)"));
  const auto count_runs = [this] {
    return QueryInteger("SELECT count(*) FROM runs");
  };

  AddGateway();
  ASSERT_TRUE(RunUntil([&] { return count_runs() > 0; }));
  const TimePoint end_time = Clock::now() + std::chrono::seconds(3);
  RunUntil([&] { return Clock::now() >= end_time; });
  EXPECT_EQ(count_runs(), 1);

  ASSERT_OK(connection.ExecuteScript("UPDATE run_age SET age = '0.6 s'"));
  EXPECT_TRUE(RunUntil([&] { return count_runs() > 1; }));
}

}  // namespace
}  // namespace moeserve
