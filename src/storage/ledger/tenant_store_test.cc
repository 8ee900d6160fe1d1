#include "storage/ledger/tenant_store.h"

#include <boost/json.hpp>
#include <future>
#include <thread>

#include "base/status_macros.h"
#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using testing::Each;
using testing::ElementsAre;

class TenantStoreTest : public LedgerTest {
 protected:
  using Write = std::function<absl::Status(postgres::Connection&)>;

  // Each write takes its snapshot and queues for the lock on tenant_version.
  // `before_release` runs once all have. The first write commits first.
  std::vector<absl::Status> RunQueuedWrites(
      const std::vector<Write>& writes,
      const std::function<void()>& before_release = [] {}) {
    const auto wait_for_blocked_sessions = [this](size_t session_count) {
      EXPECT_TRUE(RunUntil([&] {
        return QueryInteger(
                   "SELECT count(*) FROM pg_locks WHERE NOT granted") ==
               session_count;
      }));
    };
    const auto start_write = [this](const Write& write) {
      return std::async(std::launch::async, [this, write]() -> absl::Status {
        ASSIGN_OR_RETURN(auto connection, OpenLedger(options_.url));
        return write(connection);
      });
    };
    auto control = OpenLedger(options_.url).value();
    EXPECT_OK(control.ExecuteScript("SELECT pg_advisory_lock(4242)"));
    auto blocker = start_write([](auto& connection) {
      return connection.ExecuteScript(
          "SELECT FROM tenant_version FOR UPDATE; "
          "SELECT pg_advisory_xact_lock(4242)");
    });
    wait_for_blocked_sessions(1);
    std::vector<std::future<absl::Status>> futures;
    for (const Write& write : writes) {
      futures.push_back(start_write(write));
      wait_for_blocked_sessions(1 + futures.size());
    }
    before_release();
    EXPECT_OK(control.ExecuteScript("SELECT pg_advisory_unlock(4242)"));
    EXPECT_OK(blocker.get());
    std::vector<absl::Status> statuses;
    statuses.reserve(futures.size());
    for (auto& future : futures) statuses.push_back(future.get());
    return statuses;
  }

  Write MakeKeyWrite(const std::string& api_key, OtherKeys other_keys) {
    return [=, this](auto& connection) {
      return AddApiKey(connection, tenant_id_, api_key, other_keys);
    };
  }

  static Write MakeImport(const std::vector<TenantUpdate>& updates) {
    return [=](auto& connection) -> absl::Status {
      ASSIGN_OR_RETURN(const auto plan, PlanImport(connection, updates));
      return ImportTenants(connection, updates, plan);
    };
  }

  std::vector<std::string> ListValidKeyIds() {
    auto connection = OpenLedger(options_.url).value();
    const auto keys = ReadApiKeys(connection, tenant_id_, false).value();
    std::vector<std::string> ids;
    ids.reserve(keys.size());
    for (const ApiKeyInfo& key : keys) ids.push_back(key.id);
    return ids;
  }
};

TEST_F(TenantStoreTest, RotationRevokesAKeyThatIsCommittedWhileItWaits) {
  for (const OtherKeys first : {OtherKeys::kKeep, OtherKeys::kRevoke}) {
    const std::string last_key = GenerateApiKey();
    EXPECT_THAT(RunQueuedWrites({MakeKeyWrite(GenerateApiKey(), first),
                                 MakeKeyWrite(last_key, OtherKeys::kRevoke)}),
                Each(absl::OkStatus()));
    EXPECT_THAT(ListValidKeyIds(), ElementsAre(GetApiKeyId(last_key)));
  }
}

TEST_F(TenantStoreTest, DeletionRevokesAKeyThatIsCommittedWhileItWaits) {
  const auto delete_tenant = [](auto& connection) {
    return DeleteTenant(connection, "a").status();
  };
  for (const OtherKeys first : {OtherKeys::kKeep, OtherKeys::kRevoke}) {
    EXPECT_THAT(
        RunQueuedWrites({MakeKeyWrite(GenerateApiKey(), first), delete_tenant}),
        Each(absl::OkStatus()));
    EXPECT_THAT(ListValidKeyIds(), testing::IsEmpty());
  }
}

