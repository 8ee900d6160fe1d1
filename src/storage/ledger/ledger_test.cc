#include "storage/ledger/ledger.h"

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using enum RequestStatus;

TEST_F(LedgerTest, RecordsAndBillsACompletedRequest) {
  Gateway& gateway = AddGateway();
  const NewRequest request = MakeRequest();
  const Ownership ownership = Accept(gateway, request);
  CommitCheckpoint(gateway, ownership, 2);

  ASSERT_OK_AND_ASSIGN(RequestRecord record, Find(gateway, request.id));
  EXPECT_EQ(record.status, kRunning);
  EXPECT_EQ(record.tokens, MakeTokens(2));
  EXPECT_EQ(record.payload, request.payload);
  EXPECT_EQ(record.seed, request.seed);
  EXPECT_EQ(record.model_fingerprint, request.model_fingerprint);
  EXPECT_EQ(GetUsage(gateway), Usage());

  ASSERT_OK_AND_ASSIGN(const Outcome outcome, Settle(gateway, ownership, 3000));
  EXPECT_EQ(outcome.status, kCompleted);
  EXPECT_EQ(outcome.usage, GetExpectedUsage(3000));
  ASSERT_OK_AND_ASSIGN(record, Find(gateway, request.id));
  EXPECT_EQ(record.status, kCompleted);
  EXPECT_EQ(record.error.code, "");
  EXPECT_EQ(record.usage, GetExpectedUsage(3000));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(3000));
  const Claim claim = TakeOver(gateway, request.id);
  EXPECT_FALSE(claim.ownership.has_value());
  EXPECT_EQ(claim.record.tokens, MakeTokens(3000));
}

TEST_F(LedgerTest, HidesRequestsFromOtherTenantsAndMalformedIds) {
  Gateway& gateway = AddGateway();
  const std::string id = Accept(gateway).request_id;
  const auto not_found = HasError(StatusCode::kNotFound, "");
  EXPECT_THAT(Find(gateway, std::string("\xff\0'", 3)), not_found);

  ++tenant_id_;
  EXPECT_THAT(Find(gateway, id), not_found);
  EXPECT_THAT(TryTakeOver(gateway, id), not_found);
  EXPECT_THAT(Call<RequestRecord>(gateway, &Ledger::Cancel, tenant_id_, id),
              not_found);
}

TEST_F(LedgerTest, ConcurrentRepeatsOfAnIdempotencyKeyAreOneRequestPerTenant) {
  std::vector<Claim> claims;
  for (Gateway* gateway : {&AddGateway(), &AddGateway()}) {
    ASSERT_TRUE(RunUntil([&] { return gateway->ledger->IsAvailable(); }));
    for (int index = 0; index < 10; ++index) {
      NewRequest request = MakeRequest();
      request.tenant_id += index % 2;
      request.idempotency_key = "key";
      gateway->ledger->Accept(request, [&](absl::StatusOr<Claim> claim) {
        claims.push_back(claim.value());
      });
    }
  }
  ASSERT_TRUE(RunUntil([&] { return claims.size() == 20; }));

  std::set<std::string> owned_ids;
  std::set<std::string> repeated_ids;
  for (const Claim& claim : claims) {
    claim.ownership ? owned_ids.insert(claim.ownership->request_id)
                    : repeated_ids.insert(claim.record.id);
  }
  EXPECT_EQ(owned_ids.size(), 2);
  EXPECT_EQ(repeated_ids, owned_ids);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 2);
}

TEST_F(LedgerTest, SupersededOwnerRaisesOnlyThePosition) {
  Gateway& first = AddGateway();
  Gateway& second = AddGateway();
  const Ownership old_ownership = Accept(first);
  CommitCheckpoint(first, old_ownership, 4);

  const Claim claim = TakeOver(second, old_ownership.request_id);
  ASSERT_TRUE(claim.ownership.has_value());
  EXPECT_EQ(claim.record.tokens, MakeTokens(4));
  ASSERT_TRUE(RunUntil([&] { return !first.notices.empty(); }));
  EXPECT_THAT(first.notices, ElementsAre(OwnerNotice::kSuperseded));

  CommitCheckpoint(first, old_ownership, 20);
  ASSERT_OK_AND_ASSIGN(RequestRecord record, Find(first, claim.record.id));
  EXPECT_EQ(record.status, kRunning);
  EXPECT_EQ(record.tokens, MakeTokens(20));
  ASSERT_OK(Settle(second, *claim.ownership, 6, kFailed));
  EXPECT_EQ(GetUsage(first), GetExpectedUsage(20));

  EXPECT_THAT(Settle(first, old_ownership, 30, kCancelled),
              HasError(StatusCode::kAborted, ""));
  ASSERT_OK_AND_ASSIGN(record, Find(first, record.id));
  EXPECT_EQ(record.status, kFailed);
  EXPECT_EQ(record.error.message, "message");
  EXPECT_EQ(record.usage, GetExpectedUsage(30));
  EXPECT_EQ(GetUsage(first), GetExpectedUsage(30));
}

