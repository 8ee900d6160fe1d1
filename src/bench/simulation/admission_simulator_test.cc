#include "bench/simulation/admission_simulator.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr AdmissionScenario kScenario{.orchestrator_count = 16,
                                      .streams_per_orchestrator = 400,
                                      .regular_stream_count = 5000};

TEST(AdmissionSimulatorTest, AdmitsEverythingBelowCapacity) {
  const AdmissionResult result = SimulateAdmission(kScenario);

  EXPECT_EQ(result.regular_refused_fraction, 0);
  EXPECT_NEAR(result.mean_stream_count, 5000, 250);
}

TEST(AdmissionSimulatorTest, RefusesMostlyTheFloodingTenant) {
  AdmissionScenario scenario = kScenario;
  scenario.flood_stream_count = 10'000;

  const AdmissionResult result = SimulateAdmission(scenario);

  EXPECT_GT(result.flood_refused_fraction, 0.8);
  EXPECT_LT(result.regular_refused_fraction, 0.1);
  EXPECT_GT(result.mean_stream_count, 0.9 * 16 * 400);
}

}  // namespace
}  // namespace moeserve