TEST_F(TenantStoreTest, ConcurrentAndRepeatedRevocationsSucceed) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const std::string key_id = ListValidKeyIds().at(0);
  const auto revoke = [&](auto& session) -> absl::Status {
    ASSIGN_OR_RETURN(const bool is_revoked,
                     RevokeApiKey(session, tenant_id_, key_id));
    return is_revoked ? absl::OkStatus() : absl::NotFoundError(key_id);
  };

  EXPECT_THAT(RunQueuedWrites({revoke, revoke}), Each(absl::OkStatus()));

  EXPECT_OK(revoke(connection));
  EXPECT_FALSE(RevokeApiKey(connection, tenant_id_ + 1, key_id).value());
  EXPECT_FALSE(RevokeApiKey(connection, tenant_id_, "\xff").value());
  EXPECT_EQ(ReadApiKeys(connection, tenant_id_, true)->size(), 1);
}

TEST_F(TenantStoreTest, RepeatedRotationDoesNotUndoLaterChanges) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  for (const OtherKeys later : {OtherKeys::kKeep, OtherKeys::kRevoke}) {
    const Write rotate = MakeKeyWrite(GenerateApiKey(), OtherKeys::kRevoke);
    ASSERT_OK(rotate(connection));
    ASSERT_OK(MakeKeyWrite(GenerateApiKey(), later)(connection));
    const std::vector<std::string> expected = ListValidKeyIds();

    ASSERT_OK(rotate(connection));

    EXPECT_EQ(ListValidKeyIds(), expected);
  }
}

TEST_F(TenantStoreTest, RotationThatTimedOutDoesNotTakeEffectLater) {
  const std::vector<std::string> expected = ListValidKeyIds();
  std::promise<TimePoint> deadline;
  const auto rotate = [&](auto& connection) -> absl::Status {
    connection.set_deadline(Clock::now() + std::chrono::seconds(3));
    deadline.set_value(connection.deadline());
    RETURN_IF_ERROR(SetTenantWriteDeadline(connection));
    // Stays connected to see the server's result.
    connection.set_deadline(TimePoint::max());
    return MakeKeyWrite("late", OtherKeys::kRevoke)(connection);
  };

  const auto statuses = RunQueuedWrites({rotate}, [&] {
    std::this_thread::sleep_until(deadline.get_future().get());
  });

  EXPECT_THAT(statuses[0], HasError(StatusCode::kUnavailable, "has passed"));
  EXPECT_EQ(ListValidKeyIds(), expected);
}

TEST_F(TenantStoreTest, ImportKeepsASuspensionThatIsCommittedWhileItWaits) {
  const auto suspend = [](auto& connection) {
    return UpdateTenant(connection, {.name = "a", .is_suspended = true})
        .status();
  };

  EXPECT_THAT(RunQueuedWrites({suspend, MakeImport({{"a", 7}, {"b"}})}),
              Each(absl::OkStatus()));

  EXPECT_EQ(QueryInteger("SELECT max_streams FROM tenants WHERE is_suspended"),
            7);
}

TEST_F(TenantStoreTest, ImportChangesNothingIfANewNameIsTakenWhileItWaits) {
  const auto statuses = RunQueuedWrites(
      {MakeImport({{"b"}}), MakeImport({{"a", 7}, {"b", 7}, {"c", 7}})});

  EXPECT_OK(statuses[0]);
  EXPECT_FALSE(statuses[1].ok());
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM tenants WHERE max_streams = 7"),
            0);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM api_keys"), 2);
}

TEST_F(TenantStoreTest, OnlyOneImportQueuesForTheLockOfRevocations) {
  const auto check_queue = [this] {
    EXPECT_EQ(QueryInteger("SELECT count(*) FROM pg_locks WHERE NOT granted "
                           "AND locktype <> 'advisory'"),
              1);
  };

  EXPECT_THAT(RunQueuedWrites({MakeImport({{"b"}}), MakeImport({{"c"}}),
                               MakeImport({{"d"}})},
                              check_queue),
              Each(absl::OkStatus()));
}

TEST_F(TenantStoreTest, CreationWaitsForAnImportBeforeTheLockOfRevocations) {
  const auto create_tenant = [](auto& connection) {
    return InsertTenant(connection, {.name = "b"}, GenerateApiKey()).status();
  };
  const auto check_queue = [this] {
    EXPECT_EQ(QueryInteger("SELECT count(*) FROM pg_locks WHERE NOT granted "
                           "AND locktype <> 'advisory'"),
              1);
  };

  const auto statuses =
      RunQueuedWrites({MakeImport({{"b"}}), create_tenant}, check_queue);

  EXPECT_OK(statuses[0]);
  EXPECT_TRUE(absl::IsAlreadyExists(statuses[1])) << statuses[1];
}