TEST_F(LedgerTest, SupersededOwnerThatDeliveredEverythingCompletesTheRequest) {
  Gateway& gateway = AddGateway();
  const Ownership old_ownership = Accept(gateway);
  const Claim claim = TakeOver(gateway, old_ownership.request_id);

  EXPECT_THAT(Settle(gateway, old_ownership, 9),
              HasError(StatusCode::kAborted, ""));

  EXPECT_EQ(Find(gateway, claim.record.id)->status, kCompleted);
  ASSERT_OK_AND_ASSIGN(const Outcome outcome,
                       Settle(gateway, claim.ownership.value(), 5, kFailed));
  EXPECT_EQ(outcome.status, kCompleted);
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(9));
}

TEST_F(LedgerTest, SupersededOwnerNeverLowersTheBill) {
  Gateway& gateway = AddGateway();
  const Ownership old_ownership = Accept(gateway);
  const Claim claim = TakeOver(gateway, old_ownership.request_id);
  ASSERT_OK(Settle(gateway, claim.ownership.value(), 9));

  EXPECT_THAT(Settle(gateway, old_ownership, 5, kFailed),
              HasError(StatusCode::kAborted, ""));

  EXPECT_EQ(Find(gateway, claim.record.id)->status, kCompleted);
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(9));
}

TEST_F(LedgerTest, ResumesBillOnlyNewPositions) {
  Gateway& gateway = AddGateway();
  Ownership ownership = Accept(gateway);
  for (const auto& [delivered, billed] : {std::pair(0, 0), {5, 5}, {2, 5}}) {
    ASSERT_OK(Settle(gateway, ownership, delivered, kFailed));
    EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(billed));
    ownership = TakeOver(gateway, ownership.request_id).ownership.value();
  }
  ASSERT_OK(Settle(gateway, ownership, 9));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(9));
  EXPECT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(9));
}

TEST_F(LedgerTest, CancelBillsWhatTheOwnerDelivered) {
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  const Ownership ownership = Accept(owner);
  CommitCheckpoint(owner, ownership, 2);

  absl::StatusOr<RequestRecord> record;
  other.ledger->Cancel(tenant_id_, ownership.request_id,
                       [&](auto result) { record = std::move(result); });
  ASSERT_TRUE(RunUntil([&] { return !owner.notices.empty(); }));
  EXPECT_THAT(owner.notices, ElementsAre(OwnerNotice::kCancelRequested));
  EXPECT_FALSE(TakeOver(other, ownership.request_id).ownership.has_value());
  ASSERT_OK(Settle(owner, ownership, 7, kFailed));

  ASSERT_TRUE(RunUntil([&] { return record.ok(); }));
  EXPECT_EQ(record->status, kCancelled);
  EXPECT_EQ(record->usage, GetExpectedUsage(7));
}

TEST_F(LedgerTest, CancelSupersedesAFrozenOwner) {
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  const Ownership ownership = Accept(owner);
  CommitCheckpoint(owner, ownership, 2);
  owner.is_frozen = true;

  ASSERT_OK_AND_ASSIGN(const RequestRecord record,
                       Call<RequestRecord>(other, &Ledger::Cancel, tenant_id_,
                                           ownership.request_id));
  EXPECT_EQ(record.status, kCancelled);

  owner.is_frozen = false;
  EXPECT_THAT(Settle(owner, ownership, 9), HasError(StatusCode::kAborted, ""));
  EXPECT_EQ(Find(other, record.id)->status, kCancelled);
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(9));
}

TEST_F(LedgerTest, OwnerWithoutAConnectionSettlesACancelThroughAPeer) {
  Gateway& peer = AddGateway();
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(connection.ExecuteScript(
      "CREATE ROLE cut_off SUPERUSER LOGIN PASSWORD 'password'"));
  options_.url += "&user=cut_off&password=password";
  Gateway& owner =
      AddGateway(std::bind_front(&Ledger::ServeRelayedCall, peer.ledger.get()));
  const Ownership ownership = Accept(owner);
  ASSERT_OK(connection.ExecuteScript("ALTER ROLE cut_off NOLOGIN"));
  ASSERT_OK(connection.ExecuteScript(
      "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
      "WHERE usename = 'cut_off'"));
  ASSERT_TRUE(RunUntil([&] { return !owner.ledger->IsAvailable(); }));

  absl::StatusOr<RequestRecord> record;
  peer.ledger->Cancel(tenant_id_, ownership.request_id,
                      [&](auto result) { record = std::move(result); });
  ASSERT_TRUE(RunUntil([&] { return !owner.notices.empty(); }));
  ASSERT_OK_AND_ASSIGN(const Outcome outcome,
                       Settle(owner, ownership, 7, kCancelled));

  EXPECT_EQ(outcome.usage, GetExpectedUsage(7));
  EXPECT_FALSE(owner.ledger->IsAvailable());
  ASSERT_TRUE(RunUntil([&] { return record.ok(); }));
  EXPECT_EQ(record->usage, GetExpectedUsage(7));
}

