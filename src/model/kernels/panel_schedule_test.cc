#include "model/kernels/panel_schedule.h"

#include <random>
#include <vector>

#include "gtest/gtest.h"
#include "model/kernels/random_inputs_testing.h"

namespace moeserve {
namespace {

class PanelScheduleTest : public testing::Test {
 protected:
  static constexpr size_t kExpertSize = kStandardExpert.GetPackedByteSize();
  static constexpr int kMaxExpertCount = 8;

  // Expert `i` has row_counts[i] rows.
  void Plan(const std::vector<size_t>& row_counts) {
    std::vector<ExpertInvocation> invocations;
    invocations.reserve(row_counts.size());
    for (const size_t row_count : row_counts) {
      const auto rows = std::span(rows_).first(row_count);
      invocations.push_back(
          {weights_.data() + invocations.size() * kExpertSize, rows, rows});
    }
    schedule_.Plan(kStandardExpert, invocations,
                   PanelRange::GetAll(kStandardExpert));
  }

  const MappedMemory weights_ = AllocateMemory(kMaxExpertCount * kExpertSize);
  const std::vector<QuantizedVector*> rows_ =
      std::vector<QuantizedVector*>(256);
  PanelSchedule schedule_;
};

TEST_F(PanelScheduleTest, AlternatesLargeAndSmallBatches) {
  Plan({2, kMaxBatchSize, 2, 2});

  // The large batch is spread over the whole schedule.
  const auto first_half = schedule_.panels().first(40);
  EXPECT_EQ(schedule_.panels().size(), 80);
  EXPECT_EQ(schedule_.GetBatches(0).size(), 1);
  EXPECT_NEAR(std::ranges::count(first_half, 0, &PanelSchedule::Panel::queue),
              11, 2);
}

TEST_F(PanelScheduleTest, KeepsLargeBatchBelowTheMeanOutOfTheSecondQueue) {
  Plan({kMaxBatchSize, kMaxBatchSize, 2, 30});

  EXPECT_EQ(schedule_.GetBatches(1).size(), 1);
  EXPECT_EQ(
      std::ranges::count(schedule_.panels(), 0, &PanelSchedule::Panel::queue),
      60);
  EXPECT_EQ(schedule_.panels().size(), 80);
}

TEST_F(PanelScheduleTest, PrefetchesMostWeightsDuringPasses) {
  constexpr int kPassRowCount = 6;
  constexpr int kStepSize = 256;
  std::mt19937 generator(1);
  for (int trial = 0; trial < 100; ++trial) {
    std::vector<size_t> row_counts(1 + trial % kMaxExpertCount);
    for (size_t& count : row_counts)
      count = 1 + (generator() % kMaxBatchSize >> trial % 5);
    Plan(row_counts);
    WeightPrefetcher prefetcher(schedule_);
    size_t scheduled_size = 0;
    size_t prefetched_size = 0;
    for (const PanelSchedule::Panel& panel : schedule_.panels()) {
      const int expert = (panel.weights - weights_.data()) / kExpertSize;
      const int pass_count =
          DivideRoundingUp(row_counts[expert], kPassRowCount);
      const int step_count = panel.size / kStepSize;
      prefetcher.StartPanel(panel, pass_count, step_count, kStepSize);
      scheduled_size += panel.size;
      for (int pass = 0; pass < pass_count; ++pass) {
        const PrefetchRange range = prefetcher.StartPass();
        ASSERT_LE(range.step_size, kStepSize);
        prefetched_size += range.step_size * step_count;
      }
    }
    EXPECT_EQ(scheduled_size, row_counts.size() * kExpertSize);
    // The rest is prefetched at once, without overlapping any arithmetic.
    EXPECT_GT(prefetched_size, 0.85 * scheduled_size);
  }
}

}  // namespace
}  // namespace moeserve
