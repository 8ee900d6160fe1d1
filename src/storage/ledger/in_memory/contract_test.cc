// The contract of RequestLog, on PostgreSQL and in memory.

#include <optional>
#include <vector>

#include "storage/ledger/in_memory/contract_fixture_testing.h"

namespace moeserve::in_memory {
namespace {

using testing::ElementsAre;

class RequestLogContractTest : public ContractFixture,
                               public testing::WithParamInterface<Backend> {
 protected:
  void SetUp() override {
    ContractFixture::SetUp();
    UseBackend(GetParam());
  }

  static int64_t CountCalls(int token_count) {
    return GetExpectedUsage(token_count).expert_calls;
  }

  absl::StatusOr<Claim> TryAccept(Gateway& gateway, const NewRequest& request) {
    RunUntil([&] { return gateway.ledger->IsAvailable(); });
    return Call<Claim>(gateway, &Ledger::Accept, request);
  }

  void WaitForWrites(Gateway& gateway) {
    ASSERT_TRUE(RunUntil([&] { return !gateway.ledger->HasPendingWrites(); }));
  }

  void ExpectRecord(Gateway& gateway, const std::string& id,
                    RequestStatus status, int billed_token_count) {
    ASSERT_OK_AND_ASSIGN(const RequestRecord record, Find(gateway, id));
    EXPECT_EQ(record.status, status);
    EXPECT_EQ(record.usage, GetExpectedUsage(billed_token_count));
  }
};

TEST_P(RequestLogContractTest, BillsNoTokenForARequestWithoutOutput) {
  Gateway& gateway = AddGateway();
  // Too small for an allowance, so the budget is divided by the request's rate.
  UpdateTenant(gateway, {.monthly_expert_calls = 1000});
  NewRequest request = MakeKeyedRequest();
  request.rates = {.calls_per_prompt_token = 96};
  request.cached_token_count = 0;
  request.max_tokens = 1;
  ASSERT_OK_AND_ASSIGN(const Claim claim, TryAccept(gateway, request));
  EXPECT_EQ(claim.grant.token_count, 1);

  ASSERT_OK_AND_ASSIGN(
      const Outcome outcome,
      Settle(gateway, claim.ownership.value_or(Ownership()), 1));

  const Usage expected{.requests = 1, .prompt_tokens = 10, .expert_calls = 864};
  EXPECT_EQ(outcome.usage, expected);
  EXPECT_EQ(Usage(GetUsage(gateway)), expected);
}

TEST_P(RequestLogContractTest, BillsARequestWhenItSettles) {
  Gateway& gateway = AddGateway();
  const NewRequest request = MakeKeyedRequest();
  ASSERT_OK_AND_ASSIGN(const Claim claim, TryAccept(gateway, request));
  EXPECT_EQ(claim.grant, Grant());
  const Ownership ownership = claim.ownership.value_or(Ownership());
  bool is_committed = false;
  gateway.ledger->Checkpoint(ownership, MakeTokens(2),
                             [&] { is_committed = true; });
  ASSERT_TRUE(RunUntil([&] { return is_committed; }));
  ASSERT_OK_AND_ASSIGN(const RequestRecord record, Find(gateway, request.id));
  EXPECT_EQ(record.tokens, MakeTokens(2));
  EXPECT_EQ(record.payload, request.payload);
  EXPECT_EQ(record.usage, Usage());

  ASSERT_OK_AND_ASSIGN(const Outcome outcome, Settle(gateway, ownership, 5));

  EXPECT_EQ(outcome.usage, GetExpectedUsage(5));
  EXPECT_EQ(Usage(GetUsage(gateway)), GetExpectedUsage(5));
  EXPECT_FALSE(TakeOver(gateway, request.id).ownership.has_value());
}

TEST_P(RequestLogContractTest, RepeatedKeyReturnsTheEarlierRequest) {
  Gateway& gateway = AddGateway();
  const Ownership first = Accept(gateway, MakeKeyedRequest("key"));

  ASSERT_OK_AND_ASSIGN(const Claim claim,
                       TryAccept(gateway, MakeKeyedRequest("key")));

  EXPECT_FALSE(claim.ownership.has_value());
  EXPECT_EQ(claim.record.id, first.request_id);
  EXPECT_EQ(claim.record.payload, MakeRequest().payload);
  EXPECT_TRUE(absl::IsNotFound(
      Call<RequestRecord>(
          gateway, &Ledger::FindRequest,
          RequestQuery{.tenant_id = tenant_id_ + 1, .idempotency_key = "key"})
          .status()));
}

TEST_P(RequestLogContractTest, SupersededOwnerOnlyRaisesThePosition) {
  Gateway& first = AddGateway();
  Gateway& second = AddGateway();
  const Ownership old_ownership = Accept(first, MakeKeyedRequest());
  const std::string& id = old_ownership.request_id;
  const Ownership ownership =
      TakeOver(second, id).ownership.value_or(Ownership());
  EXPECT_EQ(ownership.epoch, 2);
  ASSERT_TRUE(RunUntil([&] { return !first.notices.empty(); }));
  EXPECT_THAT(first.notices, ElementsAre(OwnerNotice::kSuperseded));
  EXPECT_OK(Settle(second, ownership, 3, RequestStatus::kFailed));

  EXPECT_TRUE(absl::IsAborted(
      Settle(first, old_ownership, 7, RequestStatus::kCancelled).status()));

  ExpectRecord(second, id, RequestStatus::kFailed, 7);
}

TEST_P(RequestLogContractTest, CancelWaitsForTheSettlementOfTheOwner) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway, MakeKeyedRequest());
  std::optional<absl::StatusOr<RequestRecord>> record;
  gateway.ledger->Cancel(tenant_id_, ownership.request_id,
                         [&](auto result) { record = std::move(result); });
  ASSERT_TRUE(RunUntil([&] { return !gateway.notices.empty(); }));
  EXPECT_THAT(gateway.notices, ElementsAre(OwnerNotice::kCancelRequested));
  EXPECT_FALSE(TakeOver(gateway, ownership.request_id).ownership.has_value());
  EXPECT_FALSE(record.has_value());

