#include "model/kernels/attention.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <vector>

#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"
#include "model/kernels/layout.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/scalar_kernels_testing.h"

namespace moeserve {
namespace {

constexpr int kLayer = 1;
constexpr int kPositionCount = 600;
constexpr int kPageCount =
    DivideRoundingUp(kPositionCount, kKvPagePositionCount);
constexpr float kTheta = 10000;

// The queries and KV pages of one sequence. Pages start filled with NaN.
class Sequence {
 public:
  explicit Sequence(AttentionShape shape) {
    const KvPageShape page_shape = shape.GetKvPageShape(kLayer + 1);
    const size_t pages_size = page_shape.GetArrayByteSize(kPageCount);
    memory_ =
        AllocateMemory(pages_size + kPositionCount * shape.GetQueryByteSize());
    std::memset(memory_.data(), 0xff, memory_.size());
    for (int page = kPageCount - 1; page >= 0; --page)
      pages_.push_back(memory_.data() + page_shape.GetPageOffset(page));
    std::byte* queries = memory_.data() + pages_size;
    for (int position = 0; position < kPositionCount; ++position) {
      rows_.push_back({queries + position * shape.GetQueryByteSize(),
                       pages_.data(), position});
    }
  }

  std::span<const AttentionRow> rows() const { return rows_; }
  bool operator==(const Sequence& other) const {
    return std::memcmp(memory_.data(), other.memory_.data(), memory_.size()) ==
           0;
  }

 private:
  MappedMemory memory_;
  std::vector<std::byte*> pages_;
  std::vector<AttentionRow> rows_;
};

class AttentionTest : public testing::TestWithParam<AttentionShape> {
 protected:
  // Gives each position the next of `deviations`, in a cycle.
  std::vector<float> GenerateProjections(const std::vector<float>& deviations) {
    std::vector<float> projections;
    for (int position = 0; position < kPositionCount; ++position) {
      std::ranges::copy(
          random_.GenerateFloats(projection_size_,
                                 deviations[position % deviations.size()]),
          std::back_inserter(projections));
    }
    return projections;
  }

  void Store(const Sequence& sequence, std::vector<float>& projections) const {
    StoreQueryKeyValue(shape_, rope_table_, kLayer, sequence.rows(),
                       GetRowPointers(projections, projection_size_));
  }

  void ExpectScalarBits(std::vector<float> projections,
                        const std::vector<int>& chunk_sizes) const {
    const std::vector<float*> inputs =
        GetRowPointers(projections, projection_size_);
    const Sequence expected_sequence(shape_);
    const QuantizedBatch expected(kPositionCount, output_size_);
    for (const AttentionRow& row : expected_sequence.rows()) {
      scalar::StoreQueryKeyValue(shape_, rope_table_, kLayer, row,
                                 inputs[row.position]);
      scalar::ComputeAttention(shape_, kLayer, row, &expected[row.position]);
    }
    ForEachInstructionSet([&] {
      for (const int chunk_size : chunk_sizes) {
        const Sequence sequence(shape_);
        const QuantizedBatch actual(kPositionCount, output_size_);
        for (int begin = 0; begin < kPositionCount; begin += chunk_size) {
          const int size = std::min(chunk_size, kPositionCount - begin);
          const auto rows = sequence.rows().subspan(begin, size);
          StoreQueryKeyValue(shape_, rope_table_, kLayer, rows,
                             std::span(inputs).subspan(begin, size));
          ComputeAttention(shape_, kLayer, rows,
                           std::span(actual.rows()).subspan(begin, size));
        }
        EXPECT_TRUE(sequence == expected_sequence)
            << "chunk size " << chunk_size;
        EXPECT_TRUE(actual == expected) << "chunk size " << chunk_size;
      }
    });
  }

  // Attends to the stored `rows` in one call.
  void ExpectScalarOutputs(std::span<const AttentionRow> rows) const {
    const QuantizedBatch expected(rows.size(), output_size_);
    for (size_t i = 0; i < rows.size(); ++i)
      scalar::ComputeAttention(shape_, kLayer, rows[i], &expected[i]);
    ForEachInstructionSet([&] {
      const QuantizedBatch actual(rows.size(), output_size_);
      ComputeAttention(shape_, kLayer, rows, actual.rows());
      EXPECT_TRUE(actual == expected);
    });
  }

  // Returns the rotated `head` of `position`, computed with libm.
  std::vector<double> RotateExactly(const std::vector<float>& projections,
                                    int position, int head) const {
    const float* values =
        &projections[position * projection_size_ + head * shape_.head_size];
    const int half = shape_.head_size / 2;
    std::vector<double> rotated(shape_.head_size);
    for (int i = 0; i < half; ++i) {
      const double angle = position * std::pow(double{kTheta}, -1.0 * i / half);
      rotated[i] =
          values[i] * std::cos(angle) - values[half + i] * std::sin(angle);
      rotated[half + i] =
          values[half + i] * std::cos(angle) + values[i] * std::sin(angle);
    }
    return rotated;
  }

