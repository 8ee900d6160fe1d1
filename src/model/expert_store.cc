#include "model/expert_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <mutex>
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
        file_(std::make_shared<File>(std::move(file))),
        index_(std::move(index)) {}

  absl::Status ReadExpert(int layer, int expert,
                          std::span<std::byte> destination) const override;

 private:
  std::shared_ptr<const File> GetFile() const {
    const std::lock_guard lock(mutex_);
    return file_;
  }
  absl::Status ReadFromFile(const File& file, int layer, int expert,
                            std::span<std::byte> destination) const;

  mutable std::mutex mutex_;
  mutable std::shared_ptr<const File> file_;  // Guarded by `mutex_`.
  std::vector<TensorLocation> index_;         // [layer_count, expert_count]
};

absl::StatusOr<File> OpenWithoutReadAhead(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_RDONLY));
  // A read then caches exactly the pages that it evicts.
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  return file;
}

// All later reads must be aligned.
void BypassPageCache(const File& file) {
  // Also evicts what another program, such as cp, left in the page cache.
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  // On a file system without direct I/O this fails, and ReadFromFile() evicts
  // its pages instead.
  fcntl(file.descriptor(), F_SETFL, O_DIRECT);
}

}  // namespace

absl::StatusOr<std::unique_ptr<ExpertStore>> ExpertStore::Open(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  ASSIGN_OR_RETURN(File file,
                   OpenWithoutReadAhead(model_directory / kExpertsFileName));
  ASSIGN_OR_RETURN(std::vector<TensorLocation> index,
                   ReadTensorIndex(file, manifest.experts_header_checksum,
                                   GetExpertTensorSpecs(manifest.config)));
  BypassPageCache(file);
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
  const std::shared_ptr<const File> file = GetFile();
  if (ReadFromFile(*file, layer, expert, destination).ok())
    return absl::OkStatus();
  // A repair replaces the file. The expert's checksum rejects another model.
  ASSIGN_OR_RETURN(File new_file, OpenWithoutReadAhead(file->path()));
  BypassPageCache(new_file);
  RETURN_IF_ERROR(ReadFromFile(new_file, layer, expert, destination));
  // The old file is closed after the lock is released, since that may block.
  auto replacement = std::make_shared<const File>(std::move(new_file));
  const std::lock_guard lock(mutex_);
  file_.swap(replacement);
  return absl::OkStatus();
}

absl::Status FileExpertStore::ReadFromFile(
    const File& file, int layer, int expert,
    std::span<std::byte> destination) const {
  const TensorLocation location =
      index_[layer * config().expert_count + expert];
  absl::Status status =
      ReadTensor(file, fmt::format("layer {} expert {}", layer, expert),
                 location, destination);
  posix_fadvise(file.descriptor(), location.offset, destination.size(),
                POSIX_FADV_DONTNEED);
  return status;
}

}  // namespace moeserve