  EXPECT_OK(Settle(gateway, ownership, 4, RequestStatus::kFailed));

  ASSERT_TRUE(RunUntil([&] { return record.has_value(); }));
  ASSERT_OK(*record);
  EXPECT_EQ((*record)->status, RequestStatus::kCancelled);
  EXPECT_EQ((*record)->usage, GetExpectedUsage(4));
}

TEST_P(RequestLogContractTest, CancelSupersedesASilentOwner) {
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  const Ownership ownership = Accept(owner, MakeKeyedRequest());
  CommitCheckpoint(owner, ownership, 2);
  owner.is_frozen = true;

  EXPECT_OK(Call<RequestRecord>(other, &Ledger::Cancel, tenant_id_,
                                ownership.request_id));

  ExpectRecord(other, ownership.request_id, RequestStatus::kCancelled, 2);
  EXPECT_FALSE(Find(other, ownership.request_id).value().is_usage_final);
  owner.is_frozen = false;
  EXPECT_TRUE(absl::IsAborted(Settle(owner, ownership, 6).status()));
  ExpectRecord(other, ownership.request_id, RequestStatus::kCancelled, 6);
  EXPECT_TRUE(Find(other, ownership.request_id).value().is_usage_final);
}

TEST_P(RequestLogContractTest, OwnerCanSettleAfterItsLeaseHasExpired) {
  options_.lease_duration = std::chrono::seconds(1);
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  const Ownership ownership = Accept(owner, MakeKeyedRequest());
  CommitCheckpoint(owner, ownership, 2);
  owner.is_frozen = true;
  ASSERT_TRUE(
      WaitForStatus(other, ownership.request_id, RequestStatus::kFailed));
  ExpectRecord(other, ownership.request_id, RequestStatus::kFailed, 2);
  owner.is_frozen = false;

  EXPECT_OK(Settle(owner, ownership, 5));

  ExpectRecord(other, ownership.request_id, RequestStatus::kCompleted, 5);
}

