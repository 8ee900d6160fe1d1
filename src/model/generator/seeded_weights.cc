// The constants of this file were tuned in journal/design/seeded-model.md. The
// only function of <cmath> that it uses is sqrt, which IEEE 754 defines
// exactly.

#include "model/generator/seeded_weights.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>

#include "model/kernels/quantize.h"
#include "model/kernels/random.h"
#include "model/kernels/rope_table.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {
namespace {

// The residual stream has three kinds of channels: a +-1 code of the token's
// topic, constant ones, and content. Random matrices read and write only the
// content, or they would add a bias that grows from layer to layer. Norm
// weights give the content a variance of about 1.
constexpr int kTopicChannelCount = kTopicCount / 2;
constexpr int kConstantChannelCount = 4;
constexpr int kFirstContentChannel = kTopicChannelCount + kConstantChannelCount;

// Standard deviations of the outputs of a matrix, for inputs of variance 1.
constexpr float kQueryKeyGain = 1.2F;
constexpr float kAttentionOutputGain = 0.3F;
constexpr float kExpertOutputGain = 0.6F;
constexpr float kRouterGain = 1.0F;
constexpr float kOutputHeadGain = 2.0F;
// Scales the rows that write to topic and constant channels.
constexpr float kLeakageGain = 0.01F;
// The magnitude of the topic and constant channels after a norm. It is near
// that of the largest content channel, so int8 keeps them precise.
constexpr float kStructureInputGain = 2.5F;
// Estimated: what attention and the experts of one layer add to the variance of
// a content channel.
constexpr float kVariancePerLayer = 0.06F;

// In layer 0, the keys are constant, so scores depend only on RoPE: head `h`
// attends to the token `h + 1` positions back, with this score.
constexpr float kLocalAttentionScore = 48.0F;
constexpr float kLocalAttentionOutputGain = 0.8F;
// Estimated: the variance of a content channel after that attention.
constexpr float kInitialVariance = 1.5F;

// Router logits, in units of kRouterGain. The bias of the hot experts grows
// with the affinity, so that their share is the same at every locality.
constexpr int kHotExpertCount = 5;
constexpr int kTopicExpertCount = 6;
constexpr float kMaxTopicAffinity = 3.0F;

float GetHotExpertBias(float locality) {
  return 1.73F + locality * (0.08F + locality * 1.71F);
}

// The first head of the last layer attends uniformly and adds this many times
// the mean topic code of the context to the token's own.
constexpr float kContextTopicGain = 1.25F;

// Output logits. A word gets kTopicLogit per unit of its topic code.
constexpr float kTopicLogit = 4.0F;
constexpr float kEosLogit = 5.75F;
constexpr float kRepetitionLogit = -4.0F;  // For the input token itself.
constexpr float kFragmentLogit = -2.0F;
constexpr float kByteLogit = -8.0F;
constexpr float kSpecialLogit = -24.0F;

// The kinds of random sequences besides those of DenseRole.
constexpr int kExpertStream = 100;
constexpr int kExpertRankStream = 101;

// The standard deviation of FillRandomValues().
constexpr float kValueDeviation = 52.254F;

uint64_t DeriveSeed(uint64_t seed, int stream, int layer, int index) {
  return GetRandomBits(GetRandomBits(GetRandomBits(seed, stream), layer),
                       index);
}

// Each value is the difference of two uniform samples of [0, 127]. The size of
// `values` is a multiple of 8.
void FillRandomValues(uint64_t seed, std::span<int8_t> values) {
  constexpr uint64_t kTopBits = 0x8080808080808080;
  for (size_t i = 0; i < values.size(); i += sizeof(uint64_t)) {
    const uint64_t minuends = GetRandomBits(seed, i) | kTopBits;
    const uint64_t subtrahends = GetRandomBits(seed, i + 1) & ~kTopBits;
    const uint64_t differences = (minuends - subtrahends) ^ kTopBits;
    std::memcpy(&values[i], &differences, sizeof(differences));
  }
}

// Returns a factor of about 1.
float GetJitter(uint64_t seed, int index) {
  return static_cast<float>(0.9 + 0.2 * GetRandomFraction(seed, index));
}

// Makes `row` a random vector of Euclidean length `length`.
void FillRandomVector(uint64_t seed, float length, std::span<float> row) {
  float square_sum = 0;
  for (size_t i = 0; i < row.size(); ++i) {
    const uint64_t bits = GetRandomBits(seed, i);
    row[i] = static_cast<int>(bits & 0xffff) - static_cast<int>(bits >> 48);
    square_sum += row[i] * row[i];
  }
  const float scale = length / std::sqrt(square_sum);
  for (float& value : row) value *= scale;
}

void FillContentChannels(uint64_t seed, float length, std::span<float> row) {
  std::fill_n(row.begin(), kFirstContentChannel, 0.0F);
  FillRandomVector(seed, length, row.subspan(kFirstContentChannel));
}

void FillConstantChannels(float value, std::span<float> row) {
  std::ranges::fill(row.subspan(kTopicChannelCount, kConstantChannelCount),
                    value);
}

// The codes are the rows of a Hadamard matrix and their negations.
void AddTopicCode(unsigned topic, float weight, std::span<float> row) {
  for (unsigned channel = 0; channel < kTopicChannelCount; ++channel) {
    const int sign_count =
        std::popcount(topic & (channel | kTopicChannelCount));
    row[channel] += sign_count % 2 == 0 ? weight : -weight;
  }
}

float GetContentVariance(int layer) {
  return kInitialVariance + kVariancePerLayer * layer;
}

float GetOutputChannelGain(int channel) {
  return channel < kFirstContentChannel ? kLeakageGain : 1;
}

}  // namespace

