#include "storage/ledger/schema.h"

#include <future>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using SchemaTest = LedgerTest;

TEST_F(SchemaTest, ConcurrentNodesMigrateOnce) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  std::vector<std::future<absl::Status>> results(8);
  for (auto& result : results) {
    result = std::async(std::launch::async,
                        [this] { return OpenLedger(options_.url).status(); });
  }
  for (auto& result : results) EXPECT_OK(result.get());
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM archive_state"), 1);
}

TEST_F(SchemaTest, MigrationThatWaitsForADumpBlocksNoRequest) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 11));
  OpenTransaction dump(options_.url,
                       "LOCK migrations, requests IN ACCESS SHARE MODE");
  auto migration = std::async(
      std::launch::async, [this] { return OpenLedger(options_.url).status(); });
  ASSERT_TRUE(RunUntil([&] {
    const auto waiters = old_connection.Execute(
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() "
        "AND wait_event IN ('relation', 'PgSleep')");
    return waiters.value().GetRowCount() > 0;
  }));

  old_connection.set_deadline(Clock::now() + std::chrono::seconds(20));
  EXPECT_OK(AcceptWithoutKeyId(old_connection, "cmpl-1", 1, 1));

  dump.Commit();
  EXPECT_OK(migration.get());
}

// 0.7.0 knows 17 migrations and 0.8.0 knows 27. Each refuses a higher version.
TEST_F(SchemaTest, MigrationLocksNothingWhileItWaitsForAGateway) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 27));
  OpenTransaction gateway(
      options_.url, "LOCK ledger_identities, grants IN ACCESS SHARE MODE");
  auto migration = std::async(
      std::launch::async, [this] { return OpenLedger(options_.url).status(); });
  EXPECT_TRUE(RunUntil([&] {
    const auto waiters = old_connection.Execute(
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() "
        "AND wait_event IN ('relation', 'PgSleep')");
    return waiters.value().GetRowCount() > 0;
  }));

  EXPECT_OK(old_connection.ExecuteScript(
      "SELECT; LOCK tenants, usage_deltas IN ROW EXCLUSIVE MODE NOWAIT"));

  gateway.Commit();
  EXPECT_OK(migration.get());
}

TEST_F(SchemaTest, AdmitsNoProgramBeforeThePreviousRelease) {
  EXPECT_EQ(QueryInteger("SELECT max(version) FROM migrations"), 27);
}

TEST_F(SchemaTest, RefusesANewerSchema) {
  QueryInteger("INSERT INTO migrations VALUES (999) RETURNING version");
  boost::asio::io_context event_loop;
  prometheus::Registry metrics;
  EXPECT_THAT(Ledger::Create(event_loop, options_, metrics, {}),
              HasError(StatusCode::kFailedPrecondition, "version 999"));
}

TEST_F(SchemaTest, AMalformedUrlIsNotQuoted) {
  const absl::Status status =
      OpenLedger("postgres//user:hunter2@host").status();
  EXPECT_THAT(status, HasError(StatusCode::kInvalidArgument, "ledger URL"));
  EXPECT_THAT(status.ToString(), testing::Not(testing::HasSubstr("hunter2")));
}

}  // namespace
}  // namespace moeserve
