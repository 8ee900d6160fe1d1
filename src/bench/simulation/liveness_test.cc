// No request hangs, and no request or past event locks others out: with prompt
// arrays, small KV memory, slow and hung loads, and long round trips.

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/latency_limits.h"
#include "bench/simulation/scenario_testing.h"
#include "gtest/gtest-spi.h"
#include "gtest/gtest.h"

namespace moeserve::simulation {
namespace {

using bench::Outcome;
using bench::RequestRecord;

constexpr size_t kMebibyte = 1 << 20;  // It holds 5.2 KV pages.

// Returns the count of each error among the prompts of `tenant`.
std::map<std::string, int> CountErrors(const SimulationResult& result,
                                       int tenant) {
  std::map<std::string, int> counts;
  for (const RequestRecord& record : result.records) {
    if (record.request.tenant == tenant &&
        record.outcome != Outcome::kCompleted) {
      ++counts[record.error];
    }
  }
  return counts;
}

// Returns the tenant of the flood.
int AddFlood(Scenario& scenario, const Flood& flood) {
  scenario.traffic.floods.push_back(flood);
  return scenario.traffic.workload.tenant_count +
         std::ssize(scenario.traffic.floods) - 1;
}

class SeededLivenessTest : public LongSimulationTest,
                           public testing::WithParamInterface<int> {
 protected:
  int DrawInteger(int min, int max) {
    return std::uniform_int_distribution(min, max)(random_);
  }
  double DrawReal(double min, double max) {
    return std::uniform_real_distribution(min, max)(random_);
  }

  // It has no requests.
  Scenario DrawCluster() {
    Scenario scenario{.seed = random_(),
                      .window = {0, 20},
                      .cluster = {.layout = static_cast<Layout>(GetParam() % 3),
                                  .machine_count = 6,
                                  .orchestrator_count = 1},
                      .traffic = {.rate = 0}};
    scenario.cluster.orchestrator.scheduler.gap_limit =
        std::chrono::milliseconds(120);
    scenario.cluster.orchestrator.kv_memory_bytes =
        DrawInteger(14, 40) * kMebibyte;
    return scenario;
  }

  // Adds long prompts that compete for the memory with short streams and an
  // array, and a slow or hung disk.
  void AddMemoryPressure(Scenario& scenario) {
    for (int index = 0; index < 4; ++index) {
      AddFlood(scenario, {.start_s = DrawReal(0, 4),
                          .rate = DrawReal(0.2, 2),
                          .request_count = DrawInteger(1, 4),
                          .prompt_length = DrawInteger(1000, 3400),
                          .max_tokens = DrawInteger(1, 600),
                          .prompt_count = index == 0 ? 3 : 1});
    }
    scenario.traffic.rate = 3;
    scenario.traffic.workload.tenant_count = 2;
    scenario.traffic.workload.prompt_mean = DrawInteger(20, 1500);
    scenario.traffic.workload.output_mean = 100;
    scenario.traffic.workload.max_output_length = 300;
    scenario.disk_slowdowns = {
        {.worker_index = scenario.cluster.GetWorkerCount() - 1,
         .time_factor = GetParam() % 2 == 0 ? 200 : DiskSlowdown::kHungFactor,
         .duration_s = DrawReal(0, 15)}};
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
};

TEST_P(SeededLivenessTest, EveryWaitEndsByItsDeadline) {
  Scenario scenario = DrawCluster();
  AddMemoryPressure(scenario);

  const SimulationResult result = RunScenario(scenario);

  const double stall_seconds = ToSeconds(GenerationOptions().stall_timeout);
  for (size_t index = 0; index < result.records.size(); ++index) {
    const RequestRecord& record = result.records[index];
    const AdmissionRecord& admission = result.admissions[index];
    SCOPED_TRACE(record.id);
    // More would be preemptions that let no request run.
    EXPECT_LE(admission.max_failover_count, 5);
    EXPECT_LT(GetMaxGapSeconds(record), stall_seconds);
    EXPECT_THAT(record.error, testing::Not(testing::HasSubstr("stall")));
    // The prompts of an array may wait for each other.
    if (scenario.traffic.GetPromptCount(record.request.tenant) > 1) continue;
    EXPECT_LE(admission.first_admission_time_s.value_or(record.end_time_s) -
                  record.send_time_s,
              ToSeconds(SchedulerOptions().first_token_limit +
                        GetLongPromptAllowance(record.request.prompt.size())));
  }
}

TEST_P(SeededLivenessTest, IdleClusterAdmitsWhatANewOneDoes) {
  constexpr double kProbeStartSeconds = 240;
  Scenario scenario = DrawCluster();
  scenario.window.end_s = kProbeStartSeconds + 10;
  scenario.traffic.workload.tenant_count = 2;
  // Each prompt is late on arrival, but would delay no other.
  scenario.cluster.orchestrator.scheduler.first_token_limit =
      std::chrono::milliseconds(150);
  scenario.cluster.orchestrator.kv_memory_bytes += 16 * kMebibyte;
  const std::vector<int> probe_tenants = {
      AddFlood(scenario, {.start_s = kProbeStartSeconds,
                          .rate = 1,
                          .request_count = 1,
                          .prompt_length = 20,
                          .max_tokens = 2000}),
      AddFlood(scenario, {.start_s = kProbeStartSeconds + 2,
                          .rate = 0.5,
                          .request_count = 4,
                          .prompt_length = 900,
                          .max_tokens = 100})};
  const auto expect_no_probe_error = [&](const SimulationResult& result) {
    for (const int tenant : probe_tenants)
      EXPECT_THAT(CountErrors(result, tenant), testing::IsEmpty());
  };
  expect_no_probe_error(RunScenario(scenario));

  AddMemoryPressure(scenario);
  scenario.traffic.rate_steps = {{DrawReal(5, 15), 40}, {20, 0}};
  scenario.slowdowns = {{.worker_index = 0,
                         .speed_factor = DrawReal(0.1, 1),
                         .added_round_trip_s = DrawReal(0, 0.01),
                         .start_s = DrawReal(0, 15),
                         .duration_s = 60}};
  const SimulationResult result = RunScenario(scenario);

  expect_no_probe_error(result);
  for (const RequestRecord& record : result.records) {
    if (record.send_time_s >= kProbeStartSeconds) continue;
    ASSERT_LT(record.end_time_s, kProbeStartSeconds - 60) << record.id;
  }
}

TEST_P(SeededLivenessTest, ArrayCompletesAndLeavesFreeMemoryToOthers) {
  Scenario scenario = DrawCluster();
  const int array_tenant =
      AddFlood(scenario, {.rate = 1,
                          .request_count = 1,
                          .prompt_length = DrawInteger(2000, 3000),
                          .max_tokens = DrawInteger(500, 1000),
                          .prompt_count = DrawInteger(3, 6)});
  const int small_tenant = AddFlood(scenario, {.start_s = 5,
                                               .rate = 1,
                                               .request_count = 15,
                                               .prompt_length = 10,
                                               .max_tokens = 5});

  const SimulationResult result = RunScenario(scenario);

  EXPECT_THAT(CountErrors(result, array_tenant), testing::IsEmpty());
  EXPECT_THAT(CountErrors(result, small_tenant), testing::IsEmpty());
}

TEST_P(SeededLivenessTest, CallsLeaveAHostWhoseDiskHangs) {
  constexpr double kHangSeconds = 120;
  Scenario scenario = DrawCluster();
  scenario.window.end_s = kHangSeconds;
  scenario.cluster.layout = Layout::kSeparateRoles;
  scenario.cluster.machine_count = 7;
  scenario.disk_slowdowns = {{.worker_index = DrawInteger(1, 3),
                              .time_factor = DiskSlowdown::kHungFactor,
                              .duration_s = kHangSeconds}};
  const int tenant = AddFlood(scenario, {.start_s = DrawReal(0, 5),
                                         .rate = 0.2,
                                         .request_count = 4,
                                         .prompt_length = DrawInteger(1, 200),
                                         .max_tokens = 20,
                                         .prompt_count = DrawInteger(1, 3)});

  const SimulationResult result = RunScenario(scenario);

  EXPECT_THAT(CountErrors(result, tenant), testing::IsEmpty());
  for (const RequestRecord& record : result.records)
    EXPECT_LT(record.end_time_s, kHangSeconds) << record.id;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededLivenessTest, testing::Range(0, 12));

class RepeatedPreemptionTest : public SeededLivenessTest {};

TEST_P(RepeatedPreemptionTest, ReplayGetsATokenBeforeItsNextPreemption) {
  Scenario scenario = DrawCluster();
  AddMemoryPressure(scenario);

  const int max_failover_count =
      std::ranges::max(RunScenario(scenario).admissions, {},
                       &AdmissionRecord::max_failover_count)
          .max_failover_count;

  EXPECT_LE(max_failover_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedPreemptionTest, testing::Values(21));

using LivenessTest = LongSimulationTest;

TEST_F(LivenessTest, ColdStartsUnderBurstsLeaveNoTrace) {
  Scenario scenario{.window = {0, 230}, .traffic = {.rate = 0}};
  scenario.cluster.disk_bytes_per_second = 50e6;
  scenario.cluster.expert_host.idle_timeout = std::chrono::seconds(5);
  for (int index = 0; index < 8; ++index) {
    AddFlood(scenario, {.start_s = 25.0 * index,
                        .rate = 20,
                        .request_count = 50,
                        .prompt_length = 1500,
                        .max_tokens = 5});
  }
  AddFlood(scenario, {.start_s = 180,  // It keeps the blocks resident.
                      .rate = 1,
                      .request_count = 20,
                      .prompt_length = 500,
                      .max_tokens = 5});
  const int tenant = AddFlood(scenario, {.start_s = 200,
                                         .rate = 5,
                                         .request_count = 100,
                                         .prompt_length = 50,
                                         .max_tokens = 150});

  EXPECT_THAT(CountErrors(RunScenario(scenario), tenant), testing::IsEmpty());
}

TEST_F(LivenessTest, ReplaysFindTheOrchestratorWithFreeMemory) {
  Scenario scenario =
      MakeClusterScenario(Layout::kBothRoles, /*worker_count=*/3, /*rate=*/0);
  scenario.window = {0, 20};
  scenario.cluster.last_kv_memory_bytes = 30 * kMebibyte;
  const int tenant = AddFlood(scenario, {.rate = 5,
                                         .request_count = 40,
                                         .prompt_length = 1000,
                                         .max_tokens = 1000});
  scenario.worker_losses = {{.worker_index = 0, .time_s = 9}};

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(result.run.totals.resume_count, 10);
  EXPECT_THAT(CountErrors(result, tenant), testing::IsEmpty());
  for (const RequestRecord& record : result.records)
    EXPECT_LE(GetMaxGapSeconds(record), 5) << record.id;
}

TEST_F(LivenessTest, ReplayOfTheLargestTenantMayUseTheHeadroom) {
  Scenario scenario{
      .window = {0, 20},
      .cluster = {.layout = Layout::kSeparateRoles,
                  .machine_count = 5,
                  .orchestrator_count = 2},
      .traffic = {.rate = 0},
      .worker_losses = {{.worker_index = 0, .time_s = 9}},
      .slowdowns = {{.worker_index = 2, .added_round_trip_s = 0.005}}};
  scenario.cluster.orchestrator.kv_memory_bytes = 32 * kMebibyte;
  scenario.cluster.orchestrator.scheduler.gap_limit = std::chrono::seconds(1);
  // These grow from 94% to 98% of one orchestrator's memory.
  const int tenant = AddFlood(scenario, {.rate = 0.5,
                                         .request_count = 3,
                                         .prompt_length = 3150,
                                         .max_tokens = 220});
  AddFlood(scenario, {.start_s = 8,
                      .rate = 1,
                      .request_count = 1,
                      .prompt_length = 5,
                      .max_tokens = 50});

  const SimulationResult result = RunScenario(scenario);

  EXPECT_GE(result.run.totals.resume_count, 1);
  EXPECT_THAT(CountErrors(result, tenant), testing::IsEmpty());
  for (const RequestRecord& record : result.records)
    EXPECT_LE(GetMaxGapSeconds(record), 5) << record.id;
}

// One orchestrator with 10,048 positions, and no requests.
Scenario MakeSmallMemoryScenario() {
  Scenario scenario{.window = {0, 40}, .traffic = {.rate = 0}};
  scenario.cluster.orchestrator.kv_memory_bytes = 31 * kMebibyte;
  scenario.cluster.layout = Layout::kSeparateRoles;
  scenario.cluster.machine_count = 4;
  scenario.cluster.orchestrator.scheduler.gap_limit =
      std::chrono::milliseconds(120);
  scenario.slowdowns = {{.worker_index = 1, .added_round_trip_s = 0.001}};
  return scenario;
}

// Short requests of ten tenants compete for memory with the second long
// stream of another. That stream has the second record.
SimulationResult RunLargeTenantAmongSmallOnes(double small_tenant_rate) {
  Scenario scenario = MakeSmallMemoryScenario();
  AddFlood(scenario, {.rate = 0.5,
                      .request_count = 2,
                      .prompt_length = 3000,
                      .max_tokens = 1090});
  for (int index = 0; index < 10; ++index) {
    AddFlood(scenario, {.start_s = 4 + 0.23 * index,
                        .rate = small_tenant_rate,
                        .request_count = 10,
                        .prompt_length = 330,
                        .max_tokens = 50});
  }
  return RunScenario(scenario);
}

TEST_F(LivenessTest, ReplayIsNotPreemptedRepeatedlyDuringItsPrefill) {
  const SimulationResult result = RunLargeTenantAmongSmallOnes(0.2);

  EXPECT_GT(result.records[1].resume_count, 0);
  EXPECT_LE(result.admissions[1].max_failover_count, 5);
}

TEST_F(LivenessTest, ReplayOfALargeTenantRunsIfSmallOnesKeepTheMemoryFull) {
  const SimulationResult result = RunLargeTenantAmongSmallOnes(0.3);

  EXPECT_EQ(result.records[1].error, "");
  EXPECT_LE(GetMaxGapSeconds(result.records[1]), 5);
}

TEST_F(LivenessTest, StreamsOfEqualTenantsThatOutgrowTheMemoryComplete) {
  Scenario scenario = MakeSmallMemoryScenario();
  for (int index = 0; index < 12; ++index) {
    AddFlood(scenario, {.start_s = 0.5 * index,
                        .rate = 1,
                        .request_count = 1,
                        .prompt_length = 600,
                        .max_tokens = 1800});
  }

  std::string errors;
  for (const SimulationResult result = RunScenario(scenario);
       const RequestRecord& record : result.records) {
    errors += record.error;
  }

  EXPECT_EQ(errors, "");
}

void ExpectLightLoadAfterRoundTripsLengthen(int added_microseconds) {
  Scenario scenario{
      .window = {0, 25},
      .cluster = {.layout = Layout::kSeparateRoles,
                  .machine_count = 4,
                  .network = {.median_delay = std::chrono::microseconds(20),
                              .retransmission_fraction = 0}},
      .traffic = {.rate = 0},
      .slowdowns = {{.worker_index = 1,
                     .added_round_trip_s = added_microseconds * 1e-6,
                     .start_s = 5}}};
  Flood flood{
      .rate = 10, .request_count = 150, .prompt_length = 20, .max_tokens = 80};
  AddFlood(scenario, flood);
  flood.start_s = 15;
  flood.request_count = 100;
  const int tenant = AddFlood(scenario, flood);

  EXPECT_THAT(CountErrors(RunScenario(scenario), tenant), testing::IsEmpty());
}

// The parameter is the added round trip in microseconds. Round trips take over
// half of the gap limit, or exceed it.
class RoundTripTest : public LongSimulationTest,
                      public testing::WithParamInterface<int> {};

TEST_P(RoundTripTest, LightLoadIsAdmittedSoonAfterRoundTripsLengthen) {
  ExpectLightLoadAfterRoundTripsLengthen(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Delays, RoundTripTest,
                         testing::Range(1000, 2700, 100));

// The parameter is the round trip in microseconds, which exceeds the gap limit.
using ColdRoundTripTest = RoundTripTest;

TEST_P(ColdRoundTripTest, NewOrchestratorRefusesNothingOfALightLoad) {
  Scenario scenario{
      .window = {0, 10},
      .cluster = {.layout = Layout::kSeparateRoles,
                  .machine_count = 4,
                  .core_count = 8,
                  .network = {.median_delay =
                                  std::chrono::microseconds(GetParam() / 2),
                              .delay_sigma = 0.1}},
      .traffic = {.rate = 0}};
  const int tenant = AddFlood(scenario, {.rate = 20,
                                         .request_count = 200,
                                         .prompt_length = 100,
                                         .max_tokens = 80});

  EXPECT_THAT(CountErrors(RunScenario(scenario), tenant), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Delays, ColdRoundTripTest,
                         testing::Values(2200, 3000, 6000, 20000));

}  // namespace
}  // namespace moeserve::simulation