std::vector<float> SeededWeights::GenerateNorm(
    const DenseParameter& parameter) const {
  const int size = config_.hidden_size;
  const float content_variance = GetContentVariance(parameter.layer);
  const float root_mean_square =
      std::sqrt((kFirstContentChannel +
                 (size - kFirstContentChannel) * content_variance) /
                size);
  const uint64_t seed =
      DeriveSeed(seed_, static_cast<int>(parameter.role), parameter.layer, 0);
  std::vector<float> weights(size, root_mean_square * kStructureInputGain);
  for (int i = kFirstContentChannel; i < size; ++i) {
    weights[i] =
        root_mean_square / std::sqrt(content_variance) * GetJitter(seed, i);
  }
  return weights;
}

QuantizedRows SeededWeights::GenerateMatrix(
    const DenseParameter& parameter) const {
  const auto [row_count, column_count] = parameter.shape;
  std::vector<float> row(column_count);
  std::vector<std::byte> storage(QuantizedVector::GetByteSize(column_count));
  auto* quantized = reinterpret_cast<QuantizedVector*>(storage.data());
  QuantizedRows rows;
  for (int i = 0; i < row_count; ++i) {
    FillRow(
        parameter, i,
        DeriveSeed(seed_, static_cast<int>(parameter.role), parameter.layer, i),
        row);
    QuantizeVector(row, quantized);
    rows.values.insert(rows.values.end(), quantized->values(),
                       quantized->values() + column_count);
    rows.scales.push_back(quantized->scale);
  }
  return rows;
}

void SeededWeights::GenerateExpert(int layer, int expert,
                                   QuantizedRows& rows) const {
  const int hidden_size = config_.hidden_size;
  const int intermediate_size = config_.intermediate_size;
  const uint64_t seed = DeriveSeed(seed_, kExpertStream, layer, expert);
  rows.values.resize(size_t{3} * hidden_size * intermediate_size);
  FillRandomValues(GetRandomBits(seed, 0), rows.values);
  for (int row = 0; row < 2 * intermediate_size; ++row) {
    std::fill_n(&rows.values[row * hidden_size], kFirstContentChannel, 0);
  }

  const auto get_unit_gain_scale = [](float column_count) {
    return 1 / (kValueDeviation * std::sqrt(column_count));
  };
  rows.scales.assign(2 * intermediate_size,
                     get_unit_gain_scale(hidden_size - kFirstContentChannel));
  for (int channel = 0; channel < hidden_size; ++channel) {
    rows.scales.push_back(get_unit_gain_scale(intermediate_size) *
                          kExpertOutputGain * GetOutputChannelGain(channel));
  }
  for (size_t i = 0; i < rows.scales.size(); ++i) {
    rows.scales[i] *= GetJitter(GetRandomBits(seed, 1), i);
  }
}

void SeededWeights::FillRow(const DenseParameter& parameter, int row_index,
                            uint64_t seed, std::span<float> row) const {
  const bool is_last_layer = parameter.layer == config_.layer_count - 1;
  const bool carries_topic = is_last_layer && row_index < kTopicChannelCount;
  if (parameter.layer == 0 && (parameter.role == DenseRole::kQuery ||
                               parameter.role == DenseRole::kKey)) {
    FillLocalAttentionRow(parameter.role, row_index, row);
    return;
  }
  switch (parameter.role) {
    case DenseRole::kEmbedding: {
      const float content_size = row.size() - kFirstContentChannel;
      FillContentChannels(seed, std::sqrt(content_size), row);
      FillConstantChannels(1, row);
      AddTopicCode(row_index / kTokensPerTopic, 1, row);
      break;
    }
    case DenseRole::kQuery: {
      const bool is_uniform = is_last_layer && row_index < config_.head_size;
      FillContentChannels(seed, is_uniform ? kLeakageGain : kQueryKeyGain, row);
      break;
    }
    case DenseRole::kKey:
      FillContentChannels(seed, kQueryKeyGain, row);
      break;
    case DenseRole::kValue:
      FillContentChannels(seed, carries_topic ? 0 : 1, row);
      if (carries_topic) row[row_index] = 1 / kStructureInputGain;
      break;
    case DenseRole::kAttentionOutput: {
      const float gain = parameter.layer == 0 ? kLocalAttentionOutputGain
                                              : kAttentionOutputGain;
      FillRandomVector(seed, gain * GetOutputChannelGain(row_index), row);
      if (carries_topic) row[row_index] = kContextTopicGain;
      break;
    }
    case DenseRole::kRouter:
      FillRouterRow(parameter.layer, row_index, seed, row);
      break;
    default:
      FillOutputHeadRow(row_index, seed, row);
  }
}

