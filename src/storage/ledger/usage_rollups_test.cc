#include <fmt/format.h>

#include <array>
#include <ctime>
#include <random>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

class UsageRollupsTest : public LedgerTest {
 protected:
  static constexpr int64_t kDaySeconds = 86400;

  // Returns a time within 3 days of `midnight_`, often at or next to the start
  // or the middle of a rollup.
  int64_t DrawTime() {
    constexpr std::array<int64_t, 5> kSteps = {1, 15, 450, 5400, 43200};
    const int64_t step = kSteps[random_() % kSteps.size()];
    return midnight_ + step * (static_cast<int64_t>(random_() % 13) - 6) +
           static_cast<int64_t>(random_() % 3) - 1;
  }

  // Rolls up one request at each of `times`, for tenants 1 and 2.
  void AddRequests(postgres::Connection& connection,
                   const std::vector<int64_t>& times) {
    times_.insert(times_.end(), times.begin(), times.end());
    ASSERT_OK(connection.ExecuteScript(fmt::format(
        "INSERT INTO usage_deltas SELECT tenant, time, 1, 2, 3, 4, time "
        "FROM unnest(ARRAY[{}]) AS time, generate_series(1, 2) AS tenant;"
        "SELECT roll_up_usage()",
        fmt::join(times, ","))));
  }

  // Returns the times before `end_time` among `draw_count` random ones.
  std::vector<int64_t> DrawTimes(int draw_count, int64_t end_time = INT64_MAX) {
    std::vector<int64_t> times(draw_count);
    std::ranges::generate(times, [this] { return DrawTime(); });
    std::erase_if(times, [&](int64_t time) { return time >= end_time; });
    return times;
  }

  void ExpectExactUsage(postgres::Connection& connection) {
    for (int trial = 0; trial < 500; ++trial) {
      const int64_t start_time = DrawTime();
      const int64_t end_time = DrawTime();
      Usage expected;
      for (const int64_t time : times_) {
        if (time >= start_time && time < end_time) {
          expected += Usage{1, 2, 3, 4, time};
        }
      }
      ASSERT_EQ(ReadUsage(connection, 1, {start_time, end_time}).value(),
                expected)
          << "from " << start_time << " to " << end_time;
    }
    EXPECT_EQ(ReadUsage(connection, 2, {})->requests, times_.size());
  }

  const int64_t midnight_ =
      (std::time(nullptr) / kDaySeconds - 5) * kDaySeconds;
  std::mt19937 random_{1};
  std::vector<int64_t> times_;
};

TEST_F(UsageRollupsTest, UsageOfSchema6StaysExactAfterMigration) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 6));
  ASSERT_OK(old_connection.ExecuteScript(
      "INSERT INTO tenants (name, max_streams, expert_calls_per_second, weight,"
      " is_suspended) VALUES ('a', 1, 1, 1, false), ('b', 1, 1, 1, false)"));
  AddRequests(old_connection, DrawTimes(400, midnight_ + 40));

  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ExpectExactUsage(connection);

  // A process that was connected before the migration does the maintenance.
  AddRequests(old_connection, DrawTimes(400));
  ExpectExactUsage(connection);
}

TEST_F(UsageRollupsTest, UsageIsExactAroundEverySpan) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AddRequests(connection, DrawTimes(400));
  AddRequests(connection, DrawTimes(400));

  ExpectExactUsage(connection);
}

TEST_F(UsageRollupsTest, ReadsFewRowsForAMonth) {
  const int64_t start_time = midnight_ - 30 * kDaySeconds + 43649;
  const int64_t end_time = midnight_ + 43199;
  std::vector<int64_t> times;
  for (int64_t time = start_time; time < end_time; time += 900) {
    times.push_back(time);
  }
  for (int64_t offset = -900; offset < 900; ++offset) {
    times.insert(times.end(), {start_time + offset, end_time + offset});
  }
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AddRequests(connection, times);

  // The counter includes earlier transactions until the statistics are flushed.
  ASSERT_OK(connection.ExecuteScript(fmt::format(
      "SELECT {0} AS row_count INTO reads; SELECT get_usage(1, {1}, {2});"
      "UPDATE reads SET row_count = {0} - row_count",
      "pg_stat_get_xact_tuples_fetched('usage_rollups_pkey'::regclass)",
      start_time, end_time)));

  EXPECT_THAT(QueryInteger("SELECT row_count FROM reads"),
              testing::AllOf(testing::Ge(30), testing::Le(111)));
}

TEST_F(UsageRollupsTest, RetentionDeletesOnlyTheShortSpans) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  AddRequests(connection, DrawTimes(100));

  ASSERT_OK(connection.ExecuteScript("SELECT delete_history('1 hour', 1000)"));

  EXPECT_EQ(QueryInteger("SELECT min(span_seconds) FROM usage_rollups"), 900);
  EXPECT_EQ(ReadUsage(connection, 1, {})->requests, 100);
}

}  // namespace
}  // namespace moeserve
