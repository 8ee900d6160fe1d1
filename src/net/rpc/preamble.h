#ifndef MOESERVE_NET_RPC_PREAMBLE_H_
#define MOESERVE_NET_RPC_PREAMBLE_H_

#include <cstdint>

#include "absl/status/status.h"

namespace moeserve {

inline constexpr uint16_t kProtocolVersion = 2;

// The first bytes that each side sends, never encrypted. The size, `version`
// and `checksum` are the same in every protocol version, so that both sides
// can report a mismatch.
struct Preamble {
  // A bit of `flags`. A receiver ignores the others.
  static constexpr uint16_t kRequiresTls = 1;

  uint16_t version;
  uint16_t flags;
  uint32_t reserved;
  uint64_t checksum;  // Covers the fields above.
  uint64_t padding;
};

Preamble MakePreamble(bool requires_tls);
absl::Status ValidatePreamble(const Preamble& preamble);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_PREAMBLE_H_
