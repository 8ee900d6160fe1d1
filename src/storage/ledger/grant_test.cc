#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "gtest/gtest-spi.h"
#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Lt;
using testing::Pair;

constexpr int kMaxTokens = 4000;
constexpr int kCapTokenCount = 200;
constexpr LeaseId kGrantLeaseId = 1;
constexpr int64_t kAmpleCap = 1'000'000'000'000;

// The tenant's cap pays for one request of kCapTokenCount tokens.
class GrantTest : public LedgerTest {
 protected:
  void SetUp() override {
    LedgerTest::SetUp();
    options_.finality_delay = std::chrono::days(70);
    connection_ = OpenLedger(options_.url).value();
    SetCap(cap_);
  }

  static int64_t CountCalls(int token_count) {
    return GetExpectedUsage(token_count).expert_calls;
  }

  void SetCap(int64_t cap) {
    ASSERT_OK(
        UpdateTenant(*connection_, {.name = "a", .monthly_expert_calls = cap}));
  }

  AcceptItem MakeItem() const {
    AcceptItem item{MakeRequest()};
    item.max_tokens = kMaxTokens;
    return item;
  }

  Claim AcceptOne(const AcceptItem& item) {
    return *AcceptRequests(kGrantLeaseId, *connection_, {&item, 1})->front();
  }
  Claim AcceptOne() { return AcceptOne(MakeItem()); }

  Claim TakeOverOne(const std::string& id, int64_t claim_id = 2) {
    const RequestReference item{tenant_id_, id, claim_id};
    return *TakeOverRequests(kGrantLeaseId, *connection_, {&item, 1})->front();
  }

  wire::RenewedGrant Renew(const Ownership& ownership, GrantRequest request,
                           int64_t renewal_number) {
    wire::OwnerCall call;
    call.set_renewal_number(renewal_number);
    wire::GrantRenewal& renewal = *call.add_renewals();
    renewal.set_request_id(ownership.request_id);
    renewal.set_epoch(ownership.epoch);
    renewal.set_sent_token_count(request.sent_token_count);
    renewal.set_required_token_count(request.required_token_count);
    renewal.set_max_token_count(request.max_token_count);
    RowLockFilter lock_filter;
    const auto reply = ExecuteOwnerCall(*connection_, lock_filter, call);
    EXPECT_OK(reply);
    return reply.value().grants(0);
  }
  wire::RenewedGrant Renew(const Ownership& ownership, GrantRequest request) {
    return Renew(ownership, request, ++renewal_count_);
  }

  // Renews as a stream does, and returns the grant at which that is denied.
  int RenewUntilDenied(const Ownership& ownership, int count) {
    for (int previous = -1; count > previous;) {
      previous = count;
      count = Renew(ownership, {count, count + 1, kMaxTokens}).token_count();
    }
    return count;
  }

  void Report(const Ownership& ownership, int token_count,
              const char* status = nullptr) {
    wire::RequestProgress progress;
    progress.set_request_id(ownership.request_id);
    progress.set_epoch(ownership.epoch);
    progress.mutable_tokens()->Resize(token_count, 100);
    if (status != nullptr) progress.set_status(status);
    ASSERT_OK(RecordProgress(*connection_, {&progress, 1}));
  }

  int64_t ReadCommittedCalls() const {
    return QueryInteger(fmt::format(
        "SELECT committed_calls FROM sum_spending('{{{}}}', get_month_start())",
        tenant_id_));
  }

  // Returns the calls of the previous month and of this one.
  std::pair<int64_t, int64_t> ReadMonthlyCalls() {
    const int64_t month_start = QueryInteger("SELECT get_month_start()");
    const auto read_calls = [this](const Period& period) {
      return ReadUsage(*connection_, tenant_id_, period).value().expert_calls;
    };
    return {read_calls({.end_time = month_start}),
            read_calls({.start_time = month_start})};
  }

  AcceptItem MakePreviousMonthItem() const {
    AcceptItem item = MakeItem();
    item.created_time = QueryInteger("SELECT get_month_start()") - 1;
    return item;
  }

