#include "net/rpc/frame_encoder.h"

#include <algorithm>
#include <utility>

namespace moeserve {

FrameEncoder::FrameEncoder(size_t min_window_size, PayloadChecksum checksum)
    : max_fragment_size_(min_window_size / 4),
      checksum_(checksum),
      window_(min_window_size) {}

void FrameEncoder::QueueFrame(MessageType type,
                              std::span<const SharedBuffer> parts,
                              Priority priority) {
  QueuedFrame frame{type, Parts(parts.begin(), parts.end())};
  for (const SharedBuffer& part : parts) frame.size += part.size();
  queued_byte_count_ += sizeof(FragmentHeader) + frame.size;
  queues_[priority].push_back(std::move(frame));
}

absl::Status FrameEncoder::ApplyCreditUpdate(const CreditUpdate& update,
                                             TimePoint now) {
  unsent_credit_ += update.read_byte_count;
  is_credit_requested_ |= update.is_credit_requested;
  return window_.AddCredit(update.returned_byte_count, now);
}

void FrameEncoder::EncodeBatch(
    TimePoint now, std::vector<boost::asio::const_buffer>& buffers) {
  batch_.clear();
  size_t batch_size = 0;
  for (const Priority priority : kPriorities) {
    while (!queues_[priority].empty() && batch_size < max_fragment_size_ &&
           (priority == Priority::kUrgent || window_.CanSend())) {
      batch_.push_back(TakeFragment(priority, now));
      batch_size += sizeof(FragmentHeader) + batch_.back().header.fragment_size;
    }
  }
  if (std::exchange(is_credit_requested_, false) && batch_.empty()) {
    batch_.push_back({.header = {.type = MessageType::kKeepalive}});
  }
  for (Fragment& fragment : batch_) {
    FinishHeader(fragment);
    buffers.emplace_back(&fragment.header, sizeof fragment.header);
    for (const SharedBuffer& part : fragment.parts) {
      buffers.emplace_back(part.data(), part.size());
    }
  }
}

FrameEncoder::Fragment FrameEncoder::TakeFragment(Priority priority,
                                                  TimePoint now) {
  QueuedFrame& frame = queues_[priority].front();
  const uint32_t size =
      std::min(frame.size - frame.sent_size, max_fragment_size_);
  Fragment fragment{.header = {.type = frame.type,
                               .fragment_size = size,
                               .frame_size = frame.size}};
  size_t missing_size = size;
  for (SharedBuffer& part : frame.parts) {
    if (part.size() == 0 || missing_size == 0) continue;
    if (part.size() <= missing_size) {
      fragment.parts.push_back(std::exchange(part, {}));
    } else {
      fragment.parts.push_back(part.Slice(0, missing_size));
      part = part.Slice(missing_size, part.size() - missing_size);
    }
    missing_size -= fragment.parts.back().size();
  }
  if (priority == Priority::kBackground) {
    fragment.header.flags = FragmentHeader::kBackground;
    if (window_.RecordFragment(size, now)) {
      fragment.header.flags |= FragmentHeader::kCreditRequest;
    }
  }
  frame.sent_size += size;
  queued_byte_count_ -= size;
  if (frame.sent_size == frame.size) {
    queues_[priority].pop_front();
    queued_byte_count_ -= sizeof(FragmentHeader);
  }
  return fragment;
}

void FrameEncoder::FinishHeader(Fragment& fragment) {
  fragment.header.credit = std::exchange(unsent_credit_, 0);
  fragment.header.header_checksum = ComputeHeaderChecksum(fragment.header);
  if (checksum_ == PayloadChecksum::kPresent) {
    fragment.header.payload_checksum = ComputePayloadChecksum(fragment.parts);
  }
}

}  // namespace moeserve
