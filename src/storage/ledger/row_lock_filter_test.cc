#include "storage/ledger/row_lock_filter.h"

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/spool_replayer.h"

namespace moeserve {
namespace {

using testing::ElementsAre;

class RowLockTest : public LedgerTest {
 protected:
  OpenTransaction LockRow(const Ownership& ownership,
                          const std::string& table = "streams") const {
    return {options_.url, "SELECT FROM " + table + " WHERE id = '" +
                              ownership.request_id + "' FOR UPDATE"};
  }
};

TEST_F(RowLockTest, LockedRequestsDelayNoOtherWrite) {
  options_.timeout = std::chrono::minutes(2);  // Longer than RunUntil().
  Gateway& gateway = AddGateway();
  const std::vector locked = {Accept(gateway), Accept(gateway), Accept(gateway),
                              Accept(gateway)};
  std::vector<OpenTransaction> locks;
  locks.reserve(locked.size());
  for (const Ownership& ownership : locked)
    locks.push_back(LockRow(ownership, locks.empty() ? "requests" : "streams"));
  int success_count = 0;
  const auto count_success = [&](const auto& result) {
    EXPECT_OK(result);
    ++success_count;
  };
  gateway.ledger->Settle(locked[0], MakeTokens(3), {}, count_success);
  gateway.ledger->Checkpoint(locked[1], MakeTokens(2),
                             [&] { ++success_count; });
  gateway.ledger->TakeOver(tenant_id_, locked[2].request_id, key_id_,
                           count_success);
  gateway.ledger->Cancel(tenant_id_, locked[3].request_id, count_success);
  gateway.ledger->RenewGrant(locked[3], {}, [](const auto& grant) {
    EXPECT_TRUE(postgres::IsLockTimeout(grant.status()));
  });

  const Ownership other = Accept(gateway);
  bool is_committed = false;
  gateway.ledger->Checkpoint(other, MakeTokens(1),
                             [&] { is_committed = true; });
  ASSERT_TRUE(RunUntil([&] { return is_committed; }));
  const Claim claim = TakeOver(gateway, other.request_id);
  EXPECT_THAT(Settle(gateway, other, 1, RequestStatus::kFailed),
              HasError(absl::StatusCode::kAborted, ""));
  ASSERT_OK(Settle(gateway, claim.ownership.value(), 2));
  EXPECT_OK(Call<RequestRecord>(gateway, &Ledger::Cancel, tenant_id_,
                                other.request_id));

  EXPECT_EQ(success_count, 0);
  EXPECT_TRUE(RunUntil([&] {
    // The spool's replica protects the deliveries of the locked requests.
    return gateway.ledger->IsHealthy() && gateway.ledger->IsCommitStalled();
  }));
  for (OpenTransaction& lock : locks) lock.Commit();
  ASSERT_TRUE(RunUntil([&] {
    return std::ranges::count(gateway.notices, OwnerNotice::kCancelRequested) >
           0;
  }));
  ASSERT_OK(Settle(gateway, locked[3], 0, RequestStatus::kCancelled));
  EXPECT_TRUE(RunUntil([&] { return success_count == 4; }));
  EXPECT_EQ(Find(gateway, locked[0].request_id)->usage, GetExpectedUsage(3));
  EXPECT_EQ(Find(gateway, locked[1].request_id)->tokens, MakeTokens(2));
}

TEST_F(RowLockTest, ResumeOfALockedRequestFailsAlone) {
  options_.timeout = std::chrono::seconds(2);
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  OpenTransaction lock = LockRow(ownership);

  EXPECT_THAT(TryTakeOver(gateway, ownership.request_id),
              HasError(absl::StatusCode::kUnavailable, "lock"));

  EXPECT_OK(Settle(gateway, Accept(gateway), 1));
  lock.Commit();
  EXPECT_OK(Settle(gateway, ownership, 1));
  EXPECT_TRUE(RunUntil([&] { return !gateway.ledger->HasPendingWrites(); }));
}

TEST_F(RowLockTest, StatementsDoNotKeepWaitingForAKnownLock) {
  Gateway& gateway = AddGateway();
  const std::vector ownerships = {Accept(gateway), Accept(gateway)};
  const std::vector<absl::string_view> ids = {ownerships[0].request_id,
                                              ownerships[1].request_id};
  OpenTransaction lock = LockRow(ownerships[0]);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  RowLockFilter filter;
  std::vector<size_t> item_counts;
  const auto lock_rows = [&](std::span<const int> indices) {
    item_counts.push_back(indices.size());
    return connection
        .Execute("SELECT FROM streams WHERE id = ANY ($1) FOR UPDATE",
                 postgres::Parameters().AddArray(
                     indices,
                     [&](int index) { return ownerships[index].request_id; }))
        .status();
  };

  for (int round = 0; round < 20; ++round) {
    EXPECT_THAT(filter.RunUnlockedItems(connection, ids, lock_rows).value(),
                ElementsAre(0));
  }
  lock.Commit();
  EXPECT_THAT(filter.RunUnlockedItems(connection, ids, lock_rows).value(),
              ElementsAre());

  // The timeout can double four times, if commits are slow.
  EXPECT_LE(std::ranges::count(item_counts, 2), 1 + 4 + 1);
}

TEST_F(RowLockTest, LockTimeoutGrowsWithTheTimeOfACommit) {
  const Ownership ownership = Accept(AddGateway());
  OpenTransaction(options_.url, R"(
    CREATE OR REPLACE FUNCTION require_replication() RETURNS void
      LANGUAGE sql AS 'SELECT pg_sleep(0.5)')")
      .Commit();
  const OpenTransaction lock = LockRow(ownership);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const std::vector<absl::string_view> ids = {ownership.request_id};
  std::vector<int64_t> timeouts_ms;

  ASSERT_OK(RowLockFilter().RunUnlockedItems(connection, ids, [&](auto) {
    timeouts_ms.push_back(
        connection
            .Execute("SELECT setting::bigint FROM pg_settings WHERE name = "
                     "'lock_timeout'")
            .value()
            .GetRow(0)
            .ReadInteger());
    return postgres::MakeLockTimeoutError();
  }));

  EXPECT_THAT(timeouts_ms, ElementsAre(100, testing::Ge(1500)));
}

TEST_F(RowLockTest, ReplyNamesTheLockedItemsAndTheirDeliveries) {
  Gateway& gateway = AddGateway();
  const std::vector ownerships = {Accept(gateway), Accept(gateway),
                                  Accept(gateway)};
  const OpenTransaction lock = LockRow(ownerships[0]);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  RowLockFilter filter;
  wire::OwnerCall renewals;
  wire::OwnerCall settlements;
  for (const Ownership& ownership : ownerships) {
    wire::GrantRenewal& renewal = *renewals.add_renewals();
    renewal.set_request_id(ownership.request_id);
    renewal.set_epoch(1);
    renewal.set_delivery_number(renewals.renewals_size() / 3);
    wire::RequestProgress& progress = *settlements.add_progress();
    progress.set_request_id(ownership.request_id);
    progress.set_epoch(1);
    progress.set_status("completed");
  }
  renewals.set_can_skip_locked_requests(true);

  ASSERT_OK_AND_ASSIGN(auto reply,
                       ExecuteOwnerCall(connection, filter, renewals));
  EXPECT_THAT(reply.locked_indices(), ElementsAre(0, 1));
  EXPECT_TRUE(reply.grants(2).is_owner());

  // A caller that reads no `locked_indices` would drop the first settlement.
  EXPECT_THAT(ExecuteOwnerCall(connection, filter, settlements).status(),
              HasError(absl::StatusCode::kAborted, "lock"));
  settlements.set_can_skip_locked_requests(true);
  ASSERT_OK_AND_ASSIGN(reply,
                       ExecuteOwnerCall(connection, filter, settlements));
  EXPECT_THAT(reply.locked_indices(), ElementsAre(0));
  EXPECT_THAT(reply.settled(),
              testing::UnorderedElementsAre(testing::Key(1), testing::Key(2)));
}

TEST_F(RowLockTest, ReplayCommitsTheRecordsOfUnlockedRequests) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const std::vector<AcceptItem> accepts = {{MakeRequest()}, {MakeRequest()}};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, connection, accepts));
  std::vector<SpoolRecord> records;
  records.reserve(accepts.size());
  for (const AcceptItem& accept : accepts) {
    records.push_back({accept.id, /*lease_id=*/1, /*epoch=*/1,
                       /*token_count=*/3, RequestStatus::kCompleted});
  }
  const char* count_bills = "SELECT count(billed_tokens) FROM requests";
  OpenTransaction lock = LockRow({accepts[0].id});

  EXPECT_TRUE(postgres::IsLockTimeout(
      CommitSpoolRecords(connection, records, options_.timeout).status()));
  EXPECT_EQ(QueryInteger(count_bills), 1);

  lock.Commit();
  EXPECT_OK(CommitSpoolRecords(connection, records, options_.timeout));
  EXPECT_EQ(QueryInteger(count_bills), 2);
}