TEST_P(RequestLogContractTest, WithdrawnAcceptIsUndone) {
  Gateway& gateway = AddGateway();
  ASSERT_TRUE(RunUntil([&] { return gateway.ledger->IsAvailable(); }));
  const NewRequest request = MakeKeyedRequest("key");

  EXPECT_FALSE(Call<Claim>(gateway, [&](Ledger& ledger, auto callback) {
                 ledger.Accept(request, callback);
                 ledger.WithdrawAccept(request.id);
               }).ok());

  WaitForWrites(gateway);
  EXPECT_TRUE(absl::IsNotFound(Find(gateway, request.id).status()));
  Accept(gateway, MakeKeyedRequest("key"));
}

TEST_P(RequestLogContractTest, UndoKeepsARecordedCancel) {
  Gateway& owner = AddGateway();
  Gateway& other = AddGateway();
  ASSERT_TRUE(RunUntil([&] { return owner.ledger->IsAvailable(); }));
  const NewRequest request = MakeKeyedRequest();
  owner.ledger->Accept(request, [](const auto& /*claim*/) {});
  owner.ledger->WithdrawAccept(request.id);
  owner.is_frozen = true;
  ASSERT_TRUE(WaitForStatus(other, request.id, RequestStatus::kRunning));
  other.ledger->Cancel(tenant_id_, request.id, [](const auto& /*record*/) {});
  ASSERT_TRUE(RunUntil(
      [&] { return Find(other, request.id).value().is_cancel_requested; }));

  owner.is_frozen = false;
  WaitForWrites(owner);

  ExpectRecord(other, request.id, RequestStatus::kCancelled, 0);
}

TEST_P(RequestLogContractTest, ClaimsCheckTheKeyAndTheSuspension) {
  Gateway& gateway = AddGateway();
  const std::string id = Accept(gateway, MakeKeyedRequest()).request_id;
  const auto expect_refusals = [&](absl::StatusCode code) {
    EXPECT_EQ(TryAccept(gateway, MakeKeyedRequest()).status().code(), code);
    EXPECT_EQ(TryTakeOver(gateway, id).status().code(), code);
  };

  UpdateTenant(gateway, {.is_suspended = true});
  expect_refusals(absl::StatusCode::kPermissionDenied);
  EXPECT_OK(Call<bool>(gateway, &Ledger::RevokeApiKey, tenant_id_, key_id_));
  expect_refusals(absl::StatusCode::kUnauthenticated);
}

TEST_P(RequestLogContractTest, SpoolOutlastsACrashDuringAnOutage) {
  Gateway& crashed = AddGateway();
  const Ownership settled = Accept(crashed, MakeKeyedRequest());
  const Ownership running = Accept(crashed, MakeKeyedRequest());
  StartOutage();
  crashed.ledger->Settle(settled, MakeTokens(5), {}, nullptr);
  crashed.ledger->Checkpoint(running, MakeTokens(3));
  ASSERT_TRUE(RunUntil([&] { return !crashed.ledger->IsAvailable(); }));
  EXPECT_TRUE(absl::IsUnavailable(
      Call<Claim>(crashed, &Ledger::Accept, MakeKeyedRequest()).status()));
  crashed.ledger.reset();
  EndOutage();

  Gateway& gateway = AddGateway();

  ASSERT_TRUE(
      WaitForStatus(gateway, settled.request_id, RequestStatus::kCompleted));
  ExpectRecord(gateway, settled.request_id, RequestStatus::kCompleted, 5);
  const Claim claim = TakeOver(gateway, running.request_id);
  EXPECT_THAT(claim.record.tokens, testing::IsEmpty());
  EXPECT_OK(Settle(gateway, claim.ownership.value_or(Ownership()), 0,
                   RequestStatus::kFailed));
  ExpectRecord(gateway, running.request_id, RequestStatus::kFailed, 3);
}

