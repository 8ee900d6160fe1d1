#ifndef MOESERVE_MODEL_CHECKSUM_H_
#define MOESERVE_MODEL_CHECKSUM_H_

#include <boost/json/fwd.hpp>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace moeserve {

// Returns the 64-bit XXH3 hash with seed 0.
uint64_t ComputeChecksum(std::span<const std::byte> bytes);
uint64_t ComputeChecksum(std::string_view text);

// The text form is 16 hexadecimal digits.
std::string FormatChecksum(uint64_t checksum);
absl::StatusOr<uint64_t> GetChecksumField(const boost::json::object& object,
                                          const std::string& name);

// Returns DataLoss, which names `subject`, unless the checksums are equal.
absl::Status CompareChecksums(std::string_view subject, uint64_t expected,
                              uint64_t actual);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_CHECKSUM_H_
