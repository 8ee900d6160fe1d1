#include "cli/admin/dump_checksum.h"

#include <sys/stat.h>

#include <algorithm>
#include <string>

#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr std::string_view kTrailerPrefix = "moeserve-sha256:";
constexpr size_t kTrailerSize = kTrailerPrefix.size() + 32;
constexpr size_t kChecksumBlockSize = size_t{1} << 20;

absl::StatusOr<size_t> GetDumpSize(const File& dump) {
  struct stat attributes = {};
  if (fstat(dump.descriptor(), &attributes) != 0)
    return absl::ErrnoToStatus(errno, dump.path().string());
  return static_cast<size_t>(attributes.st_size);
}

absl::StatusOr<std::string> ReadDumpRange(const File& dump, size_t offset,
                                          size_t size) {
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(
      dump.ReadAt(offset, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

// Hashes each block of the first `size` bytes after the previous digest.
absl::StatusOr<std::string> ComputeTrailer(const File& dump, size_t size) {
  std::string digest = ComputeSha256("");
  for (size_t offset = 0; offset < size; offset += kChecksumBlockSize) {
    ASSIGN_OR_RETURN(
        const std::string block,
        ReadDumpRange(dump, offset,
                      std::min(kChecksumBlockSize, size - offset)));
    digest += block;
    digest = ComputeSha256(digest);
  }
  return std::string(kTrailerPrefix) + digest;
}

}  // namespace

absl::Status AppendDumpChecksum(const File& dump) {
  ASSIGN_OR_RETURN(const size_t size, GetDumpSize(dump));
  ASSIGN_OR_RETURN(const std::string trailer, ComputeTrailer(dump, size));
  return dump.WriteAt(size, std::as_bytes(std::span(trailer)));
}

absl::Status VerifyDumpChecksum(const File& dump) {
  ASSIGN_OR_RETURN(const size_t size, GetDumpSize(dump));
  if (size < kTrailerSize) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string trailer,
                   ReadDumpRange(dump, size - kTrailerSize, kTrailerSize));
  if (!trailer.starts_with(kTrailerPrefix)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string expected,
                   ComputeTrailer(dump, size - kTrailerSize));
  if (trailer == expected) return absl::OkStatus();
  return absl::DataLossError(
      dump.path().string() +
      " does not match its checksum; nothing was restored");
}

}  // namespace moeserve
