#ifndef MOESERVE_MODEL_SAFETENSORS_H_
#define MOESERVE_MODEL_SAFETENSORS_H_

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace moeserve {

// Safetensors files whose `__metadata__` maps each tensor to its checksum. The
// data starts at a multiple of 4096 bytes.

enum class TensorType { kInt8, kUint8, kFloat32 };

struct TensorSpec {
  size_t GetByteSize() const;

  std::string name;
  TensorType type = TensorType::kUint8;
  std::vector<int64_t> shape;
};

struct TensorLocation {
  uint64_t offset = 0;  // From the start of the file.
  uint64_t checksum = 0;
};

// Returns the JSON header of any safetensors file. Its data follows the header,
// which follows its 8-byte length.
absl::StatusOr<std::string> ReadSafetensorsHeader(const File& file);

// Returns DataLoss if `file` has fewer than `expected_size` bytes.
absl::Status VerifyFileSize(const File& file, uint64_t expected_size);

// Returns the location of each of `specs`, given the JSON `header` of a file.
// Returns an error if one is absent or has another type or shape.
absl::StatusOr<std::vector<TensorLocation>> ParseTensorIndex(
    std::string_view header, std::span<const TensorSpec> specs);

// Verifies the header, and that the file is long enough for `specs`.
absl::StatusOr<std::vector<TensorLocation>> ReadTensorIndex(
    const File& file, uint64_t header_checksum,
    std::span<const TensorSpec> specs);

// Fills `destination` and verifies its checksum. Errors contain `name`.
absl::Status ReadTensor(const File& file, std::string_view name,
                        TensorLocation location,
                        std::span<std::byte> destination);

inline constexpr char kTemporarySuffix[] = ".tmp";

// Writes a file under a temporary name, and renames it when it is complete.
class SafetensorsWriter {
 public:
  static absl::StatusOr<SafetensorsWriter> Create(
      const std::filesystem::path& path, std::vector<TensorSpec> specs);

  // Thread-safe for distinct values of `index`, an index into `specs`.
  absl::Status WriteTensor(int index, std::span<const std::byte> bytes);

  // Requires that all tensors were written. Syncs the file, evicts it from the
  // page cache, and returns the checksum of its header.
  absl::StatusOr<uint64_t> Commit();

 private:
  SafetensorsWriter(std::filesystem::path path, File file,
                    std::vector<TensorSpec> specs);

  std::string SerializeHeader() const;

  std::filesystem::path path_;
  File file_;
  std::vector<TensorSpec> specs_;
  std::vector<uint64_t> data_offsets_;  // One more element than `specs_`.
  std::vector<uint64_t> checksums_;
  size_t data_start_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_SAFETENSORS_H_
