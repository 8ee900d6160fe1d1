// Tests the routing and the output of the seeded weights.

#include "model/inspection/model_statistics.h"

#include "base/machine.h"
#include "base/status_testing.h"
#include "model/reference/reference_testing.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

ModelStatistics MeasureWorkload(const ReferenceModel& model,
                                const bench::WorkloadOptions& options,
                                int request_count) {
  const bench::Workload workload(options, /*seed=*/1);
  return MeasureModel(model, GetTestTokenizer(), workload, request_count,
                      GetCoreCount())
      .value();
}

void ExpectRealisticStatistics(const ModelStatistics& statistics) {
  EXPECT_THAT(statistics.hot_call_share, AllOf(Ge(0.55), Le(0.65)));
  EXPECT_LT(statistics.total_idle_fraction, 0.01);
  for (const OutputStatistics& output :
       {statistics.greedy, statistics.sampled}) {
    EXPECT_GT(output.on_topic_fraction, 0.9);
    EXPECT_GT(output.word_fraction, 0.97);
    EXPECT_LT(output.repeated_fraction, 0.05);
    EXPECT_LT(output.eos_fraction, 0.01);
  }
  EXPECT_GT(statistics.greedy.new_pair_fraction, 0.6);
  EXPECT_GT(statistics.sampled.new_pair_fraction, 0.9);
}

TEST(ModelStatisticsTest, TinyIsSkewedAndVariedUnderPeak) {
  ExpectRealisticStatistics(MeasureWorkload(GetTinyReferenceModel(), {}, 48));
}

TEST(ModelStatisticsTest, StandardIsSkewedAndVariedUnderShortenedPeak) {
  ExpectRealisticStatistics(
      MeasureWorkload(GenerateReferenceModel("standard"),
                      {.prompt_mean = 250, .output_mean = 40}, 32));
}

TEST(ModelStatisticsTest, OnTopicRequestLeavesMostExpertsIdle) {
  const ModelStatistics statistics =
      MeasureWorkload(GetTinyReferenceModel(), {.off_topic_fraction = 0}, 16);

  EXPECT_GT(statistics.request_idle_fraction, 0.6);
}

TEST(ModelStatisticsTest, LocalityChangesIdleExpertsButNotSkew) {
  const ModelStatistics statistics =
      MeasureWorkload(GenerateReferenceModel("tiny", /*locality=*/0),
                      {.off_topic_fraction = 0}, 16);

  EXPECT_LT(statistics.request_idle_fraction, 0.2);
  EXPECT_THAT(statistics.hot_call_share, AllOf(Ge(0.55), Le(0.65)));
}

}  // namespace
}  // namespace moeserve
