#include "model/checksum.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "absl/strings/numbers.h"
#include "base/json/json_fields.h"

namespace moeserve {

uint64_t ComputeChecksum(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

uint64_t ComputeChecksum(std::string_view text) {
  return ComputeChecksum(std::as_bytes(std::span(text)));
}

std::string FormatChecksum(uint64_t checksum) {
  return fmt::format("{:016x}", checksum);
}

absl::StatusOr<uint64_t> GetChecksumField(const json::object& object,
                                          const std::string& name) {
  ASSIGN_OR_RETURN(const auto text, GetJsonField<std::string>(object, name));
  uint64_t checksum = 0;
  if (absl::SimpleHexAtoi(text, &checksum)) return checksum;
  return absl::InvalidArgumentError(
      fmt::format("a checksum must be 16 hexadecimal digits; got {}", text));
}

absl::Status CompareChecksums(std::string_view subject, uint64_t expected,
                              uint64_t actual) {
  if (expected == actual) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} is corrupt: expected checksum {}; got {}", subject,
                  FormatChecksum(expected), FormatChecksum(actual)));
}

}  // namespace moeserve
