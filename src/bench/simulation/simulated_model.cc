#include "bench/simulation/simulated_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <set>
#include <utility>

#include "bench/simulation/cpu_time.h"
#include "model/kernels/instruction_set.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::simulation {
namespace {

// A core of speed 1: AMD Zen 5, with the other cores busy.
constexpr double kMacsPerSecond = 270e9;
constexpr double kNominalMacsPerSecond = 255e9;  // What the roles assume of it.
constexpr double kWeightBytesPerSecond = 11.5e9;
constexpr double kDenseWeightBytesPerSecond = 40e9;  // From the shared cache.
constexpr double kKvBytesPerSecond = 9.5e9;
constexpr double kSoftmaxSecondsPerScore = 0.2e-9;
constexpr double kRowOverheadSeconds = 0.4e-6;  // Norms, rotation and routing.
constexpr double kCombineSecondsPerElement = 0.6e-9;
constexpr double kSampleSeconds = 5e-6;

// The routing of the generated models; see docs/model-directory.md.
constexpr int kHotExpertCount = 5;
constexpr int kExpertsPerTopic = 6;
constexpr double kHotCallFraction = 0.6;
constexpr int kRoutesPerTopic = 16;

constexpr int kActivationDivisor = 8;

// The elements of a residual that are used.
constexpr int kTokenElement = 0;
constexpr int kValidLayerCountElement = 1;

constexpr std::array<float, kPresetExpertsPerToken> kGates = {1, 2, 3, 4};

// Tags and their gated sums are integers below 2^24, so floats hold them
// exactly.
float GetRowTag(TokenId token, int position, int layer) {
  return static_cast<float>((token * 7919 + position * 131 + layer) %
                            (1 << 20));
}

void ChargeDenseProduct(size_t row_count, double weight_count) {
  ChargeCpuSeconds(weight_count * (row_count / kMacsPerSecond +
                                   1 / kDenseWeightBytesPerSecond));
}

// Reading weights overlaps with arithmetic, but not fully. The hypotenuse fits
// the real kernels; see journal/design/simulation.md.
double GetExpertSeconds(ExpertShape shape, size_t expert_count,
                        size_t row_count) {
  const double weight_count = 3.0 * shape.hidden_size * shape.intermediate_size;
  const double read_time = expert_count / kWeightBytesPerSecond;
  const double compute_time = row_count / kMacsPerSecond;
  return weight_count *
         std::sqrt(read_time * read_time + compute_time * compute_time);
}

void CopyTags(const ExpertInvocation& invocation) {
  for (size_t row = 0; row < invocation.inputs.size(); ++row) {
    invocation.outputs[row]->scale = invocation.inputs[row]->scale;
  }
}

float SumTags(std::span<const QuantizedVector* const> outputs,
              std::span<const float> gates) {
  float sum = 0;
  for (size_t slot = 0; slot < gates.size(); ++slot)
    sum += gates[slot] * outputs[slot]->scale;
  return sum;
}

void SimulateExperts(ExpertShape shape,
                     std::span<const ExpertInvocation> invocations) {
  size_t row_count = 0;
  for (const ExpertInvocation& invocation : invocations) {
    CopyTags(invocation);
    row_count += invocation.inputs.size();
  }
  ChargeCpuSeconds(GetExpertSeconds(shape, invocations.size(), row_count));
}

void SimulateExpertPart(ExpertShape shape, const ExpertInvocation& invocation,
                        ExpertPart part, float* /*activations*/) {
  if (part.is_down) CopyTags(invocation);
  ChargeCpuSeconds(GetExpertSeconds(shape, 1, invocation.inputs.size()) *
                   (part.is_down ? 1 : 2.0 / part.count) / 3);
}

void SimulateCombination(int hidden_size,
                         std::span<const QuantizedVector* const> outputs,
                         std::span<const float> gates,
                         QuantizedVector* combined) {
  combined->scale = SumTags(outputs, gates);
  ChargeCpuSeconds(kActivationDivisor * hidden_size *
                   kCombineSecondsPerElement);
}

// `experts` starts with the layer's hot experts, followed by the topic's.
std::array<uint8_t, kPresetExpertsPerToken> DrawRoute(
    std::span<const uint8_t> experts, std::mt19937_64& random) {
  const size_t hot_count = std::binomial_distribution(kPresetExpertsPerToken,
                                                      kHotCallFraction)(random);
  std::set<uint8_t> selected;
  while (selected.size() < kPresetExpertsPerToken) {
    selected.insert(
        experts[selected.size() < hot_count
                    ? random() % kHotExpertCount
                    : kHotExpertCount + random() % kExpertsPerTopic]);
  }
  std::array<uint8_t, kPresetExpertsPerToken> route{};
  std::ranges::copy(selected, route.begin());
  return route;
}

}  // namespace

ModelConfig ShortenActivations(ModelConfig config) {
  config.hidden_size /= kActivationDivisor;
  config.intermediate_size *= kActivationDivisor;
  return config;
}

double GetExpertMessageScale(const ModelConfig& config) {
  const auto get_row_bytes = [](int hidden_size) -> double {
    const ExpertRowLayout layout({.hidden_size = hidden_size});
    return layout.input_byte_size() + layout.output_byte_size();
  };
  return get_row_bytes(config.hidden_size) /
         get_row_bytes(config.hidden_size / kActivationDivisor);
}