TEST_F(TenantStoreTest, RefreshFindsImportThatWaitedForAnotherChange) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(const auto version, ReadTenantVersion(connection));
  ASSERT_OK_AND_ASSIGN(const auto known_tenants, ReadTenants(connection));

  EXPECT_THAT(
      RunQueuedWrites({MakeKeyWrite("key", OtherKeys::kRevoke),
                       MakeImport({{"b"}, {.name = "a", .weight = 2}})}),
      Each(absl::OkStatus()));

  ASSERT_OK_AND_ASSIGN(const auto directory,
                       RefreshTenants(connection, version, known_tenants));
  EXPECT_NE(directory.FindByName("b"), nullptr);
  ASSERT_NE(directory.FindByApiKey("key"), nullptr);
  EXPECT_EQ(directory.FindByApiKey("key")->weight, 2);
}

TEST_F(TenantStoreTest, RotationPassesAnImportOfItsTenantAndASuspension) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(auto importer, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(auto suspender, OpenLedger(options_.url));
  const std::vector<TenantUpdate> updates = {
      {.name = "a", .monthly_expert_calls = 7}};
  ASSERT_OK_AND_ASSIGN(const auto plan, PlanImport(importer, updates));
  // Pauses the import at the new cap, after it has locked the tenant's row.
  OpenTransaction blocker(options_.url, "LOCK usage_rollups");
  auto import_result = std::async(std::launch::async, [&] {
    return ImportTenants(importer, updates, plan);
  });
  EXPECT_TRUE(RunUntil([&] { return blocker.HasWaiter(); }));
  auto suspension_result = std::async(std::launch::async, [&] {
    return UpdateTenant(suspender, {.name = "a", .is_suspended = true});
  });
  EXPECT_TRUE(RunUntil([this] {
    return QueryInteger("SELECT count(*) FROM pg_locks WHERE NOT granted") == 2;
  }));

  EXPECT_OK(MakeKeyWrite("key", OtherKeys::kRevoke)(connection));
  const auto version = ReadTenantVersion(connection);
  const auto known_tenants = ReadTenants(connection);
  blocker.Commit();

  EXPECT_OK(import_result.get());
  EXPECT_OK(suspension_result.get());
  ASSERT_TRUE(version.ok() && known_tenants.ok());
  ASSERT_OK_AND_ASSIGN(const auto directory,
                       RefreshTenants(connection, *version, *known_tenants));
  ASSERT_NE(directory.FindByApiKey("key"), nullptr);
  EXPECT_EQ(directory.FindByApiKey("key")->monthly_expert_calls, 7);
  EXPECT_TRUE(directory.FindByApiKey("key")->is_suspended);
}

TEST_F(TenantStoreTest, ImportPlanEqualsItsResult) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  Gateway& gateway = AddGateway();
  ASSERT_OK(Settle(gateway, Accept(gateway), 5));
  for (const char* name : {"b", "c", "d"}) {
    ASSERT_OK(InsertTenant(connection,
                           {.name = name, .monthly_expert_calls = 0}, name));
    ASSERT_OK(DeleteTenant(connection, name));
  }
  const std::vector<TenantUpdate> updates = {
      {.name = "a", .monthly_expert_calls = GetExpectedUsage(5).expert_calls},
      {.name = "b", .weight = 2},
      {.name = "c", .is_suspended = false},
      {.name = "d", .is_suspended = false, .monthly_expert_calls = kUnlimited},
      {.name = "e", .monthly_expert_calls = 0},
      {.name = "f", .max_streams = kUnlimited, .is_suspended = true},
      {.name = "g"}};

  ASSERT_OK_AND_ASSIGN(const auto plan, PlanImport(connection, updates));
  ASSERT_OK(ImportTenants(connection, updates, plan));

  ASSERT_OK_AND_ASSIGN(const auto directory, ReadTenants(connection));
  for (const auto& [tenant, api_key] : plan) {
    const Tenant* stored = directory.FindByName(tenant.name);
    EXPECT_EQ(ConvertTenantToJson(tenant), ConvertTenantToJson(*stored));
    EXPECT_EQ(directory.FindByApiKey(api_key.value_or("")),
              tenant.name >= "e" ? stored : nullptr);
  }
}

TEST_F(TenantStoreTest, RewoundSequenceIssuesNoIdAgain) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(const Tenant lost,
                       InsertTenant(connection, {"lost"}, "1"));
  ASSERT_OK(connection.ExecuteScript(R"(
    DELETE FROM api_keys; DELETE FROM tenants WHERE name = 'lost';
    SELECT setval('tenants_id_seq', max(id)) FROM tenants)"));

  EXPECT_GT(InsertTenant(connection, {"new"}, "2")->id, lost.id);
}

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
