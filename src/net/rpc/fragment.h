#ifndef MOESERVE_NET_RPC_FRAGMENT_H_
#define MOESERVE_NET_RPC_FRAGMENT_H_

#include <cstdint>
#include <span>

#include "net/rpc/frame.h"

namespace moeserve {

// Precedes each fragment of a frame's payload, in little-endian byte order.
struct FragmentHeader {
  // Bits of `flags`. A receiver ignores the others.
  static constexpr uint16_t kBackground = 1;
  static constexpr uint16_t kCreditRequest = 2;

  MessageType type;
  uint16_t flags;
  uint32_t fragment_size;
  uint32_t frame_size;
  // Background payload bytes that the sender has read since its last header.
  uint32_t credit;
  // Covers the fields above, so a damaged size is detected before it is used.
  uint64_t header_checksum;
  uint64_t payload_checksum;
};

// TLS authenticates every byte, so its connections omit the payload checksum.
enum class PayloadChecksum { kOmitted, kPresent };

// What received fragments mean for the sending half of their connection.
struct CreditUpdate {
  size_t returned_byte_count = 0;  // The sum of their `credit` fields.
  size_t read_byte_count = 0;      // The size of their background payloads.
  bool is_credit_requested = false;
};

uint64_t ComputeHeaderChecksum(const FragmentHeader& header);
uint64_t ComputePayloadChecksum(std::span<const SharedBuffer> parts);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FRAGMENT_H_
