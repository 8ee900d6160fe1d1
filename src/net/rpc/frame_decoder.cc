#include "net/rpc/frame_decoder.h"

#include <algorithm>
#include <cstring>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kStagingSize = 16 << 10;

Priority GetPriority(const FragmentHeader& header) {
  return (header.flags & FragmentHeader::kBackground) != 0
             ? Priority::kBackground
             : Priority::kUrgent;
}

}  // namespace

FrameDecoder::FrameDecoder(size_t max_payload_size, PayloadChecksum checksum)
    : max_payload_size_(max_payload_size),
      checksum_(checksum),
      staging_(kStagingSize) {}

std::span<std::byte> FrameDecoder::GetReceiveBuffer() {
  if (header_) return missing_bytes_;
  std::memmove(staging_.data(), staging_.data() + staging_begin_,
               staging_end_ - staging_begin_);
  staging_end_ -= std::exchange(staging_begin_, 0);
  return staging_.bytes().subspan(staging_end_);
}

void FrameDecoder::CommitReceivedBytes(size_t byte_count) {
  if (header_) {
    missing_bytes_ = missing_bytes_.subspan(byte_count);
  } else {
    staging_end_ += byte_count;
  }
}

absl::StatusOr<std::optional<Frame>> FrameDecoder::TakeFrame() {
  while (header_ || staging_end_ - staging_begin_ >= sizeof(FragmentHeader)) {
    if (!header_) RETURN_IF_ERROR(StartFragment());
    if (!missing_bytes_.empty()) break;
    ASSIGN_OR_RETURN(std::optional<Frame> frame, FinishFragment());
    if (frame) return frame;
  }
  return std::nullopt;
}

absl::Status FrameDecoder::StartFragment() {
  FragmentHeader header;
  std::memcpy(&header, staging_.data() + staging_begin_, sizeof header);
  staging_begin_ += sizeof header;
  RETURN_IF_ERROR(ValidateHeader(header));
  header_ = header;
  credit_update_.returned_byte_count += header.credit;
  std::optional<PartialFrame>& partial = partial_frames_[GetPriority(header)];
  if (!partial)
    partial = PartialFrame{{header.type, SharedBuffer(header.frame_size)}};
  const std::span<std::byte> bytes = partial->frame.payload.bytes().subspan(
      partial->verified_size, header.fragment_size);
  const size_t staged_size =
      std::min(bytes.size(), staging_end_ - staging_begin_);
  std::memcpy(bytes.data(), staging_.data() + staging_begin_, staged_size);
  staging_begin_ += staged_size;
  missing_bytes_ = bytes.subspan(staged_size);
  return absl::OkStatus();
}

absl::Status FrameDecoder::ValidateHeader(const FragmentHeader& header) const {
  if (header.header_checksum != ComputeHeaderChecksum(header)) {
    return absl::DataLossError("fragment header checksum mismatch");
  }
  if (header.frame_size > max_payload_size_) {
    return absl::ResourceExhaustedError(
        absl::StrCat("frame payload size must be at most ", max_payload_size_,
                     " bytes; got ", header.frame_size));
  }
  size_t missing_size = header.frame_size;
  if (const auto& partial = partial_frames_[GetPriority(header)]) {
    const Frame& frame = partial->frame;
    if (header.type != frame.type ||
        header.frame_size != frame.payload.size()) {
      return absl::DataLossError(
          absl::StrCat("fragment must continue a frame of type ", frame.type,
                       " and size ", frame.payload.size(), "; got type ",
                       header.type, " and size ", header.frame_size));
    }
    missing_size -= partial->verified_size;
  }
  if (header.fragment_size > missing_size) {
    return absl::DataLossError(absl::StrCat("fragment_size must be at most ",
                                            missing_size, "; got ",
                                            header.fragment_size));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<Frame>> FrameDecoder::FinishFragment() {
  const FragmentHeader header = *std::exchange(header_, std::nullopt);
  std::optional<PartialFrame>& partial = partial_frames_[GetPriority(header)];
  if (checksum_ == PayloadChecksum::kPresent) {
    const SharedBuffer bytes = partial->frame.payload.Slice(
        partial->verified_size, header.fragment_size);
    if (ComputePayloadChecksum({&bytes, 1}) != header.payload_checksum) {
      return absl::DataLossError("fragment payload checksum mismatch");
    }
  }
  if (GetPriority(header) == Priority::kBackground) {
    credit_update_.read_byte_count += header.fragment_size;
    credit_update_.is_credit_requested |=
        (header.flags & FragmentHeader::kCreditRequest) != 0;
  }
  partial->verified_size += header.fragment_size;
  if (partial->verified_size < header.frame_size) return std::nullopt;
  return std::move(std::exchange(partial, std::nullopt)->frame);
}

}  // namespace moeserve
