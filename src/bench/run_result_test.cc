#include "bench/run_result.h"

#include <random>

#include "base/status_testing.h"
#include "bench/record_testing.h"
#include "bench/report.h"
#include "bench/table.h"

namespace moeserve::bench {

namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Window kWindow = {10, 70};
constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

RunResult Summarize(const std::vector<RequestRecord>& records) {
  return {.settings = {.window = kWindow},
          .server_cores = 2,
          .totals = SummarizeRecords(records, kWindow, 0.05)};
}

void AddRequests(int tenant, int good_count, int late_count,
                 std::vector<RequestRecord>& records) {
  for (int i = 0; i < good_count + late_count; ++i) {
    records.push_back(BuildRecord(20, i < good_count ? 0.1 : 2, 0.01));
    records.back().request.tenant = tenant;
  }
}

// Each pair holds one tenant's good and late request counts.
RunConditions Evaluate(const std::vector<std::pair<int, int>>& tenants) {
  std::vector<RequestRecord> records;
  for (size_t i = 0; i < tenants.size(); ++i) {
    AddRequests(i, tenants[i].first, tenants[i].second, records);
  }
  return EvaluateConditions(Summarize(records));
}

TEST(RunResultTest, GoodputCountsOnlyGoodRequestsThatArriveInTheWindow) {
  const json::object report = BuildReport(Summarize({
      BuildRecord(9.9, 0.5, 0.01, 100),  // Warm-up.
      BuildRecord(10, 0.5, 0.01, 240),
      BuildRecord(69.9, 0.5, 0.01, 360),  // Ends after the window.
      BuildRecord(30, 1.5, 0.01, 50),     // Late.
      BuildRecord(70, 0.5, 0.01, 100),
  }));

  EXPECT_EQ(GetJsonNumber(report, "/goodput"), 10);
  EXPECT_EQ(GetJsonNumber(report, "/goodput_per_core"), 5);
  EXPECT_EQ(GetJsonNumber(report, "/throughput"), 390.0 / 60);
  EXPECT_EQ(GetJsonNumber(report, "/requests"), 3);
  EXPECT_EQ(GetJsonNumber(report, "/misses/first_token"), 1);
  EXPECT_EQ(GetJsonNumber(report, "/time_series/11/streams"), 2);
  EXPECT_THAT(FormatTable(report),
              testing::ContainsRegex("misses +first_token 1\n"));
}

TEST(RunResultTest, ListsStallsWithTheirTimeAndTokenIndex) {
  RequestRecord record = BuildRecord(20, 0.5, 0.25, 3);
  record.server_address = "10.0.0.1";
  record.token_times_s.back() += 0.5;
  record.request.max_tokens = 4;
  record.end_time_s = 23.5;
  RunResult result{.settings = {.start_time = 1000}};

  ListStalls(record, result);
  ListStalls(BuildRecord(20, 2, 0.5), result);

  const json::object report = BuildReport(result);
  ASSERT_EQ(GetJsonArray(report, "/stalls").size(), 2);
  EXPECT_EQ(GetJsonString(report, "/stalls/0/request_id"), "cmpl-1");
  EXPECT_EQ(GetJsonString(report, "/stalls/0/server_address"), "10.0.0.1");
  EXPECT_EQ(GetJsonNumber(report, "/stalls/0/start_time"), 1020.75);
  EXPECT_EQ(GetJsonNumber(report, "/stalls/0/token_index"), 2);
  EXPECT_EQ(GetJsonNumber(report, "/stalls/0/gap_ms"), 750);
  EXPECT_EQ(GetJsonNumber(report, "/stalls/1/token_index"), 3);
  EXPECT_EQ(GetJsonNumber(report, "/stalls/1/gap_ms"), 2000);
}

TEST(RunResultTest, ReportsThePhasesOfStreamsWithoutAResume) {
  RequestRecord record = BuildRecord(20, 0.5, 0.04, 12);
  record.connect_time_s = 20.01;
  record.header_time_s = 20.2;
  record.end_time_s += 0.07;
  RequestRecord resumed_record = BuildRecord(20, 5, 1);
  resumed_record.resume_count = 1;

  const json::object report = BuildReport(Summarize({record, resumed_record}));

  const std::map<std::string, double> expected_ms = {
      {"connect", 10},      {"header", 190},       {"first_token", 300},
      {"second_token", 40}, {"other_tokens", 400}, {"terminal_event", 70}};
  for (const auto& [phase, ms] : expected_ms) {
    EXPECT_NEAR(GetJsonNumber(report, "/phase_ms/" + phase + "/max"), ms,
                ms / 100);
  }
}

TEST(RunResultTest, NeedsNinetyNinePercentGood) {
  EXPECT_TRUE(Evaluate({{990, 10}}).AreAllMet());
  EXPECT_FALSE(Evaluate({{989, 11}}).AreAllMet());
  EXPECT_FALSE(Evaluate({}).AreAllMet());
}

TEST(RunResultTest, NeedsEachTenantServedAndPoolsSmallTenants) {
  EXPECT_TRUE(Evaluate({{2000, 0}, {95, 5}}).AreAllMet());
  EXPECT_FALSE(Evaluate({{2000, 0}, {94, 6}, {99, 0}}).AreAllMet());
  EXPECT_TRUE(Evaluate({{2000, 0}, {0, 2}, {50, 0}}).AreAllMet());
  EXPECT_FALSE(Evaluate({{2000, 0}, {0, 3}, {50, 0}}).AreAllMet());
}

TEST(RunResultTest, NeedsP99GapWithinTwiceTheLimit) {
  RequestRecord record = BuildRecord(20, 0.1, 0.01, 50);
  record.token_times_s.back() += 0.1;

  const RunConditions conditions = EvaluateConditions(Summarize({record}));

  EXPECT_TRUE(conditions.has_enough_good_requests);
  EXPECT_FALSE(conditions.AreServiceLevelsMet());
}

TEST(RunResultTest, ShortRunOrViolationDoesNotPass) {
  RunResult result = Summarize({BuildRecord(20, 0.1, 0.01)});
  result.settings.window.end_s = 69;
  EXPECT_TRUE(EvaluateConditions(result).AreServiceLevelsMet());
  EXPECT_FALSE(EvaluateConditions(result).AreAllMet());

  RequestRecord warm_up = BuildRecord(1, 0.1, 0.01);
  warm_up.AddViolation("wrong token");
  EXPECT_FALSE(
      EvaluateConditions(Summarize({warm_up, BuildRecord(20, 0.1, 0.01)}))
          .AreAllMet());
}

TEST(RunResultTest, DetectsUsageTotalThatIsOffByOneCall) {
  const RequestRecord record = BuildRecord(1, 0.1, 0.01);
  RunResult result = Summarize({record});
  result.usage_before = {*record.usage};
  result.usage_after = {*record.usage};
  AddTotals(result.usage_after[0], *record.usage);
  EXPECT_THAT(CheckUsageTotals(result), IsEmpty());

  ++result.usage_after[0].expert_calls;
  EXPECT_THAT(
      CheckUsageTotals(result),
      ElementsAre(HasSubstr("expert_calls must grow by 8596; got 8597")));

  result.totals.tenants[0].unaccounted_count = 1;
  EXPECT_THAT(CheckUsageTotals(result), IsEmpty());
  result.usage_after[0].expert_calls -= 2;
  EXPECT_EQ(EvaluateConditions(result).violation_count, 1);
}

TEST(RunResultTest, MergedShardFilesEqualOneRun) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform;
  std::vector<RequestRecord> all;
  std::vector<RunResult> shards;
  for (const int index : {2, 0, 1}) {
    std::vector<RequestRecord> records;
    for (int i = 0; i < 200; ++i) {
      records.push_back(BuildRecord(uniform(random) * 80, uniform(random) * 1.2,
                                    uniform(random) * 0.06));
      records.back().request.tenant = random() % (5 + index);
      all.push_back(records.back());
    }
    RunResult shard = Summarize(records);
    shard.settings.shard_count = 3;
    shard.shard_indexes = {index};
    shard.usage_before = {{.requests = 5 - index}};
    shard.usage_after = {{.requests = 10 + index % 2}};
    ASSERT_OK_AND_ASSIGN(shards.emplace_back(),
                         ParseRunResult(FormatRunResult(shard)));
  }

