#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class ResumeWindowQueueTest : public LedgerTest {
 protected:
  static constexpr Duration kRetryDelay = std::chrono::seconds(50);

  int64_t CountRestartedWindows() const {
    return QueryInteger("SELECT count(retry_at) FROM streams");
  }
};

TEST_F(ResumeWindowQueueTest, KeepsARequestThatEndsAfterTheRefusal) {
  Gateway& gateway = AddGateway();
  const Ownership refused = Accept(gateway);
  const Ownership other = Accept(gateway);

  gateway.ledger->RestartResumeWindow({tenant_id_ + 1, other.request_id},
                                      kRetryDelay);
  gateway.ledger->RestartResumeWindow({tenant_id_, "\xff"}, kRetryDelay);
  gateway.ledger->RestartResumeWindow({tenant_id_, refused.request_id},
                                      kRetryDelay);
  ASSERT_TRUE(RunUntil([this] { return CountRestartedWindows() > 0; }));
  ASSERT_OK(Settle(gateway, refused, 1, RequestStatus::kFailed));
  ASSERT_OK(Settle(gateway, other, 1, RequestStatus::kFailed));

  EXPECT_EQ(QueryInteger("SELECT delete_content('0 s', 10)"), 1);
  EXPECT_TRUE(Find(gateway, refused.request_id)->has_content);
  EXPECT_EQ(QueryInteger("SELECT delete_content('-51 s', 10)"), 1);
}

TEST_F(ResumeWindowQueueTest, KeepsARequestWhoseWindowEndsInAnOutage) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const AcceptItem item{MakeRequest()};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, {&item, 1}));
  ReportTokens(connection, item.id, 3);
  const auto count_streams_after = [&](const char* script) {
    EXPECT_OK(connection.ExecuteScript(script));
    EXPECT_OK(RunMaintenance(connection, options_));
    return QueryInteger("SELECT count(*) FROM streams");
  };

  EXPECT_EQ(count_streams_after(R"(
    UPDATE streams SET ended_at = now() - interval '16 min';
    UPDATE availability SET start_time = now() - interval '1 hour',
                            last_renewal_time = now() - interval '2 min')"),
            1);
  EXPECT_EQ(count_streams_after("SELECT renew_lease(1)"), 1);
  EXPECT_EQ(count_streams_after(R"(
    UPDATE availability SET start_time = now() - interval '76 s',
                            last_renewal_time = now() + interval '1 min')"),
            0);
}

TEST_F(ResumeWindowQueueTest, FloodOfOneTenantDelaysNoOther) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  for (int count = 0; count < 100000; ++count)
    gateway.ledger->RestartResumeWindow({tenant_id_ - 1, "flood"}, kRetryDelay);

  gateway.ledger->RestartResumeWindow({tenant_id_, ownership.request_id},
                                      kRetryDelay);

  EXPECT_TRUE(RunUntil([this] { return CountRestartedWindows() == 1; }));
}

}  // namespace
}  // namespace moeserve
