#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class AccessCheckTest : public LedgerTest {
 protected:
  NewRequest MakeKeyedRequest() const {
    NewRequest request = MakeRequest();
    request.key_id = key_id_;
    request.idempotency_key = "key";
    return request;
  }

  void ExpectRefusalsAfter(const std::string& statement,
                           absl::StatusCode code) {
    Gateway& gateway = AddGateway();
    const Ownership ownership = Accept(gateway, MakeKeyedRequest());
    NewRequest request = MakeKeyedRequest();
    request.idempotency_key.clear();

    OpenTransaction(options_.url, statement).Commit();

    EXPECT_THAT(Call<Claim>(gateway, &Ledger::Accept, request),
                HasError(code, ""));
    EXPECT_THAT(Call<Claim>(gateway, &Ledger::Accept, MakeKeyedRequest()),
                HasError(code, ""));
    EXPECT_THAT(TryTakeOver(gateway, ownership.request_id), HasError(code, ""));
    EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 1);
    EXPECT_TRUE(gateway.ledger->IsAvailable());
    EXPECT_OK(Settle(gateway, ownership, 3));
  }
};

TEST_F(AccessCheckTest, RefusesARevokedKey) {
  ExpectRefusalsAfter(
      "SELECT add_api_key(sha256('new'), id, true) FROM tenants",
      absl::StatusCode::kUnauthenticated);
}

TEST_F(AccessCheckTest, RefusesASuspendedTenant) {
  ExpectRefusalsAfter("UPDATE tenants SET is_suspended = true",
                      absl::StatusCode::kPermissionDenied);
}

TEST_F(AccessCheckTest, ClaimsDoNotWaitForTheLocksOfTheTenant) {
  Gateway& gateway = AddGateway();
  const OpenTransaction change(
      options_.url, "DELETE FROM api_keys; SELECT FROM tenants FOR UPDATE");

  const Ownership ownership = Accept(gateway, MakeKeyedRequest());

  EXPECT_TRUE(TakeOver(gateway, ownership.request_id).ownership.has_value());
}

TEST_F(AccessCheckTest, RepeatOfACommittedClaimKeepsItsOwnership) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const AcceptItem accept{MakeKeyedRequest(), /*claim_id=*/1};
  const RequestReference takeover{tenant_id_, accept.id, /*claim_id=*/2,
                                  key_id_};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&accept, 1}));
  ASSERT_OK(TakeOverRequests(/*lease_id=*/1, connection, {&takeover, 1}));
  ASSERT_OK(connection.ExecuteScript("DELETE FROM api_keys"));

  for (const BatchResult& claims :
       {AcceptRequests(/*lease_id=*/1, connection, {&accept, 1}),
        TakeOverRequests(/*lease_id=*/1, connection, {&takeover, 1})}) {
    ASSERT_OK(claims);
    EXPECT_TRUE(claims->front().value().ownership.has_value());
  }
}

}  // namespace
}  // namespace moeserve