  const int64_t cap_ = CountCalls(kCapTokenCount);
  std::optional<postgres::Connection> connection_;
  int64_t renewal_count_ = 0;
};

TEST_F(GrantTest, TenantWithoutACapReservesNothing) {
  SetCap(kUnlimited);
  const Claim claim = AcceptOne();
  const Claim resumed = TakeOverOne(claim.ownership->request_id);

  EXPECT_EQ(claim.grant, Grant());
  EXPECT_EQ(resumed.grant, Grant());
  EXPECT_EQ(Renew(*resumed.ownership, {0, 1, 5}).token_count(),
            kUnlimitedGrant);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM grants"), 0);
}

TEST_F(GrantTest, AmpleBudgetGrantsAllTokensWithoutWaitingForOtherAccepts) {
  SetCap(kAmpleCap);
  EXPECT_EQ(AcceptOne().grant, Grant{kMaxTokens});
  const OpenTransaction other(options_.url, R"(
    SELECT draw_allowance(id, 1), pg_advisory_xact_lock((1::bigint << 32) + id)
    FROM tenants)");
  ASSERT_OK(connection_->ExecuteScript("SET lock_timeout = '1s'"));

  EXPECT_EQ(AcceptOne().grant, Grant{kMaxTokens});
}

TEST_F(GrantTest, LockedBudgetGrantsNothingInsteadOfWaiting) {
  OpenTransaction other(
      options_.url,
      "SELECT pg_advisory_xact_lock((1::bigint << 32) + id) FROM tenants");
  ASSERT_OK(connection_->ExecuteScript("SET lock_timeout = '1s'"));

  const Claim claim = AcceptOne();

  EXPECT_EQ(claim.grant, Grant{0});
  EXPECT_EQ(Renew(claim.ownership.value(), {0, 1, 1}).token_count(), 0);
  other.Commit();
  EXPECT_EQ(Renew(*claim.ownership, {0, 1, 1}).token_count(), 1);
}

TEST_F(GrantTest, AcceptLeavesTheSumOfABacklogToARenewal) {
  SetCap(kAmpleCap);
  ASSERT_OK(connection_->Execute(
      "INSERT INTO usage_deltas SELECT id, get_month_start(), 1, 0, 0, 0, 1 "
      "FROM tenants, generate_series(0, 10000)"));

  const Claim claim = AcceptOne();

  EXPECT_EQ(claim.grant, Grant{0});
  const OpenTransaction other_accept(options_.url, R"(
    SELECT issue_grants(ARRAY[ROW(id, 1, 1, 1, 1)::grant_request], true)
    FROM requests)");
  EXPECT_EQ(Renew(claim.ownership.value(), {0, 1, kMaxTokens}).token_count(),
            kMaxTokens);
  EXPECT_EQ(AcceptOne().grant, Grant{kMaxTokens});
}

TEST_F(GrantTest, LargeTenantNearItsCapIsDeniedWithoutTheLockAndRenewsRarely) {
  constexpr int kRunningCount = 1001;
  SetCap(kAmpleCap);
  std::vector<AcceptItem> items(kRunningCount);
  std::ranges::generate(items, [this] { return MakeItem(); });
  ASSERT_OK(AcceptRequests(kGrantLeaseId, *connection_, items));
  SetCap((kRunningCount + 36) * CountCalls(kMaxTokens));
  EXPECT_THAT(AcceptOne().grant.token_count,
              AllOf(Ge(kMaxTokens / 3), Lt(kMaxTokens)));
  // Stops the clock of the functions.
  ASSERT_OK(connection_->ExecuteScript(
      "CREATE FUNCTION clock_timestamp() RETURNS timestamptz LANGUAGE sql "
      "RETURN (SELECT max(exclusive_until) FROM allowances); SET search_path = "
      "public, pg_catalog"));

  EXPECT_EQ(AcceptOne().grant.denial, GrantDenial::kCapReserved);

  SetCap(kAmpleCap);
  EXPECT_EQ(AcceptOne().grant, Grant{kMaxTokens});
}

