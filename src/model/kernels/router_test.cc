#include "model/kernels/router.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>
#include <set>
#include <vector>

#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/portable_math.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

using testing::ElementsAre;

struct Selection {
  bool operator==(const Selection&) const = default;

  std::vector<uint8_t> experts;
  std::vector<float> gates;
};

Selection Select(const std::vector<float>& logits, size_t count = 4) {
  Selection selection{std::vector<uint8_t>(count), std::vector<float>(count)};
  SelectExperts(logits, selection.experts, selection.gates);
  return selection;
}

Selection SelectBySorting(const std::vector<float>& logits, size_t count = 4) {
  std::vector<uint8_t> ranking(logits.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking,
                           [&](int a, int b) { return logits[a] > logits[b]; });
  Selection selection{std::vector<uint8_t>(count), std::vector<float>(count)};
  std::copy_n(ranking.begin(), selection.experts.size(),
              selection.experts.begin());
  std::ranges::sort(selection.experts);
  std::ranges::transform(
      selection.experts, selection.gates.begin(), [&](int expert) {
        return scalar::ComputeExp2((logits[expert] - logits[ranking[0]]) *
                                   kLog2E);
      });
  const float sum =
      std::accumulate(selection.gates.begin(), selection.gates.end(), 0.0F);
  for (float& gate : selection.gates) gate /= sum;
  return selection;
}

TEST(RouterTest, ReturnsSoftmaxOfLargestLogitsInIndexOrder) {
  const Selection selection =
      Select({-1, std::log(2.0F), 0, std::log(4.0F), 0, std::log(3.0F)});

  EXPECT_THAT(selection.experts, ElementsAre(1, 2, 3, 5));
  EXPECT_THAT(selection.gates, testing::Pointwise(testing::FloatNear(1e-6),
                                                  {0.2, 0.1, 0.4, 0.3}));
}

TEST(RouterTest, ReturnsPartOfSoftmaxOverAllLogits) {
  Selection selection{std::vector<uint8_t>(2), std::vector<float>(2)};
  SelectExperts(
      std::array{std::log(4.0F), 0.0F, std::log(3.0F), std::log(2.0F)},
      selection.experts, selection.gates, GateSoftmax::kOverAll);

  EXPECT_THAT(selection.experts, ElementsAre(0, 2));
  EXPECT_THAT(selection.gates,
              testing::Pointwise(testing::FloatNear(1e-6), {0.4, 0.3}));
}

TEST(RouterTest, MatchesSortingImplementation) {
  RandomInputs random;
  ForEachInstructionSet([&] {
    for (int trial = 0; trial < 1000; ++trial) {
      std::vector<float> logits =
          random.GenerateFloats(4 + trial % 61, trial % 3 == 0 ? 50 : 2);
      if (trial % 2 == 0) {
        for (float& logit : logits) logit = std::round(logit);
      }
      EXPECT_EQ(Select(logits), SelectBySorting(logits)) << "trial " << trial;
    }
  });
}

TEST(RouterTest, MatchesSortingImplementationForAnyShape) {
  RandomInputs random;
  ForEachInstructionSet([&] {
    for (int trial = 0; trial < 1000; ++trial) {
      std::vector<float> logits = random.GenerateFloats(8 + trial % 121, 2);
      if (trial % 3 == 0) {
        for (float& logit : logits) logit = std::round(logit);
      }
      const int count = 1 + trial % 8;
      EXPECT_EQ(Select(logits, count), SelectBySorting(logits, count))
          << "trial " << trial;
    }
  });
}

TEST(RouterTest, SelectsDistinctExpertsForLogitsThatAreNotFinite) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  ForEachInstructionSet([&] {
    for (const float value : {kInfinity, -kInfinity, std::nanf("")}) {
      std::vector<float> logits(6, value);
      logits[4] = 1;
      const Selection selection = Select(logits);
      EXPECT_EQ(
          std::set(selection.experts.begin(), selection.experts.end()).size(),
          4);
      EXPECT_THAT(selection.experts, testing::Each(testing::Lt(6)));
      EXPECT_THAT(Select(logits, 6).experts, ElementsAre(0, 1, 2, 3, 4, 5));
    }
  });
}

}  // namespace
}  // namespace moeserve
