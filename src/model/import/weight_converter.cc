#include "model/import/weight_converter.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/mapped_memory.h"
#include "model/kernels/quantize.h"

namespace moeserve {
namespace {

// `block` has kHadamardSize rows.
void TransformColumns(std::span<float> block) {
  const size_t column_count = block.size() / kHadamardSize;
  std::array<float, kHadamardSize> values;
  for (size_t column = 0; column < column_count; ++column) {
    for (int row = 0; row < kHadamardSize; ++row)
      values[row] = block[row * column_count + column];
    ApplyHadamard(values);
    for (int row = 0; row < kHadamardSize; ++row)
      block[row * column_count + column] = values[row];
  }
}

}  // namespace

absl::Status WeightConverter::CheckTensors() const {
  std::vector<TensorSource> sources;
  for (const DenseParameter& parameter : GetDenseFileLayout(config_).parameters)
    sources.push_back(architecture_.GetSource(parameter));
  for (int layer = 0; layer < config_.layer_count; ++layer) {
    for (int expert = 0; expert < config_.expert_count; ++expert) {
      const auto [gate, up, down] =
          architecture_.GetExpertSources(layer, expert);
      sources.insert(sources.end(), {gate, up, down});
    }
  }
  std::set<std::string> used_names;
  for (const TensorSource& source : sources) {
    const auto entry = checkpoint_.tensors().find(source.name);
    if (entry == checkpoint_.tensors().end())
      return absl::InvalidArgumentError(
          fmt::format("the tensor {} is missing", source.name));
    if (entry->second.shape != source.shape)
      return absl::InvalidArgumentError(
          fmt::format("the tensor {} must have the shape {}; got {}",
                      source.name, source.shape, entry->second.shape));
    used_names.insert(source.name);
  }
  for (const auto& [name, tensor] : checkpoint_.tensors()) {
    if (used_names.contains(name) || name.ends_with(".inv_freq")) continue;
    return absl::InvalidArgumentError(
        fmt::format("the tensor {} is not supported", name));
  }
  return absl::OkStatus();
}

absl::Status WeightConverter::AppendRows(const TensorSource& source,
                                         Transform transform,
                                         Rows& rows) const {
  const size_t column_count = source.shape.back();
  std::vector<float> block;
  std::vector<float> storage(1 + column_count / sizeof(float));
  auto& quantized = *reinterpret_cast<QuantizedVector*>(storage.data());
  for (int first_row = 0; first_row < source.row_count;
       first_row += kHadamardSize) {
    block.resize(std::min(kHadamardSize, source.row_count - first_row) *
                 column_count);
    RETURN_IF_ERROR(checkpoint_.ReadElements(
        source.name, (source.first_row + first_row) * column_count, block));
    if (transform == Transform::kInputs) ApplyHadamard(block);
    if (transform == Transform::kOutputs) TransformColumns(block);
    for (size_t begin = 0; begin < block.size(); begin += column_count) {
      QuantizeVector(std::span(block).subspan(begin, column_count), &quantized);
      rows.values.insert(rows.values.end(), quantized.values(),
                         quantized.values() + column_count);
      rows.scales.push_back(quantized.scale * source.factor);
    }
  }
  return absl::OkStatus();
}

absl::Status WeightConverter::WriteParameter(const DenseParameter& parameter,
                                             SafetensorsWriter& writer) const {
  const TensorSource source = architecture_.GetSource(parameter);
  const auto write = [&writer](int index, const auto& elements) {
    return writer.WriteTensor(index, std::as_bytes(std::span(elements)));
  };
  if (parameter.IsNorm()) {
    std::vector<float> weights(parameter.shape.column_count);
    for (size_t begin = 0; begin < weights.size(); begin += source.shape[0]) {
      RETURN_IF_ERROR(checkpoint_.ReadElements(
          source.name, 0, std::span(weights).subspan(begin, source.shape[0])));
    }
    return write(parameter.tensor_index, weights);
  }
  const bool follows_norm = parameter.role != DenseRole::kEmbedding &&
                            parameter.role != DenseRole::kAttentionOutput;
  Rows rows;
  rows.values.reserve(parameter.shape.GetPackedByteSize());
  RETURN_IF_ERROR(AppendRows(
      source, follows_norm ? Transform::kInputs : Transform::kNone, rows));
  RETURN_IF_ERROR(write(parameter.tensor_index, rows.values));
  return write(parameter.tensor_index + 1, rows.scales);
}

absl::Status WeightConverter::WriteExpert(int layer, int expert,
                                          SafetensorsWriter& writer) const {
  const ExpertSources sources = architecture_.GetExpertSources(layer, expert);
  const size_t byte_size = GetExpertTensorByteSize(config_);
  Rows rows;
  rows.values.reserve(byte_size);
  RETURN_IF_ERROR(AppendRows(sources.gate, Transform::kInputs, rows));
  RETURN_IF_ERROR(AppendRows(sources.up, Transform::kInputs, rows));
  RETURN_IF_ERROR(AppendRows(sources.down, Transform::kOutputs, rows));
  ASSIGN_OR_RETURN(
      const MappedMemory packed,
      MappedMemory::Reserve(byte_size, MappedMemory::PageSize::kHuge));
  PackExpert(GetModelExpertShape(config_), rows.values.data(),
             rows.scales.data(), packed.data());
  return writer.WriteTensor(layer * config_.expert_count + expert,
                            {packed.data(), byte_size});
}

}  // namespace moeserve