TEST_F(GrantTest, MaintenanceSumsOnlyTenantsThatMayHaveReachedTheirCap) {
  const std::string count_query =
      "SELECT cardinality(list_tenants_near_cap(array_agg(id), "
      "get_month_start())) FROM tenants";
  SetCap(kAmpleCap);
  const Claim claim = AcceptOne();
  EXPECT_EQ(QueryInteger(count_query), 0);

  TakeOverOne(claim.ownership->request_id);  // Opens an empty grant.

  EXPECT_EQ(QueryInteger(count_query), 1);
}

TEST_F(GrantTest, StreamSpendsTheWholeCapInSlices) {
  const Claim claim = AcceptOne();
  EXPECT_THAT(claim.grant.token_count, AllOf(Ge(1), Lt(kCapTokenCount / 4)));

  EXPECT_EQ(RenewUntilDenied(*claim.ownership, claim.grant.token_count),
            kCapTokenCount);

  EXPECT_EQ(AcceptOne().grant, (Grant{0, GrantDenial::kCapReserved}));
  Report(*claim.ownership, kCapTokenCount);
  EXPECT_EQ(AcceptOne().grant, (Grant{0, GrantDenial::kCapReached}));
  EXPECT_TRUE(Renew(*claim.ownership, {kCapTokenCount, kMaxTokens, kMaxTokens})
                  .is_cap_reached());
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 1);
}

TEST_F(GrantTest, ConcurrentAcceptsExceedTheCapByLessThanOneDelivery) {
  // The first half of the grants come from allowances.
  const int64_t cap = 300 * CountCalls(2);
  SetCap(cap);
  std::atomic<int64_t> granted_calls = 0;
  const auto accept_until_denied = [&] {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
    for (int denial_count = 0; denial_count < 3;) {
      AcceptItem item = MakeItem();
      item.max_tokens = 2;
      ASSERT_OK_AND_ASSIGN(
          auto claims, AcceptRequests(kGrantLeaseId, connection, {&item, 1}));
      granted_calls += CountCalls(claims[0]->grant.token_count);
      if (claims[0]->grant == Grant{0})  // The budget was locked.
        ReportTokens(connection, item.id, 0);
      denial_count += claims[0]->grant.denial.has_value();
    }
  };

  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads)
    thread = std::jthread(accept_until_denied);
  threads.clear();

  EXPECT_THAT(granted_calls.load(), AllOf(Ge(cap), Lt(cap + CountCalls(1))));
}

TEST_F(GrantTest, AcceptsOfOneTransactionAreDeniedTogetherOrNotAtAll) {
  SetCap(1);
  for (const bool is_denied : {false, true}) {
    const std::vector<AcceptItem> items = {MakeItem(), MakeItem()};

    ASSERT_OK_AND_ASSIGN(const auto claims,
                         AcceptRequests(kGrantLeaseId, *connection_, items));

    for (const auto& claim : claims) {
      EXPECT_EQ(claim->grant.denial.has_value(), is_denied);
      EXPECT_EQ(claim->ownership.has_value(), !is_denied);
    }
    EXPECT_EQ(ReadCommittedCalls(), CountCalls(1));
  }
}

TEST_F(GrantTest, RepeatOfACommittedAcceptKeepsItsGrant) {
  SetCap(1);
  const AcceptItem item = MakeItem();
  EXPECT_EQ(AcceptOne(item).grant, Grant{1});
  EXPECT_EQ(AcceptOne(item).grant, Grant{1});
}

