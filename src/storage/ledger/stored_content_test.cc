#include <string>
#include <vector>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

class StoredContentTest : public LedgerTest {
 protected:
  void ExecuteScript(const std::string& script) {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
    ASSERT_OK(connection.ExecuteScript(script));
  }

  void EndResumeWindow(const std::string& id) {
    ExecuteScript(
        "UPDATE streams SET ended_at = now() - interval '1 hour' "
        "WHERE id = '" +
        id + "'");
    WaitForInteger("SELECT count(*) FROM payloads WHERE id = '" + id + "'", 0);
  }

  void WaitForInteger(const std::string& statement, int64_t expected) {
    ASSERT_TRUE(RunUntil([&] { return QueryInteger(statement) == expected; }))
        << statement;
  }

  std::string ReadPayload(Gateway& gateway, const std::string& id) {
    return Call<RequestRecord>(
               gateway, &Ledger::FindRequest,
               RequestQuery{
                   .tenant_id = tenant_id_, .id = id, .include_payload = true})
        .value()
        .payload;
  }

  // Returns the id of a request whose three tokens are retained.
  std::string RetainOutput(Gateway& gateway, NewRequest request) {
    request.should_retain_output = true;
    EXPECT_OK(Settle(gateway, Accept(gateway, request), 3));
    EndResumeWindow(request.id);
    return request.id;
  }
};

TEST_F(StoredContentTest, SharedSuffixLastsUntilItsLastRequestExpires) {
  Gateway& gateway = AddGateway();
  const std::string suffix(1000, 's');
  std::vector<NewRequest> requests;
  for (const std::string& payload :
       {std::string("alone"), "a" + suffix, "bb" + suffix, suffix}) {
    requests.push_back(MakeRequest());
    requests.back().payload = payload;
  }
  std::vector<Ownership> ownerships;
  gateway.ledger->GroupCalls([&] {
    for (const NewRequest& request : requests) {
      gateway.ledger->Accept(request, [&](absl::StatusOr<Claim> claim) {
        ownerships.push_back(claim.value().ownership.value());
      });
    }
  });
  ASSERT_TRUE(RunUntil([&] { return ownerships.size() == requests.size(); }));
  for (const Ownership& ownership : ownerships) {
    ASSERT_OK(Settle(gateway, ownership, 1));
  }
  const char* total = "SELECT sum(byte_count)::bigint FROM payload_totals";
  WaitForInteger(total, 8 + 1000 + 5 * 1024);

  for (const NewRequest& request : requests) {
    EXPECT_EQ(ReadPayload(gateway, request.id), request.payload);
    ExecuteScript(
        "UPDATE streams SET ended_at = now() - interval '1 hour' "
        "WHERE id = '" +
        request.id +
        "'; "
        "SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance')); "
        "SELECT delete_content('1 min', 10); SELECT roll_up_payload_changes()");
  }

  EXPECT_EQ(QueryInteger("SELECT count(*) FROM shared_payloads"), 0);
  WaitForInteger(total, 0);
}

TEST_F(StoredContentTest, RetainsOutputUntilTheEndOfTheRetentionPeriod) {
  Gateway& gateway = AddGateway();
  const std::string id = RetainOutput(gateway, MakeRequest());
  ASSERT_OK_AND_ASSIGN(const RequestRecord record, Find(gateway, id));
  EXPECT_FALSE(record.has_content);
  EXPECT_EQ(record.tokens, MakeTokens(3));

  ExecuteScript(
      "UPDATE retained_outputs SET created_time = created_time - 30 * 86400");

  WaitForInteger("SELECT count(*) FROM retained_outputs", 0);
}

TEST_F(StoredContentTest, TenantDeletionHidesAndPurgesItsRetainedOutput) {
  Gateway& gateway = AddGateway();
  const std::string id = RetainOutput(gateway, MakeRequest());
  ExecuteScript(
      "INSERT INTO retained_outputs VALUES ('other', 0, 1::bigint << 40, '')");
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  ASSERT_OK(DeleteTenant(connection, "a"));

  EXPECT_TRUE(Find(gateway, id)->tokens.empty());
  WaitForInteger("SELECT count(*) FROM retained_outputs", 1);
}

}  // namespace
}  // namespace moeserve
