#include "model/kernels/scalar_kernels_testing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "model/kernels/arithmetic.h"
#include "model/kernels/layout.h"
#include "model/kernels/portable_math.h"

namespace moeserve::scalar {
namespace {

using PartialSums = std::array<float, kPartialSumCount>;

float RoundToNearest(float x) { return (x + kRoundingBias) - kRoundingBias; }

float ReducePartialSums(PartialSums sums) {
  for (int half = kPartialSumCount / 2; half >= 1; half /= 2) {
    for (int i = 0; i < half; ++i) sums[i] += sums[i + half];
  }
  return sums[0];
}

float ComputeCoarseExp2(float x) {
  x = std::clamp(x, -kMaxExponent, kMaxExponent);
  const float exponent = RoundToNearest(x);
  const float fraction = x - exponent;
  return std::ldexp(
      (fraction + kCoarseExp2Linear) * fraction + kCoarseExp2Constant,
      static_cast<int>(exponent));
}

float GetMagnitude(std::span<const float> input) {
  float magnitude = kMinMagnitude;
  for (const float x : input) magnitude = std::max(magnitude, std::abs(x));
  return magnitude;
}

// Returns the scale.
float Quantize(std::span<const float> input, int8_t* values) {
  const float magnitude = GetMagnitude(input);
  for (const float x : input) {
    *values++ = RoundToNearest(x * (kMaxQuantizedValue / magnitude));
  }
  return magnitude / kMaxQuantizedValue;
}

// Returns the encoded scale.
uint16_t QuantizeKv(std::span<const float> input, int8_t* values) {
  const uint16_t scale =
      EncodeKvScale(GetMagnitude(input) / kMaxQuantizedValue);
  for (const float x : input) {
    *values++ = RoundToNearest(x * (1 / DecodeKvScale(scale)));
  }
  return scale;
}

// Returns the product without the scale of `input`.
std::vector<float> Multiply(MatrixShape shape, const std::byte* packed,
                            const int8_t* input) {
  std::vector<float> product(shape.row_count);
  for (int row = 0; row < shape.row_count; ++row) {
    int32_t sum = 0;
    for (int column = 0; column < shape.column_count; ++column) {
      const std::byte value = packed[GetValueOffset(shape, row, column)];
      sum += (static_cast<int>(value) - kUnsignedBias) * input[column];
    }
    product[row] =
        static_cast<float>(sum) *
        *reinterpret_cast<const float*>(packed + GetScaleOffset(shape, row));
  }
  return product;
}

std::vector<float> Rotate(const float* head, const float* rotations,
                          AttentionShape shape) {
  const int half = shape.head_size / 2;
  std::vector<float> rotated(shape.head_size);
  for (int i = 0; i < half; ++i) {
    const float cosine = rotations[i];
    const float sine = rotations[half + i];
    rotated[i] = head[i] * cosine - head[half + i] * sine;
    rotated[half + i] = head[half + i] * cosine + head[i] * sine;
  }
  if (shape.arithmetic == Arithmetic::kTrained) ApplyHadamard(rotated);
  return rotated;
}

struct CachedPosition {
  float score;
  float value_scale;
  std::vector<int8_t> values;
};

CachedPosition ReadPosition(AttentionShape shape, int layer,
                            const AttentionRow& row, int head, int position) {
  const KvBlock block(shape, row.kv_pages[position / kKvPagePositionCount],
                      layer, head / (shape.head_count / shape.kv_head_count));
  const int slot = position % kKvPagePositionCount;
  const int8_t* query = QueryView(shape, row.query).values(head);
  int32_t dot_product = 0;
  std::vector<int8_t> values(shape.head_size);
  for (int i = 0; i < shape.head_size; ++i) {
    const int key =
        block.keys()[GetInterleavedOffset(kKvPagePositionCount, slot, i)];
    dot_product += (key - kUnsignedBias) * query[i];
    values[i] = block.values()[GetInterleavedOffset(shape.head_size, i, slot)];
  }
  return {.score = static_cast<float>(dot_product) *
                   DecodeKvScale(block.scales()[slot].key),
          .value_scale = DecodeKvScale(block.scales()[slot].value),
          .values = std::move(values)};
}

void AttendHead(AttentionShape shape, int layer, const AttentionRow& row,
                int head, std::span<float> output) {
  const float query_scale = QueryView(shape, row.query).scales()[head];
  float max_score = -std::numeric_limits<float>::infinity();
  PartialSums denominators{};
  for (int begin = 0; begin <= row.position; begin += kSpanPositionCount) {
    std::vector<CachedPosition> span;
    float span_max_score = -std::numeric_limits<float>::infinity();
    float max_value_scale = 0;
    for (int position = begin;
         position <= row.position && position < begin + kSpanPositionCount;
         ++position) {
      span.push_back(ReadPosition(shape, layer, row, head, position));
      span_max_score = std::max(span_max_score, span.back().score);
      max_value_scale = std::max(max_value_scale, span.back().value_scale);
    }
    PartialSums span_denominators{};
    std::vector<int32_t> sums(shape.head_size);
    std::vector<float> exponentials;
    float max_weight = 0;
    for (const CachedPosition& position : span) {
      exponentials.push_back(
          ComputeCoarseExp2((position.score - span_max_score) * query_scale));
      max_weight =
          std::max(max_weight, exponentials.back() * position.value_scale);
    }
    const bool is_trained = shape.arithmetic == Arithmetic::kTrained;
    const float weight_scale = is_trained
                                   ? max_weight / kMaxAttentionWeight
                                   : max_value_scale / kProbabilityFactor;
    for (size_t j = 0; j < span.size(); ++j) {
      const float exponential = exponentials[j];
      span_denominators[j % kPartialSumCount] += exponential;
      const int weight = RoundToNearest(
          is_trained ? exponential * span[j].value_scale *
                           (kMaxAttentionWeight / max_weight)
                     : exponential * (span[j].value_scale *
                                      (kProbabilityFactor / max_value_scale)));
      for (int i = 0; i < shape.head_size; ++i)
        sums[i] += weight * span[j].values[i];
    }
    const float new_max_score = std::max(max_score, span_max_score);
    const float old_factor =
        ComputeExp2((max_score - new_max_score) * query_scale);
    const float span_factor =
        ComputeExp2((span_max_score - new_max_score) * query_scale);
    max_score = new_max_score;
    for (int i = 0; i < kPartialSumCount; ++i) {
      denominators[i] =
          denominators[i] * old_factor + span_denominators[i] * span_factor;
    }
    for (int i = 0; i < shape.head_size; ++i) {
      output[i] = output[i] * old_factor +
                  static_cast<float>(sums[i]) * (span_factor * weight_scale);
    }
  }
  for (float& x : output) x *= 1 / ReducePartialSums(denominators);
}

}  // namespace

float ComputeExp2(float x) {
  x = x > -kMaxExponent ? x : -kMaxExponent;
  const float biased = x + kRoundingBias;
  const float fraction = x - (biased - kRoundingBias);
  float sum = 0;
  for (const float coefficient : kExp2Coefficients) {
    sum = sum * fraction + coefficient;
  }
  return std::bit_cast<float>(std::bit_cast<uint32_t>(sum) +
                              (std::bit_cast<uint32_t>(biased) << 23));
}

void QuantizeVector(std::span<const float> input, QuantizedVector* output) {
  output->scale = Quantize(input, output->values());
}

void NormalizeAndQuantize(std::span<const float> input, const float* weights,
                          float epsilon, QuantizedVector* output,
                          Arithmetic arithmetic) {
  PartialSums squares{};
  std::vector<float> weighted(input.size());
  for (size_t i = 0; i < input.size(); ++i) {
    squares[i % kPartialSumCount] += input[i] * input[i];
    weighted[i] = input[i] * weights[i];
  }
  if (arithmetic == Arithmetic::kTrained) ApplyHadamard(weighted);
  output->scale =
      Quantize(weighted, output->values()) /
      std::sqrt(ReducePartialSums(squares) / input.size() + epsilon);
}

void AddQuantizedVector(const QuantizedVector& input, std::span<float> sum,
                        Arithmetic arithmetic) {
  std::vector<float> values(input.values(), input.values() + sum.size());
  if (arithmetic == Arithmetic::kTrained) ApplyHadamard(values);
  for (size_t i = 0; i < sum.size(); ++i) sum[i] += values[i] * input.scale;
}

void ApplyHadamard(std::span<float> values) {
  for (size_t distance = 1; distance < kHadamardSize; distance *= 2) {
    for (size_t i = 0; i < values.size(); ++i) {
      if ((i & distance) != 0) continue;
      const float first = values[i];
      values[i] = first + values[i + distance];
      values[i + distance] = first - values[i + distance];
    }
  }
  for (float& value : values) value *= kHadamardFactor;
}

void NormalizeVector(std::span<float> values, const float* weights,
                     float epsilon) {
  PartialSums squares{};
  for (size_t i = 0; i < values.size(); ++i)
    squares[i % kPartialSumCount] += values[i] * values[i];
  const float factor =
      1 / std::sqrt(ReducePartialSums(squares) / values.size() + epsilon);
  for (float& value : values) value = value * *weights++ * factor;
}

void MultiplyMatrixAndAdd(MatrixShape shape, const std::byte* packed,
                          const QuantizedVector& input, float* output) {
  for (const float x : Multiply(shape, packed, input.values()))
    *output++ += x * input.scale;
}

void RunExpert(ExpertShape shape, const std::byte* weights,
               const QuantizedVector& input, QuantizedVector* output) {
  const std::vector<float> gate_up =
      Multiply(shape.GetGateUpShape(), weights, input.values());
  std::vector<float> activations(shape.intermediate_size);
  for (int i = 0; i < shape.intermediate_size; ++i) {
    const float gate = gate_up[GetGateRow(i)];
    const float up = gate_up[GetGateRow(i) + kPanelGateCount];
    activations[i] =
        gate * up /
        (ComputeCoarseExp2(gate * (input.scale * -kLog2E)) + kCoarseExp2Factor);
  }
  std::vector<int8_t> values(activations.size());
  const float scale = Quantize(activations, values.data()) *
                      (input.scale * input.scale * kCoarseExp2Factor);
  const std::byte* down = weights + shape.GetGateUpShape().GetPackedByteSize();
  output->scale =
      scale * Quantize(Multiply(shape.GetDownShape(), down, values.data()),
                       output->values());
}

void CombineExpertOutputs(int hidden_size,
                          std::span<const QuantizedVector* const> outputs,
                          std::span<const float> gates,
                          QuantizedVector* combined) {
  std::vector<float> sum(hidden_size);
  for (size_t slot = 0; slot < outputs.size(); ++slot) {
    for (int i = 0; i < hidden_size; ++i) {
      sum[i] +=
          outputs[slot]->values()[i] * (gates[slot] * outputs[slot]->scale);
    }
  }
  combined->scale = Quantize(sum, combined->values());
}

void StoreQueryKeyValue(AttentionShape shape, const RopeTable& rope_table,
                        int layer, const AttentionRow& row,
                        const float* projections) {
  const int head_size = shape.head_size;
  const float* rotations = rope_table.GetRow(row.position);
  const float* head = projections;
  const QueryView query(shape, row.query);
  for (int h = 0; h < shape.head_count; ++h, head += head_size) {
    query.scales()[h] =
        Quantize(Rotate(head, rotations, shape), query.values(h)) *
        (kLog2E / std::sqrt(static_cast<float>(head_size)));
    query.bias_corrections()[h] = 0;
    for (int i = 0; i < head_size; ++i) {
      query.bias_corrections()[h] -= kUnsignedBias * query.values(h)[i];
    }
  }
  const int slot = row.position % kKvPagePositionCount;
  for (int h = 0; h < shape.kv_head_count; ++h, head += head_size) {
    const KvBlock block(
        shape, row.kv_pages[row.position / kKvPagePositionCount], layer, h);
    std::vector<int8_t> key(head_size);
    std::vector<int8_t> value(head_size);
    block.scales()[slot].key =
        QuantizeKv(Rotate(head, rotations, shape), key.data());
    block.scales()[slot].value = QuantizeKv(
        {head + shape.kv_head_count * head_size, value.size()}, value.data());
    for (int i = 0; i < head_size; ++i) {
      block.keys()[GetInterleavedOffset(kKvPagePositionCount, slot, i)] =
          key[i] + kUnsignedBias;
      block.values()[GetInterleavedOffset(head_size, i, slot)] = value[i];
    }
  }
}

void ComputeAttention(AttentionShape shape, int layer, const AttentionRow& row,
                      QuantizedVector* output) {
  std::vector<float> heads(shape.head_count * shape.head_size);
  for (int head = 0; head < shape.head_count; ++head) {
    AttendHead(
        shape, layer, row, head,
        std::span(heads).subspan(head * shape.head_size, shape.head_size));
  }
  output->scale = Quantize(heads, output->values());
}

}  // namespace moeserve::scalar
