#include "model/kernels/expert.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <vector>

#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/panel_schedule.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

class ExpertTest : public testing::TestWithParam<ExpertShape> {
 protected:
  void Pack(std::vector<int8_t> values) {
    values_ = std::move(values);
    PackExpert(shape_, values_.data(), scales_.data(), packed_.data());
  }

  // Returns one of the three matrices times `input`, without quantization.
  template <typename Float>
  std::vector<double> MultiplyExactly(int matrix,
                                      const std::vector<Float>& input) const {
    std::vector<double> product(matrix_size_ / input.size());
    const int8_t* values = &values_[matrix * matrix_size_];
    for (size_t row = 0; row < product.size(); ++row) {
      for (const double x : input) product[row] += *values++ * x;
      product[row] *= scales_[matrix * shape_.intermediate_size + row];
    }
    return product;
  }

  void ExpectScalarBits(const QuantizedBatch& inputs,
                        const std::vector<size_t>& batch_sizes) {
    const size_t row_count = inputs.rows().size();
    const QuantizedBatch expected(row_count, shape_.hidden_size);
    for (size_t row = 0; row < row_count; ++row) {
      scalar::RunExpert(shape_, packed_.data(), inputs[row], &expected[row]);
    }
    ForEachInstructionSet([&] {
      for (const size_t batch_size : batch_sizes) {
        const QuantizedBatch actual(row_count, shape_.hidden_size);
        for (size_t begin = 0; begin < row_count; begin += batch_size) {
          const size_t size = std::min(batch_size, row_count - begin);
          RunExpert(shape_, packed_.data(),
                    std::span(inputs.rows()).subspan(begin, size),
                    std::span(actual.rows()).subspan(begin, size));
        }
        EXPECT_TRUE(actual == expected) << "batch size " << batch_size;
      }
    });
  }

  const ExpertShape shape_ = GetParam();
  const size_t matrix_size_ = shape_.hidden_size * shape_.intermediate_size;
  RandomInputs random_;
  std::vector<int8_t> values_;
  const std::vector<float> scales_ =
      random_.GenerateScales(2 * shape_.intermediate_size + shape_.hidden_size,
                             1 / std::sqrt(shape_.hidden_size));
  const MappedMemory packed_ = AllocateMemory(shape_.GetPackedByteSize());
};

TEST_P(ExpertTest, MatchesScalarBitsAtEveryBatchSize) {
  Pack(random_.GenerateValues(3 * matrix_size_));
  // Enough rows for several internal batches, unless that takes seconds.
  const size_t row_count = shape_.hidden_size > 256  ? 9
                           : shape_.hidden_size > 64 ? 100
                                                     : 300;

  ExpectScalarBits(random_.GenerateBatch(row_count, shape_.hidden_size),
                   {1, 2, 3, 5, 7, 24, row_count});
}

TEST_P(ExpertTest, InterleavedInvocationsMatchSeparateOnes) {
  const std::vector<int> row_counts = {3, 0, 100, 1, 26, 7, 2};
  std::vector<MappedMemory> weights;
  for (int expert = 0; expert < 3; ++expert) {
    weights.push_back(AllocateMemory(shape_.GetPackedByteSize()));
    PackExpert(shape_, random_.GenerateValues(3 * matrix_size_).data(),
               scales_.data(), weights.back().data());
  }
  const int row_count = std::reduce(row_counts.begin(), row_counts.end());
  const QuantizedBatch inputs =
      random_.GenerateBatch(row_count, shape_.hidden_size);
  const auto make_invocations = [&](const QuantizedBatch& outputs) {
    std::vector<ExpertInvocation> invocations;
    for (int begin = 0; const int count : row_counts) {
      invocations.push_back({weights[invocations.size() % 3].data(),
                             std::span(inputs.rows()).subspan(begin, count),
                             std::span(outputs.rows()).subspan(begin, count)});
      begin += count;
    }
    return invocations;
  };
  const QuantizedBatch expected(row_count, shape_.hidden_size);
  for (const ExpertInvocation& invocation : make_invocations(expected))
    RunExperts(shape_, std::span(&invocation, 1));

  ForEachInstructionSet([&] {
    const QuantizedBatch actual(row_count, shape_.hidden_size);
    RunExperts(shape_, make_invocations(actual));
    EXPECT_TRUE(actual == expected);
  });
}

