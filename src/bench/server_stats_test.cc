#include "bench/server_stats.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/status_testing.h"

namespace moeserve::bench {

namespace {

ServerSnapshot BuildSnapshot(int uptime, int first_calls, int second_calls) {
  return {
      .status = json::parse(fmt::format(
          R"({{"expert_count":12,"layers":[{{"expert_call_counts":[{1},{2}]}}],"nodes":[
      {{"address":"a","uptime_seconds":{0},"expert_host":{{"expert_calls_total":{1},
        "expert_invocations_total":{0},"sent_bytes_total":{1}}}}},
      {{"address":"b","uptime_seconds":{0},"expert_host":{{"expert_calls_total":{2}}}}},
      {{"address":"c","orchestrator":{{"generated_tokens_total":{0}}}}}]}})",
          uptime, first_calls, second_calls))};
}

TEST(ServerStatsTest, ReportsDifferencesOfCounters) {
  const json::value summary = SummarizeServer(BuildSnapshot(10, 100, 900),
                                              BuildSnapshot(20, 400, 1000));

  EXPECT_EQ(GetJsonNumber(summary, "/batch_size_per_expert"), 40);
  EXPECT_EQ(GetJsonNumber(summary, "/bytes_per_token"), 30);
  EXPECT_EQ(GetJsonNumber(summary, "/busiest_host_calls_over_mean"), 1.5);
  EXPECT_EQ(GetJsonNumber(summary, "/hot_8_percent_share"), 0.75);
}

TEST(ServerStatsTest, RestartedNodeCountsFromZero) {
  EXPECT_EQ(
      GetCounterGrowth(BuildSnapshot(10, 100, 900), BuildSnapshot(5, 400, 50),
                       "/expert_host/expert_calls_total"),
      450);
}

TEST(ProcessStatsTest, ParsesCoreLists) {
  ASSERT_OK_AND_ASSIGN(const CoreSet cores, ParseCoreList("0-2,8"));
  EXPECT_EQ(cores, CoreSet({0, 1, 2, 8}));
  for (const char* text : {"", "3-1", "-1", "a", "0-99999"}) {
    EXPECT_FALSE(ParseCoreList(text).ok()) << text;
  }
}

TEST(ProcessStatsTest, IgnoresPidWithAnotherCommandLine) {
  EXPECT_GT(ReadProcessUsage(getpid(), true).resident_bytes, 0);
  EXPECT_TRUE(
      SelectLocalProcesses({{"gateway", getpid(), {"moeserve"}}}).empty());
}

}  // namespace

}  // namespace moeserve::bench