TokenId GetNextToken(TokenId token, int position) {
  return token - token % kTokensPerTopic +
         (token * 37 + position * 11 + position / 7) % kTokensPerTopic;
}

SimulatedDecoder::SimulatedDecoder(const ModelConfig& config)
    : config_(ShortenActivations(config)),
      full_hidden_size_(config.hidden_size) {
  OverrideNominalMacsPerSecond(kNominalMacsPerSecond);
  std::mt19937_64 random(config_.expert_count);
  std::vector<uint8_t> experts(config_.expert_count);
  std::iota(experts.begin(), experts.end(), 0);
  for (int layer = 0; layer < config_.layer_count; ++layer) {
    std::shuffle(experts.begin(), experts.end(), random);
    for (int topic = 0; topic < kTopicCount; ++topic) {
      std::shuffle(experts.begin() + kHotExpertCount, experts.end(), random);
      for (int index = 0; index < kRoutesPerTopic; ++index)
        routes_.push_back(DrawRoute(experts, random));
    }
  }
}

SimulatedDecoder::~SimulatedDecoder() { OverrideNominalMacsPerSecond(0); }

void SimulatedDecoder::EmbedToken(TokenId token, float* residual) const {
  residual[kTokenElement] = static_cast<float>(token);
  residual[kValidLayerCountElement] = 0;
}

void SimulatedDecoder::ProjectQkv(int /*layer*/,
                                  std::span<const TokenRow> rows) const {
  ChargeDenseProduct(rows.size(),
                     full_hidden_size_ * config_.head_size *
                         (config_.head_count + 2 * config_.kv_head_count));
}

void SimulatedDecoder::Attend(int /*layer*/,
                              std::span<const TokenRow> rows) const {
  const int query_size = config_.head_count * config_.head_size;
  const double compute_seconds_per_position =
      2 * query_size / kMacsPerSecond +
      config_.head_count * kSoftmaxSecondsPerScore;
  const double read_seconds_per_position =
      2 * config_.kv_head_count * config_.head_size / kKvBytesPerSecond;
  double seconds = rows.size() * kRowOverheadSeconds;
  int position_count = 0;  // Summed over the adjacent rows of one sequence.
  for (size_t index = 0; index < rows.size(); ++index) {
    const TokenRow& row = rows[index];
    position_count += row.position + 1;
    if (index + 1 == rows.size() || rows[index + 1].kv_pages != row.kv_pages) {
      seconds += std::max(
          (row.position + 1) * read_seconds_per_position,
          std::exchange(position_count, 0) * compute_seconds_per_position);
    }
  }
  ChargeCpuSeconds(seconds);
}

void SimulatedDecoder::Route(int layer, std::span<const TokenRow> rows,
                             std::byte* expert_inputs) const {
  const int query_size = config_.head_count * config_.head_size;
  const ExpertRowLayout layout(config_);
  for (size_t index = 0; index < rows.size(); ++index) {
    const TokenRow& row = rows[index];
    const auto token = static_cast<TokenId>(row.residual[kTokenElement]);
    const ExpertInput input = layout.GetInput(expert_inputs, index);
    std::ranges::copy(routes_[(layer * kTopicCount + token / kTokensPerTopic) *
                                  kRoutesPerTopic +
                              token % kRoutesPerTopic],
                      input.experts.begin());
    std::ranges::copy(kGates, input.gates.begin());
    input.activation.scale = GetRowTag(token, row.position, layer);
  }
  ChargeDenseProduct(rows.size(),
                     full_hidden_size_ * (query_size + config_.expert_count));
}

void SimulatedDecoder::AddExpertResult(const ExpertInput& input,
                                       const ExpertResult& result,
                                       float* residual) const {
  constexpr float kGateSum =
      std::accumulate(kGates.begin(), kGates.end(), 0.0F);
  const float sum = result.combined != nullptr
                        ? result.combined->scale
                        : SumTags(result.outputs, input.gates);
  if (sum == kGateSum * input.activation.scale)
    ++residual[kValidLayerCountElement];
}

void SimulatedDecoder::ComputeLogitSlice(std::span<const TokenRow> rows,
                                         int slice_index, int /*slice_count*/,
                                         float* logits) const {
  if (slice_index > 0) return;  // The first slice is the whole vocabulary.
  const int vocabulary_size = config_.vocabulary_size;
  std::fill_n(logits, rows.size() * vocabulary_size, 0.0F);
  for (size_t index = 0; index < rows.size(); ++index) {
    const TokenRow& row = rows[index];
    TokenId token = GetNextToken(
        static_cast<TokenId>(row.residual[kTokenElement]), row.position);
    if (row.residual[kValidLayerCountElement] != config_.layer_count)
      token ^= 1;
    logits[index * vocabulary_size + token] = 1;
  }
  ChargeCpuSeconds(rows.size() * kSampleSeconds);
  ChargeDenseProduct(rows.size(), full_hidden_size_ * vocabulary_size);
}

ExpertKernels GetSimulatedExpertKernels() {
  return {SimulateExperts, SimulateExpertPart, SimulateCombination,
          [] { return -1; }};
}

}  // namespace moeserve::simulation