TEST_F(RowLockTest, LeaseIsRenewedAndNoticesArriveDuringASlowCheckpoint) {
  options_.timeout = std::chrono::minutes(2);  // Longer than RunUntil().
  Gateway& gateway = AddGateway();
  const Ownership slow = Accept(gateway);
  const Ownership cancelled = Accept(gateway);
  OpenTransaction(options_.url, kAddSlowUpdateTrigger).Commit();
  const OpenTransaction delay(
      options_.url,
      "SELECT pg_advisory_xact_lock(hashtext('" + slow.request_id + "'))");
  gateway.ledger->Checkpoint(slow, MakeTokens(1));
  ASSERT_TRUE(RunUntil([&] { return QueryInteger(kCountSlowUpdates) > 0; }));

  QueryInteger(
      "UPDATE leases SET renewed_at = now() - interval '5 s' RETURNING 0");
  gateway.ledger->Cancel(tenant_id_, cancelled.request_id, [](const auto&) {});

  EXPECT_TRUE(RunUntil([&] {
    return !gateway.notices.empty() &&
           QueryInteger(
               "SELECT count(*) FROM leases WHERE renewed_at > now() "
               "- interval '4 s'") == 1;
  }));
  EXPECT_TRUE(gateway.ledger->HasPendingWrites());
}

