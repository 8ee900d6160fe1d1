#include "model/safetensors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>

#include "base/json/json_fields.h"
#include "base/mapped_memory.h"
#include "model/checksum.h"

namespace moeserve {
namespace {

constexpr size_t kMinEvictedByteSize = 256 << 10;
// A file starts with the little-endian length of its JSON header.
constexpr size_t kLengthByteSize = sizeof(uint64_t);
constexpr uint64_t kMaxHeaderByteSize = 16 << 20;
constexpr uint64_t kMaxDataByteSize = uint64_t{1} << 60;
constexpr char kMetadataKey[] = "__metadata__";

const char* GetTypeName(TensorType type) {
  constexpr std::array<const char*, 3> kNames = {"I8", "U8", "F32"};
  return kNames[static_cast<int>(type)];
}

json::value DescribeTensor(const TensorSpec& spec, uint64_t data_offset) {
  return {{"dtype", GetTypeName(spec.type)},
          {"shape", json::value_from(spec.shape)},
          {"data_offsets", {data_offset, data_offset + spec.GetByteSize()}}};
}

absl::StatusOr<uint64_t> ParseDataOffset(const json::object& root,
                                         const TensorSpec& spec) {
  ASSIGN_OR_RETURN(const auto entry,
                   GetJsonField<json::object>(root, spec.name));
  ASSIGN_OR_RETURN(const auto offsets,
                   GetJsonField<std::vector<uint64_t>>(entry, "data_offsets"));
  const uint64_t offset =
      offsets.empty() ? 0 : std::min(offsets[0], kMaxDataByteSize);
  const json::value expected = DescribeTensor(spec, offset);
  if (entry == expected.get_object()) return offset;
  return absl::InvalidArgumentError(
      fmt::format("tensor {} must be {}; got {:.200}", spec.name,
                  json::serialize(expected), json::serialize(entry)));
}

}  // namespace

absl::StatusOr<std::string> ReadSafetensorsHeader(const File& file) {
  uint64_t length = 0;
  RETURN_IF_ERROR(
      file.ReadAt(0, std::as_writable_bytes(std::span(&length, 1))));
  if (length > kMaxHeaderByteSize) {
    return absl::DataLossError(fmt::format(
        "{} is corrupt: the header length must be at most {}; got {}",
        file.path().string(), kMaxHeaderByteSize, length));
  }
  std::string header(length, '\0');
  RETURN_IF_ERROR(
      file.ReadAt(kLengthByteSize, std::as_writable_bytes(std::span(header))));
  return header;
}

absl::Status VerifyFileSize(const File& file, uint64_t expected_size) {
  struct stat attributes {};
  if (fstat(file.descriptor(), &attributes) != 0) {
    return absl::ErrnoToStatus(errno, "cannot stat " + file.path().string());
  }
  if (attributes.st_size >= expected_size) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} is truncated: expected {} bytes; got {}",
                  file.path().string(), expected_size, attributes.st_size));
}

size_t TensorSpec::GetByteSize() const {
  size_t byte_size = type == TensorType::kFloat32 ? sizeof(float) : 1;
  for (const int64_t extent : shape) byte_size *= extent;
  return byte_size;
}

absl::StatusOr<std::vector<TensorLocation>> ParseTensorIndex(
    std::string_view header, std::span<const TensorSpec> specs) {
  ASSIGN_OR_RETURN(const json::object root, ParseJsonObject(header));
  ASSIGN_OR_RETURN(const auto checksums,
                   GetJsonField<json::object>(root, kMetadataKey));
  std::vector<TensorLocation> locations(specs.size());
  for (size_t i = 0; i < specs.size(); ++i) {
    ASSIGN_OR_RETURN(const uint64_t offset, ParseDataOffset(root, specs[i]));
    locations[i].offset = kLengthByteSize + header.size() + offset;
    ASSIGN_OR_RETURN(locations[i].checksum,
                     GetChecksumField(checksums, specs[i].name));
  }
  return locations;
}