  std::vector<double> AttendExactly(const std::vector<float>& projections,
                                    int position) const {
    std::vector<double> output(output_size_);
    for (int head = 0; head < shape_.head_count; ++head) {
      const int key_head =
          shape_.head_count + head * shape_.kv_head_count / shape_.head_count;
      const std::vector<double> query =
          RotateExactly(projections, position, head);
      const auto sums =
          std::span(output).subspan(head * shape_.head_size, shape_.head_size);
      double denominator = 0;
      for (int j = 0; j <= position; ++j) {
        const std::vector<double> key = RotateExactly(projections, j, key_head);
        const double weight = std::exp(
            std::inner_product(key.begin(), key.end(), query.begin(), 0.0) /
            std::sqrt(shape_.head_size));
        const float* values =
            &projections[j * projection_size_ +
                         (key_head + shape_.kv_head_count) * shape_.head_size];
        for (double& sum : sums) sum += weight * *values++;
        denominator += weight;
      }
      for (double& sum : sums) sum /= denominator;
    }
    return output;
  }

  const AttentionShape shape_ = GetParam();
  const int output_size_ = shape_.head_count * shape_.head_size;
  const int projection_size_ =
      output_size_ + 2 * shape_.kv_head_count * shape_.head_size;
  const RopeTable rope_table_{shape_.head_size, kPositionCount, kTheta};
  RandomInputs random_;
};

TEST_P(AttentionTest, MatchesScalarBitsAtEveryChunkSize) {
  ExpectScalarBits(GenerateProjections({1.4F}), {1, 37, kPositionCount});
}

TEST_P(AttentionTest, MatchesScalarBitsOnExtremeValues) {
  std::vector<float> projections =
      GenerateProjections({0, 1, 1e6F, 1e-15F, 0.1F, 30, 2});
  // Equal magnitudes quantize to 127, which saturates 16-bit sums.
  std::fill_n(&projections[300 * projection_size_], 20 * projection_size_,
              1e6F);

  ExpectScalarBits(projections, {64});
}

TEST_P(AttentionTest, ResultDoesNotDependOnOtherSequences) {
  const std::array sequences = {Sequence(shape_), Sequence(shape_)};
  for (const Sequence& sequence : sequences) {
    std::vector<float> projections = GenerateProjections({1});
    Store(sequence, projections);
  }
  std::vector<AttentionRow> rows;
  for (const int position : {599, 0, 256, 255, 3, 63, 64, 511, 512, 17, 400}) {
    rows.push_back(sequences[position % 2].rows()[position]);
  }

  ExpectScalarOutputs(rows);
}

TEST_P(AttentionTest, MatchesScalarBitsWithSharedPrefixPages) {
  const std::array sequences = {Sequence(shape_), Sequence(shape_)};
  for (const Sequence& sequence : sequences) {
    std::vector<float> projections = GenerateProjections({1});
    Store(sequence, projections);
  }
  std::vector<AttentionRow> rows;
  std::vector<std::vector<std::byte*>> page_tables;
  for (const int shared_page_count : {kPageCount, 5, 4, 1, 0}) {
    // At 63 and 255, a row may read nothing but shared pages.
    for (const int position : {599, 63, 300, 255}) {
      AttentionRow row = sequences[1].rows()[position];
      auto& pages = page_tables.emplace_back(
          row.kv_pages, row.kv_pages + position / kKvPagePositionCount + 1);
      std::copy_n(sequences[0].rows()[0].kv_pages,
                  std::min<size_t>(shared_page_count, pages.size()),
                  pages.begin());
      row.kv_pages = pages.data();
      rows.push_back(row);
    }
  }

  ExpectScalarOutputs(rows);
}

TEST_P(AttentionTest, RoundsExponentTiesToEven) {
  const Sequence sequence(shape_);
  std::vector<float> projections = GenerateProjections({1});
  Store(sequence, projections);
  // Exponents become multiples of 2^-11, so some lie halfway between integers.
  for (const AttentionRow& row : sequence.rows()) {
    std::fill_n(QueryView(shape_, row.query).scales(), shape_.head_count,
                0x1p-11F);
    for (int kv_head = 0; kv_head < shape_.kv_head_count; ++kv_head) {
      const KvBlock block(shape_,
                          row.kv_pages[row.position / kKvPagePositionCount],
                          kLayer, kv_head);
      block.scales()[row.position % kKvPagePositionCount].key =
          EncodeKvScale(1);
    }
  }

  ExpectScalarOutputs(sequence.rows());
}

TEST_P(AttentionTest, ApproximatesExactAttention) {
  // Scores have a standard deviation of 2.
  std::vector<float> projections = GenerateProjections({1.4F});
  const Sequence sequence(shape_);
  const QuantizedBatch outputs(kPositionCount, output_size_);
  Store(sequence, projections);

  ComputeAttention(shape_, kLayer, sequence.rows(), outputs.rows());

  for (const int position : {0, 9, 255, 256, 599}) {
    EXPECT_LT(ComputeRelativeError(outputs.Dequantize(position),
                                   AttendExactly(projections, position)),
              0.04)
        << "position " << position;
  }
}

// The presets, one query head per KV head, and several groups per KV head.
INSTANTIATE_TEST_SUITE_P(Shapes, AttentionTest,
                         testing::Values(kTinyAttention, kStandardAttention,
                                         kLargeAttention,
                                         AttentionShape{2, 2, 64},
                                         AttentionShape{6, 1, 32}));

INSTANTIATE_TEST_SUITE_P(
    TrainedShapes, AttentionTest,
    testing::Values(AttentionShape{2, 1, 64, Arithmetic::kTrained},
                    AttentionShape{4, 1, 128, Arithmetic::kTrained},
                    AttentionShape{1, 1, 128, Arithmetic::kTrained}));

}  // namespace
}  // namespace moeserve
