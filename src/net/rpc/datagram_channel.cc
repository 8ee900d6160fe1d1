#include "net/rpc/datagram_channel.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

// MessageType::kResendRequest: a range of `datagram_frame_count`.
struct ResendRequest {
  uint64_t begin_index;
  uint64_t end_index;
};

template <typename Record>
SharedBuffer CopyToBuffer(const Record& record) {
  SharedBuffer buffer(sizeof record);
  std::memcpy(buffer.data(), &record, sizeof record);
  return buffer;
}

template <typename Record>
absl::StatusOr<Record> CopyFromBuffer(const SharedBuffer& buffer) {
  Record record;
  if (buffer.size() < sizeof record) {
    return absl::DataLossError(absl::StrCat("payload size must be at least ",
                                            sizeof record, "; got ",
                                            buffer.size()));
  }
  std::memcpy(&record, buffer.data(), sizeof record);
  return record;
}

}  // namespace

DatagramChannel::DatagramChannel(const Options& options, Handlers handlers)
    : window_size_(options.window_size),
      handlers_(std::move(handlers)),
      writer_(options.send_secret, options.datagram_size),
      reader_(options.receive_secret) {}

void DatagramChannel::SendFrame(MessageType type,
                                std::span<const SharedBuffer> parts,
                                Priority priority) {
  Lane& lane = lanes_[priority];
  NumberedHeader header{
      .frame_number = lane.sent_count++, .type = type, .priority = priority};
  for (const SharedBuffer& part : parts) header.frame_size += part.size();
  const bool is_expert_frame =
      type == MessageType::kExpertCall || type == MessageType::kForwardedCall ||
      type == MessageType::kExpertReply ||
      (priority == Priority::kUrgent &&
       (type == MessageType::kPairRequest || type == MessageType::kPairReply));
  if (!is_expert_frame || !is_path_confirmed_ ||
      unacknowledged_byte_count_ + header.frame_size > window_size_) {
    return SendToStream(header, parts);
  }
  FillState(header);
  if (!writer_.WriteFrame(header, parts, handlers_.write_datagrams)) {
    SuspendDatagrams();
    return SendToStream(header, parts);
  }
  ++datagram_frame_count_;
  unacknowledged_byte_count_ += header.frame_size;
  lane.unacknowledged_frames.push_back({header, {parts.begin(), parts.end()}});
}

// A probe is two datagrams, so that it also tests their segmentation.
void DatagramChannel::ProbePath() {
  if (is_path_confirmed_) return;
  const SharedBuffer padding(writer_.max_payload_size() + 1);
  std::ranges::fill(padding.bytes(), std::byte{});
  NumberedHeader header{.frame_number = probe_number_,
                        .frame_size = static_cast<uint32_t>(padding.size()),
                        .type = MessageType::kPathProbe};
  FillState(header);
  writer_.WriteFrame(header, {&padding, 1}, handlers_.write_datagrams);
}

void DatagramChannel::FillState(NumberedHeader& header) const {
  header.datagram_frame_count = datagram_frame_count_;
  header.acknowledged_counts = {lanes_.urgent.delivered_count,
                                lanes_.background.delivered_count};
  header.received_probe_number = received_probe_number_;
}

void DatagramChannel::SendToStream(NumberedHeader header,
                                   std::span<const SharedBuffer> parts) {
  FillState(header);
  Parts all_parts{CopyToBuffer(header)};
  all_parts.insert(all_parts.end(), parts.begin(), parts.end());
  handlers_.send_to_stream(MessageType::kNumberedFrame, all_parts,
                           header.priority);
}

absl::Status DatagramChannel::ResendFrames(const SharedBuffer& request_bytes) {
  ASSIGN_OR_RETURN(const auto request,
                   CopyFromBuffer<ResendRequest>(request_bytes));
  SuspendDatagrams();
  for (const Priority priority : kPriorities) {
    for (const SentFrame& frame : lanes_[priority].unacknowledged_frames) {
      const uint64_t index = frame.header.datagram_frame_count;
      if (index >= request.begin_index && index < request.end_index)
        SendToStream(frame.header, frame.parts);
    }
  }
  return absl::OkStatus();
}

void DatagramChannel::SuspendDatagrams() {
  is_path_confirmed_ = false;
  ++probe_number_;
}

absl::Status DatagramChannel::ReceiveDatagrams(
    std::span<const std::byte> bytes) {
  while (std::optional<NumberedFrame> frame = reader_.ReadFrame(bytes)) {
    const NumberedHeader& header = frame->header;
    RETURN_IF_ERROR(ApplyState(header));
    if (header.type == MessageType::kPathProbe) {
      received_probe_number_ = header.frame_number;
      continue;
    }
    known_datagram_frame_count_ =
        std::max(known_datagram_frame_count_, header.datagram_frame_count + 1);
    RETURN_IF_ERROR(DeliverFrames(*std::move(frame)));
  }
  return absl::OkStatus();
}

absl::Status DatagramChannel::ReceiveStreamFrame(const Frame& frame) {
  const SharedBuffer& bytes = frame.payload;
  if (frame.type == MessageType::kResendRequest) return ResendFrames(bytes);
  // The stream returns credit in keepalives of its own.
  if (frame.type != MessageType::kNumberedFrame) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto header, CopyFromBuffer<NumberedHeader>(bytes));
  RETURN_IF_ERROR(ApplyState(header));
  return DeliverFrames(
      {header, bytes.Slice(sizeof header, bytes.size() - sizeof header)});
}

absl::Status DatagramChannel::ApplyState(const NumberedHeader& header) {
  if (header.priority > Priority::kBackground) {
    return absl::DataLossError(absl::StrCat("priority must be 0 or 1; got ",
                                            static_cast<int>(header.priority)));
  }
  is_path_confirmed_ |= header.received_probe_number == probe_number_;
  for (const Priority priority : kPriorities) {
    std::deque<SentFrame>& frames = lanes_[priority].unacknowledged_frames;
    while (!frames.empty() && frames.front().header.frame_number <
                                  header.acknowledged_counts[priority]) {
      unacknowledged_byte_count_ -= frames.front().header.frame_size;
      frames.pop_front();
    }
  }
  if (header.datagram_frame_count > known_datagram_frame_count_) {
    const SharedBuffer request = CopyToBuffer(ResendRequest{
        known_datagram_frame_count_, header.datagram_frame_count});
    known_datagram_frame_count_ = header.datagram_frame_count;
    handlers_.send_to_stream(MessageType::kResendRequest, {&request, 1},
                             Priority::kUrgent);
  }
  return absl::OkStatus();
}

absl::Status DatagramChannel::DeliverFrames(NumberedFrame frame) {
  Lane& lane = lanes_[frame.header.priority];
  if (frame.header.frame_number < lane.delivered_count) return absl::OkStatus();
  std::map<uint64_t, Frame>& frames = lane.reordered_frames;
  frames.try_emplace(frame.header.frame_number,
                     Frame{frame.header.type, std::move(frame.payload)});
  while (!frames.empty() && frames.begin()->first == lane.delivered_count) {
    ++lane.delivered_count;
    RETURN_IF_ERROR(
        handlers_.on_frame(std::move(frames.extract(frames.begin()).mapped())));
  }
  return absl::OkStatus();
}

}  // namespace moeserve