TEST_F(GrantTest, GroupOfRenewalsIsOneDelivery) {
  Gateway& gateway = AddGateway();
  const std::vector<Ownership> owners = {Accept(gateway), Accept(gateway),
                                         Accept(gateway)};
  std::vector<Grant> grants;
  const auto renew = [&](const Ownership& ownership) {
    gateway.ledger->RenewGrant(
        ownership, {0, kMaxTokens, kMaxTokens},
        [&](const auto& grant) { grants.push_back(grant.value()); });
  };

  gateway.ledger->GroupCalls([&] {
    renew(owners[0]);
    renew(owners[1]);
  });
  renew(owners[2]);

  ASSERT_TRUE(RunUntil([&] { return grants.size() == 3; }));
  EXPECT_THAT(grants,
              testing::ElementsAre(Grant{kMaxTokens}, Grant{kMaxTokens},
                                   (Grant{0, GrantDenial::kCapReserved})));
}

TEST_F(GrantTest, RenewalsHaveBoundedCallsInWhichTenantsAlternate) {
  Gateway& gateway = AddGateway();
  const Ownership owner = Accept(gateway);
  std::vector<TenantId> answered_tenants;
  const auto renew = [&](const Ownership& ownership, TenantId tenant_id) {
    gateway.ledger->RenewGrant(
        ownership, {0, 1, 1, tenant_id},
        [&, tenant_id](const auto&) { answered_tenants.push_back(tenant_id); });
  };

  for (int index = 0; index < 5000; ++index) renew({"unknown", index}, 1);
  renew(owner, tenant_id_);
  ASSERT_TRUE(RunUntil([&] { return answered_tenants.size() == 5001; }));
  EXPECT_LE(std::ranges::find(answered_tenants, tenant_id_) -
                answered_tenants.begin(),
            2);
  renew(owner, tenant_id_);

  ASSERT_TRUE(RunUntil([&] { return answered_tenants.size() == 5002; }));
  // The first renewal and the last one have a call of their own.
  EXPECT_EQ(QueryInteger("SELECT renewal_number FROM grants"), 7);
}

TEST_F(GrantTest, DeniedRepeatAnswersTheQueuedRepeatsOfItsTenant) {
  Gateway& gateway = AddGateway();
  std::vector<Ownership> owners(20);
  std::ranges::generate(owners, [&] { return Accept(gateway); });
  SetCap(1);
  std::vector<Grant> grants;
  const auto renew = [&](const Ownership& ownership, bool is_repeat) {
    gateway.ledger->RenewGrant(
        ownership, {1, 2, kMaxTokens, tenant_id_, is_repeat},
        [&](const auto& grant) { grants.push_back(grant.value()); });
  };

  for (const Ownership& owner : std::span(owners).first(19)) renew(owner, true);
  renew(owners.back(), false);

  ASSERT_TRUE(RunUntil([&] { return grants.size() == owners.size(); }));
  EXPECT_THAT(grants, testing::Each(Grant{1, GrantDenial::kCapReserved}));
  EXPECT_EQ(
      QueryInteger("SELECT count(*) FROM grants WHERE renewal_number > 0"), 2);
}

TEST_F(GrantTest, LateOrRepeatedRenewalChangesNothing) {
  const Ownership owner = *AcceptOne().ownership;
  EXPECT_EQ(Renew(owner, {0, 50, 50}, 2).token_count(), 50);

  EXPECT_EQ(Renew(owner, {0, 1, 1}, 1).token_count(), 50);
  EXPECT_EQ(Renew(owner, {0, 1, 1}, 2).token_count(), 50);

  Report(owner, 3, "failed");
  EXPECT_FALSE(Renew(owner, {3, 4, 50}, 3).is_owner());
  EXPECT_EQ(ReadCommittedCalls(), CountCalls(3));
}

TEST_F(GrantTest, TakeoverCountsNothingTwiceAndKeepsTheSupersededGrant) {
  const Ownership first = *AcceptOne().ownership;
  Renew(first, {0, kCapTokenCount, kCapTokenCount});
  const Claim second = TakeOverOne(first.request_id);
  EXPECT_EQ(second.grant, Grant{0});
  EXPECT_FALSE(
      Renew(first, {kCapTokenCount, kMaxTokens, kMaxTokens}).is_owner());
  EXPECT_EQ(ReadCommittedCalls(), cap_);

  EXPECT_EQ(Renew(*second.ownership, {0, 1, kMaxTokens}).token_count(),
            kCapTokenCount);
  EXPECT_EQ(ReadCommittedCalls(), cap_);
  Report(*second.ownership, 5, "failed");
  EXPECT_EQ(ReadCommittedCalls(), cap_);
  Report(first, 9, "failed");
  EXPECT_EQ(ReadCommittedCalls(), CountCalls(9));
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM grants"), 0);
}

