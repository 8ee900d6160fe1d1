#include "storage/ledger/ledger_fixture_testing.h"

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

}  // namespace
}  // namespace moeserve