TEST_P(ExpertTest, PartsMatchWholeInvocation) {
  constexpr int kRowCount = kMaxBatchSize + 7;
  Pack(random_.GenerateValues(3 * matrix_size_));
  const QuantizedBatch inputs =
      random_.GenerateExtremeBatch(kRowCount, shape_.hidden_size);
  const QuantizedBatch expected(kRowCount, shape_.hidden_size);
  RunExpert(shape_, packed_.data(), inputs.rows(), expected.rows());

  ForEachInstructionSet([&] {
    const QuantizedBatch actual(kRowCount, shape_.hidden_size);
    std::vector<float> activations(kRowCount * shape_.intermediate_size);
    for (const ExpertPart part :
         {ExpertPart{.index = 1, .count = 3},
          ExpertPart{.index = 2, .count = 3},
          ExpertPart{.index = 0, .count = 3}, ExpertPart{.is_down = true}}) {
      RunExpertPart(shape_, {packed_.data(), inputs.rows(), actual.rows()},
                    part, activations.data());
    }
    EXPECT_TRUE(actual == expected);
  });
}

TEST_P(ExpertTest, MatchesScalarBitsOnExtremeValues) {
  Pack(random_.GenerateExtremeValues(3 * shape_.intermediate_size,
                                     shape_.hidden_size));

  ExpectScalarBits(random_.GenerateExtremeBatch(35, shape_.hidden_size), {35});
}

// Without VNNI, several of these products are added in 16 bits.
TEST_P(ExpertTest, MatchesScalarBitsWithExtremeDownWeights) {
  std::vector<int8_t> values = random_.GenerateValues(2 * matrix_size_);
  std::ranges::copy(random_.GenerateExtremeValues(shape_.hidden_size,
                                                  shape_.intermediate_size),
                    std::back_inserter(values));
  Pack(std::move(values));
  const size_t row_count = shape_.hidden_size > 256 ? 5 : 60;

  ExpectScalarBits(random_.GenerateBatch(row_count, shape_.hidden_size),
                   {row_count});
}

TEST_P(ExpertTest, ApproximatesExactSwiGlu) {
  Pack(random_.GenerateValues(3 * matrix_size_));
  const QuantizedBatch inputs = random_.GenerateBatch(1, shape_.hidden_size);
  const QuantizedBatch outputs(1, shape_.hidden_size);
  const std::vector<double> gates = MultiplyExactly(0, inputs.Dequantize(0));
  std::vector<double> activations = MultiplyExactly(1, inputs.Dequantize(0));
  for (size_t i = 0; i < gates.size(); ++i)
    activations[i] *= gates[i] / (1 + std::exp(-gates[i]));

  RunExpert(shape_, packed_.data(), inputs.rows(), outputs.rows());

  EXPECT_LT(ComputeRelativeError(outputs.Dequantize(0),
                                 MultiplyExactly(2, activations)),
            0.04);
}

TEST_P(ExpertTest, CombinesOutputsInPlaceWithScalarBits) {
  const std::vector<float> gates = {0.1F, 0.45F, 0.15F, 0.3F};
  ForEachInstructionSet([&] {
    const QuantizedBatch outputs = random_.GenerateBatch(4, shape_.hidden_size);
    const QuantizedBatch expected(1, shape_.hidden_size);
    scalar::CombineExpertOutputs(shape_.hidden_size, outputs.rows(), gates,
                                 &expected[0]);

    CombineExpertOutputs(shape_.hidden_size, outputs.rows(), gates,
                         &outputs[2]);

    EXPECT_EQ(outputs.Dequantize(2), expected.Dequantize(0));
  });
}

INSTANTIATE_TEST_SUITE_P(Presets, ExpertTest,
                         testing::Values(kTinyExpert, kStandardExpert,
                                         kLargeExpert));

}  // namespace
}  // namespace moeserve