TEST_F(GrantTest, SupersededOwnerReleasesOnlyItsUnsentTokens) {
  const Ownership first = *AcceptOne().ownership;
  Renew(first, {0, 50, 50}, /*renewal_number=*/2);
  TakeOverOne(first.request_id);
  Renew(first, {0, 1, 1}, /*renewal_number=*/1);
  EXPECT_EQ(ReadCommittedCalls(), CountCalls(50));

  EXPECT_FALSE(Renew(first, {7, 7, 7}, /*renewal_number=*/3).is_owner());

  EXPECT_EQ(ReadCommittedCalls(), CountCalls(7));
}

TEST_F(GrantTest, LostOwnerKeepsItsGrantAfterTheResumeWindow) {
  const Ownership owner = *AcceptOne().ownership;
  Renew(owner, {0, 50, 50});

  ASSERT_OK(connection_->ExecuteScript(
      "SELECT end_without_owner(streams) FROM streams; DELETE FROM streams; "
      "SELECT archive_requests(ARRAY(SELECT id FROM requests))"));

  EXPECT_EQ(ReadCommittedCalls(), CountCalls(50));
}

TEST_F(GrantTest, TakeoverInheritsNoGrantOfAHigherCap) {
  SetCap(kAmpleCap);
  const Ownership first = *AcceptOne().ownership;
  SetCap(cap_);

  const Claim second = TakeOverOne(first.request_id);

  EXPECT_EQ(Renew(*second.ownership, {0, 1, kMaxTokens}).token_count(), 0);
}

TEST_F(GrantTest, UndoReleasesTheGrantOfItsClaim) {
  const AcceptItem item = MakeItem();
  AcceptOne(item);
  TakeOverOne(item.id);
  const std::vector<RequestReference> claims = {
      {tenant_id_, item.id, item.claim_id}, {tenant_id_, item.id, 2}};

  ASSERT_OK(ReleaseClaims(*connection_, claims));

  EXPECT_EQ(QueryInteger("SELECT count(*) FROM grants"), 0);
}

TEST_F(GrantTest, LostOwnerKeepsItsGrantUntilItsSpoolIsReplayed) {
  const Ownership owner = *AcceptOne().ownership;
  Renew(owner, {0, 50, 50});
  Report(owner, 5);
  ASSERT_OK(
      connection_->Execute("SELECT end_without_owner(streams) FROM streams"));
  ASSERT_OK(RunMaintenance(*connection_, options_));
  EXPECT_EQ(ReadCommittedCalls(), CountCalls(50));
  SpoolRecord record{owner.request_id, kGrantLeaseId, owner.epoch};
  record.token_count = 20;

  // Another gateway may have adopted the record of a live owner.
  ASSERT_OK(ReplayDeliveries(*connection_, {&record, 1}));
  EXPECT_EQ(ReadCommittedCalls(), CountCalls(50));
  ASSERT_OK(connection_->Execute(
      fmt::format("SELECT record_replayed_lease({})", kGrantLeaseId)));

  EXPECT_EQ(ReadCommittedCalls(), CountCalls(20));
}

