#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

using TenantLifecycleTest = LedgerTest;

TEST_F(TenantLifecycleTest, CapCountsEachDeliveredTokenOfTheMonthOnce) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const auto is_cap_reached = [&] {
    EXPECT_OK(connection.ExecuteScript(R"(
      SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));
      UPDATE tenant_maintenance SET caps_updated_at = '-infinity';
      SELECT update_caps(); SELECT roll_up_usage())"));
    return ReadTenant(connection, "a").value().is_cap_reached;
  };
  const int64_t cap =
      GetExpectedUsage(5).expert_calls + GetExpectedUsage(10).expert_calls;
  ASSERT_OK(
      UpdateTenant(connection, {.name = "a", .monthly_expert_calls = cap}));
  Gateway& gateway = AddGateway();
  ASSERT_OK(Settle(gateway, Accept(gateway), 5));
  const Ownership first = Accept(gateway);
  ASSERT_OK(Settle(gateway, first, 4, RequestStatus::kFailed));
  const Ownership resumed =
      TakeOver(gateway, first.request_id).ownership.value();

  CommitCheckpoint(gateway, resumed, 9);
  EXPECT_FALSE(is_cap_reached());
  CommitCheckpoint(gateway, resumed, 10);
  EXPECT_TRUE(is_cap_reached());
  ASSERT_OK(Settle(gateway, resumed, 10));
  EXPECT_TRUE(is_cap_reached());
  EXPECT_FALSE(
      UpdateTenant(connection, {.name = "a", .monthly_expert_calls = cap + 1})
          ->is_cap_reached);
  EXPECT_TRUE(
      UpdateTenant(connection, {.name = "a", .monthly_expert_calls = cap})
          ->is_cap_reached);

  // Moves the usage to an earlier month.
  ASSERT_OK(connection.Execute(
      "UPDATE usage_rollups SET start_time = start_time - 31 * 86400"));
  EXPECT_FALSE(is_cap_reached());
}

TEST_F(TenantLifecycleTest, DeletionPurgesContentAndStillBillsRunningRequests) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  // More streams than one batch precede those of the tenant.
  ASSERT_OK(
      connection.Execute("INSERT INTO streams SELECT n, NULL, 0, now() FROM "
                         "generate_series(1, 4500) AS n"));
  Gateway& gateway = AddGateway();
  NewRequest foreign_request = MakeRequest();
  foreign_request.tenant_id = PutTestTenant(options_.url, {"b"})->tenant.id;
  ASSERT_OK(Settle(gateway, Accept(gateway, foreign_request), 1));
  const Ownership ended = Accept(gateway);
  ASSERT_OK(Settle(gateway, ended, 2));
  const Ownership running = Accept(gateway);

  ASSERT_OK(DeleteTenant(connection, "a"));
  ASSERT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM payloads") == 2; }));
  EXPECT_FALSE(Find(gateway, ended.request_id)->has_content);
  ASSERT_OK(Settle(gateway, running, 3));
  ASSERT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM payloads") == 1; }));

  EXPECT_FALSE(Find(gateway, running.request_id)->has_content);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM streams"), 4501);
  EXPECT_EQ(GetUsage(gateway).completion_tokens, 5);
}

TEST_F(TenantLifecycleTest, UnsuspensionRevivesNoDeletedContent) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  Gateway& gateway = AddGateway();
  const auto accept_with_key = [&](const char* api_key) {
    NewRequest request = MakeRequest();
    request.key_id = GetApiKeyId(api_key);
    return Accept(gateway, request);
  };
  ASSERT_OK(AddApiKey(connection, tenant_id_, "rotated", OtherKeys::kRevoke));
  const Ownership ended = accept_with_key("rotated");
  ASSERT_OK(Settle(gateway, ended, 2));
  ASSERT_OK(AddApiKey(connection, tenant_id_, "old", OtherKeys::kRevoke));
  const Ownership running = accept_with_key("old");

  ASSERT_OK(DeleteTenant(connection, "a"));
  ASSERT_OK(UpdateTenant(connection, {.name = "a", .is_suspended = false}));
  ASSERT_OK(AddApiKey(connection, tenant_id_, "new", OtherKeys::kKeep));
  const Ownership later = accept_with_key("new");
  ASSERT_OK(Settle(gateway, later, 1));

  EXPECT_FALSE(Find(gateway, ended.request_id)->has_content);
  EXPECT_FALSE(Find(gateway, running.request_id)->has_content);
  ASSERT_OK(Settle(gateway, running, 3));
  ASSERT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM payloads") == 1; }));
  EXPECT_TRUE(Find(gateway, later.request_id)->has_content);
  EXPECT_EQ(GetUsage(gateway).completion_tokens, 6);
}

TEST_F(TenantLifecycleTest, DeletionThatCommitsLongAfterItsStartIsPurged) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(InsertTenant(connection, {"b"}, "b"));
  ASSERT_OK(connection.Execute(
      "UPDATE tenants SET is_suspended = true, "
      "deleted_at = now() - interval '1 hour' WHERE name = 'b'"));
  ASSERT_OK(connection.Execute("SELECT purge_deleted_tenants(100)"));
  Gateway& gateway = AddGateway();
  ASSERT_OK(Settle(gateway, Accept(gateway), 2));

  // now() is the start of a transaction, which may then wait for its lock.
  ASSERT_OK(connection.Execute(
      "UPDATE tenants SET is_suspended = true, "
      "deleted_at = now() - interval '1 min' WHERE name = 'a'"));

  EXPECT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM payloads") == 0; }));
}

TEST(TenantDirectoryTest, CopiesShareTheirKeysUntilOneChanges) {
  TenantDirectory original;
  original.SetTenant({.id = 1}, {"old"});
  TenantDirectory copy = original;

  copy.SetTenant({.id = 1, .is_cap_reached = true}, {"old"});
  EXPECT_EQ(&copy.key_hashes(), &original.key_hashes());
  EXPECT_TRUE(copy.FindByKeyHash("old")->is_cap_reached);
  copy.SetTenant({.id = 1}, {"new"});

  EXPECT_EQ(copy.FindByKeyHash("old"), nullptr);
  EXPECT_EQ(original.FindByKeyHash("new"), nullptr);
  EXPECT_FALSE(original.FindByKeyHash("old")->is_cap_reached);
}

TEST_F(TenantLifecycleTest, RefreshReadsOnlyChangesUnlessTheVersionIsUnknown) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  for (const char* name : {"b", "c", "d"})
    ASSERT_OK(InsertTenant(connection, {name}, name));
  ASSERT_OK_AND_ASSIGN(const auto version, ReadTenantVersion(connection));
  ASSERT_OK(InsertTenant(connection, {"e"}, "e"));
  ASSERT_OK(AddApiKey(connection, tenant_id_, "new", OtherKeys::kRevoke));

  ASSERT_OK_AND_ASSIGN(const auto changed,
                       RefreshTenants(connection, version, {}));

  EXPECT_NE(changed.FindByApiKey("e"), nullptr);
  EXPECT_NE(changed.FindByApiKey("new"), nullptr);
  EXPECT_EQ(changed.FindByName("b"), nullptr);
  EXPECT_EQ(RefreshTenants(connection, std::string(16, 'x'), changed)
                ->tenants()
                .size(),
            5);
}

}  // namespace
}  // namespace moeserve
