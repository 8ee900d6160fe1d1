#ifndef MOESERVE_BENCH_SIMULATION_SCENARIO_TESTING_H_
#define MOESERVE_BENCH_SIMULATION_SCENARIO_TESTING_H_

#include <iostream>

#include "absl/base/config.h"
#include "absl/functional/function_ref.h"
#include "bench/simulation/simulation_report.h"
#include "gmock/gmock.h"
#include "gtest/gtest-spi.h"

namespace moeserve::simulation {

inline Scenario MakeClusterScenario(Layout layout, int worker_count,
                                    double rate) {
  Scenario scenario{.window = {20, 50},
                    .cluster = {.layout = layout,
                                .machine_count = worker_count + 3,
                                .gateway_count = 2},
                    .traffic = {.rate = rate}};
  scenario.cluster.orchestrator.scheduler.gap_limit =
      std::chrono::milliseconds(120);
  // Streams of 10 s reach a steady state within the warm-up.
  scenario.traffic.workload.output_mean = 100;
  scenario.traffic.workload.output_sigma = 0.4;
  return scenario;
}

// Also checks the invariants.
inline SimulationResult RunScenario(const Scenario& scenario) {
  SimulationResult result = Simulate(scenario).value();
  std::cout << "rate=" << scenario.traffic.rate << "\n"
            << FormatSummary(scenario, result);
  EXPECT_THAT(result.run.violations, testing::IsEmpty());
  return result;
}

// Excludes the tenants of floods.
inline bench::RequestTotals SumWorkload(const SimulationResult& result) {
  return result.run.totals.SumTenants(0, result.run.settings.tenant_count);
}

// `scenario` must destroy an orchestrator with at least ten streams.
inline void ExpectOnlyShortStallsOfLostStreams(const Scenario& scenario) {
  const SimulationResult result = RunScenario(scenario);
  EXPECT_GE(result.run.totals.resume_count, 10);
  for (const bench::RequestRecord& record : result.records) {
    if (!scenario.window.Contains(record.request.arrival_s)) continue;
    SCOPED_TRACE(record.id);
    EXPECT_EQ(record.outcome, bench::Outcome::kCompleted) << record.error;
    EXPECT_LE(GetMaxGapSeconds(record), 2);
    if (record.resume_count > 0) continue;
    EXPECT_EQ(ClassifyRequest(record, 0.12), bench::Verdict::kGood);
  }
}

// A strict expected failure, for a known issue: `check` must miss
// a target for one of three seeds, and break no invariant.
inline void ExpectKnownIssue(absl::FunctionRef<void(int seed)> check) {
  testing::TestPartResultArray failures;
  for (int seed = 1; seed <= 3 && failures.size() == 0; ++seed) {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check(seed);
  }
  EXPECT_GT(failures.size(), 0) << "the known issue is fixed";
  for (int index = 0; index < failures.size(); ++index) {
    const std::string message = failures.GetTestPartResult(index).message();
    std::cout << "expected failure: " << message << "\n";
    EXPECT_THAT(message, testing::Not(testing::HasSubstr("run.violations")));
  }
}

class LongSimulationTest : public testing::Test {
 protected:
  void SetUp() override {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
    GTEST_SKIP() << "SeededSimulationTest runs the same code in less time";
#endif
  }
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SCENARIO_TESTING_H_