TEST_F(RowLockTest, RelayedCopyThatMeetsTheLockOfItsOriginalRepeatsNothing) {
  options_.timeout = std::chrono::minutes(2);  // Longer than RunUntil().
  int relay_count = 0;
  std::vector<std::function<void()>> relayed_replies;
  Gateway& gateway =
      AddGateway([&](const wire::OwnerCall& call, auto callback) {
        wire::OwnerReply reply;
        reply.add_locked_indices(0);
        relay_count += call.progress_size();
        relayed_replies.push_back(std::bind_front(callback, reply));
      });
  const Ownership ownership = Accept(gateway);
  OpenTransaction(options_.url, kAddSlowUpdateTrigger).Commit();
  OpenTransaction delay(
      options_.url,
      "SELECT pg_advisory_xact_lock(hashtext('" + ownership.request_id + "'))");
  bool is_settled = false;
  gateway.ledger->Settle(
      ownership, MakeTokens(3), {},
      [&](const auto& outcome) { is_settled = outcome.ok(); });
  ASSERT_TRUE(RunUntil([&] {
    for (const auto& send_reply : std::exchange(relayed_replies, {}))
      send_reply();
    return relay_count >= 2;
  }));

  delay.Commit();
  ASSERT_TRUE(RunUntil([&] {
    return is_settled ||
           QueryInteger("SELECT count(billed_tokens) FROM requests") == 1;
  }));
  const OpenTransaction lock = LockRow(ownership);  // Blocks every repeat.

  EXPECT_TRUE(RunUntil([&] { return is_settled; }));
}

// A next turn would otherwise stop waiting, and pay for its history again.
TEST_F(RowLockTest, RenewalAgeOfAPrefixIncludesTheDelayOfItsWrites) {
  Gateway& gateway = AddGateway();
  NewRequest request = MakeRequest();
  request.paid_prompt = MakeTokens(70);
  request.prompt_token_count = 70;
  const Ownership ownership = Accept(gateway, request);
  OpenTransaction lock = LockRow(ownership);
  const auto get_renewal_age = [&] {
    const PrefixQuery query{tenant_id_, request.model_fingerprint,
                            MakeTokens(80)};
    return Call<std::vector<PrefixMatch>>(gateway, &Ledger::MatchPrompt, query)
        .value()
        .at(0)
        .renewal_age.value();
  };

  gateway.ledger->Checkpoint(ownership, MakeTokens(1));

  EXPECT_TRUE(
      RunUntil([&] { return get_renewal_age() > std::chrono::seconds(3); }));
  lock.Commit();
  EXPECT_TRUE(
      RunUntil([&] { return get_renewal_age() < std::chrono::seconds(1); }));
}

}  // namespace
}  // namespace moeserve
