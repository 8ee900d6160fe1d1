#include "model/kernels/random_inputs_testing.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace moeserve {

MappedMemory AllocateMemory(size_t size) {
  return MappedMemory::Reserve(size, MappedMemory::PageSize::kHuge).value();
}

QuantizedBatch::QuantizedBatch(int row_count, int element_count)
    : element_count_(element_count),
      records_(row_count, std::vector<uint32_t>(
                              QuantizedVector::GetByteSize(element_count) /
                              sizeof(uint32_t))) {
  for (std::vector<uint32_t>& record : records_) {
    rows_.push_back(reinterpret_cast<QuantizedVector*>(record.data()));
  }
}

std::vector<float> QuantizedBatch::Dequantize(int row) const {
  std::vector<float> values(rows_[row]->values(),
                            rows_[row]->values() + element_count_);
  for (float& value : values) value *= rows_[row]->scale;
  return values;
}

std::vector<float> RandomInputs::GenerateFloats(size_t size,
                                                float standard_deviation) {
  std::normal_distribution<float> distribution;
  std::vector<float> values(size);
  for (float& value : values)
    value = standard_deviation * distribution(generator_);
  return values;
}

std::vector<float> RandomInputs::GenerateScales(size_t size,
                                                float standard_deviation) {
  constexpr float kValueDeviation = 74;
  std::uniform_real_distribution<float> distribution(0.5, 1.5);
  std::vector<float> scales(size);
  for (float& scale : scales)
    scale = standard_deviation / kValueDeviation * distribution(generator_);
  return scales;
}

std::vector<int8_t> RandomInputs::GenerateValues(size_t size) {
  std::vector<int8_t> values(size);
  for (int8_t& value : values) value = static_cast<int8_t>(generator_());
  return values;
}

std::vector<int8_t> RandomInputs::GenerateExtremeValues(int row_count,
                                                        int column_count) {
  std::vector<int8_t> values = GenerateValues(row_count * column_count);
  for (size_t i = 0; i < values.size(); ++i) {
    const std::array<int, 5> patterns = {-128, 127, values[i] < 0 ? -128 : 127,
                                         0, values[i]};
    values[i] = patterns[i / column_count % patterns.size()];
  }
  return values;
}

QuantizedBatch RandomInputs::GenerateBatch(int row_count, int element_count) {
  QuantizedBatch batch(row_count, element_count);
  for (QuantizedVector* row : batch.rows()) {
    row->scale = GenerateScales(1, 1)[0];
    std::ranges::copy(GenerateValues(element_count), row->values());
  }
  return batch;
}

QuantizedBatch RandomInputs::GenerateExtremeBatch(int row_count,
                                                  int element_count) {
  constexpr std::array<float, 7> kScales = {0.01F,  0.02F, 1e4F, 0.003F,
                                            1e-20F, 0.5F,  0};
  const std::vector<int8_t> values =
      GenerateExtremeValues(row_count, element_count);
  QuantizedBatch batch(row_count, element_count);
  for (int row = 0; row < row_count; ++row) {
    batch[row].scale = kScales[row % kScales.size()];
    std::copy_n(&values[row * element_count], element_count,
                batch[row].values());
  }
  return batch;
}

double ComputeRelativeError(const std::vector<float>& actual,
                            const std::vector<double>& expected) {
  double squared_error = 0;
  double squared_norm = 0;
  for (size_t i = 0; i < expected.size(); ++i) {
    squared_error += (actual[i] - expected[i]) * (actual[i] - expected[i]);
    squared_norm += expected[i] * expected[i];
  }
  return std::sqrt(squared_error / squared_norm);
}

std::vector<float*> GetRowPointers(std::vector<float>& values,
                                   int column_count) {
  std::vector<float*> rows;
  for (size_t i = 0; i < values.size(); i += column_count)
    rows.push_back(&values[i]);
  return rows;
}

}  // namespace moeserve
