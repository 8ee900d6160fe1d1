#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr int kLargeTokenCount = 100'000;  // 400 kB.

class LookupTest : public LedgerTest {
 protected:
  std::string CompleteLargeRequest(Gateway& gateway) {
    const Ownership ownership = Accept(gateway);
    EXPECT_OK(Settle(gateway, ownership, kLargeTokenCount));
    return ownership.request_id;
  }
};

TEST_F(LookupTest, StatusAndCancelReadNoTokens) {
  Gateway& gateway = AddGateway();
  const std::string id = CompleteLargeRequest(gateway);

  for (const auto& record :
       {Call<RequestRecord>(
            gateway, &Ledger::FindRequest,
            RequestQuery{
                .tenant_id = tenant_id_, .id = id, .include_tokens = false}),
        Call<RequestRecord>(gateway, &Ledger::Cancel, tenant_id_, id)}) {
    EXPECT_EQ(record.value().usage, GetExpectedUsage(kLargeTokenCount));
    EXPECT_THAT(record.value().tokens, testing::IsEmpty());
  }
}

TEST_F(LookupTest, StatementEndsAtTheFirstGroupBeyondItsByteLimit) {
  const std::string id = CompleteLargeRequest(AddGateway());
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  std::vector<LookupItem> items(512, LookupItem{{tenant_id_, id}});

  EXPECT_EQ(FindRequests(connection, items).value().size(), 3);
  items[3].continues_group = items[4].continues_group = true;
  EXPECT_EQ(FindRequests(connection, items).value().size(), 5);
}

TEST_F(LookupTest, LookupOvertakesTheLargeLookupsOfAnotherTenant) {
  options_.timeout = std::chrono::minutes(2);  // Longer than RunUntil().
  Gateway& gateway = AddGateway();
  const std::string id = CompleteLargeRequest(gateway);
  constexpr int kLookupCount = 100;
  int reply_count = 0;
  for (int index = 0; index < kLookupCount; ++index) {
    gateway.ledger->FindRequest({tenant_id_, id}, [&](const auto& record) {
      EXPECT_EQ(record.value().tokens.size(), kLargeTokenCount);
      ++reply_count;
    });
  }
  std::optional<int> earlier_reply_count;

  gateway.ledger->FindRequest({tenant_id_ + 1, id}, [&](const auto& record) {
    EXPECT_THAT(record, HasError(absl::StatusCode::kNotFound, ""));
    earlier_reply_count = reply_count;
  });

  ASSERT_TRUE(RunUntil([&] { return reply_count == kLookupCount; }));
  EXPECT_EQ(earlier_reply_count, 2);
}

TEST_F(LookupTest, StatementOfAcceptsEndsAtItsByteLimit) {
  options_.timeout = std::chrono::minutes(2);
  Gateway& gateway = AddGateway();
  int reply_count = 0;

  for (int index = 0; index < 7; ++index) {
    NewRequest request = MakeRequest();
    request.payload.assign(4 << 20, 'x');
    gateway.ledger->Accept(request, [&](const auto& claim) {
      EXPECT_OK(claim);
      ++reply_count;
    });
  }

  ASSERT_TRUE(RunUntil([&] { return reply_count == 7; }));
  EXPECT_EQ(QueryInteger("SELECT count(DISTINCT xmin::text) FROM requests"), 4);
}

TEST_F(LookupTest, RelayedPollCarriesOnlyTheChangedTenants) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(WriteTenant(connection, {.name = "b"}, GenerateApiKey()));
  ASSERT_OK_AND_ASSIGN(const std::string version,
                       ReadTenantVersion(connection));
  ASSERT_OK_AND_ASSIGN(const TenantDirectory known, ReadTenants(connection));
  const std::string api_key = GenerateApiKey();
  ASSERT_OK(WriteTenant(connection, {.name = "c"}, api_key));
  RowLockFilter filter;

  ASSERT_OK_AND_ASSIGN(
      const auto reply,
      ExecuteOwnerCall(connection, filter, MakeTenantPoll(version)));

  EXPECT_EQ(reply.tenants_size(), 2);  // With the last change of `version`.
  const TenantDirectory tenants = DecodeTenants(reply, known);
  EXPECT_EQ(tenants.tenants().size(), 3);
  EXPECT_NE(tenants.FindByApiKey(api_key), nullptr);
}