absl::StatusOr<std::vector<TensorLocation>> ReadTensorIndex(
    const File& file, uint64_t header_checksum,
    std::span<const TensorSpec> specs) {
  ASSIGN_OR_RETURN(const std::string header, ReadSafetensorsHeader(file));
  RETURN_IF_ERROR(CompareChecksums("the header of " + file.path().string(),
                                   header_checksum, ComputeChecksum(header)));
  auto locations = ParseTensorIndex(header, specs);
  if (!locations.ok()) return AddPathToError(file.path(), locations.status());
  uint64_t data_end = 0;
  for (size_t i = 0; i < specs.size(); ++i) {
    data_end =
        std::max(data_end, (*locations)[i].offset + specs[i].GetByteSize());
  }
  RETURN_IF_ERROR(VerifyFileSize(file, data_end));
  return locations;
}

absl::Status ReadTensor(const File& file, std::string_view name,
                        TensorLocation location,
                        std::span<std::byte> destination) {
  RETURN_IF_ERROR(file.ReadAt(location.offset, destination));
  return CompareChecksums(fmt::format("{} in {}", name, file.path().string()),
                          location.checksum, ComputeChecksum(destination));
}

absl::StatusOr<SafetensorsWriter> SafetensorsWriter::Create(
    const std::filesystem::path& path, std::vector<TensorSpec> specs) {
  ASSIGN_OR_RETURN(File file, File::Open(path.string() + kTemporarySuffix,
                                         O_WRONLY | O_CREAT | O_TRUNC));
  return SafetensorsWriter(path, std::move(file), std::move(specs));
}

SafetensorsWriter::SafetensorsWriter(std::filesystem::path path, File file,
                                     std::vector<TensorSpec> specs)
    : path_(std::move(path)),
      file_(std::move(file)),
      specs_(std::move(specs)),
      data_offsets_(1),
      checksums_(specs_.size()) {
  for (const TensorSpec& spec : specs_) {
    data_offsets_.push_back(data_offsets_.back() + spec.GetByteSize());
  }
  // Checksums have a fixed width, so the length of the header is final.
  data_start_ =
      RoundUp(kLengthByteSize + SerializeHeader().size(), kOsPageSize);
}

absl::Status SafetensorsWriter::WriteTensor(int index,
                                            std::span<const std::byte> bytes) {
  const TensorSpec& spec = specs_[index];
  if (bytes.size() != spec.GetByteSize()) {
    return absl::InvalidArgumentError(
        fmt::format("tensor {} must have {} bytes; got {}", spec.name,
                    spec.GetByteSize(), bytes.size()));
  }
  checksums_[index] = ComputeChecksum(bytes);
  const size_t offset = data_start_ + data_offsets_[index];
  RETURN_IF_ERROR(file_.WriteAt(offset, bytes));
  // Reusing a few pages of the page cache is faster than filling gigabytes.
  return bytes.size() >= kMinEvictedByteSize
             ? file_.WriteBackAndEvict(offset, bytes.size())
             : absl::OkStatus();
}

absl::StatusOr<uint64_t> SafetensorsWriter::Commit() {
  std::string header = SerializeHeader();
  const uint64_t length = data_start_ - kLengthByteSize;
  header.resize(length, ' ');
  RETURN_IF_ERROR(file_.WriteAt(0, std::as_bytes(std::span(&length, 1))));
  RETURN_IF_ERROR(
      file_.WriteAt(kLengthByteSize, std::as_bytes(std::span(header))));
  RETURN_IF_ERROR(file_.Sync());
  posix_fadvise(file_.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  if (std::rename(file_.path().c_str(), path_.c_str()) != 0) {
    return absl::ErrnoToStatus(errno, "cannot replace " + path_.string());
  }
  return ComputeChecksum(header);
}

std::string SafetensorsWriter::SerializeHeader() const {
  json::object root;
  json::object checksums;
  for (size_t i = 0; i < specs_.size(); ++i) {
    root[specs_[i].name] = DescribeTensor(specs_[i], data_offsets_[i]);
    checksums[specs_[i].name] = FormatChecksum(checksums_[i]);
  }
  root[kMetadataKey] = std::move(checksums);
  return json::serialize(root);
}

}  // namespace moeserve
