#include <future>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class OwnershipRaceTest : public LedgerTest {
 protected:
  // Returns the id of a running request whose lease has expired two hours ago.
  std::string AcceptWithExpiredLease(LeaseId lease_id) {
    auto connection = OpenLedger(options_.url).value();
    const AcceptItem item{MakeRequest()};
    EXPECT_OK(AcceptRequests(lease_id, connection, {&item, 1}));
    EXPECT_OK(connection.ExecuteScript("INSERT INTO leases VALUES (" +
                                       std::to_string(lease_id) +
                                       R"(, now() - interval '2 hours');
        UPDATE availability SET start_time = now() - interval '1 day',
          last_renewal_time = now() + interval '1 day')"));
    return item.id;
  }

  std::future<int64_t> StartLeaseExpiry() {
    return std::async(std::launch::async, [this] {
      return QueryInteger("SELECT expire_leases('12 s', 100)");
    });
  }
};

TEST_F(OwnershipRaceTest, ExpirySkipsALeaseThatIsRenewedWhileItRuns) {
  AcceptWithExpiredLease(1);
  const std::string id = AcceptWithExpiredLease(2);
  OpenTransaction renewal(options_.url,
                          "SELECT FROM requests FOR UPDATE; "
                          "UPDATE leases SET renewed_at = now() WHERE id = 2");
  auto expired_count = StartLeaseExpiry();
  EXPECT_TRUE(RunUntil([&] { return renewal.HasWaiter(); }));

  renewal.Commit();

  EXPECT_EQ(expired_count.get(), 1);
  EXPECT_EQ(
      QueryInteger(
          "SELECT count(*) FROM requests WHERE status = 'running' AND id = '" +
          id + "'"),
      1);
}

TEST_F(OwnershipRaceTest, ExpiryKeepsTheNoticesOfALeaseThatIsBeingRenewed) {
  AcceptWithExpiredLease(1);
  ASSERT_EQ(StartLeaseExpiry().get(), 1);
  QueryInteger("SELECT 0, notify_owner(streams, true) FROM streams");
  OpenTransaction renewal(options_.url, "UPDATE leases SET renewed_at = now()");
  const auto expiry = StartLeaseExpiry();
  EXPECT_TRUE(RunUntil([&] { return renewal.HasWaiter(); }));

  renewal.Commit();

  expiry.wait();
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM notices"), 1);
}

TEST_F(OwnershipRaceTest, RepeatedCancelDoesNotDelayTheExpiry) {
  AcceptWithExpiredLease(1);
  const std::string cancel =
      "SELECT cancel_requests(ARRAY[id], ARRAY[tenant_id], '{f}') FROM "
      "requests";
  OpenTransaction(options_.url, cancel).Commit();

  const OpenTransaction repeat(options_.url, cancel);

  EXPECT_EQ(StartLeaseExpiry().get(), 1);
}

// The spool has an epoch that a restore has lost, and a takeover issues again.
TEST_F(OwnershipRaceTest, ReplayThatMeetsATakeoverDoesNotEndTheNewOwner) {
  const SpoolRecord record{AcceptWithExpiredLease(1), /*lease_id=*/1,
                           /*epoch=*/2, /*token_count=*/3,
                           RequestStatus::kFailed};
  OpenTransaction takeover(options_.url,
                           "SELECT take_over_requests(2, ARRAY[id], '{5}', "
                           "ARRAY[tenant_id], ARRAY[key_id]) FROM requests");
  auto replay = std::async(std::launch::async, [&] {
    auto connection = OpenLedger(options_.url).value();
    return ReplayDeliveries(connection, {&record, 1});
  });
  EXPECT_TRUE(RunUntil([&] { return takeover.HasWaiter(); }));

  takeover.Commit();

  EXPECT_EQ(replay.get().value().at(0).value().record.status,
            RequestStatus::kRunning);
}

// The parameter is the time since the last renewal of any lease.
class SupersededOwnerTest : public OwnershipRaceTest,
                            public testing::WithParamInterface<const char*> {};

INSTANTIATE_TEST_SUITE_P(LeaseAge, SupersededOwnerTest,
                         testing::Values("-1 min", "4 s"));

TEST_P(SupersededOwnerTest, CancelWaitsForALiveOne) {
  Gateway& gateway = AddGateway();
  const Ownership first = Accept(gateway);
  const std::string& id = first.request_id;
  ASSERT_OK(Settle(gateway, TakeOver(gateway, id).ownership.value(), 2,
                   RequestStatus::kFailed));
  Gateway& other = AddGateway();
  const std::string renewal_time =
      std::string("now() - interval '") + GetParam() + "' RETURNING 0";
  QueryInteger("UPDATE leases SET renewed_at = " + renewal_time);
  QueryInteger("UPDATE availability SET last_renewal_time = " + renewal_time);

  absl::StatusOr<RequestRecord> record;
  other.ledger->Cancel(tenant_id_, id,
                       [&](auto result) { record = std::move(result); });
  gateway.is_frozen = other.is_frozen = true;
  ASSERT_TRUE(RunUntil([&] {
    return QueryInteger(
               "SELECT count(*) FROM streams WHERE is_cancel_requested") == 1;
  }));
  gateway.is_frozen = false;
  EXPECT_TRUE(absl::IsAborted(
      Settle(gateway, first, 7, RequestStatus::kFailed).status()));
  other.is_frozen = false;

  ASSERT_TRUE(RunUntil([&] { return record.ok(); }));
  EXPECT_EQ(record->usage, GetExpectedUsage(7));
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM superseded_owners"), 0);
}

TEST_F(OwnershipRaceTest, RepeatsOfAPendingCancelLeaveRoomInTheQueue) {
  options_.lease_duration = std::chrono::minutes(10);
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  constexpr int kCancelCount = 20000;  // Over the size of the queue.
  int reply_count = 0;
  int cancelled_count = 0;
  const auto count_reply = [&](const absl::StatusOr<RequestRecord>& record) {
    ++reply_count;
    cancelled_count +=
        record.ok() && record->status == RequestStatus::kCancelled;
  };

  for (int index = 1; index <= kCancelCount; ++index) {
    gateway.ledger->Cancel(tenant_id_, ownership.request_id, count_reply);
    if (index % 2000 != 0) continue;
    // Another tenant's cancel of the same id shares nothing with these.
    ASSERT_THAT(Call<RequestRecord>(gateway, &Ledger::Cancel, tenant_id_ + 1,
                                    ownership.request_id),
                HasError(absl::StatusCode::kNotFound, "no such request"));
  }

  EXPECT_EQ(reply_count, 0);
  ASSERT_OK(Settle(gateway, ownership, 1, RequestStatus::kCancelled));
  ASSERT_TRUE(RunUntil([&] { return reply_count == kCancelCount; }));
  EXPECT_EQ(cancelled_count, kCancelCount);
}

TEST_F(OwnershipRaceTest, CancelStopsWaitingForASupersededOwner) {
  Gateway& gateway = AddGateway();
  const std::string id = Accept(gateway).request_id;
  ASSERT_OK(Settle(gateway, TakeOver(gateway, id).ownership.value(), 2,
                   RequestStatus::kFailed));

  ASSERT_OK_AND_ASSIGN(
      const RequestRecord record,
      Call<RequestRecord>(gateway, &Ledger::Cancel, tenant_id_, id));

  EXPECT_EQ(record.status, RequestStatus::kCancelled);
  EXPECT_FALSE(record.is_cancel_requested);
}

}  // namespace
}  // namespace moeserve
