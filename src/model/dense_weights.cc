#include "model/dense_weights.h"

#include <fcntl.h>

#include <algorithm>
#include <span>

#include "base/status_macros.h"
#include "model/manifest.h"
#include "model/tensor_specs.h"

namespace moeserve {
namespace {

// Returns an upper bound on the memory for the parameters of `layout`.
size_t GetMaxByteSize(const DenseFileLayout& layout) {
  size_t byte_size = 0;
  for (const auto& [role, layer, shape, tensor_index] : layout.parameters) {
    const MatrixShape padded_shape = {shape.row_count + kDimensionMultiple,
                                      shape.column_count};
    byte_size += padded_shape.GetPackedByteSize();
  }
  return byte_size;
}

// Copies the parameters of the file to consecutive ranges of memory.
class ParameterLoader {
 public:
  ParameterLoader(const File& file, const DenseFileLayout& layout,
                  std::span<const TensorLocation> locations,
                  DenseWeights& weights)
      : file_(file),
        layout_(layout),
        locations_(locations),
        weights_(weights),
        next_address_(weights.memory.data()) {}

  absl::Status Load(const DenseParameter& parameter) {
    if (parameter.IsNorm()) {
      RETURN_IF_ERROR(AppendTensor(parameter.tensor_index, floats_));
    } else {
      RETURN_IF_ERROR(AppendTensor(parameter.tensor_index, values_));
      RETURN_IF_ERROR(AppendTensor(parameter.tensor_index + 1, floats_));
    }
    StoreParameter(parameter);
    return absl::OkStatus();
  }

 private:
  template <typename Element>
  absl::Status AppendTensor(int index, std::vector<Element>& elements) {
    const TensorSpec& spec = layout_.tensors[index];
    const size_t offset = elements.size();
    elements.resize(offset + spec.GetByteSize() / sizeof(Element));
    return ReadTensor(
        file_, spec.name, locations_[index],
        std::as_writable_bytes(std::span(elements).subspan(offset)));
  }

  void StoreParameter(const DenseParameter& parameter) {
    const int layer = parameter.layer;
    switch (parameter.role) {
      case DenseRole::kEmbedding:
        weights_.embedding_values = StoreArray(values_);
        weights_.embedding_scales = StoreArray(floats_);
        break;
      case DenseRole::kAttentionNorm:
        weights_.layers[layer].attention_norm = StoreArray(floats_);
        break;
      case DenseRole::kQuery:
      case DenseRole::kKey:
        break;  // Their rows are stored with those of kValue, which follows.
      case DenseRole::kValue:
        weights_.layers[layer].query_key_value = StoreMatrix(parameter.shape);
        break;
      case DenseRole::kQueryNorm:
        weights_.layers[layer].query_norm = StoreArray(floats_);
        break;
      case DenseRole::kKeyNorm:
        weights_.layers[layer].key_norm = StoreArray(floats_);
        break;
      case DenseRole::kAttentionOutput:
        weights_.layers[layer].attention_output = StoreMatrix(parameter.shape);
        break;
      case DenseRole::kExpertNorm:
        weights_.layers[layer].expert_norm = StoreArray(floats_);
        break;
      case DenseRole::kRouter:
        weights_.layers[layer].router = StoreMatrix(parameter.shape);
        break;
      case DenseRole::kFinalNorm:
        weights_.final_norm = StoreArray(floats_);
        break;
      case DenseRole::kOutputHead:
        weights_.output_head = StoreMatrix(parameter.shape);
        break;
    }
  }

  // Moves `elements` to the memory. The next address stays 64-byte aligned.
  template <typename Element>
  const Element* StoreArray(std::vector<Element>& elements) {
    auto* destination = reinterpret_cast<Element*>(next_address_);
    std::copy(elements.begin(), elements.end(), destination);
    next_address_ += RoundUp(elements.size() * sizeof(Element), 64);
    elements.clear();
    return destination;
  }

  // Moves all rows that were read to the memory.
  PackedMatrix StoreMatrix(MatrixShape shape) {
    shape.row_count = RoundUp(floats_.size(), kDimensionMultiple);
    values_.resize(static_cast<size_t>(shape.row_count) * shape.column_count);
    floats_.resize(shape.row_count);
    PackMatrix(shape, values_.data(), floats_.data(), next_address_);
    const PackedMatrix matrix = {shape, next_address_};
    next_address_ += shape.GetPackedByteSize();
    values_.clear();
    floats_.clear();
    return matrix;
  }

  const File& file_;
  const DenseFileLayout& layout_;
  std::span<const TensorLocation> locations_;
  DenseWeights& weights_;
  std::byte* next_address_;
  // Read, but not yet stored.
  std::vector<int8_t> values_;
  std::vector<float> floats_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<const DenseWeights>> DenseWeights::Load(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  const ModelConfig& config = manifest.config;
  const DenseFileLayout layout = GetDenseFileLayout(config);
  ASSIGN_OR_RETURN(const File file,
                   File::Open(model_directory / kDenseFileName, O_RDONLY));
  ASSIGN_OR_RETURN(
      const std::vector<TensorLocation> locations,
      ReadTensorIndex(file, manifest.dense_header_checksum, layout.tensors));
  ASSIGN_OR_RETURN(MappedMemory memory,
                   MappedMemory::Reserve(GetMaxByteSize(layout),
                                         MappedMemory::PageSize::kHuge));
  auto weights = std::make_unique<DenseWeights>(
      DenseWeights{.config = config,
                   .rope_table = {config.head_size, config.context_length,
                                  config.rope_theta},
                   .memory = std::move(memory),
                   .layers = std::vector<LayerWeights>(config.layer_count)});
  ParameterLoader loader(file, layout, locations, *weights);
  for (const DenseParameter& parameter : layout.parameters) {
    RETURN_IF_ERROR(loader.Load(parameter));
  }
  return weights;
}

}  // namespace moeserve
