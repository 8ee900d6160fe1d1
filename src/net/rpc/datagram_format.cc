#include "net/rpc/datagram_format.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>
#include <utility>

namespace moeserve {
namespace {

static_assert(std::has_unique_object_representations_v<NumberedHeader>);
static_assert(sizeof(NumberedHeader) % alignof(std::max_align_t) == 0);

// The kernel's limit for UDP_SEGMENT.
constexpr size_t kMaxDatagramsPerWrite = 64;

}  // namespace

DatagramWriter::DatagramWriter(std::string secret, size_t datagram_size)
    : cipher_(std::move(secret), DatagramCipher::Mode::kEncrypt),
      max_payload_size_(datagram_size - kDatagramOverhead),
      max_write_size_(std::min(kMaxDatagramWriteSize,
                               kMaxDatagramsPerWrite * datagram_size)) {}

bool DatagramWriter::WriteFrame(NumberedHeader header,
                                std::span<const SharedBuffer> parts,
                                WriteFunction write) {
  std::array<std::byte, kMaxDatagramWriteSize> output;
  std::byte* end = output.data();
  std::span<const std::byte> part;
  do {
    size_t size =
        std::min<size_t>(header.frame_size - header.offset, max_payload_size_);
    if (end - output.data() + size + kDatagramOverhead > max_write_size_) {
      if (!write({output.data(), end})) return false;
      end = output.data();
    }
    const DatagramPrefix prefix{next_number_++, static_cast<uint32_t>(size)};
    std::memcpy(end, &prefix, sizeof prefix);
    end += sizeof prefix;
    cipher_.StartDatagram(prefix.number);
    cipher_.Transform(std::as_bytes(std::span(&header, 1)), end);
    end += sizeof header;
    header.offset += size;
    while (size > 0) {
      if (part.empty()) {
        part = parts.front().bytes();
        parts = parts.subspan(1);
      }
      const size_t count = std::min(size, part.size());
      cipher_.Transform(part.first(count), end);
      part = part.subspan(count);
      end += count;
      size -= count;
    }
    cipher_.WriteTag(end);
    end += DatagramCipher::kTagSize;
  } while (header.offset < header.frame_size);
  return write({output.data(), end});
}

DatagramReader::DatagramReader(std::string secret)
    : cipher_(std::move(secret), DatagramCipher::Mode::kDecrypt) {}

std::optional<NumberedFrame> DatagramReader::ReadFrame(
    std::span<const std::byte>& bytes) {
  while (bytes.size() >= kDatagramOverhead) {
    DatagramPrefix prefix;
    std::memcpy(&prefix, bytes.data(), sizeof prefix);
    if (prefix.payload_size > bytes.size() - kDatagramOverhead) break;
    const std::byte* ciphertext = bytes.data() + sizeof prefix;
    bytes = bytes.subspan(kDatagramOverhead + prefix.payload_size);
    if (auto frame = ReadDatagram(prefix, ciphertext)) return frame;
  }
  return std::nullopt;
}

// The header selects where the payload is decrypted before the tag is checked.
// Only bytes past `partial_size_` change until then.
std::optional<NumberedFrame> DatagramReader::ReadDatagram(
    DatagramPrefix prefix, const std::byte* ciphertext) {
  if (prefix.number < next_number_) return std::nullopt;
  NumberedHeader header;
  cipher_.StartDatagram(prefix.number);
  cipher_.Transform({ciphertext, sizeof header},
                    reinterpret_cast<std::byte*>(&header));
  const size_t end_offset = size_t{header.offset} + prefix.payload_size;
  const bool is_continuation = prefix.number == next_number_ &&
                               header.offset == partial_size_ &&
                               header.frame_size == partial_payload_.size();
  if (header.frame_size > kMaxDatagramFrameSize ||
      end_offset > header.frame_size ||
      (header.offset > 0 && !is_continuation)) {
    return std::nullopt;
  }
  SharedBuffer payload =
      header.offset == 0 ? SharedBuffer(header.frame_size) : partial_payload_;
  ciphertext += sizeof header;
  cipher_.Transform({ciphertext, prefix.payload_size},
                    payload.data() + header.offset);
  if (!cipher_.CheckTag(ciphertext + prefix.payload_size)) return std::nullopt;

  next_number_ = prefix.number + 1;
  partial_size_ = end_offset;
  if (end_offset < header.frame_size) {
    partial_payload_ = std::move(payload);
    return std::nullopt;
  }
  partial_payload_ = {};
  return NumberedFrame{header, std::move(payload)};
}

}  // namespace moeserve
