#include "model/expert_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <vector>

#include "base/file.h"
#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "model/manifest.h"
#include "model/safetensors.h"
#include "model/tensor_specs.h"

namespace moeserve {
namespace {

class FileExpertStore final : public ExpertStore {
 public:
  FileExpertStore(ModelConfig config, File file,
                  std::vector<TensorLocation> index)
      : ExpertStore(std::move(config)),
        file_(std::move(file)),
        index_(std::move(index)) {}

  absl::Status ReadExpert(int layer, int expert,
                          std::span<std::byte> destination) const override;

 private:
  File file_;
  std::vector<TensorLocation> index_;  // [layer_count, expert_count]
};

}  // namespace

absl::StatusOr<std::unique_ptr<ExpertStore>> ExpertStore::Open(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  ASSIGN_OR_RETURN(File file,
                   File::Open(model_directory / kExpertsFileName, O_RDONLY));
  // Without read-ahead, a read caches exactly the pages that it evicts.
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  ASSIGN_OR_RETURN(std::vector<TensorLocation> index,
                   ReadTensorIndex(file, manifest.experts_header_checksum,
                                   GetExpertTensorSpecs(manifest.config)));
  // Also evicts what another program, such as cp, left in the page cache.
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  // The header was the only unaligned read. On a file system without direct
  // I/O this fails, and ReadExpert() evicts its pages instead.
  fcntl(file.descriptor(), F_SETFL, O_DIRECT);
  return std::make_unique<FileExpertStore>(manifest.config, std::move(file),
                                           std::move(index));
}

size_t ExpertStore::GetExpertByteSize() const {
  return GetExpertTensorByteSize(config_);
}

absl::Status FileExpertStore::ReadExpert(
    int layer, int expert, std::span<std::byte> destination) const {
  if (layer < 0 || layer >= config().layer_count || expert < 0 ||
      expert >= config().expert_count) {
    return absl::InvalidArgumentError(fmt::format(
        "layer and expert must be in [0, {}) and [0, {}); got {} and {}",
        config().layer_count, config().expert_count, layer, expert));
  }
  if (destination.size() != GetExpertByteSize()) {
    return absl::InvalidArgumentError(
        fmt::format("destination must have {} bytes; got {}",
                    GetExpertByteSize(), destination.size()));
  }
  if (reinterpret_cast<uintptr_t>(destination.data()) % kOsPageSize != 0) {
    return absl::InvalidArgumentError(
        fmt::format("destination must be aligned to {} bytes; got {}",
                    kOsPageSize, fmt::ptr(destination.data())));
  }
  const TensorLocation location =
      index_[layer * config().expert_count + expert];
  absl::Status status =
      ReadTensor(file_, fmt::format("layer {} expert {}", layer, expert),
                 location, destination);
  posix_fadvise(file_.descriptor(), location.offset, destination.size(),
                POSIX_FADV_DONTNEED);
  return status;
}

}  // namespace moeserve
