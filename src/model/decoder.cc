#include "model/decoder.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/prefetch.h"
#include "base/status_macros.h"
#include "base/task_pool.h"
#include "model/dense_weights.h"
#include "model/kernels/expert.h"
#include "model/kernels/quantize.h"
#include "model/kernels/router.h"

namespace moeserve {
namespace {

static_assert(kMaxExpertCount <= kMaxRouterLogitCount);

// Rows are processed in tiles, which bounds the scratch memory of a thread and
// keeps intermediate results in its cache.
constexpr size_t kTileRowCount = 96;
// The projections of a smaller tile stay in the L1 cache, but each tile reads
// the weights again.
constexpr size_t kSmallTileRowCount = 18;
constexpr size_t kMaxSmallTileMatrixSize = 256 << 10;

// A product prefetches all of its matrix except the start.
constexpr size_t kMatrixPrefetchSize = 2048;

template <typename Element>
using TileArray = std::array<Element, kTileRowCount>;

// The intermediate results of one tile. Allocates only when it grows.
class Scratch {
 public:
  // Returns `row_count` vectors, whose values are 64-byte aligned.
  std::span<QuantizedVector*> GetVectors(size_t row_count, int element_count) {
    const size_t stride = 1 + element_count / sizeof(CacheLine);
    CacheLine* lines = Reserve(vector_lines_, row_count * stride);
    for (size_t i = 0; i < row_count; ++i) {
      vectors_[i] =
          reinterpret_cast<QuantizedVector*>(&lines[i * stride + 1]) - 1;
    }
    return std::span(vectors_).first(row_count);
  }

  std::span<float* const> GetFloatRows(size_t row_count, int element_count) {
    const size_t stride = element_count * sizeof(float) / sizeof(CacheLine);
    CacheLine* lines = Reserve(float_lines_, row_count * stride);
    for (size_t i = 0; i < row_count; ++i) {
      float_rows_[i] = reinterpret_cast<float*>(&lines[i * stride]);
    }
    return std::span(float_rows_).first(row_count);
  }

 private:
  struct alignas(64) CacheLine {
    std::array<std::byte, 64> bytes;
  };

  static CacheLine* Reserve(std::vector<CacheLine>& lines, size_t line_count) {
    if (lines.size() < line_count) lines.resize(line_count);
    return lines.data();
  }

