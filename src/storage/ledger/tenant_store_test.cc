#include "storage/ledger/tenant_store.h"

#include <future>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using TenantStoreTest = LedgerTest;

TEST_F(TenantStoreTest, ConcurrentCaseVariantsCreateOneTenant) {
  ASSERT_OK_AND_ASSIGN(auto blocker, OpenLedger(options_.url));
  // Every insert takes its snapshot, and then waits for the row lock. The
  // advisory lock shows that the row lock is held.
  auto blocker_result = std::async(std::launch::async, [&blocker] {
    return blocker.ExecuteScript(R"(
      SELECT FROM tenant_version FOR UPDATE;
      SELECT pg_advisory_xact_lock(4242);
      DO $$ BEGIN
        WHILE (SELECT count(*) FROM pg_locks WHERE NOT granted) < 4 LOOP
          PERFORM pg_sleep(0.01);
        END LOOP;
      END $$)");
  });
  ASSERT_TRUE(RunUntil([this] {
    return QueryInteger("SELECT count(*) FROM pg_locks WHERE objid = 4242") > 0;
  }));

  std::vector<std::future<absl::Status>> results;
  for (const char* name : {"globex", "Globex", "GLOBEX", "globeX"}) {
    results.push_back(std::async(std::launch::async, [this, name] {
      auto connection = OpenLedger(options_.url);
      if (!connection.ok()) return connection.status();
      return WriteTenant(*connection, {name}, GenerateApiKey()).status();
    }));
  }
  ASSERT_OK(blocker_result.get());

  int created_count = 0;
  for (auto& result : results) {
    const absl::Status status = result.get();
    if (status.ok()) {
      ++created_count;
    } else {
      EXPECT_THAT(status, HasError(StatusCode::kAlreadyExists, "letter case"));
    }
  }
  EXPECT_EQ(created_count, 1);
}

TEST_F(TenantStoreTest, RepeatedWriteReturnsOnlyTheKeyThatItCreated) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(WriteTenant(connection, {"globex"}, "key-1").status());

  EXPECT_EQ(WriteTenant(connection, {"globex"}, "key-1")->api_key, "key-1");
  EXPECT_FALSE(WriteTenant(connection, {"globex"}, "key-2")->api_key);
}

TEST_F(TenantStoreTest, CaseVariantsOfSchema9StayUsable) {
  ASSERT_OK_AND_ASSIGN(const std::string url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection, CreateLedgerAtVersion(url, 9));
  ASSERT_OK(old_connection.ExecuteScript(R"(
    INSERT INTO tenants VALUES (DEFAULT, 'acme', 1, 1, 1, false),
                               (DEFAULT, 'ACME', 1, 1, 1, false);
    INSERT INTO api_keys SELECT sha256(name::bytea), id FROM tenants)"));

  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(url));

  EXPECT_OK(WriteTenant(connection, {"acme", 2}, "unused").status());
  EXPECT_OK(WriteTenant(connection, {"ACME", 3}, "unused").status());
  EXPECT_THAT(WriteTenant(connection, {"Acme"}, "unused"),
              HasError(StatusCode::kAlreadyExists, "letter case"));
  ASSERT_OK_AND_ASSIGN(const auto directory, ReadTenants(connection));
  ASSERT_EQ(directory.tenants().size(), 2);
  EXPECT_EQ(directory.FindByApiKey("acme")->max_streams, 2);
  EXPECT_EQ(directory.FindByApiKey("ACME")->max_streams, 3);
}

}  // namespace
}  // namespace moeserve
