#include <ctime>
#include <random>

#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;

class UsageTest : public LedgerTest {
 protected:
  // Keeps the period of the backdated requests open.
  UsageTest() { options_.finality_delay = std::chrono::hours(48); }

  std::string Complete(Gateway& gateway, int64_t created_time,
                       int token_count) {
    NewRequest request = MakeRequest();
    request.created_time = created_time;
    EXPECT_OK(Settle(gateway, Accept(gateway, request), token_count));
    return request.id;
  }

  Usage SumListedUsage(Gateway& gateway, Period period) {
    Usage sum;
    RequestListQuery query{tenant_id_, period, /*after_id=*/"", /*limit=*/7};
    for (bool has_more = true; has_more;) {
      const RequestPage page =
          Call<RequestPage>(gateway, &Ledger::ListRequests, query).value();
      for (const RequestRecord& record : page.requests) {
        sum += record.usage;
        query.after_id = record.id;
      }
      has_more = page.has_more;
    }
    return sum;
  }

  bool WaitUntilEmpty(const std::string& rows) {
    return RunUntil(
        [&] { return QueryInteger("SELECT count(*) FROM " + rows) == 0; });
  }

  const int64_t start_time_ = (std::time(nullptr) - 86400) / 900 * 900;
};

TEST_F(UsageTest, QueriesOfOneTenantDoNotStarveAnother) {
  constexpr int kBacklogSize = 20;
  Gateway& gateway = AddGateway();
  std::vector<TenantId> answered_tenants;
  const auto request_usage = [&](TenantId tenant_id) {
    gateway.ledger->GetUsage(tenant_id, {}, [&, tenant_id](const auto& usage) {
      EXPECT_OK(usage);
      answered_tenants.push_back(tenant_id);
    });
  };
  postgres_->Freeze();
  for (int index = 0; index < kBacklogSize; ++index) request_usage(tenant_id_);

  request_usage(tenant_id_ + 1);
  postgres_->Unfreeze();

  ASSERT_TRUE(RunUntil([&] { return answered_tenants.size() > kBacklogSize; }));
  answered_tenants.resize(3);
  EXPECT_THAT(answered_tenants, testing::Contains(tenant_id_ + 1));
}

TEST_F(UsageTest, UsageAndListingsAreExactForAnyPeriod) {
  Gateway& gateway = AddGateway();
  std::mt19937 random(1);
  // Clusters the times around the boundaries of the rollups.
  const auto draw_time = [&] {
    return start_time_ + random() % 4 * 900 + random() % 5 - 2;
  };
  std::vector<int64_t> times(40);
  for (int index = 0; index < times.size(); ++index) {
    if (index == 30) {
      ASSERT_TRUE(WaitUntilEmpty("usage_deltas"));
    }
    times[index] = draw_time();
    Complete(gateway, times[index], index);
  }

  for (int trial = 0; trial < 100; ++trial) {
    const Period period{draw_time(), draw_time()};
    Usage expected;
    for (int index = 0; index < times.size(); ++index) {
      if (times[index] >= period.start_time && times[index] < period.end_time) {
        expected += GetExpectedUsage(index);
      }
    }
    EXPECT_EQ(GetUsage(gateway, period), expected);
    EXPECT_EQ(SumListedUsage(gateway, period), expected);
  }
  EXPECT_EQ(GetUsage(gateway, {INT64_MIN, INT64_MAX}).requests, 40);
}

TEST_F(UsageTest, ListingRefusesABadLimitOrCursor) {
  Gateway& gateway = AddGateway();
  EXPECT_THAT(Call<RequestPage>(gateway, &Ledger::ListRequests,
                                RequestListQuery{.limit = 1001}),
              HasError(StatusCode::kInvalidArgument, "limit"));
  EXPECT_THAT(Call<RequestPage>(gateway, &Ledger::ListRequests,
                                RequestListQuery{.after_id = "\xff"}),
              HasError(StatusCode::kInvalidArgument, "after"));
}

TEST_F(UsageTest, UsageOutlivesPromptsAndRequestRows) {
  options_.resume_window = std::chrono::milliseconds(1);
  options_.retention = std::chrono::hours(1);
  options_.dispute_period = Duration::zero();
  Gateway& gateway = AddGateway();
  const std::string old_id = Complete(gateway, start_time_ + 10, 2);
  const std::string new_id = Complete(gateway, std::time(nullptr), 3);
  NewRequest running_request = MakeRequest();
  running_request.created_time = start_time_;
  Accept(gateway, running_request);

  ASSERT_TRUE(WaitUntilEmpty("requests WHERE id = '" + old_id + "'"));
  ASSERT_TRUE(WaitUntilEmpty("payloads WHERE id = '" + new_id + "'"));
  ASSERT_TRUE(WaitUntilEmpty(
      "usage_rollups WHERE span_seconds = 1 AND completion_tokens = 2"));

  ASSERT_OK_AND_ASSIGN(const RequestRecord record, Find(gateway, new_id));
  EXPECT_FALSE(record.has_content);
  EXPECT_EQ(record.usage, GetExpectedUsage(3));
  EXPECT_EQ(Find(gateway, running_request.id)->payload,
            running_request.payload);
  // An old bound is rounded down, so adjacent periods still add up.
  EXPECT_EQ(GetUsage(gateway, {.end_time = start_time_ + 20}), Usage());
  EXPECT_EQ(GetUsage(gateway, {start_time_ + 20, start_time_ + 900}),
            GetExpectedUsage(2));
  EXPECT_EQ(GetUsage(gateway, {.start_time = start_time_ + 900}),
            GetExpectedUsage(3));
}

}  // namespace
}  // namespace moeserve
