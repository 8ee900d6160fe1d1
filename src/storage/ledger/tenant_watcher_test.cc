#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"

namespace moeserve {
namespace {

using TenantWatcherTest = LedgerTest;

TEST_F(TenantWatcherTest, ChangesApplyLocallyAtOnceAndReachOtherGateways) {
  Gateway& gateway = AddGateway();
  Gateway& other = AddGateway();
  ASSERT_OK_AND_ASSIGN(
      const auto created,
      Call<PutTenantResult>(
          gateway, &Ledger::PutTenant,
          TenantUpdate{.name = "b", .max_streams = kUnlimited}));
  const std::string old_key = created.api_key.value();
  EXPECT_NE(gateway.ledger->tenants()->FindByApiKey(old_key), nullptr);

  ASSERT_OK_AND_ASSIGN(
      const auto updated,
      Call<PutTenantResult>(gateway, &Ledger::PutTenant,
                            TenantUpdate{.name = "b", .weight = 3}));
  EXPECT_EQ(updated.api_key, std::nullopt);
  ASSERT_OK_AND_ASSIGN(
      const std::string new_key,
      Call<std::string>(gateway, &Ledger::CreateApiKey, created.tenant.id,
                        OtherKeys::kRevoke));

  ASSERT_TRUE(
      RunUntil([&] { return other.ledger->tenants()->FindByApiKey(new_key); }));
  const auto tenants = other.ledger->tenants();
  EXPECT_EQ(tenants->FindByApiKey(old_key), nullptr);
  EXPECT_EQ(tenants->FindByApiKey(new_key)->max_streams, kUnlimited);
  EXPECT_EQ(tenants->FindByApiKey(new_key)->weight, 3);
  for (const TenantId id : {tenant_id_, created.tenant.id}) {
    EXPECT_EQ(
        Call<bool>(gateway, &Ledger::RevokeApiKey, id, GetApiKeyId(new_key))
            .value(),
        id == created.tenant.id);
  }
  EXPECT_EQ(gateway.ledger->tenants()->FindByApiKey(new_key), nullptr);
}

constexpr char kLockImports[] =
    "SELECT pg_advisory_xact_lock(hashtext('moeserve import'))";

TEST_F(TenantWatcherTest, BlockedWriteDoesNotDelayPolls) {
  options_.timeout = std::chrono::minutes(2);
  Gateway& gateway = AddGateway();
  ASSERT_OK_AND_ASSIGN(const std::string api_key,
                       Call<std::string>(gateway, &Ledger::CreateApiKey,
                                         tenant_id_, OtherKeys::kKeep));
  OpenTransaction import_lock(options_.url, kLockImports);
  gateway.ledger->PutTenant({.name = "b"}, [](const auto& /*result*/) {});
  ASSERT_TRUE(RunUntil([&] { return import_lock.HasWaiter(); }));

  OpenTransaction(options_.url, "DELETE FROM api_keys").Commit();

  EXPECT_TRUE(RunUntil(
      [&] { return !gateway.ledger->tenants()->FindByApiKey(api_key); }));
}

TEST_F(TenantWatcherTest, UpdateDoesNotWaitForAnImportOfNewTenants) {
  Gateway& gateway = AddGateway();
  const OpenTransaction import_lock(options_.url, kLockImports);

  EXPECT_OK(Call<PutTenantResult>(gateway, &Ledger::PutTenant,
                                  TenantUpdate{.name = "a", .weight = 3}));
}

TEST_F(TenantWatcherTest, WriteSucceedsWhileNewConnectionsAreRefused) {
  Gateway& gateway = AddGateway();
  OpenTransaction(options_.url, "UPDATE tenants SET weight = 2").Commit();
  ASSERT_TRUE(RunUntil(
      [&] { return gateway.ledger->tenants()->FindByName("a")->weight == 2; }));
  OpenTransaction(options_.url,
                  "UPDATE pg_database SET datallowconn = false WHERE datname = "
                  "current_database()")
      .Commit();

  EXPECT_OK(
      Call<PutTenantResult>(gateway, &Ledger::PutTenant,
                            TenantUpdate{.name = "a", .is_suspended = true}));
}

TEST_F(TenantWatcherTest, RepeatedAttemptAcceptsTheEarlierState) {
  options_.timeout = std::chrono::minutes(2);
  Gateway& gateway = AddGateway();
  // Stands for a first attempt that commits, but loses its connection.
  OpenTransaction suspension(options_.url,
                             "UPDATE tenants SET is_suspended = true");
  std::optional<absl::Status> status;
  gateway.ledger->PutTenant(
      {.name = "a", .is_suspended = true, .state = "active"},
      [&](const auto& result) { status = result.status(); });
  ASSERT_TRUE(RunUntil([&] { return suspension.HasWaiter(); }));

  const OpenTransaction termination(
      options_.url,
      "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE "
      "application_name LIKE 'moeserve-admin-%'");
  suspension.Commit();

  ASSERT_TRUE(RunUntil([&] { return status.has_value(); }));
  EXPECT_EQ(status, absl::OkStatus());
}

TEST_F(TenantWatcherTest, IdleWriteConnectionClosesAndReopens) {
  Gateway& gateway = AddGateway();
  for (const char* name : {"b", "c"}) {
    OpenTransaction import_lock(options_.url, kLockImports);
    gateway.ledger->PutTenant({.name = name}, [](const auto& /*result*/) {});
    ASSERT_TRUE(RunUntil([&] { return import_lock.HasWaiter(); }));
    const std::string session_query =
        "SELECT count(*) FROM pg_stat_activity WHERE pid = " +
        std::to_string(QueryInteger("SELECT pid FROM pg_locks WHERE NOT "
                                    "granted AND locktype = 'advisory'"));

    import_lock.Commit();

    EXPECT_TRUE(RunUntil([&] {
      return gateway.ledger->tenants()->FindByName(name) &&
             QueryInteger(session_query) == 0;
    }));
  }
}

}  // namespace
}  // namespace moeserve