  std::vector<CacheLine> vector_lines_;
  std::vector<CacheLine> float_lines_;
  TileArray<QuantizedVector*> vectors_;
  TileArray<float*> float_rows_;
};

// Calls run_tile(tile, index of its first row) for each tile.
template <typename Function>
void ForEachTile(std::span<const TokenRow> rows, Function run_tile,
                 size_t tile_size = kTileRowCount) {
  for (size_t start = 0; start < rows.size(); start += tile_size) {
    run_tile(rows.subspan(start, std::min(tile_size, rows.size() - start)),
             start);
  }
}

Scratch& GetThreadScratch() {
  thread_local Scratch scratch;
  return scratch;
}

AttentionShape GetAttentionShape(const ModelConfig& config) {
  return {.head_count = config.head_count,
          .kv_head_count = config.kv_head_count,
          .head_size = config.head_size,
          .arithmetic = config.arithmetic};
}

std::span<const AttentionRow> GetAttentionRows(
    const ModelConfig& config, std::span<const TokenRow> tile,
    TileArray<AttentionRow>& storage) {
  for (size_t i = 0; i < tile.size(); ++i) {
    storage[i] = {
        tile[i].query, tile[i].kv_pages, tile[i].position,
        std::as_bytes(std::span(tile[i].residual, config.hidden_size))};
  }
  return std::span(storage).first(tile.size());
}

// Normalizes the residuals of `tile` into `normalized`, and multiplies the
// result with `matrix`.
void NormalizeAndMultiply(const ModelConfig& config, const float* norm_weights,
                          const PackedMatrix& matrix,
                          std::span<const TokenRow> tile,
                          std::span<QuantizedVector* const> normalized,
                          std::span<float* const> outputs) {
  Prefetch(norm_weights, config.hidden_size * sizeof(float));
  Prefetch(matrix.bytes, kMatrixPrefetchSize);
  for (size_t i = 0; i < tile.size(); ++i) {
    NormalizeAndQuantize(std::span(tile[i].residual, config.hidden_size),
                         norm_weights, config.norm_epsilon, normalized[i],
                         config.arithmetic);
  }
  MultiplyMatrix(matrix.shape, matrix.bytes, normalized, outputs);
}

// `projection` starts with the query heads, which the key heads follow.
void NormalizeQueryAndKey(const ModelConfig& config,
                          const LayerWeights& weights, float* projection) {
  const auto normalize = [&](const float* norm, int head_count) {
    const int total_size = head_count * config.head_size;
    const int size = config.query_key_norm == QueryKeyNorm::kPerHead
                         ? config.head_size
                         : total_size;
    for (int begin = 0; begin < total_size; begin += size)
      NormalizeVector(std::span(projection + begin, size), norm + begin,
                      config.norm_epsilon);
    projection += total_size;
  };
  normalize(weights.query_norm, config.head_count);
  normalize(weights.key_norm, config.kv_head_count);
}

// Returns where Attend() stores the output of each row: at the end of its
// query, whose scales leave room for the header.
std::span<QuantizedVector* const> GetAttentionOutputs(
    const ModelConfig& config, std::span<const TokenRow> tile,
    TileArray<QuantizedVector*>& storage) {
  const size_t offset =
      GetAttentionShape(config).GetQueryByteSize() -
      QuantizedVector::GetByteSize(config.head_count * config.head_size);
  for (size_t i = 0; i < tile.size(); ++i)
    storage[i] = reinterpret_cast<QuantizedVector*>(tile[i].query + offset);
  return std::span(storage).first(tile.size());
}

// Also prefetches `expert_inputs`, which RouteTokens() writes next.
void AddAttention(const DenseWeights& weights, int layer,
                  std::span<const TokenRow> tile,
                  std::span<const std::byte> expert_inputs) {
  const PackedMatrix& matrix = weights.layers[layer].attention_output;
  TileArray<QuantizedVector*> outputs;
  PrefetchForWriting(expert_inputs.data(), expert_inputs.size());
  TileArray<float*> residuals;
  for (size_t i = 0; i < tile.size(); ++i) residuals[i] = tile[i].residual;
  MultiplyMatrixAndAdd(matrix.shape, matrix.bytes,
                       GetAttentionOutputs(weights.config, tile, outputs),
                       std::span(residuals).first(tile.size()));
}

void RouteTokens(const DenseWeights& weights, int layer,
                 std::span<const TokenRow> tile, std::byte* expert_inputs) {
  const ModelConfig& config = weights.config;
  const LayerWeights& layer_weights = weights.layers[layer];
  const ExpertRowLayout layout(config);
  TileArray<QuantizedVector*> activations;
  for (size_t i = 0; i < tile.size(); ++i) {
    activations[i] = &layout.InitializeInput(expert_inputs, i).activation;
  }
  const auto logits = GetThreadScratch().GetFloatRows(
      tile.size(), layer_weights.router.shape.row_count);
  NormalizeAndMultiply(config, layer_weights.expert_norm, layer_weights.router,
                       tile, std::span(activations).first(tile.size()), logits);
  for (size_t i = 0; i < tile.size(); ++i) {
    const ExpertInput input = layout.GetInput(expert_inputs, i);
    SelectExperts(std::span(logits[i], config.expert_count), input.experts,
                  input.gates, config.gate_softmax);
  }
}

class KernelDecoder final : public Decoder {
 public:
  explicit KernelDecoder(std::unique_ptr<const DenseWeights> weights)
      : weights_(std::move(weights)) {}

  const ModelConfig& config() const override { return weights_->config; }
  void EmbedToken(TokenId token, float* residual) const override;
  void ProjectQkv(int layer, std::span<const TokenRow> rows) const override;
  void Attend(int layer, std::span<const TokenRow> rows) const override;
  void Route(int layer, std::span<const TokenRow> rows,
             std::byte* expert_inputs) const override;
  void AddExpertResult(const ExpertInput& input, const ExpertResult& result,
                       float* residual) const override;
  void ComputeLogitSlice(std::span<const TokenRow> rows, int slice_index,
                         int slice_count, float* logits) const override;