void SeededWeights::FillLocalAttentionRow(DenseRole role, int row_index,
                                          std::span<float> row) const {
  const int head_size = config_.head_size;
  const int index = row_index % head_size;
  const bool is_cosine = index < head_size / 2;
  float value = is_cosine ? 1 : 0;
  if (role == DenseRole::kQuery) {
    // The query is the key, rotated backward by `distance` positions.
    const int distance = row_index / head_size + 1;
    const RopeTable table(head_size, distance + 1, config_.rope_theta);
    value = table.GetRow(distance)[index] * (is_cosine ? 2 : -2) *
            kLocalAttentionScore / std::sqrt(static_cast<float>(head_size));
  }
  std::ranges::fill(row, 0.0F);
  FillConstantChannels(value / (kStructureInputGain * kConstantChannelCount),
                       row);
}

void SeededWeights::FillRouterRow(int layer, int expert, uint64_t seed,
                                  std::span<float> row) const {
  constexpr float kLogitUnit = kRouterGain / kStructureInputGain;
  FillContentChannels(seed, kRouterGain, row);
  const int cold_rank = GetExpertRank(layer, expert) - kHotExpertCount;
  if (cold_rank < 0) {
    FillConstantChannels(
        kLogitUnit * GetHotExpertBias(locality_) / kConstantChannelCount, row);
    return;
  }
  float affinity = kLogitUnit * kMaxTopicAffinity * locality_;
  if (layer == config_.layer_count - 1) affinity /= 1 + kContextTopicGain;
  // Topics take the cold experts round-robin. Topics with opposite codes are
  // adjacent, so they never share an expert, whose weights would cancel.
  for (int slot = cold_rank; slot < kTopicCount * kTopicExpertCount;
       slot += config_.expert_count - kHotExpertCount) {
    const int order = slot / kTopicExpertCount;
    AddTopicCode(order / 2 + order % 2 * kTopicChannelCount,
                 affinity / kTopicChannelCount, row);
  }
}

void SeededWeights::FillOutputHeadRow(TokenId token, uint64_t seed,
                                      std::span<float> row) const {
  // The embedding of the input token is still part of the final residual, so
  // a row that opposes its own token's embedding discourages repetition.
  const float content_size = row.size() - kFirstContentChannel;
  const float opposed_length =
      kRepetitionLogit *
      std::sqrt(GetContentVariance(config_.layer_count) / content_size);
  std::vector<float> opposed(row.size());
  FillContentChannels(
      DeriveSeed(seed_, static_cast<int>(DenseRole::kEmbedding), 0, token),
      opposed_length, opposed);
  FillContentChannels(seed,
                      std::sqrt(kOutputHeadGain * kOutputHeadGain -
                                opposed_length * opposed_length),
                      row);
  std::ranges::transform(row, opposed, row.begin(), std::plus());

  float logit = 0;
  switch (tokenizer_.GetKind(token)) {
    case TokenKind::kSpecial:
      logit = token == config_.eos_token ? kEosLogit : kSpecialLogit;
      break;
    case TokenKind::kByte:
      logit = kByteLogit;
      break;
    case TokenKind::kFragment:
      logit = kFragmentLogit;
      break;
    case TokenKind::kWord:
      break;
  }
  FillConstantChannels(logit / (kStructureInputGain * kConstantChannelCount),
                       row);
  if (token == config_.eos_token) return;  // It belongs to no topic.
  AddTopicCode(token / kTokensPerTopic,
               kTopicLogit / (kStructureInputGain * kTopicChannelCount), row);
}

int SeededWeights::GetExpertRank(int layer, int expert) const {
  const uint64_t key = DeriveSeed(seed_, kExpertRankStream, layer, expert);
  int rank = 0;
  for (int other = 0; other < config_.expert_count; ++other) {
    rank += DeriveSeed(seed_, kExpertRankStream, layer, other) < key;
  }
  return rank;
}

}  // namespace moeserve
