#ifndef MOESERVE_NET_RPC_DATAGRAM_CHANNEL_TESTING_H_
#define MOESERVE_NET_RPC_DATAGRAM_CHANNEL_TESTING_H_

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "net/rpc/datagram_channel.h"

namespace moeserve {

// A DatagramChannel whose output waits in queues.
struct TestChannel {
  static constexpr size_t kDatagramSize = 1400;
  static constexpr size_t kWindowSize = 150'000;

  TestChannel(const std::string& send_secret, const std::string& receive_secret)
      : channel({send_secret, receive_secret, kDatagramSize, kWindowSize},
                {std::bind_front(&TestChannel::QueueDatagrams, this),
                 std::bind_front(&TestChannel::QueueStreamFrame, this),
                 std::bind_front(&TestChannel::RecordFrame, this)}) {}

  // Sends `text` in two parts.
  void SendText(const std::string& text, Priority priority = Priority::kUrgent,
                MessageType type = MessageType::kExpertCall) {
    const SharedBuffer bytes(text.size());
    std::ranges::copy(std::as_bytes(std::span(text)), bytes.data());
    const size_t size = text.size() / 3;
    channel.SendFrame(type,
                      std::vector{bytes.Slice(0, size),
                                  bytes.Slice(size, text.size() - size)},
                      priority);
  }
  void SendKeepalive() {
    SendText("", Priority::kUrgent, MessageType::kKeepalive);
  }

  // Passes all queued output to `peer`, the datagrams first.
  absl::Status DeliverOutput(TestChannel& peer) {
    absl::Status status;
    for (; !datagrams.empty(); datagrams.pop_front())
      status.Update(peer.channel.ReceiveDatagrams(datagrams.front()));
    for (const Priority priority : kPriorities) {
      for (auto& frames = stream[priority]; !frames.empty(); frames.pop_front())
        status.Update(peer.channel.ReceiveStreamFrame(frames.front()));
    }
    return status;
  }

  bool QueueDatagrams(std::span<const std::byte> bytes) {
    while (can_write && !bytes.empty()) {
      const size_t size = std::min(bytes.size(), kDatagramSize);
      datagrams.emplace_back(bytes.begin(), bytes.begin() + size);
      bytes = bytes.subspan(size);
    }
    return can_write;
  }

  void QueueStreamFrame(MessageType type, std::span<const SharedBuffer> parts,
                        Priority priority) {
    size_t size = 0;
    for (const SharedBuffer& part : parts) size += part.size();
    const SharedBuffer payload(size);
    std::byte* end = payload.data();
    for (const SharedBuffer& part : parts)
      end = std::ranges::copy(part.bytes(), end).out;
    stream[priority].push_back({type, payload});
  }

  absl::Status RecordFrame(const Frame& frame) {
    if (frame.type == MessageType::kKeepalive) return absl::OkStatus();
    received_texts.emplace_back(
        reinterpret_cast<const char*>(frame.payload.data()),
        frame.payload.size());
    return absl::OkStatus();
  }

  DatagramChannel channel;
  bool can_write = true;
  std::deque<std::vector<std::byte>> datagrams;
  ByPriority<std::deque<Frame>> stream;
  std::vector<std::string> received_texts;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_DATAGRAM_CHANNEL_TESTING_H_