 private:
  std::unique_ptr<const DenseWeights> weights_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Decoder>> Decoder::Load(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(auto weights, DenseWeights::Load(model_directory));
  return std::make_unique<KernelDecoder>(std::move(weights));
}

KvPageShape Decoder::GetKvPageShape() const {
  return GetAttentionShape(config()).GetKvPageShape(config().layer_count);
}

size_t Decoder::GetQueryByteSize() const {
  return GetAttentionShape(config()).GetQueryByteSize();
}

size_t Decoder::GetKvPositionByteSize() const {
  return moeserve::GetKvPositionByteSize(GetAttentionShape(config()));
}

void Decoder::PackKvPositions(int layer, std::byte* const* pages, int begin,
                              int end, std::byte* bytes) const {
  moeserve::PackKvPositions(GetAttentionShape(config()), layer, pages, begin,
                            end, bytes);
}

void Decoder::UnpackKvPositions(int layer, std::byte* const* pages, int begin,
                                int end, const std::byte* bytes) const {
  moeserve::UnpackKvPositions(GetAttentionShape(config()), layer, pages, begin,
                              end, bytes);
}

void KernelDecoder::EmbedToken(TokenId token, float* residual) const {
  const size_t hidden_size = config().hidden_size;
  const int8_t* values = weights_->embedding_values + token * hidden_size;
  const float scale = weights_->embedding_scales[token];
  for (size_t i = 0; i < hidden_size; ++i) residual[i] = values[i] * scale;
}

void KernelDecoder::ProjectQkv(int layer,
                               std::span<const TokenRow> rows) const {
  const LayerWeights& layer_weights = weights_->layers[layer];
  const PackedMatrix& matrix = layer_weights.query_key_value;
  Scratch& scratch = GetThreadScratch();
  const auto project = [&](std::span<const TokenRow> tile, size_t /*start*/) {
    TaskPool::YieldToUrgentTasks();
    const auto projections =
        scratch.GetFloatRows(tile.size(), matrix.shape.row_count);
    NormalizeAndMultiply(config(), layer_weights.attention_norm, matrix, tile,
                         scratch.GetVectors(tile.size(), config().hidden_size),
                         projections);
    if (config().query_key_norm != QueryKeyNorm::kNone) {
      for (float* projection : projections)
        NormalizeQueryAndKey(config(), layer_weights, projection);
    }
    TileArray<AttentionRow> attention_rows;
    StoreQueryKeyValue(GetAttentionShape(config()), weights_->rope_table, layer,
                       GetAttentionRows(config(), tile, attention_rows),
                       projections);
  };
  ForEachTile(rows, project,
              matrix.shape.GetPackedByteSize() <= kMaxSmallTileMatrixSize
                  ? kSmallTileRowCount
                  : kTileRowCount);
}

void KernelDecoder::Attend(int layer, std::span<const TokenRow> rows) const {
  ForEachTile(rows, [&](std::span<const TokenRow> tile, size_t /*start*/) {
    TileArray<AttentionRow> attention_rows;
    TileArray<QuantizedVector*> outputs;
    ComputeAttention(GetAttentionShape(config()), layer,
                     GetAttentionRows(config(), tile, attention_rows),
                     GetAttentionOutputs(config(), tile, outputs));
  });
}

void KernelDecoder::Route(int layer, std::span<const TokenRow> rows,
                          std::byte* expert_inputs) const {
  const size_t record_size = ExpertRowLayout(config()).input_byte_size();
  ForEachTile(rows, [&](std::span<const TokenRow> tile, size_t start) {
    const std::span records(expert_inputs + start * record_size,
                            tile.size() * record_size);
    AddAttention(*weights_, layer, tile, records);
    RouteTokens(*weights_, layer, tile, records.data());
  });
}

void KernelDecoder::AddExpertResult(const ExpertInput& input,
                                    const ExpertResult& result,
                                    float* residual) const {
  const int hidden_size = config().hidden_size;
  const QuantizedVector* combined = result.combined;
  if (combined == nullptr) {
    QuantizedVector* sum = GetThreadScratch().GetVectors(1, hidden_size)[0];
    CombineExpertOutputs(hidden_size,
                         std::span(result.outputs).first(input.gates.size()),
                         input.gates, sum);
    combined = sum;
  }
  AddQuantizedVector(*combined, std::span(residual, hidden_size),
                     config().arithmetic);
}

void KernelDecoder::ComputeLogitSlice(std::span<const TokenRow> rows,
                                      int slice_index, int slice_count,
                                      float* logits) const {
  const size_t vocabulary_size = config().vocabulary_size;
  const PackedMatrix& head = weights_->output_head;
  // The padding rows of the last panel would overwrite the next row's logits.
  const int whole_count =
      vocabulary_size / kDimensionMultiple * kDimensionMultiple;
  const auto get_slice_start = [&](int index) {
    return whole_count / kDimensionMultiple * index / slice_count *
           kDimensionMultiple;
  };
  const auto get_panels = [&](int begin, int end) {
    const int column_count = head.shape.column_count;
    return PackedMatrix{
        {end - begin, column_count},
        head.bytes + MatrixShape{begin, column_count}.GetPackedByteSize()};
  };
  const int begin = get_slice_start(slice_index);
  const int end = get_slice_start(slice_index + 1);
  Scratch& scratch = GetThreadScratch();
  ForEachTile(rows, [&](std::span<const TokenRow> tile, size_t start) {
    TileArray<float*> outputs;
    for (size_t i = 0; i < tile.size(); ++i)
      outputs[i] = logits + (start + i) * vocabulary_size + begin;
    const auto inputs = scratch.GetVectors(tile.size(), config().hidden_size);
    NormalizeAndMultiply(config(), weights_->final_norm, get_panels(begin, end),
                         tile, inputs, std::span(outputs).first(tile.size()));
    if (slice_index + 1 < slice_count || end == vocabulary_size) return;
    const auto tails = scratch.GetFloatRows(tile.size(), kDimensionMultiple);
    const PackedMatrix last_panel = get_panels(end, end + kDimensionMultiple);
    MultiplyMatrix(last_panel.shape, last_panel.bytes, inputs, tails);
    for (size_t i = 0; i < tile.size(); ++i)
      std::copy_n(tails[i], vocabulary_size - end, outputs[i] + end - begin);
  });
}

}  // namespace moeserve
