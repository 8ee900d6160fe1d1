#ifndef MOESERVE_MODEL_KERNELS_RANDOM_INPUTS_TESTING_H_
#define MOESERVE_MODEL_KERNELS_RANDOM_INPUTS_TESTING_H_

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "base/mapped_memory.h"
#include "model/kernels/attention.h"
#include "model/kernels/expert.h"
#include "model/kernels/quantized_vector.h"

namespace moeserve {

inline constexpr ExpertShape kTinyExpert{64, 64};
inline constexpr ExpertShape kStandardExpert{256, 512};
inline constexpr ExpertShape kLargeExpert{1024, 1536};
inline constexpr AttentionShape kTinyAttention{2, 1, 32};
inline constexpr AttentionShape kStandardAttention{4, 1, 64};
inline constexpr AttentionShape kLargeAttention{8, 2, 128};

// Returns zero-filled, aligned memory on huge pages.
MappedMemory AllocateMemory(size_t size);

// Separately allocated quantized vectors, so that sanitizers detect overruns.
class QuantizedBatch {
 public:
  QuantizedBatch(int row_count, int element_count);

  const std::vector<QuantizedVector*>& rows() const { return rows_; }
  QuantizedVector& operator[](int row) const { return *rows_[row]; }
  std::vector<float> Dequantize(int row) const;

  // Compares all bits.
  bool operator==(const QuantizedBatch& other) const {
    return records_ == other.records_;
  }

 private:
  int element_count_;
  std::vector<std::vector<uint32_t>> records_;
  std::vector<QuantizedVector*> rows_;
};

// Seeded inputs for tests and benchmarks.
class RandomInputs {
 public:
  std::vector<float> GenerateFloats(size_t size, float standard_deviation);
  // Returns scales that give uniform int8 values this standard deviation.
  std::vector<float> GenerateScales(size_t size, float standard_deviation);
  // Returns uniform values in [-128, 127].
  std::vector<int8_t> GenerateValues(size_t size);
  // Returns rows that are, in turn, all -128, all 127, a mix of both, all 0 and
  // uniform. Their products saturate a 16-bit sum.
  std::vector<int8_t> GenerateExtremeValues(int row_count, int column_count);
  // Returns rows with a standard deviation of about 1.
  QuantizedBatch GenerateBatch(int row_count, int element_count);
  // Returns extreme values with scales from 0 to 1e4.
  QuantizedBatch GenerateExtremeBatch(int row_count, int element_count);

 private:
  std::mt19937_64 generator_{1};
};

// Returns |actual - expected| / |expected| in the Euclidean norm.
double ComputeRelativeError(const std::vector<float>& actual,
                            const std::vector<double>& expected);

// Returns pointers to the rows of a row-major array.
std::vector<float*> GetRowPointers(std::vector<float>& values,
                                   int column_count);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_RANDOM_INPUTS_TESTING_H_
