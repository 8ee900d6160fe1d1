#include "base/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

absl::Status MakeErrnoError(const char* operation,
                            const std::filesystem::path& path) {
  const int error_number = errno;
  return absl::ErrnoToStatus(
      error_number, absl::StrCat("cannot ", operation, " ", path.string()));
}

}  // namespace

absl::StatusOr<File> File::Open(const std::filesystem::path& path, int flags,
                                mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return MakeErrnoError("open", path);
  return File(descriptor, path);
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

absl::Status File::ReadAt(size_t offset,
                          std::span<std::byte> destination) const {
  while (!destination.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pread(descriptor_, destination.data(), destination.size(), offset));
    if (byte_count < 0) return MakeErrnoError("read", path_);
    if (byte_count == 0) {
      return absl::DataLossError(
          absl::StrCat(path_.string(), " is truncated at byte ", offset));
    }
    offset += byte_count;
    destination = destination.subspan(byte_count);
  }
  return absl::OkStatus();
}

absl::Status File::WriteAt(size_t offset,
                           std::span<const std::byte> source) const {
  while (!source.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pwrite(descriptor_, source.data(), source.size(), offset));
    if (byte_count < 0) return MakeErrnoError("write", path_);
    offset += byte_count;
    source = source.subspan(byte_count);
  }
  return absl::OkStatus();
}

absl::Status File::Sync() const {
  if (fsync(descriptor_) != 0) return MakeErrnoError("sync", path_);
  return absl::OkStatus();
}

absl::Status File::WriteBackAndEvict(size_t offset, size_t size) const {
  if (sync_file_range(descriptor_, offset, size,
                      SYNC_FILE_RANGE_WRITE_AND_WAIT) != 0) {
    return MakeErrnoError("write", path_);
  }
  posix_fadvise(descriptor_, offset, size, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

absl::Status AddPathToError(const std::filesystem::path& path,
                            const absl::Status& error) {
  return {error.code(), absl::StrCat(path.string(), ": ", error.message())};
}

absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  std::string contents;
  std::array<char, 65536> chunk;
  while (true) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(read(file.descriptor(), chunk.data(), chunk.size()));
    if (byte_count < 0) return MakeErrnoError("read", path);
    if (byte_count == 0) return contents;
    contents.append(chunk.data(), byte_count);
  }
}

absl::Status WriteFileAtomically(const std::filesystem::path& path,
                                 std::string_view contents, mode_t mode) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  unlink(temporary_path.c_str());  // A leftover file could have another mode.
  ASSIGN_OR_RETURN(
      const File file,
      File::Open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  RETURN_IF_ERROR(file.WriteAt(0, std::as_bytes(std::span(contents))));
  RETURN_IF_ERROR(file.Sync());
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeErrnoError("replace", path);
  }
  ASSIGN_OR_RETURN(
      const File directory,
      File::Open(std::filesystem::absolute(path).parent_path(), O_RDONLY));
  return directory.Sync();
}

}  // namespace moeserve
