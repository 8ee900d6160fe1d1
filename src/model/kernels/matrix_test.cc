#include "model/kernels/matrix.h"

#include <numeric>
#include <vector>

#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

class MatrixTest : public testing::TestWithParam<MatrixShape> {
 protected:
  MatrixTest() {
    PackMatrix(shape_, values_.data(), scales_.data(), packed_.data());
  }

  const MatrixShape shape_ = GetParam();
  RandomInputs random_;
  const std::vector<int8_t> values_ =
      random_.GenerateExtremeValues(shape_.row_count, shape_.column_count);
  const std::vector<float> scales_ =
      random_.GenerateScales(shape_.row_count, 1);
  const MappedMemory packed_ = AllocateMemory(shape_.GetPackedByteSize());
};

TEST_P(MatrixTest, ComputesExactProductsAtEveryBatchSize) {
  for (const int batch_size : {0, 1, 2, 3, 4, 5, 6, 13}) {
    const QuantizedBatch inputs =
        random_.GenerateExtremeBatch(batch_size, shape_.column_count);
    std::vector<float> expected;
    for (const QuantizedVector* input : inputs.rows()) {
      for (int row = 0; row < shape_.row_count; ++row) {
        const int64_t sum = std::inner_product(
            input->values(), input->values() + shape_.column_count,
            &values_[row * shape_.column_count], int64_t{0});
        expected.push_back(static_cast<float>(sum) * scales_[row] *
                           input->scale);
      }
    }
    ForEachInstructionSet([&] {
      std::vector<float> actual(expected.size(), 1);
      MultiplyMatrix(shape_, packed_.data(), inputs.rows(),
                     GetRowPointers(actual, shape_.row_count));
      EXPECT_TRUE(actual == expected) << "batch size " << batch_size;
    });
  }
}

TEST_P(MatrixTest, AddsProductsWithScalarBits) {
  constexpr int kBatchSize = 101;
  const QuantizedBatch inputs =
      random_.GenerateBatch(kBatchSize, shape_.column_count);
  const std::vector<float> residuals =
      random_.GenerateFloats(kBatchSize * shape_.row_count, 10);
  std::vector<float> expected = residuals;
  for (int i = 0; i < kBatchSize; ++i) {
    scalar::MultiplyMatrixAndAdd(shape_, packed_.data(), inputs[i],
                                 &expected[i * shape_.row_count]);
  }
  ForEachInstructionSet([&] {
    std::vector<float> actual = residuals;
    MultiplyMatrixAndAdd(shape_, packed_.data(), inputs.rows(),
                         GetRowPointers(actual, shape_.row_count));
    EXPECT_TRUE(actual == expected);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, MatrixTest,
                         testing::Values(MatrixShape{64, 64},
                                         MatrixShape{8192, 64},
                                         MatrixShape{384, 256},
                                         MatrixShape{1536, 1024},
                                         MatrixShape{64, kMaxColumnCount}));

}  // namespace
}  // namespace moeserve
