#ifndef MOESERVE_NET_RPC_DATAGRAM_FORMAT_H_
#define MOESERVE_NET_RPC_DATAGRAM_FORMAT_H_

// Converts between frames and encrypted datagrams; see docs/protocol.md.

#include <optional>
#include <span>
#include <string>

#include "absl/functional/function_ref.h"
#include "base/priority.h"
#include "net/rpc/datagram_cipher.h"
#include "net/rpc/frame.h"

namespace moeserve {

// Precedes the payload in every datagram and in every kNumberedFrame, in
// little-endian byte order. Its size keeps that payload aligned.
struct NumberedHeader {
  uint64_t frame_number = 0;  // Consecutive within `priority`.
  // The frames that the sender has sent as datagrams before this one.
  uint64_t datagram_frame_count = 0;
  // The frames that the sender has received in order.
  ByPriority<uint64_t> acknowledged_counts{};
  uint32_t frame_size = 0;
  uint32_t offset = 0;  // Of a datagram's part of the payload.
  // The `frame_number` of the last probe that the sender has received.
  uint32_t received_probe_number = 0;
  MessageType type{};
  Priority priority = Priority::kUrgent;
  uint8_t reserved = 0;
};

struct NumberedFrame {
  NumberedHeader header;
  SharedBuffer payload;
};

// Precedes a datagram's ciphertext.
struct [[gnu::packed]] DatagramPrefix {
  uint64_t number;
  uint32_t payload_size;
};

inline constexpr size_t kDatagramOverhead =
    sizeof(DatagramPrefix) + sizeof(NumberedHeader) + DatagramCipher::kTagSize;
// Of all datagrams of one system call.
inline constexpr size_t kMaxDatagramWriteSize = 65'000;
inline constexpr size_t kMaxDatagramFrameSize = 256 << 10;

class DatagramWriter {
 public:
  // Sends concatenated datagrams, of which all but the last have
  // `datagram_size` bytes. Returns false on an error.
  using WriteFunction = absl::FunctionRef<bool(std::span<const std::byte>)>;

  // `datagram_size` must be in (kDatagramOverhead, kMaxDatagramWriteSize].
  DatagramWriter(std::string secret, size_t datagram_size);

  // `parts` must have `header.frame_size` bytes. Stops at the first error.
  bool WriteFrame(NumberedHeader header, std::span<const SharedBuffer> parts,
                  WriteFunction write);

  size_t max_payload_size() const { return max_payload_size_; }

 private:
  DatagramCipher cipher_;
  const size_t max_payload_size_;
  const size_t max_write_size_;
  uint64_t next_number_ = 0;
};

// Drops damaged, replayed and reordered datagrams, and with them their frames.
class DatagramReader {
 public:
  explicit DatagramReader(std::string secret);

  // Consumes concatenated datagrams from `bytes` until one completes a frame.
  std::optional<NumberedFrame> ReadFrame(std::span<const std::byte>& bytes);

 private:
  std::optional<NumberedFrame> ReadDatagram(DatagramPrefix prefix,
                                            const std::byte* ciphertext);

  DatagramCipher cipher_;
  uint64_t next_number_ = 0;
  SharedBuffer partial_payload_;  // Of the last datagram's incomplete frame.
  size_t partial_size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_DATAGRAM_FORMAT_H_