TEST_P(RequestLogContractTest, AmpleBudgetGrantsAllTokens) {
  Gateway& gateway = AddGateway();
  UpdateTenant(gateway,
               {.monthly_expert_calls = 2000 * CountCalls(kMaxTokens)});

  ASSERT_OK_AND_ASSIGN(const Claim claim,
                       TryAccept(gateway, MakeKeyedRequest()));

  EXPECT_EQ(claim.grant, Grant{kMaxTokens});
  const Ownership ownership = claim.ownership.value_or(Ownership());
  EXPECT_EQ(TakeOver(gateway, ownership.request_id).grant, Grant{0});
  EXPECT_TRUE(
      absl::IsAborted(RenewGrant(gateway, ownership, {0, 1, 1}).status()));
}

TEST_P(RequestLogContractTest, DenialIsFinalOnlyForDeliveredCalls) {
  Gateway& gateway = AddGateway();
  UpdateTenant(gateway, {.monthly_expert_calls = CountCalls(1)});
  const Ownership ownership = Accept(gateway, MakeKeyedRequest());
  const NewRequest denied = MakeKeyedRequest();
  EXPECT_EQ(TryAccept(gateway, denied).value().grant.denial,
            GrantDenial::kCapReserved);
  EXPECT_TRUE(absl::IsNotFound(Find(gateway, denied.id).status()));

  CommitCheckpoint(gateway, ownership, 1);

  EXPECT_EQ(RenewGrant(gateway, ownership, {1, 2, kMaxTokens}).value(),
            (Grant{1, GrantDenial::kCapReached}));
}

TEST_P(RequestLogContractTest, SettlementAndSpoolReleaseAGrant) {
  Gateway& crashed = AddGateway();
  UpdateTenant(crashed, {.monthly_expert_calls = 1});
  EXPECT_OK(Settle(crashed, Accept(crashed, MakeKeyedRequest()), 0,
                   RequestStatus::kFailed));
  Accept(crashed, MakeKeyedRequest());
  crashed.ledger.reset();

  Gateway& gateway = AddGateway();

  EXPECT_TRUE(RunUntil([&] {
    return TryAccept(gateway, MakeKeyedRequest()).value().ownership.has_value();
  }));
}

TEST_P(RequestLogContractTest, GroupIsOneDelivery) {
  Gateway& gateway = AddGateway();
  UpdateTenant(gateway, {.monthly_expert_calls = 1});
  ASSERT_TRUE(RunUntil([&] { return gateway.ledger->IsAvailable(); }));
  std::vector<Ownership> ownerships;
  std::vector<Grant> grants;
  gateway.ledger->GroupCalls([&] {
    for (int index = 0; index < 3; ++index) {
      gateway.ledger->Accept(MakeKeyedRequest(), [&](auto claim) {
        ownerships.push_back(claim.value().ownership.value_or(Ownership()));
      });
    }
  });
  ASSERT_TRUE(RunUntil([&] { return ownerships.size() == 3; }));

  gateway.ledger->GroupCalls([&] {
    for (const Ownership& ownership : ownerships) {
      gateway.ledger->RenewGrant(ownership, {0, 5, 5}, [&](auto grant) {
        grants.push_back(grant.value());
      });
    }
  });

  ASSERT_TRUE(RunUntil([&] { return grants.size() == 3; }));
  EXPECT_THAT(grants, testing::Each(Grant{5}));
}

INSTANTIATE_TEST_SUITE_P(Backends, RequestLogContractTest,
                         testing::Values(Backend::kPostgres,
                                         Backend::kInMemory),
                         [](const auto& test) {
                           return test.param == Backend::kPostgres ? "Postgres"
                                                                   : "InMemory";
                         });

}  // namespace
}  // namespace moeserve::in_memory