TEST_F(GrantTest, KnownIssueReleasesTheGrantOfALostDisk) {
  const Ownership owner = *AcceptOne().ownership;
  Renew(owner, {0, 50, 50});
  SpoolRecord replica{owner.request_id, kGrantLeaseId, owner.epoch};
  replica.token_count = 20;
  ASSERT_OK(ReplayDeliveries(*connection_, {&replica, 1}));
  ASSERT_OK(connection_->ExecuteScript(fmt::format(R"(
    SELECT renew_lease({});
    UPDATE availability SET start_time = now() - interval '1 hour';
    UPDATE leases SET renewed_at = now() - interval '1 min';
    SELECT expire_leases('12 s', 10))",
                                                   kGrantLeaseId)));
  ASSERT_EQ(QueryInteger("SELECT billed_tokens FROM requests"), 20);

  ASSERT_OK(RunMaintenance(*connection_, options_));

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadCommittedCalls(), CountCalls(20)),
                          "ReadCommittedCalls");
}

TEST_F(GrantTest, KnownIssueReplayedCopyOfACutOffSpoolKeepsTheCap) {
  const Ownership cut_off = *AcceptOne().ownership;
  ASSERT_EQ(Renew(cut_off, {0, 50, 50}).token_count(), 50);
  ASSERT_OK(connection_->ExecuteScript(fmt::format(
      R"(SELECT renew_lease({0}), record_replayed_lease({0});
         UPDATE availability SET start_time = now() - interval '1 hour';
         UPDATE leases SET renewed_at = now() - interval '4 s';
         SELECT expire_leases('12 s', 10))",
      kGrantLeaseId)));
  const Claim other = AcceptOne();
  const int token_count =
      RenewUntilDenied(other.ownership.value(), other.grant.token_count);

  Report(*other.ownership, token_count, "failed");
  Report(cut_off, 50, "completed");

  EXPECT_NONFATAL_FAILURE(
      EXPECT_LT(ReadMonthlyCalls().second, cap_ + CountCalls(1)),
      "ReadMonthlyCalls");
}

// As when a paused peer executes a call that it was to relay before the crash.
TEST_F(GrantTest, KnownIssueLateRenewalOfAnExitedGatewayKeepsUsageFinal) {
  AcceptOne();
  ASSERT_OK(connection_->ExecuteScript(fmt::format(
      R"(SELECT renew_lease({0}), record_replayed_lease({0});
         UPDATE streams SET is_cancel_requested = true;
         SELECT end_without_owner(streams) FROM streams)",
      kGrantLeaseId)));
  constexpr char kQuery[] =
      "SELECT count(*) FROM requests WHERE is_usage_final(id, status)";
  ASSERT_EQ(QueryInteger(kQuery), 1);

  ASSERT_OK(connection_->ExecuteScript(
      fmt::format("SELECT renew_lease({})", kGrantLeaseId)));

  const int64_t final_count = QueryInteger(kQuery);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(final_count, 1), "final_count");
}

TEST_F(GrantTest, KnownIssueReplayedCopyOfASpoolMakesNoUsageFinal) {
  const Ownership owner = *AcceptOne().ownership;
  ASSERT_OK(connection_->ExecuteScript(fmt::format(
      R"(SELECT renew_lease({0}), record_replayed_lease({0});
         UPDATE streams SET is_cancel_requested = true;
         SELECT end_without_owner(streams) FROM streams)",
      kGrantLeaseId)));
  const int64_t final_count = QueryInteger(
      "SELECT count(*) FROM requests WHERE is_usage_final(id, status)");

  Report(owner, 1, "cancelled");

  ASSERT_EQ(QueryInteger("SELECT billed_tokens FROM requests"), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(final_count, 0), "final_count");
}

TEST_F(GrantTest, KnownIssueLateReportOfAResumedRequestKeepsTheCap) {
  const Ownership lost = *AcceptOne().ownership;
  ASSERT_EQ(Renew(lost, {0, 50, 50}).token_count(), 50);
  const Ownership successor = *TakeOverOne(lost.request_id).ownership;
  Renew(successor, {0, 1, 1});
  ASSERT_OK(connection_->ExecuteScript(R"(
    UPDATE grants SET renewed_at = now() - interval '2 hours';
    UPDATE requests SET created_time = extract(epoch FROM now()) - 60;
    UPDATE usage_detail SET final_time = extract(epoch FROM now()) - 30;
    SELECT expire_grants('1 hour', 10))"));
  const Claim other = AcceptOne();
  const int token_count =
      RenewUntilDenied(other.ownership.value(), other.grant.token_count);
  Report(*other.ownership, token_count, "failed");

  Report(lost, 50, "failed");
  Report(successor, 1, "failed");

  const Period month{
      .end_time = QueryInteger("SELECT get_month_bound(get_month_start(), 1)")};
  const int64_t month_calls =
      ReadUsage(*connection_, tenant_id_, month).value().expert_calls;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(month_calls, cap_ + CountCalls(1)),
                          "month_calls");
}

