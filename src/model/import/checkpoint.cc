#include "model/import/checkpoint.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "base/json/json_fields.h"
#include "model/safetensors.h"

namespace moeserve {
namespace {

using ElementType = CheckpointTensor::Type;

constexpr uint64_t kMaxShardByteSize = uint64_t{1} << 50;

size_t GetElementSize(ElementType type) {
  return type == ElementType::kFloat32 ? 4 : 2;
}

float ConvertBfloat16(uint16_t bits) {
  return std::bit_cast<float>(uint32_t{bits} << 16);
}

float ConvertFloat16(uint16_t bits) {
  constexpr uint32_t kExponentMask = 0x7c00;
  if ((bits & kExponentMask) == kExponentMask) return NAN;
  // The factor corrects the exponent's bias, and normalizes subnormals.
  return std::bit_cast<float>((bits & 0x8000U) << 16 | (bits & 0x7fffU) << 13) *
         0x1p112F;
}

absl::StatusOr<CheckpointTensor> ParseTensorEntry(const json::value& entry,
                                                  uint64_t data_start) {
  static const std::map<std::string_view, ElementType> kTypes = {
      {"BF16", ElementType::kBfloat16},
      {"F16", ElementType::kFloat16},
      {"F32", ElementType::kFloat32}};
  const auto type = kTypes.find(GetJsonString(entry, "/dtype"));
  if (type == kTypes.end())
    return absl::InvalidArgumentError(
        fmt::format("dtype must be BF16, F16 or F32; got {:.20}",
                    GetJsonString(entry, "/dtype")));
  CheckpointTensor tensor{.type = type->second};
  std::vector<uint64_t> offsets;
  RETURN_IF_ERROR(ReadRequiredField(entry, "shape", tensor.shape));
  RETURN_IF_ERROR(ReadRequiredField(entry, "data_offsets", offsets));
  auto byte_size = static_cast<double>(GetElementSize(tensor.type));
  for (const int64_t extent : tensor.shape)
    byte_size *= static_cast<double>(extent);
  if (offsets.size() != 2 || offsets[0] > offsets[1] ||
      offsets[1] > kMaxShardByteSize ||
      static_cast<double>(offsets[1] - offsets[0]) != byte_size) {
    return absl::InvalidArgumentError(
        fmt::format("data_offsets must match the shape; got {:.200}",
                    json::serialize(entry)));
  }
  tensor.begin = data_start + offsets[0];
  tensor.end = data_start + offsets[1];
  return tensor;
}

absl::StatusOr<std::set<std::string>> ListShards(
    const std::filesystem::path& directory) {
  // transformers would apply it to the weights.
  if (std::error_code error;
      std::filesystem::exists(directory / "adapter_config.json", error)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has an adapter_config.json; merge the adapter into the weights",
        directory.string()));
  }
  constexpr char kSingleFileName[] = "model.safetensors";
  const std::filesystem::path path = directory / "model.safetensors.index.json";
  if (std::error_code error;
      std::filesystem::exists(directory / kSingleFileName, error) ||
      !std::filesystem::exists(path, error))
    return std::set<std::string>{kSingleFileName};
  const absl::StatusOr<json::value> index = ReadJsonFile(path);
  RETURN_IF_ERROR(index.status());
  std::map<std::string, std::string> shards_by_tensor;
  const absl::Status status =
      ReadRequiredField(*index, "weight_map", shards_by_tensor);
  if (!status.ok()) return AddPathToError(path, status);
  std::set<std::string> shards;
  for (const auto& [tensor, shard] : shards_by_tensor) shards.insert(shard);
  return shards;
}

}  // namespace

absl::StatusOr<CheckpointTensors> ParseCheckpointHeader(
    std::string_view header) {
  ASSIGN_OR_RETURN(const json::object root, ParseJsonObject(header));
  CheckpointTensors tensors;
  for (const auto& entry : root) {
    const std::string name(entry.key());
    if (name == "__metadata__") continue;
    const auto tensor =
        ParseTensorEntry(entry.value(), sizeof(uint64_t) + header.size());
    if (!tensor.ok())
      return absl::InvalidArgumentError(fmt::format(
          "tensor {}: {}", name, std::string(tensor.status().message())));
    tensors[name] = *tensor;
  }
  return tensors;
}

absl::StatusOr<Checkpoint> Checkpoint::Open(
    const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::set<std::string> shards, ListShards(directory));
  Checkpoint checkpoint;
  for (const std::string& shard : shards)
    RETURN_IF_ERROR(checkpoint.AddShard(directory / shard));
  return checkpoint;
}

absl::Status Checkpoint::AddShard(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const std::string header, ReadSafetensorsHeader(file));
  absl::StatusOr<CheckpointTensors> tensors = ParseCheckpointHeader(header);
  if (!tensors.ok()) return AddPathToError(path, tensors.status());
  uint64_t data_end = 0;
  for (auto& [name, tensor] : *tensors) {
    tensor.file_index = static_cast<int>(files_.size());
    data_end = std::max(data_end, tensor.end);
  }
  RETURN_IF_ERROR(VerifyFileSize(file, data_end));
  tensors_.merge(*tensors);
  if (!tensors->empty())
    return absl::InvalidArgumentError(fmt::format(
        "{} repeats the tensor {}", path.string(), tensors->begin()->first));
  files_.push_back(std::move(file));
  return absl::OkStatus();
}

absl::Status Checkpoint::ReadElements(const std::string& name,
                                      size_t first_index,
                                      std::span<float> values) const {
  const CheckpointTensor& tensor = tensors_.at(name);
  const File& file = files_[tensor.file_index];
  const size_t offset =
      tensor.begin + first_index * GetElementSize(tensor.type);
  if (tensor.type == ElementType::kFloat32) {
    RETURN_IF_ERROR(file.ReadAt(offset, std::as_writable_bytes(values)));
  } else {
    std::vector<uint16_t> words(values.size());
    RETURN_IF_ERROR(
        file.ReadAt(offset, std::as_writable_bytes(std::span(words))));
    std::ranges::transform(words, values.begin(), [&](uint16_t bits) {
      return tensor.type == ElementType::kBfloat16 ? ConvertBfloat16(bits)
                                                   : ConvertFloat16(bits);
    });
  }
  if (std::ranges::all_of(values,
                          [](float value) { return std::isfinite(value); }))
    return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("tensor {} in {} has a value that is not finite", name,
                  file.path().string()));
}

}  // namespace moeserve
