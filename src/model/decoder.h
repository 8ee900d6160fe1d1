#ifndef MOESERVE_MODEL_DECODER_H_
#define MOESERVE_MODEL_DECODER_H_

#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "model/config.h"
#include "model/expert_row.h"
#include "model/kernels/attention.h"
#include "model/kernels/kv_page_copy.h"

namespace moeserve {

// Changes with the layout of a KV page in messages between orchestrators.
inline constexpr int kKvLayoutVersion = 1;

// One token on its way through the layers.
struct TokenRow {
  float* residual;   // [hidden_size]
  std::byte* query;  // GetQueryByteSize() bytes, 64-byte aligned.
  // The page table of the sequence. Pages are 64-byte aligned and may hold
  // arbitrary bytes at positions that were not written.
  std::byte* const* kv_pages;
  int position;
};

// Every part of the model except the experts. A result never depends on which
// rows share a call. Thread-safe.
class Decoder {
 public:
  // Loads and verifies the dense weights. Reads no expert.
  static absl::StatusOr<std::unique_ptr<Decoder>> Load(
      const std::filesystem::path& model_directory);
  virtual ~Decoder() = default;

  virtual const ModelConfig& config() const = 0;
  KvPageShape GetKvPageShape() const;
  size_t GetQueryByteSize() const;  // A multiple of 64.

  // Copies the first `position_count` positions of a KV page, and touches no
  // byte of another position.
  virtual void CopyKvPositions(int position_count, const std::byte* source,
                               std::byte* destination,
                               KvCopyDirection direction) const {
    CopyKvPagePositions(
        {config().head_count, config().kv_head_count, config().head_size},
        config().layer_count, position_count, source, destination, direction);
  }

  // See kernels/kv_page_copy.h.
  size_t GetKvPositionByteSize() const;
  virtual void PackKvPositions(int layer, std::byte* const* pages, int begin,
                               int end, std::byte* bytes) const;
  virtual void UnpackKvPositions(int layer, std::byte* const* pages, int begin,
                                 int end, const std::byte* bytes) const;

  virtual void EmbedToken(TokenId token, float* residual) const = 0;

  // Writes each row's query, and its key and value into the KV page.
  virtual void ProjectQkv(int layer, std::span<const TokenRow> rows) const = 0;

  // Replaces each row's query with the output of its attention, and accesses no
  // residual. ProjectQkv() must have run at `layer` for all positions up to the
  // row's. Adjacent rows share the reads of their common KV pages.
  virtual void Attend(int layer, std::span<const TokenRow> rows) const = 0;

  // Adds the projected outputs of Attend() to the residuals, and writes one
  // ExpertInput record per row, contiguously, to `expert_inputs`.
  virtual void Route(int layer, std::span<const TokenRow> rows,
                     std::byte* expert_inputs) const = 0;

  void AttendAndRoute(int layer, std::span<const TokenRow> rows,
                      std::byte* expert_inputs) const {
    Attend(layer, rows);
    Route(layer, rows, expert_inputs);
  }

  // Completes a layer: adds the gated sum of the experts to `residual`.
  virtual void AddExpertResult(const ExpertInput& input,
                               const ExpertResult& result,
                               float* residual) const = 0;

  // Writes [rows.size(), vocabulary_size] logits.
  void ComputeLogits(std::span<const TokenRow> rows, float* logits) const {
    ComputeLogitSlice(rows, 0, 1, logits);
  }

  // Writes the part of those logits that is slice `slice_index` of the
  // vocabulary, and reads only that part of the output head.
  virtual void ComputeLogitSlice(std::span<const TokenRow> rows,
                                 int slice_index, int slice_count,
                                 float* logits) const = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_DECODER_H_