TEST_F(LookupTest, StatementOfPrefixQueriesEndsAtItsTimeLimit) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  std::vector<PrefixQuery> queries;
  for (const int token_count : {70, 70, 80, 70})
    queries.push_back(
        {.tenant_id = tenant_id_, .prompt = MakeTokens(token_count)});

  EXPECT_EQ(MatchPrompts(connection, queries).value().size(), 4);
  EXPECT_EQ(MatchPrompts(connection, queries, Duration()).value().size(), 2);
}

TEST_F(LookupTest, PeerLeaseEndsWithItsProcessOrItsRenewals) {
  Gateway& reader = AddGateway();
  Gateway& exited = AddGateway();
  Gateway& frozen = AddGateway();
  reader.ledger->SetPeerAddress("reader");
  exited.ledger->SetPeerAddress("exited");
  frozen.ledger->SetPeerAddress("frozen");
  const auto wait_for_leases = [&](const Ledger::PeerLeases& expected) {
    return RunUntil([&] {
      return Call<Ledger::PeerLeases>(reader, &Ledger::ListPeerLeases)
                 .value() == expected;
    });
  };
  ASSERT_TRUE(
      wait_for_leases({{"reader", true}, {"exited", true}, {"frozen", true}}));

  exited.ledger.reset();
  frozen.is_frozen = true;

  EXPECT_TRUE(wait_for_leases(
      {{"reader", true}, {"exited", false}, {"frozen", false}}));
}

TEST_F(LookupTest, FloodOfCancelsLeavesRoomForAnotherTenant) {
  options_.timeout = std::chrono::minutes(2);
  Gateway& gateway = AddGateway();
  const std::string id = CompleteLargeRequest(gateway);
  const auto not_found_count = std::make_shared<int>(0);
  for (int index = 0; index < 20'000; ++index) {
    gateway.ledger->Cancel(tenant_id_ + 1, id, [=](const auto& record) {
      *not_found_count += absl::IsNotFound(record.status());
    });
  }
  std::optional<int> earlier_reply_count;

  gateway.ledger->Cancel(tenant_id_, id, [&](const auto& record) {
    EXPECT_OK(record);
    earlier_reply_count = *not_found_count;
  });

  ASSERT_TRUE(RunUntil([&] { return earlier_reply_count.has_value(); }));
  EXPECT_EQ(earlier_reply_count, 2);
}

// Each commit waits for a standby, so one for each read limited their rate.
TEST_F(LookupTest, SimultaneousUsageReadsShareTransactions) {
  options_.timeout = std::chrono::minutes(2);
  Gateway& gateway = AddGateway();
  ASSERT_OK(Settle(gateway, Accept(gateway), 3));
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  EXPECT_EQ(
      ReadUsageBatch(connection, std::vector<UsageQuery>(512)).value().size(),
      64);
  constexpr int kReadCount = 5'600;
  int reply_count = 0;

  for (int index = 0; index < kReadCount; ++index) {
    gateway.ledger->GetUsage(
        tenant_id_ + index % 400, {}, [&, index](const auto& usage) {
          ASSERT_OK(usage);
          EXPECT_EQ(*usage, index % 400 == 0 ? GetExpectedUsage(3) : Usage());
          ++reply_count;
        });
  }

  EXPECT_TRUE(
      RunUntil([&] { return reply_count == kReadCount || HasFailure(); }));
}

TEST_F(LookupTest, TimeoutOfACallIncludesItsTimeInTheQueue) {
  postgres::Worker::Options worker_options =
      GetWorkerOptions(options_.url, "test", std::chrono::seconds(10));
  postgres::Worker worker(AddGateway().event_loop, worker_options);
  const TimePoint start_time = Clock::now();
  postgres::Batcher<int, TimePoint> batcher(
      worker, [](postgres::Connection& connection, std::span<const int> items) {
        std::this_thread::sleep_for(std::chrono::seconds(items[0]));
        return std::vector(items.size(), connection.deadline());
      });
  std::optional<TimePoint> deadline;

  batcher.Add(/*item=*/2, [](const auto& /*deadline*/) {});
  batcher.Add(/*item=*/0,
              [&](const auto& result) { deadline = result.value(); });

  ASSERT_TRUE(RunUntil([&] { return deadline.has_value(); }));
  EXPECT_LT(deadline.value_or(TimePoint::max()),
            start_time + std::chrono::seconds(12));
}

}  // namespace
}  // namespace moeserve