TEST_F(GrantTest, ReplayReleasesGrantsOnlyIfTheRenewalsEndedWithIt) {
  Renew(*AcceptOne().ownership, {0, 50, 50});
  const auto expire_after_replay = [&](int replay_age_seconds,
                                       int renewal_age_seconds) {
    EXPECT_OK(connection_->ExecuteScript(fmt::format(
        R"(SELECT renew_lease({0}), record_replayed_lease({0});
           UPDATE availability SET start_time = now() - interval '1 hour';
           UPDATE replayed_leases SET replayed_at = now() - interval '{1} s';
           UPDATE leases SET renewed_at = now() - interval '{2} s';
           SELECT expire_leases('12 s', 10))",
        kGrantLeaseId, replay_age_seconds, renewal_age_seconds)));
    return ReadCommittedCalls();
  };

  EXPECT_EQ(expire_after_replay(0, 1), CountCalls(50));
  EXPECT_EQ(expire_after_replay(60, 4), CountCalls(50));
  EXPECT_EQ(expire_after_replay(5, 4), 0);
}

TEST_F(GrantTest, OnlyTheOldGrantOfALostOwnerExpires) {
  const Ownership lost = *AcceptOne().ownership;
  const int running_count = AcceptOne().grant.token_count;
  Report(*TakeOverOne(lost.request_id).ownership, 0, "failed");
  ASSERT_OK(RunMaintenance(*connection_, options_));
  EXPECT_GT(ReadCommittedCalls(), CountCalls(running_count));
  ASSERT_OK(connection_->Execute(
      "UPDATE grants SET renewed_at = now() - interval '71 days'"));
  // As after a downtime, the period of its request is still open.
  ASSERT_OK(RunMaintenance(*connection_, options_));
  EXPECT_GT(ReadCommittedCalls(), CountCalls(running_count));
  ASSERT_OK(connection_->Execute(
      "UPDATE requests SET created_time = created_time - 71 * 86400"));

  ASSERT_OK(RunMaintenance(*connection_, options_));

  EXPECT_EQ(ReadCommittedCalls(), CountCalls(running_count));
}

TEST_F(GrantTest, LateReportPostsOnlyItsExcessToTheNextMonth) {
  const int64_t month_end =
      QueryInteger("SELECT get_month_bound(get_month_start(), 1)");
  const std::vector<Ownership> lost = {*AcceptOne().ownership,
                                       *AcceptOne().ownership};
  ASSERT_OK(connection_->ExecuteScript(R"(
    SELECT end_without_owner(streams) FROM streams; DELETE FROM streams;
    DELETE FROM grants; SELECT roll_up_usage();
    UPDATE requests SET created_time = created_time - 7200;
    UPDATE usage_detail SET final_time = extract(epoch FROM now()) - 3600)"));
  const Ownership owner = *AcceptOne().ownership;
  Renew(owner, {0, 150, 150});

  for (int repeat = 0; repeat < 2; ++repeat) {
    for (const Ownership& ownership : lost) Report(ownership, 40, "completed");
  }
  Report(owner, 150, "completed");

  for (const char* stage : {"before the rollup", "after the rollup"}) {
    SCOPED_TRACE(stage);
    EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {.end_time = month_end})
                  ->expert_calls,
              cap_);
    EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {})->expert_calls,
              CountCalls(150) + 2 * CountCalls(40));
    EXPECT_EQ(ReadCommittedCalls(), cap_);
    for (const int64_t cap : {cap_ + 1, cap_}) {
      SetCap(cap);
      EXPECT_EQ(ReadTenant(*connection_, "a")->is_cap_reached, cap == cap_);
    }
    ASSERT_OK(connection_->Execute("SELECT roll_up_usage()"));
  }
}

