#ifndef MOESERVE_BASE_FILE_H_
#define MOESERVE_BASE_FILE_H_

#include <sys/types.h>

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"

namespace moeserve {

// An open file. Errors name its path. Reads and writes are thread-safe.
class File {
 public:
  // `flags` and `mode` are those of open(2); O_CLOEXEC is added.
  static absl::StatusOr<File> Open(const std::filesystem::path& path, int flags,
                                   mode_t mode = 0644);

  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)),
        path_(std::move(other.path_)) {}
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(path_, other.path_);
    return *this;
  }
  ~File();

  // Fills `destination`, or returns DataLoss if the file ends first.
  absl::Status ReadAt(size_t offset, std::span<std::byte> destination) const;
  absl::Status WriteAt(size_t offset, std::span<const std::byte> source) const;
  absl::Status Sync() const;
  // Removes a written range from the page cache. Only Sync() makes it durable.
  absl::Status WriteBackAndEvict(size_t offset, size_t size) const;

  int descriptor() const { return descriptor_; }
  const std::filesystem::path& path() const { return path_; }

 private:
  File(int descriptor, std::filesystem::path path)
      : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  std::filesystem::path path_;
};

// Returns `error` with `path` at the start of its message.
absl::Status AddPathToError(const std::filesystem::path& path,
                            const absl::Status& error);

// Reads to end of file, so it also works on /proc files and pipes.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path);

// Replaces `path` durably. Readers see the old or the new contents in full.
absl::Status WriteFileAtomically(const std::filesystem::path& path,
                                 std::string_view contents, mode_t mode = 0644);

}  // namespace moeserve

#endif  // MOESERVE_BASE_FILE_H_