TEST_F(LedgerTest, PeerRefusesABacklogOfRelayedCalls) {
  Gateway& peer = AddGateway();
  wire::OwnerCall call;
  call.set_known_tenant_version("unknown");
  const auto count_served_calls = [&](int call_count) {
    int reply_count = 0;
    int served_count = 0;
    for (int index = 0; index < call_count; ++index) {
      peer.ledger->ServeRelayedCall(call, [&](const auto& reply) {
        ++reply_count;
        served_count += reply.ok();
      });
    }
    EXPECT_TRUE(RunUntil([&] { return reply_count == call_count; }));
    return served_count;
  };

  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(RunUntil([&] { return !peer.ledger->IsCommitStalled(); }));
    EXPECT_EQ(count_served_calls(40), 5);
  }
}

TEST_F(LedgerTest, OwnCallWaitsBehindAtMostOneRelayedCall) {
  options_.timeout = std::chrono::minutes(2);  // Longer than RunUntil().
  Gateway& sender = AddGateway();
  Gateway& peer = AddGateway();
  const std::vector relayed_ownerships = {Accept(sender), Accept(sender)};
  const Ownership ownership = Accept(peer);
  OpenTransaction(options_.url, kAddSlowUpdateTrigger).Commit();
  std::vector<OpenTransaction> locks;
  locks.reserve(relayed_ownerships.size());
  for (const Ownership& relayed : relayed_ownerships) {
    locks.emplace_back(options_.url, "SELECT pg_advisory_xact_lock(hashtext('" +
                                         relayed.request_id + "'))");
  }
  ASSERT_TRUE(RunUntil([&] { return !peer.ledger->IsCommitStalled(); }));
  const auto reply_codes = std::make_shared<std::vector<StatusCode>>();
  for (const Ownership& relayed : relayed_ownerships) {
    wire::OwnerCall call;
    wire::RequestProgress& progress = *call.add_progress();
    progress.set_request_id(relayed.request_id);
    progress.set_epoch(relayed.epoch);
    progress.add_tokens(100);
    peer.ledger->ServeRelayedCall(call, [reply_codes](const auto& reply) {
      reply_codes->push_back(reply.status().code());
    });
  }
  peer.ledger->Checkpoint(ownership, MakeTokens(2));
  ASSERT_TRUE(RunUntil([&] {
    return QueryInteger(kCountSlowUpdates) > 0 &&
           peer.ledger->IsCommitStalled();
  }));

  locks.front().Commit();

  EXPECT_TRUE(RunUntil([&] { return !peer.ledger->HasPendingWrites(); }));
  EXPECT_THAT(*reply_codes,
              ElementsAre(StatusCode::kOk, StatusCode::kUnavailable));
}

TEST_F(LedgerTest, CancelWaitsForAnOwnerThatReturnedAfterExpiry) {
  Gateway& owner = AddGateway();
  const Ownership ownership = Accept(owner);
  QueryInteger("SELECT 0, end_without_owner(streams) FROM streams");
  ASSERT_EQ(Find(owner, ownership.request_id)->status, kFailed);
  QueryInteger(
      "UPDATE leases SET renewed_at = now() + interval '1 min' RETURNING 0");

  absl::StatusOr<RequestRecord> record;
  owner.ledger->Cancel(tenant_id_, ownership.request_id,
                       [&](auto result) { record = std::move(result); });
  ASSERT_TRUE(RunUntil([&] { return !owner.notices.empty(); }));
  ASSERT_OK(Settle(owner, ownership, 7, kCancelled));

  ASSERT_TRUE(RunUntil([&] { return record.ok(); }));
  EXPECT_EQ(record->usage, GetExpectedUsage(7));
  EXPECT_EQ(GetUsage(owner), GetExpectedUsage(7));
}

TEST_F(LedgerTest, CancelEndsAFailedRequestButNotACompletedOne) {
  Gateway& gateway = AddGateway();
  for (const auto& [settled, expected] :
       {std::pair(kFailed, kCancelled), {kCompleted, kCompleted}}) {
    const Ownership ownership = Accept(gateway);
    ASSERT_OK(Settle(gateway, ownership, 1, settled));
    ASSERT_OK_AND_ASSIGN(const RequestRecord record,
                         Call<RequestRecord>(gateway, &Ledger::Cancel,
                                             tenant_id_, ownership.request_id));
    EXPECT_EQ(record.status, expected);
    EXPECT_FALSE(TakeOver(gateway, record.id).ownership.has_value());
  }
}

TEST_F(LedgerTest, ExpiryBillsTheCheckpointAndTheOwnerCanStillSettle) {
  options_.lease_duration = std::chrono::seconds(1);
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  const Ownership ownership = Accept(owner);
  CommitCheckpoint(owner, ownership, 2);

  owner.is_frozen = true;
  ASSERT_TRUE(WaitForStatus(other, ownership.request_id, kFailed));
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(2));

  owner.is_frozen = false;
  CommitCheckpoint(owner, ownership, 4);
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(4));
  ASSERT_OK_AND_ASSIGN(const Outcome outcome, Settle(owner, ownership, 5));
  EXPECT_EQ(outcome.status, kCompleted);
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(5));
}

}  // namespace
}  // namespace moeserve
