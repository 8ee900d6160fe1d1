#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

// A capped tenant's request from the previous month, which is not final yet.
class MonthEndTest : public LedgerTest {
 protected:
  void SetUp() override {
    LedgerTest::SetUp();
    options_.finality_delay = std::chrono::days(70);
    connection_ = OpenLedger(options_.url).value();
    ASSERT_OK(UpdateTenant(
        *connection_, {.name = "a", .monthly_expert_calls = CountCalls(10)}));
    month_start_ = QueryInteger("SELECT get_month_start()");
    item_ = {MakeRequest()};
    item_.created_time = month_start_ - 1;
    ASSERT_OK(AcceptRequests(/*lease_id=*/1, *connection_, {&item_, 1}));
  }

  static int64_t CountCalls(int token_count) {
    return GetExpectedUsage(token_count).expert_calls;
  }

  void Checkpoint(int token_count) {
    wire::RequestProgress progress;
    progress.set_request_id(item_.id);
    progress.set_epoch(epoch_);
    progress.mutable_tokens()->Resize(token_count, 100);
    ASSERT_OK(RecordProgress(*connection_, {&progress, 1}));
  }

  // Returns whether the tenant's requests are refused afterwards.
  bool UpdateCaps() {
    EXPECT_OK(connection_->Execute(
        "UPDATE tenant_maintenance SET caps_updated_at = '-infinity'"));
    EXPECT_OK(RunMaintenance(*connection_, options_));
    return ReadTenant(*connection_, "a").value().is_cap_reached;
  }

  // Returns the calls of the previous month and of this one.
  std::pair<int64_t, int64_t> ReadMonthlyCalls() {
    const auto read_calls = [this](const Period& period) {
      return ReadUsage(*connection_, tenant_id_, period).value().expert_calls;
    };
    return {read_calls({.end_time = month_start_}),
            read_calls({.start_time = month_start_})};
  }

  std::optional<postgres::Connection> connection_;
  int64_t month_start_ = 0;
  AcceptItem item_;
  int epoch_ = 1;
};

TEST_F(MonthEndTest, RequestBelowTheCapCountsOnlyInItsOwnMonth) {
  AcceptItem new_item{MakeRequest()};
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, *connection_, {&new_item, 1}));
  ReportTokens(*connection_, new_item.id, 9);
  Checkpoint(9);

  EXPECT_FALSE(UpdateCaps());

  ReportTokens(*connection_, item_.id, 9);
  EXPECT_THAT(ReadMonthlyCalls(), testing::Pair(CountCalls(9), CountCalls(9)));
}

TEST_F(MonthEndTest, StreamThatPassesTheOldCapCountsInTheNewMonth) {
  Checkpoint(50);

  EXPECT_TRUE(UpdateCaps());

  ReportTokens(*connection_, item_.id, 50);
  EXPECT_THAT(ReadMonthlyCalls(), testing::Pair(0, CountCalls(50)));
  EXPECT_TRUE(UpdateCaps());
}

TEST_F(MonthEndTest, ReplayedCountOfARunningRequestReachesTheCap) {
  const auto replay_count = [this](int token_count) {
    return connection_->Execute(
        "SELECT replay_deliveries(ARRAY[id], '{1}', '{1}', '{" +
        std::to_string(token_count) +
        "}', '{running}', '{NULL}') FROM requests");
  };
  Checkpoint(1);
  ASSERT_OK(replay_count(9));
  EXPECT_FALSE(UpdateCaps());

  ASSERT_OK(replay_count(10));

  EXPECT_TRUE(UpdateCaps());
}

TEST_F(MonthEndTest, ResumeAddsNothingToAMonthAtItsCap) {
  ReportTokens(*connection_, item_.id, 10);
  EXPECT_FALSE(UpdateCaps());
  const RequestReference takeover{tenant_id_, item_.id, /*claim_id=*/2};
  ASSERT_OK(TakeOverRequests(/*lease_id=*/1, *connection_, {&takeover, 1}));
  epoch_ = 2;
  Checkpoint(15);
  EXPECT_FALSE(UpdateCaps());
  Checkpoint(40);
  EXPECT_TRUE(UpdateCaps());

  ASSERT_OK(ReleaseClaims(*connection_, {&takeover, 1}));

  for (const char* stage : {"before the rollup", "after the rollup"}) {
    SCOPED_TRACE(stage);
    EXPECT_THAT(ReadMonthlyCalls(),
                testing::Pair(CountCalls(10), CountCalls(40) - CountCalls(10)));
    EXPECT_TRUE(UpdateCaps());
  }
}

}  // namespace
}  // namespace moeserve