TEST_F(GrantTest, DenialSetsTheStateUnlessThatWouldWait) {
  const Ownership owner = *AcceptOne().ownership;
  Renew(owner, {0, kCapTokenCount, kCapTokenCount});
  const auto is_cap_reached_after_denial = [this] {
    EXPECT_TRUE(AcceptOne().grant.denial.has_value());
    return ReadTenant(*connection_, "a").value().is_cap_reached;
  };
  EXPECT_FALSE(is_cap_reached_after_denial());
  Report(owner, kCapTokenCount);
  OpenTransaction admin(options_.url, "DELETE FROM api_keys WHERE false");
  EXPECT_FALSE(is_cap_reached_after_denial());

  admin.Commit();

  EXPECT_TRUE(is_cap_reached_after_denial());
}

TEST_F(GrantTest, NewCapCountsRunningRequestsAndVoidsAllowances) {
  SetCap(kAmpleCap);
  Report(*AcceptOne().ownership, 0, "failed");
  SetCap(kUnlimited);
  Report(*AcceptOne().ownership, kCapTokenCount);

  SetCap(cap_);

  EXPECT_EQ(AcceptOne().grant.denial, GrantDenial::kCapReached);
}

TEST_F(GrantTest, PreviousMonthPaysWhileItsCapAllows) {
  const Ownership owner = *AcceptOne(MakePreviousMonthItem()).ownership;
  Renew(owner, {0, 120, 120});
  Report(owner, 120, "failed");
  ASSERT_OK(RunMaintenance(*connection_, options_));
  EXPECT_THAT(ReadMonthlyCalls(), Pair(CountCalls(120), 0));

  const Ownership resumed = *TakeOverOne(owner.request_id).ownership;
  const int token_count = RenewUntilDenied(resumed, 0);
  Report(resumed, token_count, "failed");

  EXPECT_THAT(ReadMonthlyCalls(),
              Pair(CountCalls(120), AllOf(Ge(cap_), Lt(cap_ + 96))));
}

TEST_F(GrantTest, RequestOfThePreviousMonthDoesNotWaitForItsOwnCalls) {
  const Ownership first = *AcceptOne().ownership;
  Renew(first, {0, 150, 150});
  Report(first, 150, "completed");
  const Ownership owner = *AcceptOne(MakePreviousMonthItem()).ownership;
  const int count = RenewUntilDenied(owner, 0);
  Report(owner, count);

  EXPECT_TRUE(Renew(owner, {count, count + 1, kMaxTokens}).is_cap_reached());
}

TEST_F(GrantTest, ReservationOfThePreviousMonthCountsInThisOne) {
  const Ownership owner = *AcceptOne(MakePreviousMonthItem()).ownership;
  Renew(owner, {0, kCapTokenCount, kCapTokenCount});

  EXPECT_EQ(AcceptOne().grant.denial, GrantDenial::kCapReserved);
}

TEST_F(GrantTest, RebuildFollowsRestoredRows) {
  Report(*AcceptOne().ownership, kCapTokenCount);
  ASSERT_OK(connection_->ExecuteScript(
      "DELETE FROM grants; SELECT rebuild_budgets()"));
  EXPECT_TRUE(ReadTenant(*connection_, "a").value().is_cap_reached);

  ASSERT_OK(connection_->ExecuteScript(
      "DELETE FROM streams; DELETE FROM requests; SELECT rebuild_budgets()"));

  EXPECT_FALSE(ReadTenant(*connection_, "a").value().is_cap_reached);
  EXPECT_TRUE(AcceptOne().ownership.has_value());
}

}  // namespace
}  // namespace moeserve
