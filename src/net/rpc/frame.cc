#include "net/rpc/frame.h"

#include <xxhash.h>
// Replaces the XXH3 functions with variants that select AVX2 or AVX-512.
#include <xxh_x86dispatch.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kStagingSize = 16 << 10;

uint64_t ComputeHeaderChecksum(const FrameHeader& header) {
  return XXH3_64bits(&header, offsetof(FrameHeader, header_checksum));
}

uint64_t ComputePayloadChecksum(std::span<const SharedBuffer> parts) {
  if (parts.size() == 1) return XXH3_64bits(parts[0].data(), parts[0].size());
  thread_local const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)>
      state(XXH3_createState(), &XXH3_freeState);
  XXH3_64bits_reset(state.get());
  for (const SharedBuffer& part : parts) {
    XXH3_64bits_update(state.get(), part.data(), part.size());
  }
  return XXH3_64bits_digest(state.get());
}

}  // namespace

FrameHeader MakeFrameHeader(MessageType type,
                            std::span<const SharedBuffer> parts) {
  FrameHeader header{.version = kProtocolVersion, .type = type};
  for (const SharedBuffer& part : parts) header.payload_size += part.size();
  header.header_checksum = ComputeHeaderChecksum(header);
  header.payload_checksum = ComputePayloadChecksum(parts);
  return header;
}

SharedBuffer SerializeMessage(const google::protobuf::MessageLite& message) {
  SharedBuffer buffer(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(buffer.data()));
  return buffer;
}

absl::Status ParseMessage(const Frame& frame,
                          google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(frame.payload.data(), frame.payload.size())) {
    return absl::OkStatus();
  }
  return absl::DataLossError("payload is not a valid " + message.GetTypeName());
}

FrameDecoder::FrameDecoder(size_t max_payload_size)
    : max_payload_size_(max_payload_size), staging_(kStagingSize) {}

std::span<std::byte> FrameDecoder::GetReceiveBuffer() {
  if (header_) return payload_.bytes().subspan(received_payload_size_);
  std::memmove(staging_.data(), staging_.data() + staging_begin_,
               staging_end_ - staging_begin_);
  staging_end_ -= std::exchange(staging_begin_, 0);
  return staging_.bytes().subspan(staging_end_);
}

void FrameDecoder::CommitReceivedBytes(size_t byte_count) {
  (header_ ? received_payload_size_ : staging_end_) += byte_count;
}

absl::StatusOr<std::optional<Frame>> FrameDecoder::TakeFrame() {
  if (!header_) {
    if (staging_end_ - staging_begin_ < sizeof(FrameHeader)) {
      return std::nullopt;
    }
    RETURN_IF_ERROR(StartFrame());
  }
  if (received_payload_size_ < payload_.size()) return std::nullopt;
  const FrameHeader header = *std::exchange(header_, std::nullopt);
  if (ComputePayloadChecksum({&payload_, 1}) != header.payload_checksum) {
    return absl::DataLossError("frame payload checksum mismatch");
  }
  return Frame{header.type, std::exchange(payload_, {})};
}

absl::Status FrameDecoder::StartFrame() {
  FrameHeader header;
  std::memcpy(&header, staging_.data() + staging_begin_, sizeof header);
  staging_begin_ += sizeof header;
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return absl::DataLossError("frame header checksum mismatch");
  }
  if (header.version != kProtocolVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("protocol version must be ", kProtocolVersion, "; got ",
                     header.version));
  }
  if (header.payload_size > max_payload_size_) {
    return absl::ResourceExhaustedError(
        absl::StrCat("frame payload size must be at most ", max_payload_size_,
                     " bytes; got ", header.payload_size));
  }
  header_ = header;
  payload_ = SharedBuffer(header.payload_size);
  received_payload_size_ =
      std::min(payload_.size(), staging_end_ - staging_begin_);
  std::memcpy(payload_.data(), staging_.data() + staging_begin_,
              received_payload_size_);
  staging_begin_ += received_payload_size_;
  return absl::OkStatus();
}

}  // namespace moeserve
