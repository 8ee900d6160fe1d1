#include "model/kernels/quantize.h"

#include <cmath>
#include <numeric>
#include <vector>

#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

constexpr float kEpsilon = 1e-5F;

TEST(QuantizeTest, RoundsTiesToEven) {
  std::vector<float> input = {-127, 0.5, 1.5, 2.5, -0.5, -1.5, 126.5};
  input.resize(kDimensionMultiple);
  std::vector<float> expected = {-127, 0, 2, 2, 0, -2, 126};
  expected.resize(kDimensionMultiple);
  ForEachInstructionSet([&] {
    const QuantizedBatch output(1, input.size());
    QuantizeVector(input, &output[0]);
    EXPECT_EQ(output.Dequantize(0), expected);
  });
}

void ExpectScalarBits(Arithmetic arithmetic) {
  RandomInputs random;
  for (const int size : {64, 256, 1024}) {
    for (const float deviation : {0.0F, 1e-42F, 1e-13F, 0.02F, 1.0F, 1e15F}) {
      SCOPED_TRACE(testing::Message()
                   << "size " << size << ", deviation " << deviation);
      const std::vector<float> input = random.GenerateFloats(size, deviation);
      const std::vector<float> weights = random.GenerateFloats(size, 1);
      const QuantizedBatch expected(2, size);
      std::vector<float> expected_sum = weights;
      scalar::QuantizeVector(input, &expected[0]);
      scalar::NormalizeAndQuantize(input, weights.data(), kEpsilon,
                                   &expected[1], arithmetic);
      scalar::AddQuantizedVector(expected[1], expected_sum, arithmetic);
      std::vector<float> expected_values = input;
      scalar::NormalizeVector(expected_values, weights.data(), kEpsilon);
      scalar::ApplyHadamard(expected_values);
      ForEachInstructionSet([&] {
        const QuantizedBatch actual(2, size);
        std::vector<float> actual_sum = weights;
        QuantizeVector(input, &actual[0]);
        NormalizeAndQuantize(input, weights.data(), kEpsilon, &actual[1],
                             arithmetic);
        AddQuantizedVector(actual[1], actual_sum, arithmetic);
        std::vector<float> actual_values = input;
        NormalizeVector(actual_values, weights.data(), kEpsilon);
        ApplyHadamard(actual_values);
        EXPECT_EQ(actual_values, expected_values);
        EXPECT_TRUE(actual == expected);
        EXPECT_EQ(actual_sum, expected_sum);
      });
    }
  }
}

TEST(QuantizeTest, MatchesScalarBits) {
  ExpectScalarBits(Arithmetic::kSeeded);
  ExpectScalarBits(Arithmetic::kTrained);
}

TEST(QuantizeTest, HadamardTransformSpreadsOutlierAndIsItsOwnInverse) {
  std::vector<float> input(2 * kHadamardSize);
  input[kHadamardSize + 37] = 80;
  std::vector<float> values = input;

  ApplyHadamard(values);
  for (int i = 0; i < values.size(); ++i)
    EXPECT_EQ(std::abs(values[i]), i < kHadamardSize ? 0 : 10);
  ApplyHadamard(values);
  EXPECT_EQ(values, input);
}

TEST(QuantizeTest, ApproximatesExactRmsNorm) {
  RandomInputs random;
  const std::vector<float> input = random.GenerateFloats(256, 7);
  const std::vector<float> weights = random.GenerateScales(256, 100);
  const double mean_square =
      std::inner_product(input.begin(), input.end(), input.begin(), 0.0) /
      input.size();
  std::vector<double> expected(input.size());
  for (size_t i = 0; i < input.size(); ++i)
    expected[i] = input[i] * weights[i] / std::sqrt(mean_square + kEpsilon);
  const QuantizedBatch output(1, input.size());

  NormalizeAndQuantize(input, weights.data(), kEpsilon, &output[0]);

  EXPECT_LT(ComputeRelativeError(output.Dequantize(0), expected), 0.015);
}

}  // namespace
}  // namespace moeserve
