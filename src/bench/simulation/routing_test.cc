// The gateways' choice of orchestrators.

#include <algorithm>

#include "bench/simulation/scenario_testing.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::simulation {
namespace {

class RoutingTest : public LongSimulationTest {
 protected:
  static constexpr double kChangeTimeSeconds = 8;

  RoutingTest() { scenario_.window = {20, 28}; }

  Scenario scenario_ =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/8, /*rate=*/48);
};

double GetRowsPerExpertRun(const SimulationResult& result) {
  return result.window_counters.expert_call_count /
         result.window_counters.expert_invocation_count;
}

TEST_F(RoutingTest, ExpertAffinityFollowsTenantsThatChangeTopics) {
  scenario_.traffic.workload.shared_prefix_fraction = 0;
  scenario_.traffic.workload.prompt_mean = 300;
  scenario_.traffic.workload.tenant_count = 32;
  scenario_.traffic.edit_request = [](bench::TraceRequest& request) {
    request.tenant = request.seed % 32;
  };
  const SimulationResult unpredictable = RunScenario(scenario_);
  scenario_.traffic.edit_request = [](bench::TraceRequest& request) {
    if (request.arrival_s < kChangeTimeSeconds)
      request.tenant = request.seed % 32;
  };

  const SimulationResult result = RunScenario(scenario_);

  EXPECT_GE(SumWorkload(result).GetGoodFraction(), bench::kMinGoodFraction);
  EXPECT_GE(GetRowsPerExpertRun(result),
            1.1 * GetRowsPerExpertRun(unpredictable));
}

TEST_F(RoutingTest, AllTrafficMovesToOneTenantAndTopic) {
  scenario_.window = {kChangeTimeSeconds, 20};
  const bench::Workload workload(scenario_.traffic.workload, scenario_.seed);
  scenario_.traffic.edit_request = [&](bench::TraceRequest& request) {
    const double arrival_s = request.arrival_s;
    if (arrival_s < kChangeTimeSeconds) return;
    request = workload.GenerateTenantRequest(/*tenant=*/10, request.seed);
    request.arrival_s = arrival_s;
  };

  const bench::RequestTotals totals = SumWorkload(RunScenario(scenario_));

  EXPECT_GE(totals.GetGoodFraction(), bench::kMinGoodFraction);
  EXPECT_GE(totals.usage.cached_tokens, 0.36 * totals.usage.prompt_tokens);
}

// Worker 0 is one of eight orchestrators, and has no expert host.
class RoutingFaultTest : public LongSimulationTest {
 protected:
  static constexpr double kFaultTimeSeconds = 12;

  RoutingFaultTest() { scenario_.window = {3, 20}; }

  Scenario scenario_ = MakeClusterScenario(Layout::kSeparateRoles,
                                           /*worker_count=*/16, /*rate=*/32);
};

TEST_F(RoutingFaultTest, LostOrchestratorStallsOnlyItsStreamsForTwoSeconds) {
  scenario_.worker_losses = {{.worker_index = 0, .time_s = kFaultTimeSeconds}};

  ExpectOnlyShortStallsOfLostStreams(scenario_);
}

TEST_F(RoutingFaultTest, StreamsLeaveSlowOrchestratorBeforeTheyMiss) {
  scenario_.slowdowns = {{.worker_index = 0,
                          .speed_factor = 0.5,
                          .added_round_trip_s = 0.006,
                          .start_s = kFaultTimeSeconds}};

  const SimulationResult result = RunScenario(scenario_);

  EXPECT_GE(result.run.totals.resume_count, 10);
  EXPECT_GE(SumWorkload(result).GetGoodFraction(), bench::kMinGoodFraction);
}

TEST_F(RoutingFaultTest, DistantOrchestratorCausesNoLongGapAndGetsNoStream) {
  scenario_.slowdowns = {{.worker_index = 0,
                          .added_round_trip_s = 0.01,
                          .start_s = kFaultTimeSeconds}};

  const SimulationResult result = RunScenario(scenario_);

  for (const bench::RequestRecord& record : result.records) {
    if (!scenario_.window.Contains(record.request.arrival_s)) continue;
    SCOPED_TRACE(record.id);
    EXPECT_LE(GetMaxGapSeconds(record), 0.5);
    if (record.request.arrival_s < kFaultTimeSeconds + 2) continue;
    EXPECT_EQ(record.resume_count, 0);
  }
}

class RoutingSeedTest : public RoutingFaultTest,
                        public testing::WithParamInterface<int> {
 protected:
  RoutingSeedTest() { scenario_.seed = GetParam(); }
};

// Streams from before the slowdown have seconds of slack on their mean gaps.
TEST_P(RoutingSeedTest, StreamsLeaveAWorseningOrchestratorBeforeALongGap) {
  scenario_.traffic.workload.output_mean = 200;
  scenario_.traffic.rate = 16;
  scenario_.cluster.network.median_delay = std::chrono::microseconds(500);
  double start_s = kFaultTimeSeconds;
  for (const double added_round_trip_s : {0.003, 0.005, 0.004, 0.012}) {
    scenario_.slowdowns.push_back({.worker_index = 0,
                                   .added_round_trip_s = added_round_trip_s,
                                   .start_s = start_s++});
  }

  const SimulationResult result = RunScenario(scenario_);

  EXPECT_GE(result.run.totals.resume_count, 10);
  for (const bench::RequestRecord& record : result.records) {
    if (!scenario_.window.Contains(record.request.arrival_s)) continue;
    EXPECT_LE(GetMaxGapSeconds(record), 0.5) << record.id;
  }
}

// Each episode moves an eighth of the streams, or more.
TEST_P(RoutingSeedTest, StreamsLeaveEachOfSeveralWorseningOrchestrators) {
  scenario_.window = {3, 40};
  scenario_.traffic.workload.output_mean = 200;
  scenario_.traffic.rate = 16;
  scenario_.cluster.network.median_delay = std::chrono::microseconds(500);
  for (int worker_index = 0; worker_index < 4; ++worker_index) {
    const double episode_start_s = kFaultTimeSeconds + 7 * worker_index;
    for (int step = 0;
         const double added_round_trip_s : {0.003, 0.005, 0.004, 0.012}) {
      scenario_.slowdowns.push_back({.worker_index = worker_index,
                                     .added_round_trip_s = added_round_trip_s,
                                     .start_s = episode_start_s + step,
                                     .duration_s = 6.0 - step});
      ++step;
    }
  }

  const SimulationResult result = RunScenario(scenario_);

  EXPECT_GE(result.run.totals.resume_count, 40);
  EXPECT_EQ(result.run.totals.SumTenants().gap.CountAbove(0.5), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoutingSeedTest, testing::Values(1, 2, 3));

TEST_F(RoutingFaultTest, DistantOrchestratorGetsStreamsAfterItRecovers) {
  scenario_.slowdowns = {{.worker_index = 0,
                          .added_round_trip_s = 0.01,
                          .start_s = 2,
                          .duration_s = 5}};
  // The loss shows how many streams it has.
  scenario_.worker_losses = {{.worker_index = 0, .time_s = 19}};
  scenario_.window = {10, 20};

  ExpectOnlyShortStallsOfLostStreams(scenario_);
}

}  // namespace
}  // namespace moeserve::simulation
