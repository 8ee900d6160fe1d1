#include "bench/simulation/simulation.h"
#include "gmock/gmock.h"

namespace moeserve::simulation {
namespace {

// Returns the fraction of gaps that reach 90 ms among 64 streams, while
// one of four hosts stops for 100 ms in every 500.
double MeasureStalledGapFraction(const PlacementOptions& placement) {
  Scenario scenario{.window = {0, 1}};
  scenario.cluster = {
      .layout = Layout::kSeparateRoles,
      .machine_count = 7,
      .orchestrator_count = 1,
      .network = {.median_delay = std::chrono::microseconds(50)},
      .placement = placement};
  scenario.traffic = {.rate = 0,
                      .floods = {{.rate = 64,
                                  .request_count = 64,
                                  .prompt_length = 20,
                                  .max_tokens = 1000}}};
  scenario.stalls = {{.worker_index = 1, .duration_s = 0.1, .period_s = 0.5}};
  const SimulationResult result = Simulate(scenario).value();
  EXPECT_THAT(result.run.violations, testing::IsEmpty());
  const bench::Histogram gaps = result.run.totals.SumTenants().gap;
  return static_cast<double>(gaps.CountAbove(0.09)) / gaps.GetCount();
}

TEST(ExpertFaultsTest, DefaultSparesHideAStallingHost) {
  PlacementOptions placement = ClusterOptions().placement;
  EXPECT_LT(MeasureStalledGapFraction(placement), 0.005);

  placement.autoscaler.spare_policy = SparePolicy::kNever;
  EXPECT_GT(MeasureStalledGapFraction(placement), 0.01);
}

}  // namespace
}  // namespace moeserve::simulation