  ASSERT_OK_AND_ASSIGN(const RunResult merged, MergeRunResults(shards));

  EXPECT_TRUE(merged.totals == Summarize(all).totals);
  EXPECT_EQ(merged.usage_before[0].requests, 3);
  EXPECT_EQ(merged.usage_after[0].requests, 11);
  EXPECT_THAT(MergeRunResults({shards[0], shards[1]}),
              HasError(kInvalid, "got the shards 0, 2"));
  EXPECT_THAT(MergeRunResults({shards[0], shards[1], shards[1]}),
              HasError(kInvalid, "each of 3 shards once"));
  shards[0].settings.seed = 1;
  EXPECT_THAT(MergeRunResults(shards), HasError(kInvalid, "equal settings"));
}

TEST(RunResultTest, GoodputWithCutOffStreamsCountsGoodTokensOfTheWindow) {
  std::vector<RequestRecord> records = {BuildRecord(69, 0.505, 0.01, 80),
                                        BuildRecord(60, 0.5, 0.2, 80)};
  for (RequestRecord& record : records) {
    record.request.max_tokens = 600;
    record.outcome = Outcome::kUnfinished;
    record.is_cut_off = true;
  }
  records.push_back(BuildRecord(9, 0.705, 0.01, 100));

  const json::object report = BuildReport(Summarize(records));

  EXPECT_EQ(GetJsonNumber(report, "/good_requests"), 1);
  EXPECT_EQ(GetJsonNumber(report, "/misses/mean_gap"), 1);
  EXPECT_EQ(GetJsonNumber(report, "/goodput"), (50 + 70) / 60.0);
  EXPECT_EQ(GetJsonNumber(report, "/cut_off/goodput_per_core_if_completed"), 5);
}

}  // namespace

}  // namespace moeserve::bench
